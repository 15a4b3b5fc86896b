#include "gateway/tracked_connections.hpp"

#include <arpa/inet.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include "os/netlink_socket.hpp"

namespace vento {
namespace {

/// CTA_FILTER_FLAG_CTA_IP_DST, which the kernel's headers do not export.
constexpr std::uint32_t kDestinationFilterFlag = 1U << 1;

nlmsghdr& queue_connection_request(NetlinkClient& client, int type, std::uint8_t family,
                                   std::uint16_t flags = 0) {
  return client.queue_request(NFNL_SUBSYS_CTNETLINK << 8 | type, flags, nfgenmsg{.nfgen_family = family});
}

void put_mark_filter(nlmsghdr& message, std::uint32_t mask, std::uint32_t value) {
  put_attribute(message, CTA_MARK, htonl(value));
  put_attribute(message, CTA_MARK_MASK, htonl(mask));
}

NetlinkAttributes get_reply_part(const NetlinkAttributes& entry, std::uint16_t type) {
  return NetlinkAttributes(NetlinkAttributes(entry.get_bytes(CTA_TUPLE_REPLY)).get_bytes(type));
}

bool has_protocol(const NetlinkAttributes& entry, std::uint8_t protocol) {
  return get_reply_part(entry, CTA_TUPLE_PROTO).get_value<std::uint8_t>(CTA_PROTO_NUM) == protocol;
}

bool has_lease(const NetlinkAttributes& entry, std::uint32_t lease) {
  return get_reply_part(entry, CTA_TUPLE_IP).get_value<std::uint32_t>(CTA_IP_V4_DST) == htonl(lease);
}

void put_original_tuple(nlmsghdr& message, const Ipv4Flow& flow) {
  nlattr* tuple = mnl_attr_nest_start(&message, CTA_TUPLE_ORIG);
  nlattr* addresses = mnl_attr_nest_start(&message, CTA_TUPLE_IP);
  put_attribute(message, CTA_IP_V4_SRC, flow.source);
  put_attribute(message, CTA_IP_V4_DST, flow.destination);
  mnl_attr_nest_end(&message, addresses);
  nlattr* ports = mnl_attr_nest_start(&message, CTA_TUPLE_PROTO);
  put_attribute(message, CTA_PROTO_NUM, flow.protocol);
  put_attribute(message, CTA_PROTO_SRC_PORT, flow.source_port);
  put_attribute(message, CTA_PROTO_DST_PORT, flow.destination_port);
  for (nlattr* attribute : {ports, tuple}) mnl_attr_nest_end(&message, attribute);
}

void queue_lease_dump(NetlinkClient& client, std::uint32_t lease) {
  nlmsghdr& message = queue_connection_request(client, IPCTNL_MSG_CT_GET, AF_INET, NLM_F_DUMP);
  // Before Linux 5.8, the kernel ignores this filter.
  nlattr* tuple = mnl_attr_nest_start(&message, CTA_TUPLE_REPLY);
  nlattr* addresses = mnl_attr_nest_start(&message, CTA_TUPLE_IP);
  put_attribute(message, CTA_IP_V4_DST, htonl(lease));
  for (nlattr* attribute : {addresses, tuple}) mnl_attr_nest_end(&message, attribute);
  nlattr* filter = mnl_attr_nest_start(&message, CTA_FILTER);
  put_attribute(message, CTA_FILTER_REPLY_FLAGS, kDestinationFilterFlag);
  mnl_attr_nest_end(&message, filter);
}

/// Executes the query that `client` has queued, and removes the entries for which `is_selected` returns true.
void remove_queried_connections(NetlinkClient& client, std::uint8_t family,
                                const std::function<bool(const NetlinkAttributes&)>& is_selected) {
  NetlinkClient removal_client(NETLINK_NETFILTER);
  client.send_query([&](const nlmsghdr& reply) {
    const NetlinkAttributes entry(reply, sizeof(nfgenmsg));
    if (!is_selected(entry)) return;
    nlmsghdr& message = queue_connection_request(removal_client, IPCTNL_MSG_CT_DELETE, family);
    const ByteSpan tuple = entry.get_bytes(CTA_TUPLE_ORIG);
    mnl_attr_put(&message, CTA_TUPLE_ORIG | NLA_F_NESTED, tuple.size(), tuple.data());
    if (const auto zone = entry.get_value<std::uint16_t>(CTA_ZONE)) put_attribute(message, CTA_ZONE, *zone);
  });
  removal_client.send_requests();
}

}  // namespace

void remove_marked_connections(std::uint32_t mask, std::uint32_t value) {
  NetlinkClient client(NETLINK_NETFILTER);
  put_mark_filter(queue_connection_request(client, IPCTNL_MSG_CT_DELETE, AF_UNSPEC), mask, value);
  client.send_requests();
}

void remove_marked_ipv6_flows(std::uint32_t bit) {
  NetlinkClient client(NETLINK_NETFILTER);
  put_mark_filter(queue_connection_request(client, IPCTNL_MSG_CT_GET, AF_INET6, NLM_F_DUMP), bit, bit);
  remove_queried_connections(client, AF_INET6,
                             [](const NetlinkAttributes& entry) { return has_protocol(entry, IPPROTO_UDP); });
}

void remove_lease_connections(std::uint32_t lease) {
  NetlinkClient client(NETLINK_NETFILTER);
  queue_lease_dump(client, lease);
  remove_queried_connections(client, AF_INET,
                             [&](const NetlinkAttributes& entry) { return has_lease(entry, lease); });
}

void release_flows(const std::vector<Ipv4Flow>& flows, std::uint32_t lease) {
  if (flows.empty()) return;
  NetlinkClient client(NETLINK_NETFILTER);
  std::size_t entry_count = 0;
  const auto is_released = [&](const NetlinkAttributes& entry) {
    ++entry_count;
    const bool is_answered =
        (ntohl(entry.get_value<std::uint32_t>(CTA_STATUS).value_or(0)) & IPS_SEEN_REPLY) != 0;
    return has_lease(entry, lease) &&
           (has_protocol(entry, IPPROTO_UDP) || (has_protocol(entry, IPPROTO_TCP) && !is_answered));
  };
  for (const Ipv4Flow& flow : flows) {
    put_original_tuple(queue_connection_request(client, IPCTNL_MSG_CT_GET, AF_INET), flow);
    remove_queried_connections(client, AF_INET, is_released);
  }
  if (entry_count == flows.size()) return;
  // A query by tuple searches only zone 0. A rule that records the zone would need CONFIG_NF_CONNTRACK_ZONES.
  queue_lease_dump(client, lease);
  remove_queried_connections(client, AF_INET, is_released);
}

}  // namespace vento
