#include "tunnel_setup_timer.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

/// Returns the uptime at which the devices are created.
Duration run_timer(Duration interface_delay, bool are_routes_settled, std::function<bool()> probe,
                   Duration timer_delay = {}) {
  const Instant start_time{100s};
  TunnelSetupTimer timer(start_time, 1, std::move(probe));
  Instant now = start_time + interface_delay;
  while (!timer.poll(now, are_routes_settled) && now < start_time + 1h)
    now = timer.get_next_deadline() + timer_delay;
  return now - start_time;
}

TEST(TunnelSetupTimer, FastKernelCreatesTheDevicesAtOnce) {
  EXPECT_EQ(run_timer(5ms, false, [] { return true; }), 5ms);
}

TEST(TunnelSetupTimer, IdleLockEndsTheWaitAfterASlowStart) {
  const Duration uptime = run_timer(1s, true, [] { return false; });
  EXPECT_GE(uptime, 5s);
  EXPECT_LT(uptime, 16s);
}

TEST(TunnelSetupTimer, IntermittentContentionDelaysTheDevicesUntilTheTimeout) {
  const auto probe = [probe_count = 0]() mutable { return ++probe_count % 3 == 0; };
  EXPECT_GE(run_timer(2s, true, probe), 90s);
  EXPECT_LT(run_timer(2s, true, probe), 145s);
}

TEST(TunnelSetupTimer, PermanentContentionDoesNotPreventTheDevices) {
  const Duration uptime = run_timer(2s, true, [] { return true; });
  EXPECT_GE(uptime, 240s);
  EXPECT_LT(uptime, 302s);
}

TEST(TunnelSetupTimer, SlightlySlowStartDelaysTheDevicesOnlyBriefly) {
  EXPECT_LT(run_timer(
                53ms, false, [] { return false; }, 20ms),
            8s);
  EXPECT_LT(run_timer(53ms, false, [] { return true; }), 18s);
}

TEST(TunnelSetupTimer, SaturatedHostDelaysTheDevices) {
  const auto probe = [] { return false; };
  EXPECT_GE(run_timer(1s, true, probe, 20ms), 90s);
}

TEST(TunnelSetupTimer, UnsettledRoutesDelayTheDevicesUntilTheTimeout) {
  const Duration uptime = run_timer(1s, false, [] { return false; });
  EXPECT_GE(uptime, 90s);
  EXPECT_LT(uptime, 114s);
}

}  // namespace
}  // namespace vento
