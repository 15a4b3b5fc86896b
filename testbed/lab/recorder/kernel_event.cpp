#include "recorder/kernel_event.hpp"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <cstring>

namespace vento::lab {
namespace {

/// Returns the attribute `type` that follows a `Header`, or zero if it is absent.
template <typename Header, typename Value>
Value get_attribute(const nlmsghdr& message, std::uint16_t type) {
  struct Query {
    std::uint16_t type;
    Value value;
  } query{type, {}};
  const auto visit_attribute = [](const nlattr* attribute, void* data) {
    auto& [expected_type, value] = *static_cast<Query*>(data);
    if (mnl_attr_get_type(attribute) == expected_type &&
        mnl_attr_get_payload_len(attribute) == sizeof value) {
      std::memcpy(&value, mnl_attr_get_payload(attribute), sizeof value);
    }
    return MNL_CB_OK;
  };
  mnl_attr_parse(&message, sizeof(Header), visit_attribute, &query);
  return query.value;
}

}  // namespace

std::optional<std::string> format_address_event(const nlmsghdr& message, const EventContext& context) {
  const bool is_present = message.nlmsg_type == RTM_NEWADDR;
  if (!is_present && message.nlmsg_type != RTM_DELADDR) return std::nullopt;
  const auto& header = *static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(&message));
  const auto address = get_attribute<ifaddrmsg, Ipv6Address>(message, IFA_ADDRESS);
  if (!context.address_space.contains({address, 128})) return std::nullopt;
  return fmt::format(R"({{"type":"address","t":{:.6f},"node":{},"address":"{}","present":{},"preferred":{},)"
                     R"("delay_s":{:.6f},"ordered":{}}})",
                     context.time_s, context.node, format_address(address), is_present,
                     (header.ifa_flags & IFA_F_DEPRECATED) == 0, context.delay_s, context.is_ordered);
}

std::optional<std::string> format_stable_address_event(const nlmsghdr& message, const EventContext& context) {
  constexpr Ipv6Prefix kStableAddresses{{0xfc}, 8};
  if (message.nlmsg_type != RTM_NEWADDR) return std::nullopt;
  const auto address = get_attribute<ifaddrmsg, Ipv6Address>(message, IFA_ADDRESS);
  if (!kStableAddresses.contains({address, 128})) return std::nullopt;
  return fmt::format(R"({{"type":"stable_address","node":{},"address":"{}"}})", context.node,
                     format_address(address));
}

std::optional<std::string> format_route_event(const nlmsghdr& message, const EventContext& context,
                                              const SegmentTable& segments) {
  const bool is_present = message.nlmsg_type == RTM_NEWROUTE;
  if (!is_present && message.nlmsg_type != RTM_DELROUTE) return std::nullopt;
  const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
  if (header.rtm_table != RT_TABLE_MAIN || header.rtm_protocol == RTPROT_KERNEL) return std::nullopt;
  const Ipv6Prefix prefix{get_attribute<rtmsg, Ipv6Address>(message, RTA_DST), header.rtm_dst_len};
  if (!context.address_space.contains(prefix)) return std::nullopt;
  const auto index =
      header.rtm_type == RTN_UNICAST
          ? segments.get_link_end_index(get_attribute<rtmsg, std::uint32_t>(message, RTA_OIF),
                                        get_attribute<rtmsg, Ipv6Address>(message, RTA_GATEWAY))
          : 0;
  return fmt::format(R"({{"type":"route","t":{:.6f},"node":{},"prefix":"{}","present":{},"index":{}}})",
                     context.time_s, context.node, format_prefix(prefix), is_present, index);
}

void update_segments(const nlmsghdr& message, SegmentTable& segments) {
  if (message.nlmsg_type != RTM_NEWADDR) return;
  const auto& header = *static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(&message));
  segments.add_address(header.ifa_index, get_attribute<ifaddrmsg, Ipv6Address>(message, IFA_ADDRESS));
}

}  // namespace vento::lab
