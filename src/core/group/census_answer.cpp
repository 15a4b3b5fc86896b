#include "group/census_answer.hpp"

namespace vento {
namespace {

CensusAnswer::Role get_role(const GroupSet& groups, GroupId group, Instant time) {
  using enum CensusAnswer::Role;
  const Membership* membership = groups.find_group(group);
  if (membership != nullptr && !membership->is_detour && membership->get_part_entry_time() <= time)
    return kMember;
  if (groups.get_history().was_member_at(group, time)) return kFormerMember;
  return membership != nullptr || groups.get_history().has_left_since(group, time - kMaxDetectionDelay)
             ? kRelay
             : kOutside;
}

}  // namespace

CensusAnswer answer_census(const Context& context, const GroupSet& groups, GroupId group, Instant time) {
  CensusAnswer answer{get_role(groups, group, time),
                      groups.get_history().count_self(group, time, context.now)};
  // The census may not reach the nodes behind one that left before `time`.
  if (answer.role == CensusAnswer::Role::kRelay) answer.part.link_end_sum = answer.part.link_end_count = 0;
  const Membership* membership = groups.find_group(group);
  answer.part.node_count = membership != nullptr && membership->is_holder ? 1 : 0;
  const auto add_position = [&](const HolderState& child) {
    const Binding* active = child.find_binding(BindingState::kActive);
    if (active != nullptr && active->parent == group) answer.part.positions.push_back(active->position);
  };
  add_position(groups.get_own_state());
  for (const Membership* child : groups.get_ancestry(context.self).groups) add_position(child->view.holder);
  return answer;
}

}  // namespace vento
