// A test fixture: a converged mesh of six nodes in two level-1 groups, with one flow from node 0 to node 5.
//
//   0 - 1 - 2 - 3 - 4 - 5      Group A is nodes 0 to 2; group B is nodes 3 to 5.
//   |___________________|      Link i joins nodes i and i + 1. Link 5 closes the ring and starts down.
//
// Node 6 has no link and starts down.
#pragma once

#include <gtest/gtest.h>

#include "check/checker.hpp"

namespace vento {

class RingFixture : public testing::Test {
 public:
  static constexpr NodeIndex kRingSize = 6;
  static constexpr InterfaceIndex kToPrevious = 1;
  static constexpr InterfaceIndex kToNext = 2;
  static constexpr GroupId kGroupA = 0xa;
  static constexpr GroupId kGroupB = 0xb;

  explicit RingFixture(Scenario ring = make_scenario()) : scenario(std::move(ring)) {
    for (NodeIndex node = 0; node < kRingSize; ++node) {
      add_entry(0s, InterfaceEntry{node, kToPrevious, (node + kRingSize - 1) % kRingSize});
      add_entry(0s, InterfaceEntry{node, kToNext, node});
    }
    for (NodeIndex node = 0; node < kRingSize; ++node)
      add_locator(1s, node, get_initial_locator(node), node < 3 ? kGroupA : kGroupB);
    for (NodeIndex node = 0; node < kRingSize; ++node) add_routes(2s, node, get_initial_locator(node));
    add_entry(3s, TimeZeroEntry{});
  }

  static Scenario make_scenario() {
    Scenario ring{.flows = {{0, 5}}};
    for (NodeIndex node = 0; node < kRingSize; ++node) {
      ring.nodes.push_back({node});
      ring.links.push_back(
          {.source = node, .target = (node + 1) % kRingSize, .up = node != 5, .rate_kbit = 8});
    }
    ring.nodes.push_back({kRingSize, false});
    return ring;
  }

  static Prefix make_locator(Position group, Position position, NetworkId network_id = 1) {
    return {network_id, {0, 0, 0, 0, group, position}, 0};
  }

  static Prefix get_initial_locator(NodeIndex node) { return make_locator(node / 3, node % 3); }

  static GroupIds make_group_ids(GroupId group_id, NetworkId network_id = 1) {
    return {group_id,           network_id + 0x200, network_id + 0x300,
            network_id + 0x400, network_id + 0x500, network_id};
  }

  void add_entry(Duration time, EntryBody body) { checker.add_entry({time, std::move(body)}); }

  /// Makes the checker evaluate its deadlines at `time`.
  void advance_time(Duration time) { add_entry(time, EventEntry{}); }

  void add_locator(Duration time, NodeIndex node, const Prefix& locator, GroupId group_id,
                   bool preferred = true) {
    add_entry(time,
              GroupsEntry{node, locator.to_ipv6().address, make_group_ids(group_id, locator.network_id)});
    add_entry(time, AddressEntry{node, locator.to_ipv6().address, true, preferred});
  }

  void remove_locator(Duration time, NodeIndex node, const Prefix& locator) {
    add_entry(time, AddressEntry{node, locator.to_ipv6().address, false});
  }

  void set_route(Duration time, NodeIndex node, const Prefix& prefix, InterfaceIndex index) {
    add_entry(time, RouteEntry{node, prefix.to_ipv6(), true, index});
  }

  /// Routes `prefix` from every other node to `target`, without using link 5.
  void add_routes(Duration time, NodeIndex target, const Prefix& prefix) {
    for (NodeIndex node = 0; node < kRingSize; ++node) {
      if (node != target) set_route(time, node, prefix, node < target ? kToNext : kToPrevious);
    }
  }

  /// Replaces the initial locator of `node` in one step.
  void move_node(Duration time, NodeIndex node, const Prefix& locator, GroupId group_id) {
    add_routes(time, node, locator);
    add_locator(time, node, locator, group_id);
    remove_locator(time, node, get_initial_locator(node));
  }

  void apply_to_node(Duration time, OperationKind kind, NodeIndex node) {
    add_entry(time, Operation{kind, {node}});
  }
  void apply_to_link(Duration time, OperationKind kind, LinkIndex link) {
    add_entry(time, Operation{kind, {}, {{link, link}}});
  }

  void finish_run(Duration time) {
    add_entry(time, EndEntry{});
    report = checker.finish_run();
  }

  /// Expects that the first violation of `verdict` contains `text`.
  void expect_violation(const Report& verdict, const std::string& text) {
    EXPECT_EQ(report["passed"], false);
    ASSERT_EQ(verdict["held"], false) << format_summary(report);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, text, verdict["violations"][0]["message"].get<std::string>());
  }

  void expect_pass() { EXPECT_EQ(report["passed"], true) << format_summary(report); }
  const Report& get_promise(const char* name) { return report["promises"][name]; }

  Scenario scenario;
  Checker checker{scenario};
  Report report;
};

}  // namespace vento
