// Chooses which children of a full group move to a new sibling.
#pragma once

#include "group/group_view.hpp"
#include "routing/path.hpp"

namespace vento {

/// A holder or joiner, at the end of a path from the coordinator.
struct DivisionItem {
  HolderId holder = 0;
  Path path;
  bool is_joiner = false;
};

/// Returns whole branches of the tree of `items`, all below one vertex: a third to two thirds of the items,
/// at least one and at most `capacity`. Both halves stay connected with at most one connectivity identity, at
/// that vertex. Joiners are preferred, because they have no address to give up.
std::vector<DivisionItem> select_moving_half(Incarnation coordinator, const std::vector<DivisionItem>& items,
                                             std::size_t capacity);

/// Returns `half` if it has a joiner or the remaining `items` exceed `capacity`, and otherwise the
/// remainder.
std::vector<DivisionItem> select_half_with_joiner(std::vector<DivisionItem> items,
                                                  std::vector<DivisionItem> half, std::size_t capacity);

void remove_items(std::vector<DivisionItem>& items, const std::vector<DivisionItem>& half);

/// Returns the path to the last node that all `items` are reached through. It is not a joiner or a sole
/// item.
Path find_center(const std::vector<DivisionItem>& items);

}  // namespace vento
