#include "os/clock.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

namespace vento {
namespace {

TEST(KillGuardDeathTest, KillsAStoppedProcess) {
  const auto stop_under_guard = [] {
    const KillGuard guard(20ms);
    raise(SIGSTOP);
  };
  EXPECT_EXIT(stop_under_guard(), testing::KilledBySignal(SIGKILL), "");
}

TEST(KillGuardDeathTest, IsDisarmedByItsDestructor) {
  const auto sleep_after_guard = [] {
    std::optional<KillGuard> guard(500ms);
    guard.reset();
    std::this_thread::sleep_for(600ms);
    _exit(0);
  };
  EXPECT_EXIT(sleep_after_guard(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace vento
