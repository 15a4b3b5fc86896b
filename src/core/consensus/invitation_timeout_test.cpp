#include "consensus/invitation_timeout.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

TEST(InvitationTimeout, DoublesUpToItsLimitAndHalvesWithEachFastAnswer) {
  InvitationTimeout timeout;
  for (const Duration expected : {6s, 12s, 24s, 24s}) {
    timeout.record_timeout();
    EXPECT_EQ(timeout.get_timeout(), expected);
  }
  for (const Duration expected : {12s, 6s, 3s, 3s}) {
    timeout.record_answer(1ms);
    EXPECT_EQ(timeout.get_timeout(), expected);
  }
}

TEST(InvitationTimeout, GrowsWithASlowAnswer) {
  InvitationTimeout timeout;
  timeout.record_answer(2s);
  EXPECT_EQ(timeout.get_timeout(), 8s);
}

}  // namespace
}  // namespace vento
