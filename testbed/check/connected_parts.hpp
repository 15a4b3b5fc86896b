// The connected parts of the subgraph that a changing set of member nodes induces in a LinkGraph.
//
// A merge relabels the smaller part. A removal searches from both sides at once and stops when they meet or
// one side is exhausted. Neither depends on the size of the larger part.
#pragma once

#include <functional>
#include <unordered_map>

#include "check/link_graph.hpp"

namespace vento {

/// Never reused.
using PartLabel = std::uint64_t;
inline constexpr PartLabel kNoPart = 0;

class ConnectedParts {
 public:
  using RelabelCallback = std::function<void(NodeIndex, PartLabel previous, PartLabel current)>;

  /// `on_relabel` is called for every label change, additions and removals included.
  ConnectedParts(const LinkGraph& graph, RelabelCallback on_relabel)
      : graph_(graph), on_relabel_(std::move(on_relabel)) {}

  void set_membership(NodeIndex node, bool is_member);
  /// Must follow every state change of a single link between `first` and `second`.
  void update_link(NodeIndex first, NodeIndex second, bool is_two_way);

  /// Returns kNoPart unless `node` is a member.
  [[nodiscard]] PartLabel get_label(NodeIndex node) const;
  [[nodiscard]] std::size_t get_part_count() const { return sizes_.size(); }

 private:
  template <typename Visitor>
  void visit_neighbors(NodeIndex node, PartLabel label, Visitor visit) const;
  void set_label(NodeIndex node, PartLabel label);
  void merge_parts(NodeIndex first, NodeIndex second);
  void split_if_disconnected(NodeIndex first, NodeIndex second);

  const LinkGraph& graph_;
  RelabelCallback on_relabel_;
  std::unordered_map<NodeIndex, PartLabel> labels_;
  std::unordered_map<PartLabel, std::size_t> sizes_;
  PartLabel last_label_ = kNoPart;
};

/// Decrements `counts[key]`, and erases the element when it reaches zero.
template <typename Map>
void decrement_count(Map& counts, const typename Map::key_type& key) {
  if (--counts.at(key) == 0) counts.erase(key);
}

}  // namespace vento
