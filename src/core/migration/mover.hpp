// The one move operation, for a node or, at its coordinator, for a group. Join, migration, division, merge
// and split repair differ only in who gives the order.
//
//   kCommit    Ask the destination for a slot. The grant attaches the nodes that relay it.
//   kAttach    Publish the binding. The members join the destination's scope and learn its routes.
//   kAnnounce  A wave through the mover: every member has the new locator and routes the new prefix. A hub
//              answers for its stubs, and passes the switch to each only after that stub's own answer.
//   kConfirm   A wave through the destination: every member routes the new prefix.
//   kNotify    Waves that start with kConfirm: every node that routes the old network routes the new one.
//   kSwitch    Prefer the new binding. A wave through the mover: every member prefers it.
//   kIdle      Once DrainGuard allows it, older bindings drain, lose their locators, then their routes.
//              LeaseKeeper releases them.
//
// After kCommit the bindings hold the whole state, so a successor coordinator finishes the move from the
// table.
#pragma once

#include "migration/ancestor_confirmation.hpp"
#include "migration/drain_guard.hpp"
#include "migration/slot_acquirer.hpp"

namespace vento {

class Mover {
 public:
  enum class State : std::uint8_t { kIdle, kCommit, kAttach, kAnnounce, kConfirm, kNotify, kSwitch };

  Mover(const Services& services, const Holder& holder)
      : context_(services.context),
        daemon_(services.daemon),
        groups_(services.groups),
        waves_(services.waves),
        acquirer_(services),
        holder_(holder),
        notifier_(services),
        ancestor_confirmation_(services),
        drain_guard_(services, holder) {}

  /// Keeps `order` briefly, and executes it if it still applies when the holder is free.
  void handle_order(MoveOrder order, const Path& return_path);
  void handle_reply(const SlotReply& reply, const Path& return_path);
  /// Applies to the next request only.
  void set_previous_locator(const PreviousLocator& locator) { acquirer_.set_previous_locator(locator); }
  /// Moves the group to a new network ID, which needs no grant. Requires can_start().
  void found_network();
  /// Switches at once to a binding that gives the same prefix as the active one. Requires can_start().
  void replace_active_binding(const Binding& binding);
  /// Returns to kIdle if the holder is still waiting for a slot.
  void cancel_request();
  /// Returns to kIdle, and gives up the new slot, unless the holder prefers it already.
  void abandon_move();
  /// Returns to kIdle from a slow kSwitch, so that the next move can start. The drain still waits for its
  /// wave.
  void leave_switch();
  /// Lets the next order start without the delay that follows a refusal.
  void clear_backoff() { acquirer_.clear_backoff(); }
  /// Gives up the slots of a group that has no holders.
  void drop_all_bindings();
  /// For a group, call only while its bindings are published.
  void poll(NodeCounts counts);

  [[nodiscard]] bool can_start() const;
  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle && !pending_order_; }
  [[nodiscard]] State get_state() const { return state_; }
  /// See GroupView::is_switching.
  [[nodiscard]] bool is_switching() const { return drain_guard_.is_switching(); }
  /// See GroupView::is_unconfirmed. It lasts as long as Confirm could have.
  [[nodiscard]] bool is_unconfirmed() const { return !context_.has_reached(unconfirmed_end_); }
  void mark_unconfirmed() { unconfirmed_end_ = context_.now + kMoveTimeout; }
  [[nodiscard]] GroupId get_destination() const { return order_.destination; }
  [[nodiscard]] std::string_view get_step_name() const;
  [[nodiscard]] MoveReason get_reason() const { return order_.reason; }
  /// Returns whether the last request ended with an exhausted address space, less than `interval` ago.
  [[nodiscard]] bool was_refused_within(Duration interval) const;
  [[nodiscard]] bool was_ordered_within(Duration interval) const {
    return order_time_ && !context_.has_reached(*order_time_ + interval);
  }
  [[nodiscard]] bool was_refused() const { return acquirer_.get_refusal_time().has_value(); }

 private:
  /// Runs beside the next move.
  enum class DrainState : std::uint8_t {
    kNone,
    kWaiting,   ///< DrainGuard does not allow the drain yet.
    kApplying,  ///< The host is making the kernel prefer the new locator.
    kDraining,
  };

  void poll_order();
  /// Returns the parent of the active binding, or else the group of an inherited locator, or 0.
  [[nodiscard]] GroupId get_source() const;
  [[nodiscard]] bool is_applicable(const MoveOrder& order) const;
  void poll_commit(NodeCounts counts);
  void accept_grant(const SlotReply& reply, bool had_refusal);
  void poll_announcement();
  [[nodiscard]] bool has_destination_failed(const Membership& destination) const;
  /// Returns whether waiting for the current step would keep the prefix of a failed group for too long.
  [[nodiscard]] bool is_repair_overdue() const;
  /// `destination` is null for a new network.
  [[nodiscard]] bool can_prefer(const Membership* destination) const;
  /// Returns whether the announced `binding` is the last resort of a repair, or the node's old slot has
  /// expired.
  [[nodiscard]] bool has_no_alternative(const Binding& binding) const;
  /// Returns whether the holder has to switch without the missing answers of kNotify.
  [[nodiscard]] bool is_notification_overdue() const;
  /// Returns whether kNotify has had its time, and the old lease lasts only for a drain.
  [[nodiscard]] bool is_drain_due() const;
  void poll_switch();
  void begin_drain(Duration drain_time);
  void poll_drain(std::uint32_t lost_count);
  void poll_removal();
  /// Returns whether the wave of the current state has completed. Starts or repeats it as needed.
  bool run_wave(GroupId group, GroupId required_group);
  WaveId start_confirm_wave();
  void drop_bindings(BindingState state);
  [[nodiscard]] Duration get_drain_time() const;
  [[nodiscard]] LinkName get_split_link() const {
    return context_.now < daemon_.split_link_expiry ? daemon_.split_link : 0;
  }
  /// Returns whether a second Switch wave costs less than an update for each pair of members.
  [[nodiscard]] bool is_block_move() const;
  void enter_state(State state);

  Context& context_;
  const DaemonState& daemon_;
  GroupSet& groups_;
  Waves& waves_;
  SlotAcquirer acquirer_;
  Holder holder_;
  NetworkNotifier notifier_;
  AncestorConfirmation ancestor_confirmation_;
  DrainGuard drain_guard_;
  State state_ = State::kIdle;
  MoveOrder order_;
  std::optional<MoveOrder> pending_order_;
  std::optional<Instant> order_time_;
  ConditionTimer failure_timer_;
  WaveId wave_ = 0;
  /// The wave of kConfirm, if it started during kAnnounce.
  WaveId early_confirm_wave_ = 0;
  WaveId removal_wave_ = 0;
  /// The move is a merge, and no repair that enters another network.
  bool is_merge_ = false;
  /// The latest grant, if its reply had SlotReply::is_position_unrouted.
  GrantId unrouted_grant_ = 0;
  Instant grant_time_{};
  Instant state_time_{};
  /// The timeout of the current state.
  Instant deadline_{};
  /// The timeout of each later step. It grows with the round-trip time of the grant.
  Duration move_timeout_ = kMoveTimeout;
  /// The holder is alone and waits for its hub. No packet reaches its old locator, so it joins as a new node.
  /// Or see GroupPurpose::kUnroutedJoiners.
  bool skips_confirmation_ = false;
  Instant unconfirmed_end_ = Instant::min();
  DrainState drain_state_ = DrainState::kNone;
  Instant drain_start_{};
  Duration drain_time_{};
  /// The least end of the latest merge's drain, which a further move does not shorten. A split repair has
  /// none, since its old prefix competes with the other part's.
  Instant merge_drain_end_ = Instant::min();
};

}  // namespace vento
