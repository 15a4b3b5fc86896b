#include "migration/ancestor_confirmation.hpp"

namespace vento {

void AncestorConfirmation::begin_move(HolderId holder, bool is_routed) {
  holder_ = holder;
  is_routed_ = is_routed;
  waves_by_group_.clear();
}

bool AncestorConfirmation::poll(GroupId destination) {
  if (!is_routed_) return true;
  const std::vector<const Membership*> old_groups = groups_.get_ancestry(holder_).groups;
  bool is_confirmed = true;
  for (const Membership* group = groups_.find_group(destination); group != nullptr;) {
    const Binding* binding = group->view.holder.find_binding(BindingState::kActive);
    if (binding == nullptr || contains(old_groups, group)) break;
    const auto start_wave = [&] {
      return waves_.start_wave({.group = binding->parent,
                                .required_group = binding->parent,
                                .holder = group->id,
                                .position = binding->position});
    };
    if (group->view.is_unconfirmed && !binding->is_root()) {
      const auto [entry, is_new] = waves_by_group_.try_emplace(group->id);
      WaveId& wave = entry->second;
      if (is_new) {
        wave = start_wave();
      } else if (const auto result = wave != 0 ? waves_.take_result(wave) : std::nullopt) {
        wave = result->has_failed ? start_wave() : 0;
      }
      is_confirmed &= wave == 0;
    }
    group = groups_.find_parent(*binding, group->level);
  }
  return is_confirmed;
}

}  // namespace vento
