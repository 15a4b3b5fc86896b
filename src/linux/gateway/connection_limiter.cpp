#include "gateway/connection_limiter.hpp"

#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include "base/fair_share.hpp"
#include "gateway/edge_matches.hpp"

namespace vento {
namespace {

constexpr std::size_t kSampleSize = 512;
/// The estimate for a client with fewer sampled entries is mostly noise.
constexpr std::size_t kMinSampleCount = 16;

/// A home has a stable /64 and an IPv4 lease. All locators of a network share one /64.
std::optional<Ipv6Prefix> parse_client(const nlmsghdr& message) {
  const NetlinkAttributes entry(message, sizeof(nfgenmsg));
  if ((ntohl(entry.get_value<std::uint32_t>(CTA_MARK).value_or(0)) & (kMeshOriginBit | kTranslatedBit)) == 0)
    return std::nullopt;
  const NetlinkAttributes addresses(
      NetlinkAttributes(entry.get_bytes(CTA_TUPLE_ORIG)).get_bytes(CTA_TUPLE_IP));
  if (const auto source = addresses.get_value<std::array<std::uint8_t, 4>>(CTA_IP_V4_SRC))
    return make_ipv4_prefix(*source, 32);
  const Ipv6Prefix source{addresses.get_value<Ipv6Address>(CTA_IP_V6_SRC).value_or(Ipv6Address{}), 128};
  return kLocatorSpace.contains(source) || kLinkLocalSpace.contains(source) ? source
                                                                            : make_prefix(source.address, 64);
}

std::vector<std::optional<Ipv6Prefix>> read_sample() {
  // Closing the socket ends the dump.
  NetlinkClient client(NETLINK_NETFILTER);
  client.queue_request(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, NLM_F_DUMP, nfgenmsg{});
  std::vector<std::optional<Ipv6Prefix>> sample;
  client.send_query([&](const nlmsghdr& reply) { sample.push_back(parse_client(reply)); }, kSampleSize);
  return sample;
}

}  // namespace

std::set<Ipv6Prefix> select_limited_clients(const std::vector<std::optional<Ipv6Prefix>>& sample,
                                            std::size_t entry_count, std::size_t max_entry_count) {
  std::map<Ipv6Prefix, std::uint64_t> sample_counts;
  for (const std::optional<Ipv6Prefix>& client : sample) {
    if (client) ++sample_counts[*client];
  }
  std::set<Ipv6Prefix> clients;
  for (const auto& [client, count] : sample_counts) {
    // The last quarter takes the connections that a client opens between two polls.
    if (count >= kMinSampleCount &&
        !is_within_fair_share(count * entry_count / sample.size(), entry_count, max_entry_count / 4 * 3))
      clients.insert(client);
  }
  return clients;
}

std::vector<Ipv6Prefix> ConnectionLimiter::poll() {
  std::uint32_t entry_count = 0;
  std::uint32_t max_entry_count = 0;
  client_.queue_request(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS, 0, nfgenmsg{});
  client_.send_query([&](const nlmsghdr& reply) {
    const NetlinkAttributes statistics(reply, sizeof(nfgenmsg));
    entry_count = ntohl(statistics.get_value<std::uint32_t>(CTA_STATS_GLOBAL_ENTRIES).value_or(0));
    max_entry_count = ntohl(statistics.get_value<std::uint32_t>(CTA_STATS_GLOBAL_MAX_ENTRIES).value_or(0));
  });
  std::set<Ipv6Prefix> clients;
  if (max_entry_count != 0 && entry_count > max_entry_count / 2)
    clients = select_limited_clients(read_sample(), entry_count, max_entry_count);
  if (clients == limited_clients_) return {};
  if (clients.empty()) {
    table_.remove_table();
  } else {
    table_.replace_content([&](NftablesTable& table) {
      table.queue_base_chain(kPreroutingChain, NF_INET_PRE_ROUTING, kMarkingPriority);
      table.queue_rule(kPreroutingChain)
          .match_connection_status(IPS_CONFIRMED, IPS_CONFIRMED)
          .accept_packet();
      for (const Ipv6Prefix& client : clients)
        table.queue_rule(kPreroutingChain)
            .match_prefix(AddressField::kSource, client)
            .match_connection_states(kNewState)
            .drop_packet();
    });
  }
  std::vector<Ipv6Prefix> new_clients;
  std::ranges::set_difference(clients, limited_clients_, back_inserter(new_clients));
  limited_clients_ = std::move(clients);
  return new_clients;
}

}  // namespace vento
