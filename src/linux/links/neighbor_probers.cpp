#include "links/neighbor_probers.hpp"

#include "os/clock.hpp"

namespace vento {

NeighborProbers::NeighborProbers(LinkLayer& link_layer, LinkDriver& link_driver, RadioDriver& radio_driver,
                                 Kernel& kernel, EventLoop& event_loop, Logger& logger)
    : link_layer_(link_layer),
      radio_driver_(radio_driver),
      socket_([this](const KernelAnswer& answer) { handle_answer(answer); }),
      stall_prober_(link_layer, socket_),
      best_effort_prober_(link_layer, link_driver, table_, socket_),
      mtu_prober_(link_layer, table_, socket_, kernel, event_loop, logger) {}

void NeighborProbers::poll() {
  for (const PeerAddress& peer : link_layer_.take_changed_neighbors()) {
    if (const std::optional<NeighborStatus> neighbor = link_layer_.find_neighbor_status(peer)) {
      table_.add_neighbor(peer);
      mtu_prober_.update_neighbor(read_clock(), *neighbor);
      best_effort_prober_.update_neighbor(*neighbor);
      radio_driver_.update_neighbor(read_clock(), neighbor->info);
    } else if (table_.remove_neighbor(peer)) {
      mtu_prober_.remove_neighbor(read_clock(), peer);
    }
  }
  const Instant now = read_clock();
  mtu_prober_.poll(now);
  best_effort_prober_.poll(now);
}

void NeighborProbers::handle_answer(const KernelAnswer& answer) {
  const Instant now = read_clock();
  stall_prober_.handle_answer(now, answer);
  if (!answer.is_echo_reply()) return;
  best_effort_prober_.handle_reply(now, answer);
  mtu_prober_.handle_reply(now, answer);
}

}  // namespace vento
