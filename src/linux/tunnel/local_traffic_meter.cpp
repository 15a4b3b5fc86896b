#include "tunnel/local_traffic_meter.hpp"

#include "kernel/interface_table.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr const char* kInputCounter = "received";
/// nft 1.0.6 can take "count" for a keyword when it loads a saved ruleset.
constexpr const char* kBucketChain = "buckets";
constexpr std::array<const char*, LocalTrafficMeter::kBucketCount> kBucketCounters{"size0", "size1", "size2",
                                                                                   "size3"};

}  // namespace

LocalTrafficMeter::LocalTrafficMeter()
    : table_("vento_local", "cannot detect tunnels that cross the mesh (needs CONFIG_NF_TABLES_INET)") {
  const bool is_present = table_.is_present();
  table_.begin_transaction();
  if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
  table_.queue_creation();
  table_.queue_chain(kBucketChain);
  for (std::size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    table_.queue_counter(kBucketCounters.at(bucket));
    table_.queue_rule(kBucketChain)
        .match_sizes(get_min_size(bucket), get_min_size(bucket + 1) - 1)
        .count_packet(kBucketCounters.at(bucket));
  }
  queue_input_chain();
  queue_output_chain();
  table_.commit_transaction();
  table_.record_content();
}

void LocalTrafficMeter::queue_input_chain() {
  table_.queue_base_chain("input", NF_INET_LOCAL_IN);
  table_.queue_counter(kInputCounter);
  table_.queue_rule("input").match_udp_ports(kLinkPort, kSessionPort).accept_packet();
  table_.queue_rule("input").match_prefix(AddressField::kSource, kLinkLocalSpace).accept_packet();
  table_.queue_rule("input").match_sizes(get_min_size(0), UINT32_MAX).count_packet(kInputCounter);
}

void LocalTrafficMeter::queue_output_chain() {
  const auto add_rule = [this] { return table_.queue_rule("output"); };
  table_.queue_base_chain("output", NF_INET_LOCAL_OUT);
  add_rule().match_udp_ports(kLinkPort, kSessionPort).accept_packet();
  add_rule().match_prefix(AddressField::kDestination, kLinkLocalSpace).accept_packet();
  for (const char* device : {kTunnelDeviceName, kLookupDeviceName})
    add_rule().match_metadata(NFT_META_OIFNAME, pad_name(device)).set_verdict(NFT_GOTO, kBucketChain);
  add_rule().match_next_hop(kDaemonLinkLocalSpace).set_verdict(NFT_GOTO, kBucketChain);
}

std::uint64_t LocalTrafficMeter::read_input_count() { return table_.read_packet_count(kInputCounter); }

LocalTrafficMeter::Counts LocalTrafficMeter::read_output_counts() {
  Counts counts{};
  std::ranges::transform(kBucketCounters, counts.begin(),
                         [this](const char* name) { return table_.read_packet_count(name); });
  return counts;
}

}  // namespace vento
