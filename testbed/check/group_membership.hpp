// Which running nodes belong to each group, and into which connected parts they fall.
//
// A *holder* has a locator in the group. A *member* is a holder, or reports an identity in the group.
#pragma once

#include <map>
#include <set>

#include "check/mesh_state.hpp"

namespace vento {

class GroupMembership {
 public:
  using Identities = std::vector<std::vector<GroupId>>;

  struct Group {
    explicit Group(const LinkGraph& graph);
    Group(const Group&) = delete;
    Group& operator=(const Group&) = delete;

    ConnectedParts members;
    std::set<NodeIndex> holders;
    /// Has an element for each part with a holder. More than one means that the group is disconnected.
    std::map<PartLabel, std::size_t> holder_counts;
    /// The last operation on a member or on a link between members.
    Duration last_operation = kDistantPast;
    /// When an operation last separated a member from a part that has more holders.
    std::map<NodeIndex, Duration> separation_times;
    NodeIndex last_changed_node = 0;
  };

  GroupMembership(const MeshState& mesh, const RunClock& clock);

  /// Returns false if `node` already had these identities.
  bool set_identities(NodeIndex node, const Identities& identities);
  /// Must follow a change to the state or locators of `node`. It takes effect in apply_changes.
  void invalidate_node(NodeIndex node) { dirty_nodes_.push_back(node); }
  /// Must directly follow a change to the state of `link`.
  void update_link(LinkIndex link);
  /// Returns the IDs of the groups that changed since the previous call. Some may no longer exist.
  std::set<GroupId> apply_changes();

  [[nodiscard]] const Group* find_group(GroupId group_id) const;
  [[nodiscard]] const Identities& get_identities(NodeIndex node) const { return nodes_[node].identities; }
  [[nodiscard]] std::vector<GroupId> list_groups(NodeIndex node) const;
  [[nodiscard]] std::size_t get_identity_count() const { return identity_count_; }
  /// True if removing the identity of `node` in `group_ids` would disconnect the members of one of them,
  /// or make some of them depend on a link that loses 30% or more.
  bool is_identity_needed(NodeIndex node, const std::vector<GroupId>& group_ids);

 private:
  enum class Role : std::uint8_t { kNone, kMember, kHolder };

  struct NodeState {
    Identities identities;
    std::map<GroupId, Role> roles;
  };

  [[nodiscard]] std::map<GroupId, Role> compute_roles(NodeIndex node) const;
  /// True if the neighbors of `node` in `members` are not connected without it and without such links.
  [[nodiscard]] bool separates_reliable_neighbors(const ConnectedParts& members, NodeIndex node) const;
  /// `ends` were in one part of `group` before the current operation.
  void record_separations(Group& group, const std::vector<NodeIndex>& ends) const;
  void set_role(NodeIndex node, GroupId group_id, Role role);

  const MeshState& mesh_;
  const RunClock& clock_;
  std::vector<NodeState> nodes_;
  std::unordered_map<GroupId, Group> groups_;
  std::size_t identity_count_ = 0;
  std::vector<NodeIndex> dirty_nodes_;
  std::set<GroupId> changed_groups_;
};

}  // namespace vento
