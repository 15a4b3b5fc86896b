// Chooses which children move along a sequence of adjacent groups that ends at a free slot.
//
// A holder can enter a group that it does not touch: each node in between then keeps a connectivity identity
// in that group. A move of a child further along replaces some of these identities, but renumbers the child
// and delays the joiner by a drain time.
#pragma once

#include <set>

#include "group/group_view.hpp"
#include "routing/path.hpp"

namespace vento {

/// One group of the sequence. All paths start at the coordinator of the first group.
struct PathHop {
  GroupId group = 0;
  /// Leads to a member of `group`.
  Path path;
  /// The child of the previous group that is nearest to `group`, or 0. In the first hop, the joiner.
  HolderId child = 0;
  Path child_path;
  /// A move of `child` would probably leave a connectivity identity.
  bool needs_identity = false;
};

/// The child of the hop `holder_index` enters the group of the hop `group_index`. It takes the slot of the
/// next step's holder, and in the last step the free slot.
struct PathStep {
  std::size_t holder_index = 0;
  std::size_t group_index = 0;

  bool operator==(const PathStep&) const = default;
};

/// Returns the joiner's step, followed by at most kMaxPathMoves moves of children that are not in
/// `busy_children`. Minimizes a weighted sum of identities and moves. `hops` are groups of `level`.
std::vector<PathStep> plan_steps(const std::vector<PathHop>& hops, int level,
                                 const std::set<HolderId>& busy_children);

/// Returns the number of links between the ends of two paths that start at the same node.
std::size_t get_distance(const Path& first, const Path& second);

}  // namespace vento
