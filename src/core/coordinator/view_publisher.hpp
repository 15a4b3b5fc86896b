// Decides when a group's view is flooded. Changes that members act on go out at once, counts only past
// a threshold or after a delay, so that a change inside a child stays invisible in the groups above it.
#pragma once

#include "group/group_set.hpp"

namespace vento {

class ViewPublisher {
 public:
  ViewPublisher(Context& context, GroupSet& groups, const Membership& group, std::uint64_t term)
      : context_(context), groups_(groups), group_(group), term_(term) {}

  /// `view` is the current state, without a version. Returns whether it was published, or has to wait.
  bool offer_view(GroupView view);

 private:
  Context& context_;
  GroupSet& groups_;
  const Membership& group_;
  std::uint64_t term_;
  ConditionTimer change_timer_;
};

}  // namespace vento
