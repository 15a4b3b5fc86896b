// A change of a route affects only the longer prefixes inside it, so each table is updated by subtrees. A
// subtree is contiguous in a table that is sorted by prefix. The root ::/0 stands for the whole table.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "address/prefix.hpp"

namespace vento {

/// Returns the `items` whose prefix is inside `root`, or is `root`.
template <typename Items, typename GetPrefix>
auto find_subtree(Items& items, const Ipv6Prefix& root, GetPrefix get_prefix) {
  const auto first = std::ranges::lower_bound(items, root, {}, get_prefix);
  const auto is_inside = [&](const Ipv6Prefix& prefix) { return root.contains(prefix); };
  return std::ranges::subrange(first,
                               std::ranges::partition_point(first, items.end(), is_inside, get_prefix));
}

/// Replaces `subtree`, which is a part of `items`.
template <typename Item, typename Subtree>
void replace_subtree(std::vector<Item>& items, Subtree subtree, std::span<const Item> replacement) {
  if (subtree.size() == replacement.size()) {
    std::ranges::copy(replacement, subtree.begin());
  } else {
    items.insert(items.erase(subtree.begin(), subtree.end()), replacement.begin(), replacement.end());
  }
}

/// Returns the sorted roots of disjoint subtrees that cover `prefixes`. That is ::/0 if one pass over a table
/// of `table_size` costs less than the searches, or if a prefix is outside the locator space.
std::vector<Ipv6Prefix> list_roots(std::vector<Ipv6Prefix> prefixes, std::size_t table_size);

/// Returns the prefixes of the groups that enclose `prefix`, shortest first.
std::vector<Ipv6Prefix> list_enclosing_prefixes(const Ipv6Prefix& prefix);

}  // namespace vento
