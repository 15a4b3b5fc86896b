#include "migration/drain_guard.hpp"

namespace vento {

void DrainGuard::begin_switch(bool is_block_move) {
  is_switching_ = is_block_move || is_published_as_switching();
  switch_time_ = context_.now;
  wave_ = 0;
  is_switch_confirmed_ = false;
  has_established_member_ = true;
  lost_count_ = 0;
}

bool DrainGuard::poll_switch_wave() {
  if (wave_ != 0) {
    const auto result = waves_.take_result(wave_);
    if (!result) return false;
    if (is_switching_ && !result->has_failed && !result->is_provisional) {
      is_switching_ = false;
      wave_ = 0;
      context_.request_pass();
    } else if (!result->has_failed) {
      is_switch_confirmed_ = !result->is_provisional;
      has_established_member_ = result->has_established_member;
      return true;
    }
  }
  // The second wave follows the view that starts the translation.
  if (!is_switching_ && is_published_as_switching()) return false;
  wave_ = waves_.start_wave({.group = holder_.id,
                             .kind = WaveKind::kSwitch,
                             .required_group = holder_.state.find_binding(BindingState::kActive)->parent,
                             .skips_stubs = holder_.state.is_adding_level(holder_.level)});
  return false;
}

bool DrainGuard::poll(std::uint32_t lost_count) {
  if (!can_wait()) return true;
  // A member that has returned has missed the waves, and so have the nodes behind it.
  if (std::exchange(lost_count_, lost_count) > lost_count) {
    notifier_.require_all_changes();
    wave_ = 0;
    is_switch_confirmed_ = false;
  }
  const bool awaits_members = lost_count > 0 && !context_.has_reached(switch_time_ + kLostNodeLifetime);
  if (!awaits_members) lost_count_ = 0;
  // An isolated node can tell nobody.
  if (groups_.get_global_routes().get_peers().empty()) return !awaits_members;
  if (!notifier_.poll_drain(holder_.state)) return false;
  if (!is_switch_confirmed_) poll_switch_wave();
  return is_switch_confirmed_ && !awaits_members;
}

bool DrainGuard::has_old_fault_age(Duration age) const {
  return std::ranges::any_of(holder_.state.bindings, [&](const Binding& binding) {
    const Membership* parent = groups_.find_group(binding.parent);
    return binding.state == BindingState::kDraining && parent != nullptr &&
           groups_.has_fault_age(*parent, age);
  });
}

bool DrainGuard::is_published_as_switching() const {
  const Membership* group = holder_.level == 0 ? nullptr : groups_.find_group(holder_.id);
  return group != nullptr && group->view.is_switching;
}

bool DrainGuard::can_wait() const {
  const HolderState& state = holder_.state;
  // A sealed root binding gives the same prefix as its successor.
  const auto has_old_prefix = [](const Binding& binding) {
    return binding.state == BindingState::kDraining && !binding.is_sealed;
  };
  // A holder with kMaxBindings could not leave a failed group.
  return state.find_binding(BindingState::kActive) != nullptr && state.bindings.size() < kMaxBindings &&
         std::ranges::any_of(state.bindings, has_old_prefix) && !has_old_fault_age(kMaxRepairHoldTime) &&
         !context_.has_reached(switch_time_ + context_.lease_duration);
}

}  // namespace vento
