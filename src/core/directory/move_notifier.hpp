// Sends this node's new record to every correspondent until each acknowledges it. One signature serves all.
// Meanwhile the node keeps its old locator, so both ends of a connection may move at once.
// A delay-based window limits the updates in flight, so that they do not overflow the queue of a slow link.
//
// The members of a block that moves send each other nothing. Each translates the locators of the others once
// all have switched. A member that cannot do so sends its record as usual, and gets the other's in return.
#pragma once

#include <map>
#include <set>

#include "directory/resolver.hpp"
#include "directory/update_pacer.hpp"

namespace vento {

class MoveNotifier {
 public:
  MoveNotifier(DirectoryEndpoint& endpoint, Resolver& resolver)
      : endpoint_(endpoint), context_(endpoint.context), resolver_(resolver) {}

  /// Call when the preferred locator has changed. So may those of `mover_count` nodes, this one included.
  /// With `block_move`, the members of that block wait for a call of start_translation instead.
  void start_updates(bool has_changed_network = false, std::uint32_t mover_count = 1,
                     const std::optional<BlockMove>& block_move = {});
  /// Call once every member of get_switching_group has its new locator.
  void start_translation();
  /// Call for each update from `id`.
  void handle_update(StableId id);
  /// Updates `id` from `start_time` on.
  void add_correspondent(StableId id, Instant start_time);
  /// Updates `id` too if the query that it has answered, sent at the uptime `timestamp`, preceded the move.
  void handle_answer(StableId id, Duration timestamp);
  void handle_acknowledgment(const UpdateAcknowledgment& acknowledgment);
  /// Call in every pass for each locator of this node. Shortly before `deadline`, the spacing of updates
  /// ends, and they are repeated sooner.
  void observe_locator_deadline(Instant deadline);
  void poll();

  [[nodiscard]] bool is_full() const { return pending_.size() >= kMaxCorrespondents; }
  [[nodiscard]] Instant get_next_deadline() const {
    return std::min(next_translation_, pending_.empty() ? kNever : next_batch_);
  }
  /// Until this time, packets may still be sent to a previous locator, so no move starts its drain.
  [[nodiscard]] Instant get_drain_extension_end() const {
    return next_translation_ == kNever ? drain_extension_end_ : next_translation_ + kMaxDrainExtension;
  }
  /// Returns the block whose translation has yet to start, or 0.
  [[nodiscard]] GroupId get_switching_group() const {
    return block_move_ && next_translation_ == kNever ? block_move_->group : 0;
  }

 private:
  struct PendingUpdate {
    Instant send_time;
    /// kNever until the first transmission.
    Instant start_time = kNever;
    Instant last_send_time{};
    /// Until this time, the update occupies the window.
    Instant flight_end{};
    /// Until this time, the update is repeated as during the extension, because its receiver has a new
    /// locator.
    Instant relocation_end{};
    /// The correspondent was not silent at the move, or has sent a message since.
    bool is_responsive = false;
    Backoff backoff{kUpdateRetryInterval, kMaxUpdateRetryInterval, 1.5};
    int sent_count = 0;
  };

  using Updates = std::map<StableId, PendingUpdate>;

  Updates::iterator erase_update(Updates::iterator update);
  void handle_relocation(StableId id);
  void send_update(StableId id, const Ipv6Address& locator, PendingUpdate& update);
  void send_batch();
  void translate_batch();
  [[nodiscard]] Instant get_extension_end(StableId id, const PendingUpdate& update) const;
  void update_drain_extension();

  DirectoryEndpoint& endpoint_;
  Context& context_;
  Resolver& resolver_;
  Updates pending_;
  /// The `send_time` of each pending update, and the `flight_end` of those in flight.
  std::set<std::pair<Instant, StableId>> send_times_;
  std::set<std::pair<Instant, StableId>> flight_ends_;
  /// No value once all locators are translated.
  std::optional<BlockMove> block_move_;
  /// The members that have got no update for the latest move.
  std::set<StableId> skipped_ids_;
  std::vector<StableId> untranslated_ids_;
  Instant next_translation_ = kNever;
  Instant next_batch_{};
  Instant drain_extension_end_{};
  /// The deadline of a locator that expires within kUnspacedUpdatePeriod, if there is one.
  Instant expiry_ = kNever;
  Duration max_first_timeout_ = kMaxOrdinaryRoundTrip;
  Duration max_extension_ = kMaxDrainExtension;
  std::size_t window_size_ = kInitialUpdateWindow;
  UpdatePacer pacer_;
  Duration move_uptime_{};
};

}  // namespace vento
