#include "check/reachability.hpp"

#include <algorithm>
#include <utility>

namespace vento {

Reachability::Reachability(const MeshState& mesh) : mesh_(mesh) { reset_verification(); }

void Reachability::reset_verification() {
  nodes_.assign(mesh_.get_node_count(), {});
  watchers_.clear();
  watch_count_ = 0;
  max_watch_count_ = SIZE_MAX;
  dirty_nodes_.clear();
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    watch_prefix(node, {});
    mark_dirty(node, {});
  }
}

const Reachability::Target* Reachability::find_target(PartLabel component, PrefixKey prefix) const {
  const auto target = targets_.lower_bound({component, prefix});
  const bool is_found =
      target != targets_.end() && target->component == component && prefix.contains(target->address);
  return is_found ? &*target : nullptr;
}

const Reachability::Target* Reachability::find_next_target(const Target& previous, PrefixKey prefix) const {
  const auto target = targets_.upper_bound(previous);
  const bool is_found =
      target != targets_.end() && target->component == previous.component && prefix.contains(target->address);
  return is_found ? &*target : nullptr;
}

void Reachability::add_target(const Target& target) {
  PrefixKey prefix = target.address;
  while (prefix.get_level() < kTopLevel && find_target(target.component, prefix.get_parent()) == nullptr) {
    prefix = prefix.get_parent();
  }
  targets_.insert(target);
  new_prefixes_.emplace(target.component, prefix);
  if (new_prefixes_.size() > 2 * kTopLevel * nodes_.size()) {
    std::erase_if(new_prefixes_,
                  [&](const auto& entry) { return find_target(entry.first, entry.second) == nullptr; });
  }
}

void Reachability::invalidate_prefix(NodeIndex node, PrefixKey prefix) {
  for (const NodeIndex dependent : nodes_[node].dependents) mark_dirty(dependent, {});
  nodes_[node].dependents.clear();
  // The change also decides whether the node is inside each ancestor in which it has nothing else.
  while (prefix.get_level() < kTopLevel && !mesh_.get_kernel(node).is_inside(prefix.get_parent())) {
    prefix = prefix.get_parent();
  }
  mark_dirty(node, prefix);
}

void Reachability::mark_dirty(NodeIndex node, PrefixKey prefix) {
  constexpr std::size_t kMaxDirtyPrefixCount = 16;
  auto& prefixes = nodes_[node].dirty_prefixes;
  if (prefixes.empty()) dirty_nodes_.push_back(node);
  if (std::ranges::any_of(prefixes, [&](PrefixKey dirty) { return dirty.contains(prefix); })) return;
  if (prefixes.size() == kMaxDirtyPrefixCount) prefix = {};
  std::erase_if(prefixes, [&](PrefixKey dirty) { return prefix.contains(dirty); });
  prefixes.push_back(prefix);
}

bool Reachability::refill_obligations() {
  if (!obligations_.empty()) return true;
  for (const auto& [component, prefix] : new_prefixes_) {
    const auto watchers = watchers_.find(prefix.get_parent());
    if (watchers == watchers_.end() || find_target(component, prefix) == nullptr) continue;
    for (const NodeIndex node : watchers->second) {
      if (mesh_.get_component(node) == component) mark_dirty(node, prefix);
    }
  }
  new_prefixes_.clear();
  if (dirty_nodes_.empty()) return false;
  const NodeIndex node = dirty_nodes_.back();
  dirty_nodes_.pop_back();
  for (const PrefixKey prefix : nodes_[node].dirty_prefixes) obligations_.push_back({node, prefix});
  nodes_[node].dirty_prefixes.clear();
  return true;
}

void Reachability::watch_prefix(NodeIndex node, PrefixKey prefix) {
  auto& prefixes = nodes_[node].watched_prefixes;
  const auto entry = std::ranges::lower_bound(prefixes, prefix);
  if (entry != prefixes.end() && *entry == prefix) return;
  prefixes.insert(entry, prefix);
  watchers_[prefix].push_back(node);
  ++watch_count_;
}

bool Reachability::is_watching_within(NodeIndex node, PrefixKey prefix) const {
  const auto& prefixes = nodes_[node].watched_prefixes;
  const auto entry = std::ranges::lower_bound(prefixes, prefix);
  return entry != prefixes.end() && prefix.contains(*entry);
}

void Reachability::push_children(Obligation obligation) {
  const auto [node, prefix] = obligation;
  watch_prefix(node, prefix);
  const PartLabel component = mesh_.get_component(node);
  auto target = targets_.lower_bound({component, prefix});
  while (target != targets_.end() && target->component == component && prefix.contains(target->address)) {
    const PrefixKey child = target->address.get_ancestor(prefix.get_level() - 1);
    obligations_.push_back({node, child});
    target = child.get_level() == 0 ? std::next(target)
                                    : targets_.lower_bound({component, child.get_subtree_end()});
  }
}

bool Reachability::verify_walk(Obligation obligation) {
  const PrefixKey prefix = obligation.prefix;
  const PartLabel component = mesh_.get_component(obligation.node);
  NodeIndex node = obligation.node;
  // The last node before the walk first left the true graph.
  NodeIndex exit_node = node;
  bool has_left_true_graph = false;
  for (LoopDetector loop_detector; !mesh_.get_kernel(node).is_inside(prefix);) {
    const LinkIndex link = mesh_.get_kernel(node).find_link(prefix);
    const auto receiver = mesh_.find_receiver({link, node});
    if (!receiver || loop_detector.add_node(node)) return false;
    if (!has_left_true_graph) {
      watch_prefix(node, prefix.get_parent());
      exit_node = node;
      has_left_true_graph =
          mesh_.get_component(*receiver) != component || !mesh_.get_graph().is_two_way(link);
    }
    node = *receiver;
    auto& dependents = nodes_[node].dependents;
    if (has_left_true_graph && std::ranges::find(dependents, exit_node) == dependents.end()) {
      dependents.push_back(exit_node);
    }
  }
  if (prefix.get_level() == 0) return targets_.contains({component, prefix, node});
  // A node outside the component has no obligations, so `exit_node` takes over those for the children.
  if (mesh_.get_component(node) != component) push_children({exit_node, prefix});
  return true;
}

std::optional<Reachability::Failure> Reachability::find_failure() {
  if (watch_count_ > max_watch_count_) reset_verification();
  auto failure = verify_obligations({});
  while (!failure && !deferred_obligations_.empty()) {
    obligations_.push_back(deferred_obligations_.back());
    deferred_obligations_.pop_back();
    failure = verify_obligations({});
  }
  if (!failure && max_watch_count_ == SIZE_MAX)
    max_watch_count_ = 2 * (watch_count_ + kTopLevel * nodes_.size());
  return failure;
}

std::optional<Reachability::Failure> Reachability::find_failure_in(PartLabel component) {
  if (std::exchange(verified_component_, component) != component) {
    obligations_.insert(obligations_.begin(), deferred_obligations_.begin(), deferred_obligations_.end());
    deferred_obligations_.clear();
  }
  return verify_obligations(component);
}

std::optional<Reachability::Failure> Reachability::verify_obligations(std::optional<PartLabel> component) {
  while (refill_obligations()) {
    const Obligation obligation = obligations_.back();
    const auto [node, prefix] = obligation;
    obligations_.pop_back();
    const Target* const target = find_target(mesh_.get_component(node), prefix);
    if (target == nullptr) continue;
    if (component && *component != target->component) {
      deferred_obligations_.push_back(obligation);
      continue;
    }
    const bool has_child_obligations = prefix.get_level() > 0 && (is_watching_within(node, prefix) ||
                                                                  mesh_.get_kernel(node).is_inside(prefix));
    if (prefix.get_level() <= kTopLevel && !verify_walk(obligation)) {
      obligations_.push_back(obligation);
      return Failure{node, *target};
    }
    if (has_child_obligations) push_children(obligation);
  }
  return std::nullopt;
}

}  // namespace vento
