// Decides, exactly and incrementally, whether every node reaches every target address of its component.
//
// A node that is not inside a prefix (KernelModel::is_inside) forwards all of it alike. So all pairs work if
// and only if every *obligation* holds: from each node inside a prefix, the routes to each child prefix with
// a target lead to a node inside that child. There are as many obligations as kernel routes.
//
// Every node on a verified walk *watches* the parent of the walk's prefix. A change at a node therefore needs
// only new walks from that node, for the prefixes that it watches. Verification stops at the first failing
// obligation and resumes there, so changes cost almost nothing while the mesh is not converged.
#pragma once

#include <map>
#include <set>

#include "check/mesh_state.hpp"

namespace vento {

class Reachability {
 public:
  struct Target {
    PartLabel component = kNoPart;
    PrefixKey address;
    NodeIndex holder = 0;

    auto operator<=>(const Target&) const = default;
  };

  struct Failure {
    NodeIndex source = 0;
    Target target;
  };

  explicit Reachability(const MeshState& mesh);

  void add_target(const Target& target);
  void remove_target(const Target& target) { targets_.erase(target); }
  /// Returns the lowest target of `component` in `prefix`, or null.
  [[nodiscard]] const Target* find_target(PartLabel component, PrefixKey prefix) const;
  [[nodiscard]] const Target* find_next_target(const Target& previous, PrefixKey prefix) const;

  /// Must be called before `node` adds or replaces its route or locator `prefix`, and after it removes it.
  void invalidate_prefix(NodeIndex node, PrefixKey prefix);
  /// Must be called when the component or state of `node`, of its links or of its neighbors changes.
  void invalidate_node(NodeIndex node) { invalidate_prefix(node, {}); }

  /// Returns a pair without a working route, if there is one.
  std::optional<Failure> find_failure();
  /// The same among the nodes of `component`.
  std::optional<Failure> find_failure_in(PartLabel component);

 private:
  struct Obligation {
    NodeIndex node = 0;
    PrefixKey prefix;
  };

  struct NodeState {
    /// The prefixes under which this node's obligations need verification.
    std::vector<PrefixKey> dirty_prefixes;
    /// Sorted.
    std::vector<PrefixKey> watched_prefixes;
    /// Nodes whose walks arrived here after leaving the true graph, for example through a killed node.
    std::vector<NodeIndex> dependents;
  };

  void reset_verification();
  void mark_dirty(NodeIndex node, PrefixKey prefix);
  bool refill_obligations();
  void watch_prefix(NodeIndex node, PrefixKey prefix);
  [[nodiscard]] bool is_watching_within(NodeIndex node, PrefixKey prefix) const;
  void push_children(Obligation obligation);
  bool verify_walk(Obligation obligation);
  /// Verifies `obligations_` and all new work. With a `component`, it defers that of the other nodes.
  std::optional<Failure> verify_obligations(std::optional<PartLabel> component);

  const MeshState& mesh_;
  std::set<Target> targets_;
  std::vector<NodeState> nodes_;
  std::map<PrefixKey, std::vector<NodeIndex>> watchers_;
  std::size_t watch_count_ = 0;
  /// Watches are never removed singly. Above this count all are dropped and rebuilt.
  std::size_t max_watch_count_ = 0;

  /// Unverified work, from the most to the least specific.
  std::vector<Obligation> obligations_;
  /// None of these is in `verified_component_`, unless its node is dirty.
  std::vector<Obligation> deferred_obligations_;
  PartLabel verified_component_ = kNoPart;
  std::vector<NodeIndex> dirty_nodes_;
  std::set<std::pair<PartLabel, PrefixKey>> new_prefixes_;
};

}  // namespace vento
