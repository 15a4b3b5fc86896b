#include "group/export_rule.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <set>

namespace vento {
namespace {

// An exhaustive model of converged routes, on 6 nodes in three levels of groups. It covers every set of
// links, and for each group the quorum in each of its parts or in none. Another network connects all the
// nodes in the global scope. Node 0 is a connectivity identity in all its groups, and has no locator.
constexpr int kNodeCount = 6;
constexpr int kRootLevel = 3;
/// The model's index of the global scope.
constexpr int kOuterLevel = kRootLevel + 1;
/// One bit for each node.
using NodeSet = unsigned;
constexpr NodeSet kAllNodes = (1U << kNodeCount) - 1;
template <typename Value>
using LevelTable = std::array<std::array<Value, kNodeCount>, kOuterLevel + 1>;
using Rule = std::function<std::vector<Export>(std::vector<EnclosingGroup>)>;

bool has_node(NodeSet nodes, int node) { return (nodes >> node & 1) != 0; }

/// Returns the members of each node's groups. Bit i of `boundaries[l]` ends a level l + 1 group at node i.
LevelTable<NodeSet> make_groups(std::array<unsigned, 2> boundaries) {
  LevelTable<NodeSet> groups{};
  for (int level = 0; level <= kOuterLevel; ++level) {
    const unsigned ends = level == 0 ? kAllNodes : level < kRootLevel ? boundaries.at(level - 1) : 0;
    for (int node = 0; node < kNodeCount; ++node) {
      for (int other = 0; other < kNodeCount; ++other) {
        const unsigned between = (1U << std::max(node, other)) - (1U << std::min(node, other));
        if ((ends & between) == 0) groups[level][node] |= 1U << other;
      }
    }
  }
  return groups;
}

/// Returns the nodes that each node reaches inside each of its groups. `links` has one bit for each pair.
LevelTable<NodeSet> find_parts(const LevelTable<NodeSet>& groups, unsigned links) {
  LevelTable<NodeSet> parts = groups;
  for (int level = 1; level <= kRootLevel; ++level) {
    parts[level] = groups[0];
    int link = 0;
    for (int node = 0; node < kNodeCount; ++node) {
      for (int other = 0; other < node; ++other) {
        if (!has_node(links, link++) || !has_node(groups[level][node], other)) continue;
        const NodeSet part = parts[level][node] | parts[level][other];
        for (int member = 0; member < kNodeCount; ++member) {
          if (has_node(part, member)) parts[level][member] = part;
        }
      }
    }
  }
  return parts;
}

class Model {
 public:
  Model(const LevelTable<NodeSet>& groups, const LevelTable<NodeSet>& parts, const Rule& rule,
        bool identity_yields)
      : groups_(groups), parts_(parts), rule_(rule), identity_yields_(identity_yields) {}

  /// Returns whether all packets arrive, wherever the groups from `level` and `node` on have their quorums.
  bool check_quorums(int level = 1, int node = 0) {
    if (level > kRootLevel) return check_delivery();
    if (node == kNodeCount) return check_quorums(level + 1, 0);
    const NodeSet group = groups_[level][node];
    int next_node = node;
    while (has_node(group, next_node)) ++next_node;
    std::set<NodeSet> owners(parts_[level].begin() + node, parts_[level].begin() + next_node);
    owners.insert(0);
    return std::ranges::all_of(owners, [&](NodeSet owner) {
      owners_[level] = (owners_[level] & ~group) | owner;
      return check_quorums(level, next_node);
    });
  }

 private:
  /// Returns the origins of the exports of `target`'s prefix of `level` that reach `node` in `scope`.
  [[nodiscard]] NodeSet get_exporters(int node, int scope, int target, int level) const {
    return exporters_[scope][level] & groups_[level][target] & parts_[scope][node];
  }

  /// Returns whether the exports of `node` have changed.
  bool update_exports(int node) {
    std::vector<EnclosingGroup> groups;
    for (int level = kRootLevel; level >= 1; --level) {
      const bool is_owner = has_node(owners_[level], node);
      EnclosingGroup& group = groups.emplace_back(EnclosingGroup{level, is_owner, !is_owner});
      for (int scope = level + 1; scope <= kOuterLevel; ++scope) {
        if (get_exporters(node, scope, node, level) != 0)
          group.exported_level = scope == kOuterLevel ? kGlobalLevel : scope;
      }
    }
    const auto previous = exporters_;
    for (auto& scope : exporters_) {
      for (NodeSet& exporters : scope) exporters &= ~(1U << node);
    }
    for (const Export& item : rule_(groups))
      exporters_[std::min(item.scope_level, kOuterLevel)][item.prefix_level] |= 1U << node;
    return exporters_ != previous;
  }

  /// Returns the origins of `node`'s longest route to `target`. Fallback routes do not count.
  [[nodiscard]] NodeSet match_prefix(int node, int target) const {
    for (int level = 0; level <= kRootLevel; ++level) {
      NodeSet origins = owners_[level] & groups_[level][target] & parts_[level + 1][node];
      for (int ancestor = level + 1; identity_yields_ && ancestor <= kRootLevel; ++ancestor) {
        if (!has_node(owners_[ancestor], 0)) origins &= ~1U;
      }
      for (int scope = level + 1; scope <= kOuterLevel; ++scope)
        origins |= get_exporters(node, scope, target, level);
      if (origins != 0) return origins;
    }
    return 0;
  }

  // The next hop of a route has the same route, so a packet reaches one of its origins unless it meets a
  // longer prefix first. It therefore arrives if every node has a route, and originates it only as the
  // target.
  bool check_delivery() {
    exporters_ = {};
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (int node = 1; node < kNodeCount; ++node) has_changed |= update_exports(node);
    }
    for (int node = 0; node < kNodeCount; ++node) {
      for (int target = 1; target < kNodeCount; ++target) {
        const NodeSet origins = match_prefix(node, target);
        if (node != target && (origins == 0 || has_node(origins, node))) return false;
      }
    }
    return true;
  }

  const LevelTable<NodeSet>& groups_;
  const LevelTable<NodeSet>& parts_;
  const Rule& rule_;
  /// The identity originates its groups at the fallback cost beneath a group that it does not own.
  bool identity_yields_;
  /// By level.
  std::array<NodeSet, kRootLevel + 1> owners_{kAllNodes};
  /// By scope and prefix level.
  std::array<std::array<NodeSet, kRootLevel + 1>, kOuterLevel + 1> exporters_{};
};

bool delivers_all_packets(const Rule& rule, bool identity_yields = true) {
  // The level-1 and level-2 groups are {012 3|45}, {01 23|4 5} and {0123 4|5}.
  for (const auto boundaries : {std::array{0b01100U, 0b01000U}, {0b11010U, 0b01000U}, {0b11000U, 0b10000U}}) {
    const LevelTable<NodeSet> groups = make_groups(boundaries);
    std::set<LevelTable<NodeSet>> checked_parts;
    for (unsigned links = 0; links < 1U << kNodeCount * (kNodeCount - 1) / 2; ++links) {
      const auto [parts, is_new] = checked_parts.insert(find_parts(groups, links));
      if (is_new && !Model(groups, *parts, rule, identity_yields).check_quorums()) return false;
    }
  }
  return true;
}

TEST(ExportRule, DeliversEveryPacketInEverySmallGraph) {
  EXPECT_TRUE(delivers_all_packets([](const auto& groups) { return select_exports(groups); }));
}

TEST(ExportRule, FailsIfItIgnoresTheExportsOfOtherParts) {
  EXPECT_FALSE(delivers_all_packets([](auto groups) {
    for (EnclosingGroup& group : groups) group.exported_level = 0;
    return select_exports(groups);
  }));
}

TEST(ExportRule, FailsIfAnIdentityOriginatesItsGroupNormallyBeneathASplit) {
  EXPECT_FALSE(delivers_all_packets([](const auto& groups) { return select_exports(groups); }, false));
}

TEST(ExportRule, FailsIfAnExportEndsAtTheParentOfItsGroup) {
  EXPECT_FALSE(delivers_all_packets([](const auto& groups) {
    std::vector<Export> exports = select_exports(groups);
    for (Export& item : exports) item.scope_level = item.prefix_level + 2;
    return exports;
  }));
}

TEST(ExportRule, ExportsNothingFromOwnedGroups) {
  EXPECT_TRUE(select_exports(std::array<EnclosingGroup, 2>{{{2}, {1}}}).empty());
}

TEST(ExportRule, KeepsAnExportInTheParentOfTheSplitGroup) {
  const std::array<EnclosingGroup, 4> groups{{{4}, {3}, {2, false, true}, {1}}};
  EXPECT_EQ(select_exports(groups), (std::vector{Export{.prefix_level = 1, .scope_level = 3}}));
}

}  // namespace
}  // namespace vento
