#include "sim/slot_monitor.hpp"

#include <gtest/gtest.h>

#include "address/prefix.hpp"

namespace vento::sim {
namespace {

/// Node 1 has a locator under slot 0 of the level 2 group 0xb.
class SlotMonitorTest : public testing::Test {
 public:
  [[nodiscard]] bool has_violation_after(const std::vector<EntryBody>& bodies) const {
    SlotMonitor monitor(scenario);
    Duration time = 1s;
    monitor.add_entry({time, GroupsEntry{1, address, {10, 11, 12, 13, 14, 15}}});
    for (const EntryBody& body : bodies) monitor.add_entry({time += 1s, body});
    monitor.add_entry({time, EndEntry{}});
    return !monitor.get_violation().empty();
  }

  static EventEntry make_event(const std::string& kind, const std::string& suffix) {
    return {0, kind, "level 2 group 000000000000000b, " + suffix};
  }

  Scenario scenario = parse_scenario(R"({"nodes": [{"id": 0}, {"id": 1}], "links": []})");
  Ipv6Address address = Prefix{}.to_ipv6().address;
  EventEntry slot_freed = make_event("slot_freed", "term 9, slot 0");
};

TEST_F(SlotMonitorTest, ReportsAFreedSlotOnlyWhileAKernelHasALocatorUnderIt) {
  EXPECT_TRUE(has_violation_after({Operation{OperationKind::kKill, {1}}, slot_freed}));
  EXPECT_FALSE(has_violation_after({Operation{OperationKind::kPowerOff, {1}}, slot_freed}));
  EXPECT_FALSE(has_violation_after({AddressEntry{1, address, false}, slot_freed}));
  EXPECT_FALSE(has_violation_after({make_event("slot_freed", "term 9, slot 10")}));
}

TEST_F(SlotMonitorTest, ReportsASlotThatASuccessorsTableLacks) {
  EXPECT_TRUE(has_violation_after({make_event("coordinator", "term 2, slots [1 10]")}));
  EXPECT_TRUE(has_violation_after({make_event("coordinator", "term 2, slots []")}));
  EXPECT_FALSE(has_violation_after({make_event("coordinator", "term 2, slots [10 0]")}));
}

TEST_F(SlotMonitorTest, IgnoresADeposedCoordinator) {
  EXPECT_FALSE(has_violation_after({make_event("coordinator", "term 10, slots [0]"), slot_freed}));
}

}  // namespace
}  // namespace vento::sim
