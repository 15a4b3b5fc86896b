// Decides when the drain of a move may begin. A move can reach Switch without the answers of some nodes, so
// that no fault prevents it. Its old locators stay until
//
//   - every node that routes the old network has acknowledged a route to the new one;
//   - every connected member prefers the new locator, and has told its correspondents;
//   - in a block move, every member has then translated the locators of the others;
//   - the members that were cut off have returned and done the same, or kLostNodeLifetime has passed.
//
// The wait ends with the lease, or when the prefix of a failed group has to be given up.
#pragma once

#include "migration/network_notifier.hpp"

namespace vento {

struct Holder {
  HolderId id = 0;
  int level = 0;
  /// For a group, the working copy in its slot table.
  HolderState& state;
};

class DrainGuard {
 public:
  DrainGuard(const Services& services, const Holder& holder)
      : context_(services.context),
        groups_(services.groups),
        waves_(services.waves),
        holder_(holder),
        notifier_(services) {}

  /// Continues the Notify step of a move that is about to switch.
  void adopt_notification(NetworkNotifier& notifier) { notifier_.adopt_waves(notifier); }
  /// Runs the Notify step again, for a move whose results are unknown.
  void repeat_notification() { notifier_.require_all_changes(); }
  /// Forgets the previous Switch wave. Call once the holder prefers its new binding. With `is_block_move`,
  /// the members translate their locators between two Switch waves.
  void begin_switch(bool is_block_move);
  /// Starts or repeats the Switch wave, and returns whether it has a result, which may be provisional.
  bool poll_switch_wave();
  /// Returns whether nobody depends on the draining bindings any more, except for packets in flight.
  /// `lost_count` is the number of the holder's members that are cut off.
  bool poll(std::uint32_t lost_count);

  /// Returns whether a group that the holder is leaving has failed through a fault that may be `age` old.
  [[nodiscard]] bool has_old_fault_age(Duration age) const;
  /// See WaveResult::has_established_member. True unless every member has answered.
  [[nodiscard]] bool has_established_member() const { return has_established_member_; }
  /// See GroupView::is_switching.
  [[nodiscard]] bool is_switching() const { return is_switching_; }

 private:
  /// Returns whether the holder has an old prefix, and may keep it for further answers.
  [[nodiscard]] bool can_wait() const;
  [[nodiscard]] bool is_published_as_switching() const;

  Context& context_;
  const GroupSet& groups_;
  Waves& waves_;
  Holder holder_;
  NetworkNotifier notifier_;
  Instant switch_time_{};
  WaveId wave_ = 0;
  /// A new coordinator continues the move of the previous one.
  bool is_switching_ = is_published_as_switching();
  bool is_switch_confirmed_ = false;
  bool has_established_member_ = true;
  /// The argument of the previous poll.
  std::uint32_t lost_count_ = 0;
};

}  // namespace vento
