// What the probers know about each neighbor, by interface.
#pragma once

#include <map>
#include <memory>

#include "link/deadline_queue.hpp"
#include "link/link_types.hpp"
#include "links/mtu_search.hpp"
#include "os/procfs.hpp"

namespace vento {

struct MtuState {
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

struct BestEffortState {
  Instant established_at;
  Instant probed_at{};
  /// The time of the latest reply to a request without priority, and its round trip.
  Instant answered_at{};
  Duration round_trip_time{};
  /// When the first request after `answered_at` was sent.
  Instant unanswered_since{};
  /// Both count from `answered_at`.
  int request_count = 0;
  int priority_reply_count = 0;
  /// Those of the interface at the latest poll.
  std::optional<InterfaceCounters> counters{};
  /// The bytes that the interface has received and transmitted after `unanswered_since`.
  std::int64_t received_size = 0;
  std::int64_t transmitted_size = 0;
  /// NeighborStatus::rate at the latest poll, and when it was last less than half of the previous value.
  std::int64_t rate = 0;
  Instant rate_reduced_at{};
  /// The time to send what the interface has sent above that rate, which a bridged radio has to queue, and
  /// its maximum around `unanswered_since`.
  Duration backlog{};
  Duration max_backlog{};
  bool is_defective = false;
};

class NeighborTable {
 public:
  struct Neighbor {
    MtuState mtu;
    /// Null for the leaves of this hub.
    std::unique_ptr<BestEffortState> best_effort;
  };

  /// An interface that has a neighbor.
  struct Segment {
    explicit Segment(link_detail::DeadlineQueue<Segment>& timers) : mtu_timer(timers, *this) {}

    std::map<PeerAddress, Neighbor> neighbors;
    /// Expires no later than the earliest MtuState::check_at.
    link_detail::DeadlineQueue<Segment>::Timer mtu_timer;
    /// The latest MtuState::probed_at.
    Instant mtu_probed_at{};
    /// When a neighbor last had its turn for a request without priority.
    Instant best_effort_probed_at = Instant::min();
  };

  /// Has no effect on a known neighbor.
  void add_neighbor(const PeerAddress& peer) {
    segments_.try_emplace(peer.first, mtu_timers_).first->second.neighbors.try_emplace(peer);
  }
  /// Returns whether the neighbor was known.
  bool remove_neighbor(const PeerAddress& peer) {
    const auto segment = segments_.find(peer.first);
    if (segment == segments_.end() || segment->second.neighbors.erase(peer) == 0) return false;
    if (segment->second.neighbors.empty()) segments_.erase(segment);
    return true;
  }

  /// Returns null for an unknown neighbor.
  Neighbor* find_neighbor(const PeerAddress& peer) {
    const auto segment = segments_.find(peer.first);
    if (segment == segments_.end()) return nullptr;
    const auto neighbor = segment->second.neighbors.find(peer);
    return neighbor != segment->second.neighbors.end() ? &neighbor->second : nullptr;
  }
  Neighbor& get_neighbor(const PeerAddress& peer) { return get_segment(peer.first).neighbors.at(peer); }
  Segment& get_segment(InterfaceIndex index) { return segments_.at(index); }
  [[nodiscard]] const std::map<InterfaceIndex, Segment>& get_segments() const { return segments_; }
  link_detail::DeadlineQueue<Segment>& get_mtu_timers() { return mtu_timers_; }

 private:
  link_detail::DeadlineQueue<Segment> mtu_timers_;
  std::map<InterfaceIndex, Segment> segments_;
};

}  // namespace vento
