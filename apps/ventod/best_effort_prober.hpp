// Detects links that deliver only packets with control priority, such as a radio whose best-effort queue has
// stopped. The link layer's own probes have that priority, and user packets do not.
//
// Each neighbor gets ICMPv6 echo requests without priority. While one is unanswered, each retry is paired
// with a request that has priority. The link is defective once many of those are answered and none of the
// others. A cut, random loss or a firewall that drops echo requests affects both alike.
//
// An exchange tests both directions, and the link layer reports a defect to the neighbor, so one end of an
// idle link sends the requests. On a stub link, that is the leaf.
#pragma once

#include <map>

#include "link/link_layer.hpp"
#include "link_driver.hpp"
#include "os/datagram_socket.hpp"

namespace vento {

class BestEffortProber {
 public:
  BestEffortProber(LinkLayer& link_layer, LinkDriver& link_driver);

  /// Call for each result of LinkLayer::take_changed_neighbors. `neighbor` has no value if it is down.
  void update_neighbor(const PeerAddress& peer, const std::optional<NeighborStatus>& neighbor);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return is_awaiting_reply_ ? poll_at_ : kNever; }

 private:
  struct Link {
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
    /// The time to drain what the interface has sent above that rate, which a bridged radio has to queue, and
    /// its maximum around `unanswered_since`.
    Duration backlog{};
    Duration max_backlog{};
    bool is_defective = false;
  };

  /// The sums over the links of one interface.
  struct Segment {
    int neighbor_count = 0;
    /// The links whose request is unanswered, and that are not defective.
    int retrying_count = 0;
    /// Some link has the first signs of a defect.
    bool is_suspect = false;
    /// The latest `answered_at`, and the `priority_reply_count` of all links.
    Instant answered_at{};
    int priority_reply_count = 0;
  };
  using SegmentMap = std::map<InterfaceIndex, Segment>;

  [[nodiscard]] SegmentMap summarize_segments() const;
  /// Returns how long a working queue may hold a request or its reply, given the traffic of the interface.
  [[nodiscard]] static Duration compute_drain_time(Instant now, const NeighborStatus& neighbor,
                                                   const Link& link);
  [[nodiscard]] static bool has_defect(Instant now, const NeighborStatus& neighbor, const Link& link,
                                       const Segment& segment);
  void update_traffic(Instant now, const std::vector<NeighborStatus>& neighbors);
  void receive_replies(Instant now);
  /// Updates the defect of the link, and repeats an unanswered request if that is due.
  void poll_link(Instant now, const NeighborStatus& neighbor, Link& link, const Segment& segment);
  /// Probes the least recently probed neighbor of each interface that is due.
  void poll_interfaces(Instant now, const std::vector<NeighborStatus>& neighbors, const SegmentMap& segments);
  void send_requests(Instant now, const NeighborStatus& neighbor, Link& link);

  LinkLayer& link_layer_;
  LinkDriver& link_driver_;
  /// It receives the replies to the requests of both sockets.
  DatagramSocket socket_;
  DatagramSocket priority_socket_;
  /// The ICMPv6 identifier of the requests without priority. The others have the next one.
  std::uint16_t identifier_;
  /// Without the leaves of this hub.
  std::map<PeerAddress, Link> links_;
  std::map<InterfaceIndex, Instant> interface_probe_times_;
  Instant polled_at_{};
  Instant poll_at_{};
  bool is_awaiting_reply_ = false;
};

}  // namespace vento
