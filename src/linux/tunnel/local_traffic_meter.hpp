// The nftables table `inet vento_local`. It counts the packets of this host's own programs and tunnels.
#pragma once

#include "os/nftables.hpp"

namespace vento {

/// Every member throws std::system_error.
class LocalTrafficMeter {
 public:
  static constexpr std::size_t kBucketCount = 4;
  using Counts = std::array<std::uint64_t, kBucketCount>;

  /// Returns the smallest packet size in `bucket`. No tunnel's headers take a packet of that size out of it.
  static constexpr std::uint32_t get_min_size(std::size_t bucket) { return 112 + 256 * bucket; }

  /// Replaces the table.
  LocalTrafficMeter();

  /// Returns the packets that have left through the daemon's routes, by size.
  Counts read_output_counts();
  /// Returns the packets from any network that are large enough to contain a link packet.
  std::uint64_t read_input_count();
  /// Another program may have removed or changed the table.
  bool is_installed() { return !table_.has_changed(); }

 private:
  void queue_input_chain();
  void queue_output_chain();

  NftablesTable table_;
};

}  // namespace vento
