#include "group/new_roots.hpp"

namespace vento {
namespace {

/// Returns the network of which `group` is the highest group with a view, or 0.
NetworkId get_root_network(const GroupHierarchy& groups, const Membership& group) {
  const Binding* active = group.view.holder.find_binding(BindingState::kActive);
  if (active == nullptr || active->network_id == 0) return 0;
  const Membership* parent = groups.find_parent(*active, group.level);
  return parent == nullptr || !parent->has_view() ? active->network_id : 0;
}

}  // namespace

void attach_new_roots(GroupSet& groups, const NodeSummary& neighbor) {
  for (const auto& [id, group] : groups.get_memberships()) {
    const NetworkId network_id = get_root_network(groups, group);
    if (network_id == 0) continue;
    for (const MembershipSummary& other : neighbor.memberships) {
      // The border node of a merge attaches to the new root before that is founded.
      if (other.is_ready && other.level > group.level && other.id == derive_group_id(network_id, other.level))
        groups.attach_group(other.id, other.level);
    }
  }
}

void imply_new_roots(GroupHierarchy& groups, const Membership& group) {
  const NetworkId network_id = get_root_network(groups, group);
  for (int level = group.level + 1; network_id != 0 && level <= kTopLevel; ++level) {
    if (Membership* root = groups.find_group(derive_group_id(network_id, level)))
      root->role = std::max({root->role, group.role, MemberRole::kImplied});
  }
}

const Membership* find_new_root(const GroupHierarchy& groups, const Binding& binding, int holder_level) {
  if (!binding.is_root() || binding.is_sealed) return nullptr;
  for (int level = holder_level + 1; level <= kTopLevel; ++level) {
    if (const Membership* root = groups.find_group(derive_group_id(binding.network_id, level))) return root;
  }
  return nullptr;
}

}  // namespace vento
