#include "directory/datagram_relay.hpp"

#include "directory/locator_monitor.hpp"

namespace vento {

void DatagramRelay::send_copy(const RelayedDatagram& datagram) {
  if (retry_filter_.admit_attempt(context_.now, 0, {datagram.get_subject(), ++copy_count_},
                                  kRelayedCopyInterval))
    forward_copy(datagram, {});
}

void DatagramRelay::forward_copy(RelayedDatagram datagram, const Path& return_path) {
  const std::optional<NeighborId> neighbor = find_next_hop(datagram.locator);
  if (!neighbor || datagram.hop_count++ == kMaxPathLength) return;
  const Incarnation receiver = links_.get_neighbor(*neighbor).incarnation;
  const bool is_lossy = links_.get_round_trip_loss(*neighbor) >= kMinLossyRoundTripLoss;
  const Duration max_queue_delay = is_lossy ? kLookupTimeout : kMaxRelayedCopyDelay;
  if (contains(return_path, receiver) || links_.is_saturated(*neighbor) ||
      links_.get_queue_delay(*neighbor, Priority::kDirectory) > max_queue_delay)
    return;
  datagram.has_crossed_lossy_link |= is_lossy;
  relay_.send_message({receiver}, datagram);
}

std::optional<NeighborId> DatagramRelay::find_next_hop(const Ipv6Address& locator) const {
  const KernelRoute* route = find_locator_route(kernel_table_, locator);
  if (route == nullptr) return std::nullopt;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    if (info.interface_index == route->interface_index && info.address == route->gateway) return neighbor;
  }
  return std::nullopt;
}

}  // namespace vento
