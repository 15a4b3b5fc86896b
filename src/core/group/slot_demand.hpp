// The slots that a tree of starting nodes needs.
//
// The founder election spans a tree, and each node sums the demands of its children. A node whose subtree
// fills half a group of some level founds the groups of that level and below, and needs slots only for those.
// The mesh is thus partitioned before its first node has a slot.
#pragma once

#include "protocol/context.hpp"

namespace vento {

/// Both vectors are indexed by the level of a holder, and are empty or have kTopLevel elements.
struct SlotDemand {
  /// The holders whose parent is founded outside the subtree.
  std::vector<std::uint32_t> open_counts;
  /// All holders of the subtree, so that the first is its node count.
  std::vector<std::uint32_t> total_counts;

  /// Returns the demand of `count` nodes that found no group.
  static SlotDemand from_node_count(std::size_t count);
  void add_demand(const SlotDemand& other);
  /// Adds the groups of the levels up to `level`, which take all open holders below that level.
  void add_groups(const Context& context, int level);

  [[nodiscard]] bool is_empty() const { return total_counts.empty(); }
  [[nodiscard]] std::uint32_t get_node_count() const { return is_empty() ? 0 : total_counts.front(); }
  /// Returns the lowest level of an open holder, which is that of the highest group that the sender founds.
  [[nodiscard]] int get_level() const;
  /// Returns the highest level below `root_level` at which the open holders fill half a group, or 0.
  [[nodiscard]] int select_founded_level(const Context& context, int root_level = kTopLevel) const;
  /// Returns the lowest level above 1 of which one group holds the whole subtree, or 0 if there is none.
  [[nodiscard]] int select_root_level(const Context& context) const;
  /// Returns how many holders a group of `level` takes if its open holders are spread evenly.
  [[nodiscard]] std::uint32_t get_group_size(const Context& context, int level) const;

  bool operator==(const SlotDemand&) const = default;
  [[nodiscard]] bool is_valid() const {
    return open_counts.size() == total_counts.size() && (is_empty() || total_counts.size() == kTopLevel);
  }
};

}  // namespace vento
