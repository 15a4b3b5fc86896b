// Detects links that deliver less than the MTU of their interface, such as one through a bridge with a
// smaller MTU. They drop packets without an ICMPv6 error, so the routes through them get an MTU of their own.
// A link that delivers less than the minimum IPv6 MTU is reported as defective.
//
// Probes are ICMPv6 echo requests, which the kernel of any neighbor answers. One attempt is in flight at a
// time, and the attempts on each link are paced.
#pragma once

#include <map>

#include "kernel/kernel.hpp"
#include "link/deadline_queue.hpp"
#include "link/link_layer.hpp"
#include "logger.hpp"
#include "mtu_search.hpp"
#include "os/event_loop.hpp"

namespace vento {

class MtuProber {
 public:
  MtuProber(LinkLayer& link_layer, Kernel& kernel, EventLoop& event_loop, Logger& logger);

  /// Call for each result of LinkLayer::take_changed_neighbors. `neighbor` has no value if it is down.
  void update_neighbor(Instant now, const PeerAddress& peer, const std::optional<NeighborStatus>& neighbor);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const {
    return attempt_ ? attempt_->deadline : timers_.get_next_deadline();
  }

 private:
  struct Link {
    NeighborId neighbor = 0;
    std::uint32_t interface_mtu = 0;
    /// The start of the latest attempt; at first, that of the adjacency.
    Instant probed_at;
    /// The neighbor's status is not read before this time.
    Instant check_at{};
    /// The time that the bytes of the latest attempt, and of its whole search, take at the pacing rate.
    Duration attempt_pacing_time{};
    Duration search_pacing_time{};
    Duration probe_round_trip_time{};
    /// The latest search.
    std::optional<MtuSearch> search;
    Instant search_started_at{};
    /// A search of this adjacency has completed.
    bool has_result = false;
    bool is_below_minimum = false;
    /// The routes have the lower bound of a search that has not completed.
    bool is_mtu_provisional = false;
    /// The next or current attempt sends its probe after the other request.
    bool is_order_reversed = false;

    [[nodiscard]] bool is_searching() const { return search && search->is_running(); }
  };

  /// The links of one interface.
  struct Segment {
    explicit Segment(link_detail::DeadlineQueue<Segment>& timers) : timer(timers, *this) {}

    /// Expires no later than the earliest Link::check_at.
    link_detail::DeadlineQueue<Segment>::Timer timer;
    std::map<PeerAddress, Link> links;
    /// The latest Link::probed_at.
    Instant probed_at{};
  };

  struct Attempt {
    PeerAddress peer;
    NeighborStatus neighbor;
    std::uint32_t size = 0;
    Instant deadline;
    /// Random. It identifies the reply to the probe, and its complement that to the second request.
    std::uint32_t token = 0;
    MtuSearch::Outcome outcome = MtuSearch::Outcome::kBothLost;
  };

  Link& get_link(const PeerAddress& peer) { return segments_.at(peer.first).links.at(peer); }
  /// Restarts `link` if its adjacency or the MTU of its interface has changed.
  void refresh_link(Instant now, const NeighborStatus& neighbor, Link& link, Segment& segment);
  void schedule_check(const PeerAddress& peer, Instant time);
  [[nodiscard]] Instant compute_due_time(const NeighborStatus& neighbor, const Link& link,
                                         const Segment& segment) const;
  /// Starts an attempt on the least recently probed link that is due, if any.
  void poll_segment(Instant now, Segment& segment);
  void start_attempt(Instant now, const NeighborStatus& neighbor);
  void receive_replies();
  void finish_attempt(Instant now, const Attempt& attempt);
  void apply_result(const PeerAddress& peer, Link& link, const MtuSearch& search);
  void stop_attempt();

  LinkLayer& link_layer_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  /// Random, so that the nodes of a shared segment do not probe together.
  int spacing_percent_;
  link_detail::DeadlineQueue<Segment> timers_;
  std::map<InterfaceIndex, Segment> segments_;
  /// When the reduced MTU of each former neighbor is forgotten.
  std::map<PeerAddress, Instant> expiry_times_;
  std::optional<Attempt> attempt_;
  /// Open only during an attempt, since it gets a copy of every echo reply to this host.
  FileDescriptor socket_;
};

}  // namespace vento
