#include "group/group_view.hpp"

namespace vento {

const Binding* HolderState::find_binding(BindingState state) const {
  const auto binding = std::ranges::find(bindings, state, &Binding::state);
  return binding == bindings.end() ? nullptr : &*binding;
}

bool HolderState::is_root() const {
  const Binding* active = find_binding(BindingState::kActive);
  return active != nullptr && active->is_root();
}

bool HolderState::is_adding_level(int level) const {
  return bindings.size() == 2 && bindings.back().is_sealed && level < kTopLevel &&
         bindings.front().parent == derive_group_id(bindings.back().network_id, level + 1);
}

void HolderState::add_binding(const Binding& binding) {
  bindings.insert(std::ranges::lower_bound(bindings, binding.state, {}, &Binding::state), binding);
}

void HolderState::change_state(BindingState from, BindingState to) {
  for (Binding& binding : bindings) {
    if (binding.state == from) binding.state = to;
  }
  std::ranges::stable_sort(bindings, {}, &Binding::state);
}

void HolderState::prefer_announced_binding() {
  change_state(BindingState::kActive, BindingState::kDraining);
  change_state(BindingState::kAnnounced, BindingState::kActive);
}

void HolderState::record_revocation(GrantId grant) {
  if (revoked_grants.size() < kMaxRecordedRevocations && !contains(revoked_grants, grant))
    revoked_grants.push_back(grant);
}

bool HolderState::merge_revocations(const std::vector<GrantId>& grants) {
  std::vector<GrantId> merged = revoked_grants;
  for (const GrantId grant : grants) {
    if (!contains(merged, grant)) merged.push_back(grant);
    if (merged.size() > kMaxRevokedGrants) return false;
  }
  revoked_grants = std::move(merged);
  return true;
}

void HolderState::merge_deadlines(const HolderState& other) {
  for (Binding& binding : bindings) {
    for (const Binding& known : other.bindings) {
      if (binding.has_same_slot(known)) binding.deadline = std::max(binding.deadline, known.deadline);
    }
  }
}

const MembershipSummary* NodeSummary::find_membership(GroupId id) const {
  const auto membership = std::ranges::find(memberships, id, &MembershipSummary::id);
  return membership == memberships.end() ? nullptr : &*membership;
}

GroupId derive_group_id(NetworkId network_id, int level) {
  // Multiplication by an odd number is a bijection that keeps an ID non-zero.
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return level == kTopLevel ? network_id : derive_group_id(network_id, level + 1) * kMultiplier;
}

bool GroupView::has_same_leases(const GroupView& other) const {
  return id == other.id && is_closed == other.is_closed && lease_duration == other.lease_duration &&
         is_switching == other.is_switching && holder == other.holder &&
         std::ranges::equal(holder.bindings, other.holder.bindings, {}, &Binding::deadline,
                            &Binding::deadline);
}

bool GroupView::is_routine_renewal(const GroupView& previous, Instant min_deadline) const {
  if (holder != previous.holder) return false;
  GroupView renewed = previous;
  renewed.version.second = version.second;
  for (std::size_t index = 0; index < holder.bindings.size(); ++index) {
    Instant& deadline = renewed.holder.bindings[index].deadline;
    if (std::exchange(deadline, holder.bindings[index].deadline) < min_deadline) return false;
  }
  return encode_message(renewed) == encode_message(*this);
}

}  // namespace vento
