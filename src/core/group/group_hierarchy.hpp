// The memberships of this node, and what follows from their bindings: ancestors and prefixes.
//
// Prefixes are derived, so a group that moves keeps its internal routes. GroupSet adds and removes
// memberships.
#pragma once

#include "group/membership.hpp"

namespace vento {

/// The groups above a holder along active bindings.
struct Ancestry {
  /// The working groups, lowest first, up to the root or the first failure.
  std::vector<const Membership*> groups;
  /// Zero unless `groups` reaches the root.
  NetworkRank network;
  /// The first group that does not work; null if there is none or a binding is missing instead.
  const Membership* failed_group = nullptr;

  [[nodiscard]] bool is_complete() const { return network.id != 0; }
  /// Returns whether one of `groups` has announced a new binding.
  [[nodiscard]] bool is_moving() const;
};

class GroupHierarchy {
 public:
  explicit GroupHierarchy(Context& context) : context_(context) {}

  Membership* find_group(GroupId id);
  [[nodiscard]] const Membership* find_group(GroupId id) const;
  [[nodiscard]] const Membership* find_parent(const Binding& binding, int holder_level) const;
  std::map<GroupId, Membership>& get_memberships() { return memberships_; }
  [[nodiscard]] const std::map<GroupId, Membership>& get_memberships() const { return memberships_; }
  HolderState& get_own_state() { return own_state_; }
  [[nodiscard]] const HolderState& get_own_state() const { return own_state_; }

  /// Returns whether the only neighbor is new and has a JoinBacklog, so that the timeouts of this node do not
  /// apply.
  [[nodiscard]] bool is_waiting_for_hub() const { return is_waiting_for_hub_; }
  /// `holder` is this node's incarnation or one of its groups.
  [[nodiscard]] Ancestry get_ancestry(HolderId holder) const;
  /// Returns `group` and the groups above it along all bindings that are not dropped.
  [[nodiscard]] std::vector<const Membership*> list_ancestors(const Membership& group) const;
  /// Returns the child above which `parent` was founded, if this node is in it and it is still there, or
  /// null.
  [[nodiscard]] const Membership* find_former_root(const Membership& parent) const;

  /// Returns whether the prefix of `binding` may be routed.
  [[nodiscard]] bool is_usable(const Binding& binding, int holder_level) const;
  /// Sets `addresses` to the prefixes of `holder`. Those of its parents must be up to date.
  void derive_addresses(const HolderState& holder, HolderId id, int level,
                        std::vector<GroupAddress>& addresses) const;

 protected:
  /// Returns whether they have changed.
  bool update_revoked_grants();

  Context& context_;
  std::map<GroupId, Membership> memberships_;
  HolderState own_state_;
  bool is_waiting_for_hub_ = false;

 private:
  std::vector<GrantId> revoked_grants_;
};

}  // namespace vento
