// Detects links that deliver less than the MTU of their interface, such as one through a bridge with a
// smaller MTU. They drop packets without an ICMPv6 error, so the routes through them get an MTU of their own.
// A link that delivers less than the minimum IPv6 MTU is reported as defective.
//
// Probes are ICMPv6 echo requests, which the kernel of any neighbor answers. One attempt is in flight at a
// time, and the attempts on each link are paced.
#pragma once

#include <map>

#include "kernel/kernel.hpp"
#include "link/link_layer.hpp"
#include "links/echo_socket.hpp"
#include "links/neighbor_table.hpp"
#include "log/logger.hpp"
#include "os/event_loop.hpp"

namespace vento {

class MtuProber {
 public:
  MtuProber(LinkLayer& link_layer, NeighborTable& table, EchoSocket& socket, Kernel& kernel,
            EventLoop& event_loop, Logger& logger);

  /// Call after the table has gained the neighbor or its adjacency has changed, and after it has lost it.
  void update_neighbor(Instant now, const NeighborStatus& neighbor);
  void remove_neighbor(Instant now, const PeerAddress& peer);
  void handle_reply(Instant now, const KernelAnswer& reply);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const {
    return attempt_ ? attempt_->deadline : table_.get_mtu_timers().get_next_deadline();
  }

 private:
  using Link = MtuState;
  using Segment = NeighborTable::Segment;

  struct Attempt {
    PeerAddress peer;
    NeighborStatus neighbor;
    std::uint32_t size = 0;
    Instant deadline;
    /// Random. It identifies the reply to the probe, and its complement that to the second request.
    std::uint32_t token = 0;
    MtuSearch::Outcome outcome = MtuSearch::Outcome::kBothLost;
  };

  Link& get_link(const PeerAddress& peer) { return table_.get_neighbor(peer).mtu; }
  /// Restarts `link` if its adjacency or the MTU of its interface has changed.
  void refresh_link(Instant now, const NeighborStatus& neighbor, Link& link, Segment& segment);
  void schedule_check(const PeerAddress& peer, Instant time);
  [[nodiscard]] Instant compute_due_time(const NeighborStatus& neighbor, const Link& link,
                                         const Segment& segment) const;
  /// Starts an attempt on the least recently probed link that is due, if any.
  void poll_segment(Instant now, Segment& segment);
  void start_attempt(Instant now, const NeighborStatus& neighbor);
  void finish_attempt(Instant now, const Attempt& attempt);
  void apply_result(const PeerAddress& peer, Link& link, const MtuSearch& search);
  void stop_attempt();

  LinkLayer& link_layer_;
  NeighborTable& table_;
  EchoSocket& socket_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  /// Random, so that the nodes of a shared segment do not probe together.
  int spacing_percent_;
  /// When the reduced MTU of each former neighbor is forgotten.
  std::map<PeerAddress, Instant> expiry_times_;
  std::optional<Attempt> attempt_;
};

}  // namespace vento
