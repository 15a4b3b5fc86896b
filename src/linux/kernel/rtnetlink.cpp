#include "kernel/rtnetlink.hpp"

#include <fmt/format.h>
#include <linux/fib_rules.h>
#include <linux/if.h>
#include <linux/if_addrlabel.h>
#include <linux/ipv6.h>
#include <linux/netconf.h>

#include <algorithm>

namespace vento {
namespace {

constexpr int kMaxDumpAttempts = 16;
constexpr std::uint8_t kLowRouterPreference = 3;

std::uint16_t get_flags(Change change) {
  return change == Change::kReplace ? NLM_F_CREATE | NLM_F_REPLACE : 0;
}

bool is_unsupported_error(int error) { return error == EOPNOTSUPP || error == EAFNOSUPPORT; }

bool is_absence_error(int error) {
  return error == ENOENT || error == ESRCH || error == EADDRNOTAVAIL || error == ENODEV || error == ENXIO;
}

std::optional<LinkIpv6Settings> parse_ipv6_settings(const NetlinkAttributes& link_attributes) {
  const NetlinkAttributes families(link_attributes.get_bytes(IFLA_AF_SPEC));
  const ByteSpan bytes = NetlinkAttributes(families.get_bytes(AF_INET6)).get_bytes(IFLA_INET6_CONF);
  std::array<std::int32_t, DEVCONF_DISABLE_IPV6 + 1> values{};
  if (bytes.size() < sizeof(values)) return std::nullopt;
  std::memcpy(values.data(), bytes.data(), sizeof(values));
  return LinkIpv6Settings{values[DEVCONF_FORWARDING] != 0, values[DEVCONF_DISABLE_IPV6] != 0,
                          values[DEVCONF_ACCEPT_RA]};
}

/// Hardware has no `kind`. An unknown kind counts as a tunnel.
bool is_encapsulating_kind(std::string_view kind) {
  constexpr std::array kPlainKinds{"",       "bond",    "bridge", "dsa",  "ipvlan",
                                   "macsec", "macvlan", "team",   "veth", "vlan"};
  return std::ranges::find(kPlainKinds, kind) == kPlainKinds.end();
}

}  // namespace

std::optional<LinkEntry> LinkEntry::parse_message(const nlmsghdr& message) {
  const auto& header = get_header<ifinfomsg>(message);
  const NetlinkAttributes attributes(message, sizeof(header));
  const auto mtu = attributes.get_value<std::uint32_t>(IFLA_MTU);
  // Bridge port changes and wireless events use the same message types, and do not describe the link.
  if (header.ifi_family != AF_UNSPEC || !mtu) return std::nullopt;
  const std::string kind = NetlinkAttributes(attributes.get_bytes(IFLA_LINKINFO)).get_string(IFLA_INFO_KIND);
  return LinkEntry{
      .index = static_cast<InterfaceIndex>(header.ifi_index),
      .name = attributes.get_string(IFLA_IFNAME),
      .is_up = (header.ifi_flags & IFF_UP) != 0,
      .has_carrier = (header.ifi_flags & IFF_RUNNING) != 0 && (header.ifi_flags & IFF_LOWER_UP) != 0,
      .is_carrier_pending = (header.ifi_flags & (IFF_RUNNING | IFF_LOWER_UP)) == IFF_LOWER_UP,
      .is_port = attributes.get_value<std::uint32_t>(IFLA_MASTER).has_value(),
      .master_index = attributes.get_value<InterfaceIndex>(IFLA_MASTER).value_or(0),
      .parent_index = attributes.get_bytes(IFLA_LINK_NETNSID).empty()
                          ? attributes.get_value<InterfaceIndex>(IFLA_LINK).value_or(0)
                          : 0,
      .is_encapsulating = is_encapsulating_kind(kind),
      .is_hardware = kind.empty() && (header.ifi_flags & IFF_LOOPBACK) == 0,
      .mtu = *mtu,
      .mac_address = attributes.get_value<MacAddress>(IFLA_ADDRESS).value_or(MacAddress{}),
      .ipv6 = parse_ipv6_settings(attributes)};
}

std::optional<AddressEntry> AddressEntry::parse_message(const nlmsghdr& message) {
  const auto& header = get_header<ifaddrmsg>(message);
  const NetlinkAttributes attributes(message, sizeof(header));
  const auto address = attributes.get_value<Ipv6Address>(IFA_ADDRESS);
  const auto lifetimes = attributes.get_value<ifa_cacheinfo>(IFA_CACHEINFO);
  if (!address || !lifetimes) return std::nullopt;
  return AddressEntry{header.ifa_index,     *address,
                      header.ifa_prefixlen, lifetimes->ifa_prefered,
                      lifetimes->ifa_valid, (header.ifa_flags & IFA_F_TENTATIVE) != 0};
}

std::optional<RouteEntry> RouteEntry::parse_message(const nlmsghdr& message) {
  const auto& header = get_header<rtmsg>(message);
  const NetlinkAttributes attributes(message, sizeof(header));
  if (header.rtm_family != AF_INET6 || (header.rtm_flags & RTM_F_CLONED) != 0) return std::nullopt;
  const NetlinkAttributes metrics(attributes.get_bytes(RTA_METRICS));
  return RouteEntry{
      .prefix = {attributes.get_value<Ipv6Address>(RTA_DST).value_or(Ipv6Address{}), header.rtm_dst_len},
      .source = {attributes.get_value<Ipv6Address>(RTA_SRC).value_or(Ipv6Address{}), header.rtm_src_len},
      .interface_index = attributes.get_value<InterfaceIndex>(RTA_OIF).value_or(0),
      .gateway = attributes.get_value<Ipv6Address>(RTA_GATEWAY).value_or(Ipv6Address{}),
      .metric = attributes.get_value<std::uint32_t>(RTA_PRIORITY).value_or(0),
      .table = header.rtm_table,
      .protocol = header.rtm_protocol,
      .type = header.rtm_type,
      .has_carrier = (header.rtm_flags & (RTNH_F_LINKDOWN | RTNH_F_DEAD)) == 0,
      .has_low_preference = attributes.get_value<std::uint8_t>(RTA_PREF) == kLowRouterPreference,
      .hop_limit = metrics.get_value<std::uint32_t>(RTAX_HOPLIMIT).value_or(0),
      .mtu = metrics.get_value<std::uint32_t>(RTAX_MTU).value_or(0),
      .preferred_source = attributes.get_value<Ipv6Address>(RTA_PREFSRC).value_or(Ipv6Address{})};
}

std::optional<RuleEntry> RuleEntry::parse_message(const nlmsghdr& message) {
  const auto& header = get_header<fib_rule_hdr>(message);
  const NetlinkAttributes attributes(message, sizeof(header));
  if (header.family != AF_INET6 && header.family != AF_INET) return std::nullopt;
  return RuleEntry{
      .priority = attributes.get_value<std::uint32_t>(FRA_PRIORITY).value_or(0),
      .source = {attributes.get_value<Ipv6Address>(FRA_SRC).value_or(Ipv6Address{}), header.src_len},
      .input_interface = attributes.get_string(FRA_IIFNAME),
      .table = header.table,
      .max_ignored_length = attributes.get_value<std::uint32_t>(FRA_SUPPRESS_PREFIXLEN).value_or(UINT32_MAX),
      .protocol = attributes.get_value<std::uint8_t>(FRA_PROTOCOL).value_or(RTPROT_UNSPEC),
      .is_ipv4 = header.family == AF_INET,
      .mark = attributes.get_value<std::uint32_t>(FRA_FWMARK).value_or(0),
      .mark_mask = attributes.get_value<std::uint32_t>(FRA_FWMASK).value_or(0),
      .tunnel_id = be64toh(attributes.get_value<std::uint64_t>(FRA_TUN_ID).value_or(0))};
}

std::optional<NeighborEntry> NeighborEntry::parse_message(const nlmsghdr& message) {
  const auto& header = get_header<ndmsg>(message);
  const NetlinkAttributes attributes(message, sizeof(header));
  const auto address = attributes.get_value<Ipv6Address>(NDA_DST);
  if (header.ndm_family != AF_INET6 || !address) return std::nullopt;
  NeighborEntry entry{static_cast<InterfaceIndex>(header.ndm_ifindex), *address};
  if (header.ndm_state == NUD_PERMANENT) entry.mac_address = attributes.get_value<MacAddress>(NDA_LLADDR);
  return entry;
}

void Rtnetlink::queue_link_up(InterfaceIndex index) {
  queued_changes_.push_back({Change::kReplace, "an interface up"});
  client_.queue_request(
      RTM_NEWLINK, 0,
      ifinfomsg{.ifi_index = static_cast<int>(index), .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
}

void Rtnetlink::queue_link_removal(InterfaceIndex index) {
  queued_changes_.push_back({Change::kRemove, "an interface"});
  client_.queue_request(RTM_DELLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
}

void Rtnetlink::queue_change(Change change, const AddressEntry& entry) {
  queued_changes_.push_back({change, "an address"});
  nlmsghdr& message =
      client_.queue_request(change == Change::kReplace ? RTM_NEWADDR : RTM_DELADDR, get_flags(change),
                            ifaddrmsg{.ifa_family = AF_INET6,
                                      .ifa_prefixlen = entry.prefix_length,
                                      .ifa_flags = IFA_F_NODAD,
                                      .ifa_index = entry.interface_index});
  put_attribute(message, IFA_ADDRESS, entry.address);
  if (change == Change::kRemove) return;
  if (entry.prefix_length == 128) {
    put_attribute(message, IFA_FLAGS, std::uint32_t{IFA_F_NODAD | IFA_F_NOPREFIXROUTE});
  }
  put_attribute(message, IFA_CACHEINFO, ifa_cacheinfo{entry.preferred_seconds, entry.valid_seconds});
}

void Rtnetlink::queue_change(Change change, const RouteEntry& entry) {
  queued_changes_.push_back({change, "a route"});
  // Every interface has the same kernel routes, and NLM_F_REPLACE would replace those of another interface.
  const std::uint16_t flags =
      get_flags(change) & (entry.protocol == RTPROT_KERNEL ? NLM_F_CREATE : UINT16_MAX);
  nlmsghdr& message = client_.queue_request(change == Change::kReplace ? RTM_NEWROUTE : RTM_DELROUTE, flags,
                                            rtmsg{.rtm_family = AF_INET6,
                                                  .rtm_dst_len = entry.prefix.length,
                                                  .rtm_src_len = entry.source.length,
                                                  .rtm_table = entry.table,
                                                  .rtm_protocol = entry.protocol,
                                                  .rtm_type = entry.type});
  put_attribute(message, RTA_DST, entry.prefix.address);
  if (entry.source.length != 0) put_attribute(message, RTA_SRC, entry.source.address);
  put_attribute(message, RTA_PRIORITY, entry.metric);
  // Only the next hop tells the advertised routes of several routers apart.
  if ((change == Change::kRemove && entry.protocol != RTPROT_RA) || entry.type == RTN_UNREACHABLE) return;
  put_attribute(message, RTA_OIF, entry.interface_index);
  if (entry.gateway == Ipv6Address{}) return;
  put_attribute(message, RTA_GATEWAY, entry.gateway);
  if (entry.preferred_source != Ipv6Address{}) put_attribute(message, RTA_PREFSRC, entry.preferred_source);
  nlattr* metrics = mnl_attr_nest_start(&message, RTA_METRICS);
  put_attribute(message, RTAX_HOPLIMIT, entry.hop_limit);
  if (entry.mtu != 0) {
    put_attribute(message, RTAX_MTU, entry.mtu);
    put_attribute(message, RTAX_LOCK, std::uint32_t{1U << RTAX_MTU});
  }
  mnl_attr_nest_end(&message, metrics);
}

void Rtnetlink::queue_change(Change change, const RuleEntry& entry) {
  queued_changes_.push_back({change, "a routing rule", true});
  nlmsghdr& message = client_.queue_request(
      change == Change::kReplace ? RTM_NEWRULE : RTM_DELRULE, get_flags(change),
      fib_rule_hdr{.family = static_cast<std::uint8_t>(entry.is_ipv4 ? AF_INET : AF_INET6),
                   .src_len = entry.source.length,
                   .table = entry.table,
                   .action = FR_ACT_TO_TBL});
  put_attribute(message, FRA_PRIORITY, entry.priority);
  put_attribute(message, FRA_PROTOCOL, entry.protocol);
  if (entry.source.length != 0) put_attribute(message, FRA_SRC, entry.source.address);
  put_attribute(message, FRA_FWMARK, entry.mark);
  put_attribute(message, FRA_FWMASK, entry.mark_mask);
  put_attribute(message, FRA_TUN_ID, htobe64(entry.tunnel_id));
  if (!entry.input_interface.empty()) mnl_attr_put_strz(&message, FRA_IIFNAME, entry.input_interface.c_str());
  put_attribute(message, FRA_SUPPRESS_PREFIXLEN, entry.max_ignored_length);
}

void Rtnetlink::queue_change(Change change, const NeighborEntry& entry) {
  queued_changes_.push_back({change, "a neighbor entry", true});
  nlmsghdr& message = client_.queue_request(
      change == Change::kReplace ? RTM_NEWNEIGH : RTM_DELNEIGH, get_flags(change),
      ndmsg{.ndm_family = AF_INET6,
            .ndm_ifindex = static_cast<int>(entry.interface_index),
            .ndm_state = NUD_PERMANENT,
            // The kernel discards the path MTUs of routes through other neighbors every 30 s.
            .ndm_flags = NTF_ROUTER});
  put_attribute(message, NDA_DST, entry.address);
  if (entry.mac_address) put_attribute(message, NDA_LLADDR, *entry.mac_address);
}

std::vector<std::size_t> Rtnetlink::commit_and_list_failures() {
  std::vector<std::size_t> failed_indexes;
  const std::vector<QueuedChange> changes = std::exchange(queued_changes_, {});
  const std::vector<int> errors = client_.send_requests();
  for (std::size_t index = 0; index < errors.size(); ++index) {
    const bool is_removal = changes[index].change == Change::kRemove;
    const int error = errors[index];
    if (error == 0 || (is_removal ? is_absence_error(error) : error == EEXIST)) continue;
    if (changes[index].is_optional && is_unsupported_error(error)) continue;
    record_failure(error, fmt::format("cannot {} {}", is_removal ? "remove" : "set", changes[index].subject));
    failed_indexes.push_back(index);
  }
  return failed_indexes;
}

bool Rtnetlink::dump_messages(std::uint16_t type, const NetlinkHandler& handler,
                              const std::function<void()>& restart) {
  int error = EINTR;
  for (int attempt = 0; attempt < kMaxDumpAttempts && error == EINTR; ++attempt) {
    restart();
    if (type == RTM_GETLINK) {
      put_attribute(client_.queue_request(type, NLM_F_DUMP, ifinfomsg{}), IFLA_EXT_MASK,
                    std::uint32_t{RTEXT_FILTER_SKIP_STATS});
    } else if (type == RTM_GETADDR) {
      client_.queue_request(type, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET6});
    } else if (type == RTM_GETRULE) {
      client_.queue_request(type, NLM_F_DUMP, fib_rule_hdr{});
    } else {
      // The route and neighbor headers have the same size and start with the family.
      client_.queue_request(type, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET6});
    }
    error = client_.send_query(handler);
  }
  // A kernel without the table, such as one without policy routing, has no entries in it.
  if (error == 0 || is_unsupported_error(error)) return true;
  record_failure(error, fmt::format("rtnetlink dump of type {} failed", type));
  return false;
}

void Rtnetlink::synchronize_carrier(InterfaceIndex index) {
  client_.queue_request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  client_.send_requests();
}

bool Rtnetlink::is_local_address(const Ipv6Address& address) {
  put_attribute(client_.queue_request(RTM_GETROUTE, 0, rtmsg{.rtm_family = AF_INET6, .rtm_dst_len = 128}),
                RTA_DST, address);
  bool is_local = false;
  client_.send_query(
      [&](const nlmsghdr& reply) { is_local = get_header<rtmsg>(reply).rtm_type == RTN_LOCAL; });
  return is_local;
}

bool Rtnetlink::is_forwarding_enabled() {
  put_attribute(client_.queue_request(RTM_GETNETCONF, 0, netconfmsg{AF_INET6}), NETCONFA_IFINDEX,
                std::int32_t{NETCONFA_IFINDEX_ALL});
  bool is_enabled = false;
  client_.send_query([&](const nlmsghdr& reply) {
    const NetlinkAttributes attributes(reply, sizeof(netconfmsg));
    is_enabled = attributes.get_value<std::int32_t>(NETCONFA_FORWARDING).value_or(0) != 0;
  });
  return is_enabled;
}

std::optional<std::uint32_t> Rtnetlink::query_address_label(const Ipv6Address& address) {
  put_attribute(client_.queue_request(RTM_GETADDRLABEL, 0,
                                      ifaddrlblmsg{.ifal_family = AF_INET6, .ifal_prefixlen = 128}),
                IFAL_ADDRESS, address);
  std::optional<std::uint32_t> label;
  const int error = client_.send_query([&](const nlmsghdr& reply) {
    label = NetlinkAttributes(reply, sizeof(ifaddrlblmsg)).get_value<std::uint32_t>(IFAL_LABEL);
  });
  // The kernel gives this label to an address that matches no entry.
  if (error == ESRCH) return UINT32_MAX;
  return label;
}

void Rtnetlink::record_failure(int error, const std::string& context) {
  if (!failure_) failure_.emplace(error, std::generic_category(), context);
}

}  // namespace vento
