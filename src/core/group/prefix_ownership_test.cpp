#include "group/prefix_ownership.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

/// A member whose neighbor advertises the voters 1 to 3, of which the first is the coordinator.
class PrefixOwnershipTest : public testing::Test, public TestLayers {
 public:
  PrefixOwnershipTest() {
    routes.set_peer(neighbor, 1);
    for (const Incarnation voter : kVoters) advertise_voter(voter, false);
    update_after({});
  }

  void advertise_voter(Incarnation voter, bool is_suspect) {
    Route route{
        {DestinationKind::kVoter, voter}, 0, VoterState{voter == 1 ? 1U : 0U, false, true}.to_value()};
    if (voter == 1) route.detail = encode_committee(kVoters);
    route.is_suspect = is_suspect;
    routes.apply_update(neighbor, {.routes = {route}});
  }

  void update_after(Duration duration, bool is_failed = false) {
    context.now += duration;
    ownership.update(context, routes, is_failed);
  }

  static constexpr std::array<Incarnation, 3> kVoters{1, 2, 3};
  RouteScope routes{context, links};
  PrefixOwnership ownership;
};

TEST_F(PrefixOwnershipTest, NeedsAMajorityOverLinksThatAreNotSuspect) {
  advertise_voter(1, true);
  update_after(1ms);
  EXPECT_FALSE(ownership.exports_children());
  advertise_voter(2, true);
  // An invited node advertises a route before it is in the committee.
  advertise_voter(4, false);
  update_after(1ms);
  EXPECT_FALSE(ownership.is_owner());
}

TEST_F(PrefixOwnershipTest, ExportsOverlapTheReturnOfThePrefix) {
  update_after(1ms, true);
  update_after(1ms);
  update_after(kExportOverlap - 1ms);
  EXPECT_TRUE(ownership.is_owner());
  EXPECT_TRUE(ownership.exports_children());
  update_after(1ms);
  EXPECT_FALSE(ownership.exports_children());
}

TEST_F(PrefixOwnershipTest, ARepeatedLossLengthensTheOverlapUntilAStablePeriod) {
  const auto has_long_overlap_after = [&](Duration stable_time) {
    update_after(stable_time);
    update_after(1ms, true);
    update_after(1ms);
    update_after(kExportOverlap);
    return ownership.exports_children();
  };
  EXPECT_FALSE(has_long_overlap_after({}));
  EXPECT_TRUE(has_long_overlap_after(1s));
  EXPECT_FALSE(has_long_overlap_after(2 * kMaxExportOverlap));
}

TEST_F(PrefixOwnershipTest, ALossWithinOnePollHasNoOverlap) {
  update_after(1ms, true);
  update_after({});
  EXPECT_FALSE(ownership.exports_children());
}

}  // namespace
}  // namespace vento
