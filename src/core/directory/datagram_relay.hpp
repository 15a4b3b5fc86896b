// Carries a copy of a repeated datagram over the control channel, which retransmits on each link. A path with
// several lossy links delivers too few datagrams for a lookup or an update to succeed in time.
#pragma once

#include "directory/messages.hpp"
#include "group/kernel_table.hpp"

namespace vento {

class DatagramRelay {
 public:
  DatagramRelay(Context& context, const LinkLayer& links, const GroupSet& groups,
                const KernelTable& kernel_table, Relay& relay)
      : context_(context), links_(links), groups_(groups), kernel_table_(kernel_table), relay_(relay) {}

  /// Sends nothing within kRelayedCopyInterval of a previous copy with the same subject.
  void send_copy(const RelayedDatagram& datagram);
  /// Passes `datagram` to the next hop for its locator, unless that is in `return_path`.
  void forward_copy(RelayedDatagram datagram, const Path& return_path);

 private:
  [[nodiscard]] std::optional<NeighborId> find_next_hop(const Ipv6Address& locator) const;

  Context& context_;
  const LinkLayer& links_;
  const GroupSet& groups_;
  const KernelTable& kernel_table_;
  Relay& relay_;
  RetryFilter retry_filter_;
  std::uint64_t copy_count_ = 0;
};

}  // namespace vento
