#include "viewer/mesh_history.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace vento {
namespace {

constexpr Ipv6Address kOldLocator{0xfd, 0x76, 0, 1};
constexpr Ipv6Address kNewLocator{0xfd, 0x76, 0, 2};

using Descriptions = std::vector<std::string>;

Scenario make_scenario() { return {.nodes = {{.id = 7}}}; }

/// Returns the process state, the locator count and the preferred locator of each change.
Descriptions describe_changes(const MeshHistory& history) {
  const auto data = history.to_json();
  Descriptions descriptions;
  for (const auto& change : data["node_changes"]) {
    descriptions.push_back(change[2].get<std::string>() + " " + change[5].dump() + " " +
                           change[3].get<std::string>());
  }
  return descriptions;
}

TEST(MeshHistory, FollowsThePreferredLocatorAndIgnoresRenewals) {
  MeshHistory history(make_scenario());
  history.add_entry(1s, AddressEntry{.address = kOldLocator});
  history.add_entry(2s, AddressEntry{.address = kOldLocator});
  history.add_entry(2s, AddressEntry{.address = kStableSpace.address});
  history.add_entry(3s, AddressEntry{.address = kNewLocator, .preferred = false});
  history.add_entry(4s, AddressEntry{.address = kNewLocator});
  history.add_entry(4s, AddressEntry{.address = kOldLocator, .preferred = false});
  history.add_entry(5s, AddressEntry{.address = kOldLocator, .present = false});
  EXPECT_EQ(describe_changes(history), (Descriptions{"running 0 ", "running 1 fd76:1::", "running 2 fd76:1::",
                                                     "running 2 fd76:2::", "running 1 fd76:2::"}));
}

TEST(MeshHistory, KillKeepsTheLocatorAndPowerOffRemovesIt) {
  MeshHistory history(make_scenario());
  history.add_entry(0s, AddressEntry{.address = kOldLocator});
  history.add_entry(1s, Operation{.kind = OperationKind::kKill, .nodes = {0}});
  history.add_entry(2s, Operation{.kind = OperationKind::kResume, .nodes = {0}});
  history.add_entry(3s, Operation{.kind = OperationKind::kPowerOff, .nodes = {0}});
  EXPECT_EQ(describe_changes(history),
            (Descriptions{"running 1 fd76:1::", "killed 1 fd76:1::", "powered off 0 "}));
}

TEST(MeshHistory, ReportsWhenTheChangeLimitWasReached) {
  MeshHistory history(make_scenario(), 2);
  history.add_entry(1s, AddressEntry{.address = kOldLocator});
  history.add_entry(2s, AddressEntry{.address = kNewLocator});
  history.add_entry(3s, AddressEntry{.address = kOldLocator, .present = false});
  EXPECT_EQ(describe_changes(history).size(), 2U);
  EXPECT_EQ(history.to_json()["truncation_time"], 2.0);
}

}  // namespace
}  // namespace vento
