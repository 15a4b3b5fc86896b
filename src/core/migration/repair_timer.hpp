// Decides when a holder whose parent has failed founds a network, the way out that needs no permission.
//
// Most such holders never do: they move to an adjacent working group first (see BorderWatch). Upper levels
// found before lower ones, and the lowest ID before its siblings, so that the others can join the new
// network.
#pragma once

#include "migration/mover.hpp"

namespace vento {

class RepairTimer {
 public:
  RepairTimer(const Services& services, const Holder& holder, Mover& mover)
      : context_(services.context),
        groups_(services.groups),

        holder_(holder),
        mover_(mover) {}

  /// Returns whether the holder should found a network now. Call in every pass.
  bool poll();

 private:
  /// Returns whether the address is so close to its expiry that the holder cannot wait for anything.
  [[nodiscard]] bool is_repair_overdue(const Ancestry& ancestry) const;
  [[nodiscard]] bool is_request_overdue(const Membership* parent) const;
  /// Returns whether the child of `ancestry.failed_group` above the holder should have begun to move by now.
  [[nodiscard]] bool is_ancestor_stalled(const Ancestry& ancestry) const;
  [[nodiscard]] Duration get_absorption_timeout(const Membership* parent) const;
  /// Restarts the timers and returns true.
  bool start_founding();
  [[nodiscard]] Duration get_rank_delay(const Membership* parent) const;

  Context& context_;
  const GroupSet& groups_;

  Holder holder_;
  Mover& mover_;
  ConditionTimer failure_timer_;
  /// Runs from the first order to move in this failure, which may come long after its start.
  ConditionTimer order_timer_;
  bool is_ordered_ = false;
  /// Runs while a group above the holder has failed, and no group in between moves.
  ConditionTimer unrepaired_timer_;
  /// Runs while the holder has failed and routes a working network.
  ConditionTimer network_timer_;
  Instant founding_time_ = kNever;
  Instant next_founding_{};
};

}  // namespace vento
