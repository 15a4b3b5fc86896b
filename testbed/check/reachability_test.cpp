// Compares the incremental all-pairs verdict with a naive walker that shares no code with it.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/random.hpp"
#include "check/checker.hpp"

namespace vento {
namespace {

constexpr NodeIndex kNodeCount = 7;
constexpr LinkIndex kLinkCount = 10;

Scenario make_random_scenario(Random& random) {
  Scenario scenario{.may_exhaust = true};
  for (NodeIndex node = 0; node < kNodeCount; ++node) scenario.nodes.push_back({node});
  for (LinkIndex link = 0; link < kLinkCount; ++link) {
    const NodeIndex source = 1 + link % (kNodeCount - 1);
    scenario.links.push_back({source, static_cast<NodeIndex>(random.draw_below(source))});
  }
  return scenario;
}

/// Applies each change both to a plain model and to the checker. The interface index of a link is link + 1.
class NaiveMesh {
 public:
  struct Pair {
    NodeIndex source = 0;
    NodeIndex target = 0;
  };

  explicit NaiveMesh(std::uint64_t seed) : random_(seed), scenario_(make_random_scenario(random_)) {
    for (LinkIndex link = 0; link < kLinkCount; ++link) {
      for (const NodeIndex node : get_ends(link)) {
        add_entry(InterfaceEntry{node, link + 1, link});
        nodes_[node].can_send[link] = true;
      }
    }
    for (NodeIndex node = 0; node < kNodeCount; ++node) add_locator(node);
  }

  /// Ends the checker's step, at which it also verifies the largest component alone.
  void advance_time() { time_ += 1us; }

  bool get_checker_verdict() { return checker_.get_progress().reachable; }

  [[nodiscard]] bool has_present_node() const { return std::ranges::any_of(nodes_, &Node::is_present); }

  [[nodiscard]] std::optional<Pair> find_failing_pair() const {
    for (NodeIndex target = 0; target < kNodeCount; ++target) {
      for (const auto& [source, link] : find_next_links(target)) {
        if (walk_routes({source, target}).back() != target) return Pair{source, target};
      }
    }
    return std::nullopt;
  }

  /// Points one node on the failing walk towards the target, with a route of a random level.
  void repair_pair(Pair pair) {
    const auto next_links = find_next_links(pair.target);
    const auto path = walk_routes(pair);
    NodeIndex node = path[draw_index(path.size())];
    if (!next_links.contains(node)) node = pair.source;
    set_route(node, draw_ancestor(nodes_[pair.target].locators.back()), next_links.at(node) + 1);
  }

  void apply_random_change() {
    const LinkIndex link = draw_index(kLinkCount);
    const NodeIndex node = get_ends(link).at(draw_index(2));
    const Node& state = nodes_[node];
    const std::uint32_t choice = draw_index(16);
    if (choice < 2) {
      change_daemon(node);
    } else if (choice < 4) {
      change_link({link, node});
    } else if (!state.has_power) {
      return;
    } else if (choice == 4 || state.locators.empty()) {
      add_locator(node);
    } else if (choice == 5) {
      remove_locator(node);
    } else if (choice < 11 || state.routes.empty()) {
      set_route(node, draw_ancestor(draw_locator(draw_index(kNodeCount))), choice == 6 ? 0 : link + 1);
    } else {
      const Prefix prefix = std::next(state.routes.begin(), draw_index(state.routes.size()))->first;
      nodes_[node].routes.erase(prefix);
      add_entry(RouteEntry{node, prefix.to_ipv6(), false});
    }
  }

 private:
  struct Node {
    bool is_running = true;
    bool has_power = true;
    /// The last one is preferred.
    std::vector<Prefix> locators;
    std::map<Prefix, InterfaceIndex> routes;
    std::map<LinkIndex, bool> can_send;

    [[nodiscard]] bool is_present() const { return is_running && !locators.empty(); }
  };

  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(random_.draw_below(count));
  }

  /// The last position is `node`, so two nodes never draw the same locator.
  Prefix draw_locator(NodeIndex node) {
    const auto draw_position = [&] { return static_cast<Position>(draw_index(2)); };
    return {
        1 + draw_index(5) / 4, {0, 0, 0, draw_position(), draw_position(), static_cast<Position>(node)}, 0};
  }

  Prefix draw_ancestor(const Prefix& locator) {
    constexpr std::array kLevels{0, 1, 1, 2, 2, 3, kTopLevel};
    return locator.get_ancestor(kLevels.at(draw_index(kLevels.size())));
  }

  [[nodiscard]] std::array<NodeIndex, 2> get_ends(LinkIndex link) const {
    return {scenario_.links[link].source, scenario_.links[link].target};
  }

  void add_entry(EntryBody body) { checker_.add_entry({time_, std::move(body)}); }

  void set_route(NodeIndex node, const Prefix& prefix, InterfaceIndex index) {
    nodes_[node].routes[prefix] = index;
    add_entry(RouteEntry{node, prefix.to_ipv6(), true, index});
  }

  void add_locator(NodeIndex node) {
    const Prefix locator = draw_locator(node);
    if (std::ranges::count(nodes_[node].locators, locator) > 0) return;
    nodes_[node].locators.push_back(locator);
    add_entry(AddressEntry{node, locator.to_ipv6().address});
  }

  void remove_locator(NodeIndex node) {
    auto& locators = nodes_[node].locators;
    const auto locator = locators.begin() + draw_index(locators.size());
    add_entry(AddressEntry{node, locator->to_ipv6().address, false});
    locators.erase(locator);
  }

  void change_daemon(NodeIndex node) {
    Node& state = nodes_[node];
    const std::uint32_t choice = state.is_running ? draw_index(6) : UINT32_MAX;
    OperationKind kind = choice < 2 ? OperationKind::kKill : OperationKind::kStart;
    if (choice == 2) {
      kind = OperationKind::kPowerOff;
      state.locators.clear();
      state.routes.clear();
    }
    state.is_running = kind == OperationKind::kStart;
    state.has_power = kind != OperationKind::kPowerOff;
    add_entry(Operation{kind, {node}});
  }

  void change_link(DirectedLink link) {
    const bool is_up = draw_index(4) > 0;
    const bool one_way = !is_up && draw_index(2) == 0;
    for (const NodeIndex node : get_ends(link.link)) {
      if (!one_way || node == link.sender) nodes_[node].can_send[link.link] = is_up;
    }
    add_entry(Operation{is_up ? OperationKind::kLinkUp : OperationKind::kLinkCut, {}, {link}, one_way});
  }

  /// Returns a link towards `target` for every other node of its component.
  [[nodiscard]] std::map<NodeIndex, LinkIndex> find_next_links(NodeIndex target) const {
    std::map<NodeIndex, LinkIndex> next_links;
    std::vector<NodeIndex> queue;
    if (nodes_[target].is_present()) queue.push_back(target);
    for (std::size_t index = 0; index < queue.size(); ++index) {
      for (const auto& [link, can_send] : nodes_[queue[index]].can_send) {
        const NodeIndex peer = scenario_.links[link].get_peer(queue[index]);
        const bool is_neighbor = can_send && nodes_[peer].can_send.at(link) && nodes_[peer].is_present();
        if (is_neighbor && peer != target && next_links.emplace(peer, link).second) queue.push_back(peer);
      }
    }
    return next_links;
  }

  [[nodiscard]] std::vector<NodeIndex> walk_routes(Pair pair) const {
    std::vector<NodeIndex> path{pair.source};
    while (path.back() != pair.target && path.size() <= kNodeCount) {
      const Node& node = nodes_[path.back()];
      InterfaceIndex index = 0;
      for (int level = kTopLevel; level >= 0; --level) {
        const auto route = node.routes.find(nodes_[pair.target].locators.back().get_ancestor(level));
        if (route != node.routes.end()) index = route->second;
      }
      if (index == 0 || !node.can_send.at(index - 1)) break;
      const NodeIndex peer = scenario_.links[index - 1].get_peer(path.back());
      if (!nodes_[peer].has_power) break;
      path.push_back(peer);
    }
    return path;
  }

  Duration time_{};
  Random random_;
  Scenario scenario_;
  Checker checker_{scenario_};
  std::vector<Node> nodes_{kNodeCount};
};

TEST(ReachabilityTest, AgreesWithANaiveWalkerAfterEveryChange) {
  constexpr std::uint64_t kSeedCount = 60;
  constexpr int kStepCount = 2000;
  std::uint64_t reachable_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    NaiveMesh mesh(seed);
    for (int step = 0; step < kStepCount; ++step) {
      if (seed >= 40) mesh.advance_time();
      const auto failing_pair = mesh.find_failing_pair();
      // Odd seeds query rarely, so that many changes are verified at once.
      if (mesh.has_present_node() && (seed % 2 == 0 || step % 7 == 0)) {
        ASSERT_EQ(mesh.get_checker_verdict(), !failing_pair) << "seed " << seed << ", step " << step;
      }
      if (failing_pair) {
        mesh.repair_pair(*failing_pair);
      } else {
        ++reachable_count;
        mesh.apply_random_change();
      }
    }
  }
  EXPECT_GT(reachable_count, kSeedCount * kStepCount / 10);
}

}  // namespace
}  // namespace vento
