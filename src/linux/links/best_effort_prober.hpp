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
#include "links/echo_socket.hpp"
#include "links/link_driver.hpp"
#include "links/neighbor_table.hpp"

namespace vento {

class BestEffortProber {
 public:
  BestEffortProber(LinkLayer& link_layer, LinkDriver& link_driver, NeighborTable& table, EchoSocket& socket);

  /// Call after the table has gained the neighbor, or its adjacency has changed.
  void update_neighbor(const NeighborStatus& neighbor);
  void handle_reply(Instant now, const KernelAnswer& reply);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return is_awaiting_reply_ ? poll_at_ : kNever; }

 private:
  using Link = BestEffortState;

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

  Link& get_link(const NeighborStatus& neighbor) {
    return *table_.get_neighbor(neighbor.get_peer_address()).best_effort;
  }
  SegmentMap summarize_segments(const std::vector<NeighborStatus>& neighbors);
  /// Returns how long a working queue may hold a request or its reply, given the traffic of the interface.
  [[nodiscard]] static Duration compute_dequeue_time(Instant now, const NeighborStatus& neighbor,
                                                     const Link& link);
  [[nodiscard]] static bool has_defect(Instant now, const NeighborStatus& neighbor, const Link& link,
                                       const Segment& segment);
  void update_traffic(Instant now, const std::vector<NeighborStatus>& neighbors);
  /// Updates the defect of the link, and repeats an unanswered request if that is due.
  void poll_link(Instant now, const NeighborStatus& neighbor, Link& link, const Segment& segment);
  /// Probes the least recently probed neighbor of each interface that is due.
  void poll_interfaces(Instant now, const std::vector<NeighborStatus>& neighbors, const SegmentMap& segments);
  void send_requests(Instant now, const NeighborStatus& neighbor, Link& link);

  LinkLayer& link_layer_;
  LinkDriver& link_driver_;
  NeighborTable& table_;
  EchoSocket& socket_;
  /// The ICMPv6 identifier of the requests without priority. The others have the next one.
  std::uint16_t identifier_;
  Instant polled_at_{};
  Instant poll_at_{};
  bool is_awaiting_reply_ = false;
};

}  // namespace vento
