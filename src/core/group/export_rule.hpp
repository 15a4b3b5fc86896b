// Decides which prefixes of a locator its node exports, and into which scopes.
//
// A child is exported if the node owns the child's prefix but not the parent's. The export has to reach
// every node that would otherwise send its packets to another part of an enclosing group. It therefore goes
// into a scope above every group that the node does not own, and at least as high as any export of those.
#pragma once

#include <span>
#include <vector>

#include "address/prefix.hpp"

namespace vento {

/// The level of the global scope, which is above the root.
inline constexpr int kGlobalLevel = kTopLevel + 1;

/// What a node knows about one of the groups that enclose its locator.
struct EnclosingGroup {
  int level = 0;
  /// See PrefixOwnership.
  bool is_owner = true;
  bool exports_children = false;
  /// The level of the highest scope in which the node has an export of this group's prefix, or 0.
  int exported_level = 0;
};

struct Export {
  /// The level of the exported prefix; 0 for the locator itself.
  int prefix_level = 0;
  int scope_level = 0;

  bool operator==(const Export&) const = default;
};

/// `groups` begins with the root and ends with the level-1 group.
std::vector<Export> select_exports(std::span<const EnclosingGroup> groups);

}  // namespace vento
