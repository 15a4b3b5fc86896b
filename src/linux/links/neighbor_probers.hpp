// Runs the probers on one table of neighbors and one socket. They find what link packets do not show.
#pragma once

#include "links/best_effort_prober.hpp"
#include "links/mtu_prober.hpp"
#include "links/radio_driver.hpp"
#include "links/stall_prober.hpp"

namespace vento {

class NeighborProbers {
 public:
  NeighborProbers(LinkLayer& link_layer, LinkDriver& link_driver, RadioDriver& radio_driver, Kernel& kernel,
                  EventLoop& event_loop, Logger& logger);

  /// Follows the changes of the adjacencies, and sends the probes that are due.
  void poll();
  [[nodiscard]] Instant get_next_deadline() const {
    return std::min(mtu_prober_.get_next_deadline(), best_effort_prober_.get_next_deadline());
  }
  /// It also runs in the iterations without a poll.
  StallProber& get_stall_prober() { return stall_prober_; }

 private:
  void handle_answer(const KernelAnswer& answer);

  LinkLayer& link_layer_;
  RadioDriver& radio_driver_;
  NeighborTable table_;
  EchoSocket socket_;
  StallProber stall_prober_;
  BestEffortProber best_effort_prober_;
  MtuProber mtu_prober_;
};

}  // namespace vento
