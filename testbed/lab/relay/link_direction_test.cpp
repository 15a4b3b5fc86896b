#include "relay/link_direction.hpp"

#include <gtest/gtest.h>

namespace vento::lab {
namespace {

class LinkDirectionTest : public testing::Test {
 protected:
  static constexpr int kFrameCount = 10000;

  int count_deliveries(const LinkAttributes& attributes, const FrameInfo& frame) {
    LinkDirection direction(attributes);
    int count = 0;
    for (int index = 0; index < kFrameCount; ++index) count += transmit_frame(direction, frame, 0).copy_count;
    return count;
  }

  Delivery transmit_frame(LinkDirection& direction, const FrameInfo& frame, double now_s) {
    return direction.transmit_frame(frame, now_s, generator_);
  }

 private:
  std::mt19937_64 generator_{1};
};

TEST_F(LinkDirectionTest, FramesQueueBehindEachOtherAtTheRate) {
  LinkDirection direction({.rate_kbit = 80, .delay_ms = 25});
  const FrameInfo frame{FrameKind::kControl, false, 1000};
  EXPECT_NEAR(transmit_frame(direction, frame, 0).delay_s, 0.125, 1e-9);
  EXPECT_NEAR(transmit_frame(direction, frame, 0).delay_s, 0.225, 1e-9);
  EXPECT_NEAR(transmit_frame(direction, frame, 1).delay_s, 0.125, 1e-9);
}

TEST_F(LinkDirectionTest, ControlDelaySparesOtherFrames) {
  LinkDirection direction({.delay_ms = 5, .control_delay_ms = 1500});
  EXPECT_NEAR(transmit_frame(direction, {FrameKind::kControl}, 0).delay_s, 1.505, 1e-9);
  for (const auto kind : {FrameKind::kFlow, FrameKind::kProbe, FrameKind::kOther})
    EXPECT_NEAR(transmit_frame(direction, {kind}, 0).delay_s, 0.005, 1e-9);
}

TEST_F(LinkDirectionTest, AThirdOfTheLinksHoldControlFramesUntilTheStallEnds) {
  int stalled_count = 0;
  for (int link_index = 0; link_index < 900; ++link_index) {
    LinkDirection direction({.control_stall_s = 4}, link_index);
    EXPECT_EQ(transmit_frame(direction, {FrameKind::kControl}, 1).delay_s, 0);
    EXPECT_EQ(transmit_frame(direction, {FrameKind::kFlow}, 11).delay_s, 0);
    stalled_count += transmit_frame(direction, {FrameKind::kControl}, 11).delay_s == 3 ? 1 : 0;
    EXPECT_EQ(transmit_frame(direction, {FrameKind::kControl}, 14).delay_s, 0);
  }
  EXPECT_NEAR(stalled_count, 300, 50);
}

TEST_F(LinkDirectionTest, FullQueueDropsFlowsButNotProbes) {
  const LinkAttributes attributes{.rate_kbit = 800};
  EXPECT_NEAR(count_deliveries(attributes, {FrameKind::kFlow, false, 100}), kQueueByteCount / 100, 1);
  EXPECT_EQ(count_deliveries(attributes, {FrameKind::kProbe, false, 100}), kFrameCount);
}

TEST_F(LinkDirectionTest, LargerControlQueueAdmitsOnlyControlFrames) {
  const LinkAttributes attributes{.rate_kbit = 800, .control_queue_byte_count = 50000};
  EXPECT_NEAR(count_deliveries(attributes, {FrameKind::kControl, false, 100}), 500, 1);
  EXPECT_NEAR(count_deliveries(attributes, {FrameKind::kFlow, false, 100}), kQueueByteCount / 100, 1);
  EXPECT_NEAR(count_deliveries({.rate_kbit = 800}, {FrameKind::kControl, false, 100}), kQueueByteCount / 100,
              1);
}

TEST_F(LinkDirectionTest, ConfiguredLossSparesFlowsAndProbes) {
  const LinkAttributes attributes{.loss_percent = 30};
  EXPECT_NEAR(count_deliveries(attributes, {FrameKind::kControl}), 7000, 200);
  EXPECT_NEAR(count_deliveries(attributes, {FrameKind::kOther}), 7000, 200);
  EXPECT_EQ(count_deliveries(attributes, {FrameKind::kFlow}), kFrameCount);
  EXPECT_EQ(count_deliveries(attributes, {FrameKind::kProbe}), kFrameCount);
}

TEST_F(LinkDirectionTest, MulticastLossSparesUnicast) {
  const LinkAttributes attributes{.multicast_loss_percent = 100};
  EXPECT_EQ(count_deliveries(attributes, {FrameKind::kControl, true}), 0);
  EXPECT_EQ(count_deliveries(attributes, {FrameKind::kControl, false}), kFrameCount);
}

TEST_F(LinkDirectionTest, CountsOnlyControlBytesIncludingLostOnes) {
  LinkDirection direction({.rate_kbit = 1000, .loss_percent = 100});
  for (const auto kind : {FrameKind::kControl, FrameKind::kFlow, FrameKind::kProbe, FrameKind::kOther}) {
    transmit_frame(direction, {kind, false, 90}, 0);
  }
  EXPECT_EQ(direction.take_control_byte_count(2), 90U);
  EXPECT_EQ(direction.take_control_byte_count(5), 0U);
}

TEST_F(LinkDirectionTest, OnlyAFastLinkBatchesItsControlBytes) {
  LinkDirection slow({.rate_kbit = 256});
  LinkDirection fast({.rate_kbit = 1000});
  for (LinkDirection* direction : {&slow, &fast})
    transmit_frame(*direction, {FrameKind::kControl, false, 600}, 7);
  EXPECT_EQ(slow.take_control_byte_count(7), 600U);
  EXPECT_EQ(fast.take_control_byte_count(7), 0U);
  transmit_frame(fast, {FrameKind::kControl, false, 600}, 7);
  EXPECT_EQ(fast.take_control_byte_count(7), 1200U);
}

}  // namespace
}  // namespace vento::lab
