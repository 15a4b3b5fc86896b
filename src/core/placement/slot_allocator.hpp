// The coordinator's side of slots: grants, renewals, releases, expiry, the queue of joiners and
// reservations.
//
// It edits the working copy of the slot table. A reply that depends on the table is sent only after a quorum
// round that began after the request arrived. Timers, the queue and reservations are in memory only: a new
// coordinator restarts every lease, and joiners ask again.
#pragma once

#include "placement/slot_table.hpp"

namespace vento {

struct Joiner {
  SlotRequest request;
  Path path;
  Instant expiry;

  /// Returns the argument for get_max_queue_length.
  [[nodiscard]] std::size_t count_ids() const { return path.size() + request.confirmed_revocations.size(); }
};

struct Reservation {
  /// 0 if the slot of `outgoing` goes to the oldest joiner.
  HolderId beneficiary = 0;
  /// The holder or joiner that is to move away. While it has no slot here, a beneficiary has a free one.
  HolderId outgoing = 0;
  Instant expiry;
  SearchId search;
  /// In the joiner's step of a migration path, the number of its moves.
  std::size_t path_length = 0;
  /// If set, is sent to `outgoing` again at `repeat_time`.
  std::optional<MoveOrder> order;
  Instant repeat_time = kNever;
  /// Set by the allocator.
  Instant start_time{};
};

struct DeferredReply {
  Path path;
  SlotReply reply;
};

class SlotAllocator {
 public:
  SlotAllocator(const Services& services, const Membership& group, SlotTable& table)
      : context_(services.context),
        relay_(services.relay),
        groups_(services.groups),
        group_(group),
        table_(table) {}

  void handle_request(const SlotRequest& request, const Path& return_path);
  ReservationReply::Result handle_reservation(const ReservationRequest& request);
  /// Calls handle_reservation, and returns the reply.
  ReservationReply answer_reservation(const ReservationRequest& request);
  /// Does nothing if the beneficiary has arrived first.
  void add_reservation(Reservation reservation);
  /// Tells `joiners` that the address space is exhausted, and removes them from the queue.
  void refuse_joiners(std::span<const Joiner* const> joiners);
  /// Answers at once, without a quorum round.
  void send_result(const SlotRequest& request, const Path& path, SlotReply::Result result);
  void record_timeout();
  /// Keeps a group without slots from being idle, and so from closing, until its first grant or `timeout`.
  void await_first_holder(Duration timeout) {
    if (table_.slots.empty()) first_holder_deadline_ = context_.schedule_pass(timeout);
  }
  /// Makes the queued joiners ask again, which some would do only after kMaxJoinRetryDelay.
  void dismiss_joiners();
  void poll();

  /// Returns when the next quorum round has to begin for the deferred replies.
  [[nodiscard]] Instant get_round_deadline() const { return round_deadline_; }
  std::vector<DeferredReply> take_deferred_replies();

  /// Returns the number of slots that are neither held nor reserved.
  [[nodiscard]] std::size_t count_free_slots() const;
  /// Returns the levels at which neither this group nor any group below it has a free slot.
  [[nodiscard]] std::uint8_t get_full_levels() const;
  [[nodiscard]] std::size_t count_reservations() const { return reservations_.size(); }
  /// Returns the joiners that no move in progress will serve, oldest first.
  [[nodiscard]] std::vector<const Joiner*> list_unserved_joiners() const;
  /// Returns whether `holder` has been told to move away or has a slot reserved.
  [[nodiscard]] bool is_reserved(HolderId holder) const;
  /// Returns whether every holder in `table` has confirmed the revocation of `grant`.
  [[nodiscard]] bool is_confirmed(const SlotTable& table, GrantId grant) const;
  [[nodiscard]] bool is_idle() const {
    return joiners_.empty() && reservations_.empty() && context_.has_reached(first_holder_deadline_);
  }
  /// Returns whether joiners are being refused while the slot of a lost holder is far from its expiry.
  [[nodiscard]] bool is_blocked_by_orphan() const;
  /// Returns what the timeouts of new divisions and paths are multiplied by. It doubles while they keep
  /// timing out, or behind a congested link every sibling would close before its first child arrives.
  [[nodiscard]] int get_timeout_factor() const;
  /// Returns whether slots are being granted faster than migration paths could free them.
  [[nodiscard]] bool is_filling_fast() const;
  /// Returns whether the holder of `grant` has announced that it moved away.
  [[nodiscard]] bool has_left(GrantId grant) const;
  /// Returns whether the node at `position` has rebooted and got another slot in this group.
  [[nodiscard]] bool has_rejoined(Position position) const;
  /// Returns whether the holder of `slot` got it within `max_age`, and has not been reachable yet.
  [[nodiscard]] bool is_arriving(const Slot& slot, Duration max_age) const;
  [[nodiscard]] bool has_arriving_holder(Duration max_age) const;
  /// Returns what the holder of `grant` last reported to this coordinator, or one node.
  [[nodiscard]] NodeCounts get_reported_counts(GrantId grant) const;
  /// Returns the path to the sender of the last request under `grant`, or the empty path.
  [[nodiscard]] Path get_request_path(GrantId grant) const;

 private:
  struct Lease {
    Instant renewal_time;
    std::vector<GrantId> confirmed_revocations;
    NodeCounts counts;
    Path request_path;
    /// From then on, no reply so far can keep a locator in a kernel. kNever until this coordinator renews.
    Instant reuse_time = kNever;
    bool has_left = false;
    /// Since the last renewal, a later daemon on the host of the holder has got another slot.
    bool has_rejoined = false;
  };

  void handle_join(const SlotRequest& request, const Path& return_path);
  bool reclaim_slot(const SlotRequest& request, const Path& return_path);
  void grant_slot(const Joiner& joiner);
  void renew_lease(Slot& slot, const SlotRequest& request, const Path& path, SlotReply::Result result);
  void defer_reply(const Path& path, SlotReply reply, Duration max_delay = {});
  void expire_rank_limit();
  [[nodiscard]] std::optional<Position> get_previous_position(const SlotRequest& request) const;
  [[nodiscard]] bool has_free_slot(const Reservation& reservation) const;
  /// Returns whether the slot of a lost holder is far from its expiry.
  [[nodiscard]] bool has_orphan() const;
  [[nodiscard]] bool can_grant(HolderId holder) const;

  Context& context_;
  Relay& relay_;
  const GroupSet& groups_;
  const Membership& group_;
  SlotTable& table_;
  std::map<GrantId, Lease> leases_;
  Instant next_expiry_{};
  /// When each position was last released or reclaimed. The routes of a slot that expires have ended before.
  std::map<Position, Instant> vacancy_times_;
  /// A previous coordinator may have freed any position until then. The founder has no predecessor.
  Instant start_time_ = group_.attach_time == context_.now ? Instant::min() : context_.now;
  std::vector<Joiner> joiners_;
  std::vector<Reservation> reservations_;
  std::vector<DeferredReply> deferred_replies_;
  Instant round_deadline_ = kNever;
  Instant refusal_time_ = kNever;
  int timeout_factor_ = 1;
  Instant last_timeout_{};
  /// Until this time, a request for a free slot counts as competing with the path that took the last.
  Instant first_holder_deadline_{};
  Instant contention_end_{};
  /// Times of the latest grants that had no reservation.
  std::deque<Instant> grant_times_;
  ConditionTimer rank_limit_timer_;
};

}  // namespace vento
