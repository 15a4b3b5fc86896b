#include "check/group_membership.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace vento {

GroupMembership::Group::Group(const LinkGraph& graph)
    : members(graph, [this](NodeIndex node, PartLabel previous, PartLabel current) {
        if (!holders.contains(node)) return;
        decrement_count(holder_counts, previous);
        ++holder_counts[current];
      }) {}

GroupMembership::GroupMembership(const MeshState& mesh, const RunClock& clock)
    : mesh_(mesh), clock_(clock), nodes_(mesh.get_node_count()) {}

bool GroupMembership::set_identities(NodeIndex node, const Identities& identities) {
  if (nodes_[node].identities == identities) return false;
  identity_count_ = identity_count_ - nodes_[node].identities.size() + identities.size();
  nodes_[node].identities = identities;
  invalidate_node(node);
  return true;
}

void GroupMembership::update_link(LinkIndex link) {
  const ScenarioLink& ends = mesh_.get_scenario().links[link];
  for (const auto& [group_id, role] : nodes_[ends.source].roles) {
    if (!nodes_[ends.target].roles.contains(group_id)) continue;
    Group& group = groups_.at(group_id);
    const std::size_t part_count = group.members.get_part_count();
    group.members.update_link(ends.source, ends.target, mesh_.get_graph().is_two_way(link));
    if (group.members.get_part_count() > part_count) record_separations(group, {ends.source, ends.target});
    group.last_operation = clock_.now;

    changed_groups_.insert(group_id);
  }
}

void GroupMembership::record_separations(Group& group, const std::vector<NodeIndex>& ends) const {
  std::set<PartLabel> parts;
  for (const NodeIndex node : ends) parts.insert(group.members.get_label(node));
  parts.erase(std::ranges::max_element(parts, {}, [&](PartLabel part) {
    return group.holder_counts.contains(part) ? group.holder_counts.at(part) : 0;
  }));
  for (NodeIndex node = 0; node < mesh_.get_node_count(); ++node) {
    if (parts.contains(group.members.get_label(node))) group.separation_times[node] = clock_.now;
  }
}

std::map<GroupId, GroupMembership::Role> GroupMembership::compute_roles(NodeIndex node) const {
  std::map<GroupId, Role> roles;
  if (!mesh_.is_running(node)) return roles;
  for (const auto& group_ids : nodes_[node].identities) {
    for (const GroupId group_id : group_ids) roles[group_id] = Role::kMember;
  }
  for (const auto& locator : mesh_.get_kernel(node).get_locators()) {
    for (const GroupId group_id : locator.group_ids) roles[group_id] = Role::kHolder;
  }
  roles.erase(0);
  return roles;
}

void GroupMembership::set_role(NodeIndex node, GroupId group_id, Role role) {
  Group& group = groups_.try_emplace(group_id, mesh_.get_graph()).first->second;
  if (group.holders.erase(node) > 0) decrement_count(group.holder_counts, group.members.get_label(node));
  const std::size_t part_count = group.members.get_part_count();
  group.members.set_membership(node, role != Role::kNone);
  if (!mesh_.is_running(node) && group.members.get_part_count() > part_count) {
    std::vector<NodeIndex> peers;
    for (const auto& [peer, link] : mesh_.get_graph().get_edges(node)) {
      if (mesh_.get_graph().is_two_way(link) && group.members.get_label(peer) != kNoPart)
        peers.push_back(peer);
    }
    record_separations(group, peers);
  }

  if (role == Role::kHolder) {
    group.holders.insert(node);
    ++group.holder_counts[group.members.get_label(node)];
  }
  group.last_changed_node = node;
  group.last_operation = std::max(group.last_operation, mesh_.get_state_change_time(node));
  changed_groups_.insert(group_id);
  if (group.members.get_part_count() == 0) groups_.erase(group_id);
}

std::set<GroupId> GroupMembership::apply_changes() {
  for (const NodeIndex node : dirty_nodes_) {
    auto previous_roles = std::exchange(nodes_[node].roles, compute_roles(node));
    for (const auto& [group_id, role] : nodes_[node].roles) {
      const auto previous = previous_roles.extract(group_id);
      if (previous.empty() || previous.mapped() != role) set_role(node, group_id, role);
    }
    for (const auto& [group_id, role] : previous_roles) set_role(node, group_id, Role::kNone);
  }
  dirty_nodes_.clear();
  return std::exchange(changed_groups_, {});
}

const GroupMembership::Group* GroupMembership::find_group(GroupId group_id) const {
  const auto entry = groups_.find(group_id);
  return entry == groups_.end() ? nullptr : &entry->second;
}

std::vector<GroupId> GroupMembership::list_groups(NodeIndex node) const {
  const auto group_ids = std::views::keys(nodes_[node].roles);
  return {group_ids.begin(), group_ids.end()};
}

bool GroupMembership::is_identity_needed(NodeIndex node, const std::vector<GroupId>& group_ids) {
  return std::ranges::any_of(group_ids, [&](GroupId group_id) {
    const auto role = nodes_[node].roles.find(group_id);
    if (role == nodes_[node].roles.end() || role->second == Role::kHolder) return false;
    ConnectedParts& members = groups_.at(group_id).members;
    const std::size_t part_count = members.get_part_count();
    members.set_membership(node, false);
    const bool is_cut_vertex = members.get_part_count() > part_count;
    members.set_membership(node, true);
    return is_cut_vertex || separates_reliable_neighbors(members, node);
  });
}

bool GroupMembership::separates_reliable_neighbors(const ConnectedParts& members, NodeIndex node) const {
  constexpr double kMarginalLossPercent = 30;
  const auto list_neighbors = [&](NodeIndex member) {
    std::vector<NodeIndex> neighbors;
    for (const auto& [peer, link] : mesh_.get_graph().get_edges(member)) {
      if (peer != node && members.get_label(peer) != kNoPart && mesh_.get_graph().is_two_way(link) &&
          mesh_.get_scenario().links[link].loss_percent < kMarginalLossPercent)
        neighbors.push_back(peer);
    }
    return neighbors;
  };
  const std::vector<NodeIndex> neighbors = list_neighbors(node);
  if (neighbors.empty()) return false;
  std::set<NodeIndex> reached{neighbors.front()};
  for (std::vector<NodeIndex> stack{neighbors.front()}; !stack.empty();) {
    const NodeIndex member = stack.back();
    stack.pop_back();
    for (const NodeIndex peer : list_neighbors(member)) {
      if (reached.insert(peer).second) stack.push_back(peer);
    }
  }
  return !std::ranges::all_of(neighbors, [&](NodeIndex peer) { return reached.contains(peer); });
}

}  // namespace vento
