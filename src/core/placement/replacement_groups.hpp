// Founds the groups that take the children of failed ancestors, one for each level, below a working group.
//
// The failed part thus stays in its network. Networks of its own would each need a route on every node, a
// wave through the whole mesh, and a merge.
#pragma once

#include "placement/sibling_founder.hpp"

namespace vento {

class ReplacementGroups {
 public:
  ReplacementGroups(const Services& services, SiblingHost& host) : groups_(services.groups), host_(host) {}

  /// Advances the placement of one group at each level from `top_level` down to `level`. The highest asks
  /// `parent` along `path`. Returns the lowest once it can be joined, and otherwise 0. Groups that get no
  /// holder close by themselves.
  GroupId place_groups(GroupId parent, Path path, int top_level, int level);
  void forget_groups() { ids_ = {}; }

 private:
  const GroupSet& groups_;
  SiblingHost& host_;
  /// Indexed by the level minus 1.
  GroupIds ids_{};
};

}  // namespace vento
