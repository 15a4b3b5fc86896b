// The `renumbered` events of a split name the link that was lost.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/mesh.hpp"

namespace vento::sim {
namespace {

constexpr NodeIndex kLargeHub = 0;
constexpr NodeIndex kSmallHub = 14;
constexpr NodeIndex kNodeCount = 19;

class RenumberingCause : public testing::TestWithParam<std::tuple<OperationKind, std::uint16_t>> {};
INSTANTIATE_TEST_SUITE_P(Faults, RenumberingCause,
                         testing::Combine(testing::Values(OperationKind::kLinkDown, OperationKind::kLinkCut),
                                          testing::Values(32, 4)));

TEST_P(RenumberingCause, IsTheLinkBetweenTwoStars) {
  const auto [fault, group_size] = GetParam();
  RunInput input{{}, {.group_sizes = {group_size, 16, 4, 4, 4, 4}}};
  input.scenario.links.push_back({.source = kLargeHub, .target = kSmallHub});
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    input.scenario.nodes.push_back({node});
    const NodeIndex hub = node < kSmallHub ? kLargeHub : kSmallHub;
    if (node != hub) input.scenario.links.push_back({.source = hub, .target = node});
  }
  Mesh mesh{input};
  mesh.start_hosts();
  mesh.run_until(60s);
  std::map<NodeIndex, std::string> first_events;
  mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
    const auto* event = std::get_if<EventEntry>(&entry.body);
    if (event != nullptr && event->kind == "renumbered") first_events.try_emplace(event->node, event->detail);
  });
  mesh.apply_operation({.kind = fault, .links = {{0}}});
  mesh.run_until(120s);
  const auto get_id = [&](NodeIndex node) {
    return mesh.get_host(node).get_node()->get_status().node_id >> 32;
  };
  const std::string expected_end = fmt::format(
      "(split) after the loss of the link from node {:08x} to {:08x}", get_id(kSmallHub), get_id(kLargeHub));
  for (NodeIndex node = kSmallHub; node < kNodeCount; ++node)
    EXPECT_TRUE(first_events[node].ends_with(expected_end)) << first_events[node];
}

}  // namespace
}  // namespace vento::sim
