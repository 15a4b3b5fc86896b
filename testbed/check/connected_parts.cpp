#include "check/connected_parts.hpp"

namespace vento {

template <typename Visitor>
void ConnectedParts::visit_neighbors(NodeIndex node, PartLabel label, Visitor visit) const {
  for (const auto& [peer, link] : graph_.get_edges(node)) {
    if (graph_.is_two_way(link) && get_label(peer) == label) visit(peer);
  }
}

PartLabel ConnectedParts::get_label(NodeIndex node) const {
  const auto entry = labels_.find(node);
  return entry == labels_.end() ? kNoPart : entry->second;
}

void ConnectedParts::set_label(NodeIndex node, PartLabel label) {
  const PartLabel previous = get_label(node);
  if (previous != kNoPart) decrement_count(sizes_, previous);
  if (label == kNoPart) {
    labels_.erase(node);
  } else {
    labels_[node] = label;
    ++sizes_[label];
  }
  on_relabel_(node, previous, label);
}

void ConnectedParts::set_membership(NodeIndex node, bool is_member) {
  const PartLabel label = get_label(node);
  if (is_member == (label != kNoPart)) return;
  if (is_member) {
    set_label(node, ++last_label_);
    for (const auto& [peer, link] : graph_.get_edges(node)) {
      if (graph_.is_two_way(link)) update_link(node, peer, true);
    }
    return;
  }
  set_label(node, kNoPart);
  // `anchor` is a former neighbor in the part that keeps `label`.
  std::optional<NodeIndex> anchor;
  visit_neighbors(node, label, [&](NodeIndex peer) {
    if (anchor && *anchor != peer) split_if_disconnected(peer, *anchor);
    if (get_label(peer) == label) anchor = peer;
  });
}

void ConnectedParts::update_link(NodeIndex first, NodeIndex second, bool is_two_way) {
  const PartLabel first_label = get_label(first);
  const PartLabel second_label = get_label(second);
  if (first_label == kNoPart || second_label == kNoPart) return;
  if (is_two_way && first_label != second_label) merge_parts(first, second);
  if (!is_two_way && first_label == second_label) split_if_disconnected(first, second);
}

void ConnectedParts::merge_parts(NodeIndex first, NodeIndex second) {
  if (sizes_.at(get_label(first)) > sizes_.at(get_label(second))) std::swap(first, second);
  const PartLabel smaller = get_label(first);
  const PartLabel larger = get_label(second);
  std::vector<NodeIndex> stack{first};
  set_label(first, larger);
  while (!stack.empty()) {
    const NodeIndex node = stack.back();
    stack.pop_back();
    visit_neighbors(node, smaller, [&](NodeIndex peer) {
      set_label(peer, larger);
      stack.push_back(peer);
    });
  }
}

void ConnectedParts::split_if_disconnected(NodeIndex first, NodeIndex second) {
  const PartLabel label = get_label(first);
  std::array<std::vector<NodeIndex>, 2> queues{{{first}, {second}}};
  std::unordered_map<NodeIndex, std::size_t> sides{{first, 0}, {second, 1}};
  bool have_met = false;
  for (std::size_t step = 0; !have_met; ++step) {
    const std::size_t side = step % 2;
    auto& queue = queues[side];
    if (step / 2 == queue.size()) {
      ++last_label_;
      for (const NodeIndex node : queue) set_label(node, last_label_);
      return;
    }
    visit_neighbors(queue[step / 2], label, [&](NodeIndex peer) {
      const auto [entry, is_new] = sides.try_emplace(peer, side);
      if (is_new) queue.push_back(peer);
      have_met = have_met || entry->second != side;
    });
  }
}

}  // namespace vento
