// Sends this node's new record to every correspondent until each acknowledges it. One signature serves all.
// Meanwhile the node keeps its old locator, so both ends of a connection may move at once.
#pragma once

#include <map>

#include "directory/resolver.hpp"

namespace vento {

class MoveNotifier {
 public:
  MoveNotifier(DirectoryEndpoint& endpoint, Resolver& resolver)
      : endpoint_(endpoint), context_(endpoint.context), resolver_(resolver) {}

  /// Call when the preferred locator has changed.
  void start_updates(bool has_changed_network = false);
  /// Updates `id` from `start_time` on, without holding a drain.
  void add_correspondent(StableId id, Instant start_time);
  /// Updates `id` too if the query that it has answered, sent at the uptime `timestamp`, preceded the move.
  void handle_answer(StableId id, Duration timestamp);
  void handle_acknowledgment(const UpdateAcknowledgment& acknowledgment);
  void poll();

  [[nodiscard]] bool is_full() const { return pending_.size() >= kMaxCorrespondents; }
  [[nodiscard]] Instant get_next_deadline() const { return pending_.empty() ? kNever : next_batch_; }
  /// Until this time, correspondents may still send to the previous locator, so no move starts its drain.
  [[nodiscard]] Instant get_drain_hold_end() const { return drain_hold_end_; }

 private:
  struct PendingUpdate {
    Instant start_time;
    Instant send_time;
    Backoff backoff{kUpdateRetryInterval, kMaxUpdateRetryInterval, 1.5};
    int sent_count = 0;
  };

  void send_update(StableId id, const Ipv6Address& locator, PendingUpdate& update);

  DirectoryEndpoint& endpoint_;
  Context& context_;
  Resolver& resolver_;
  std::map<StableId, PendingUpdate> pending_;
  /// The next batch starts at this ID.
  StableId next_id_ = 0;
  Instant next_batch_{};
  Instant drain_hold_end_{};
  Duration max_first_timeout_ = kMaxFirstUpdateTimeout;
  Duration move_uptime_{};
};

}  // namespace vento
