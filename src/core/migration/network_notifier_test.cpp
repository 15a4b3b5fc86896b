#include "migration/network_notifier.hpp"

#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkChange kChange{5, 6};
constexpr GroupId kGroup = 7;

/// A level-1 group that leaves kGroup, the root of the old network, to become the root of the new one.
class NetworkNotifierTest : public testing::Test, public TestLayers {
 public:
  NetworkNotifierTest() {
    add_working_group(kGroup, 2, {.network_id = kChange.old_network, .grant = 1});
    state.add_binding({.parent = kGroup, .grant = 2});
    state.add_binding({.network_id = kChange.new_network, .grant = 3, .state = BindingState::kAnnounced});
    groups.set_summary(neighbor, {});
    advertise_network(kChange.new_network);
  }

  /// Returns the wave that is sent to the neighbor.
  WaveRequest take_request() {
    services.waves.poll();
    return services.waves.take_batch(neighbor).requests.at(0);
  }

  void answer_request(const WaveRequest& request, bool has_failed = false) {
    services.waves.handle_batch(neighbor, {.results = {{request.id, has_failed}}});
    services.waves.poll();
  }

  HolderState state;
  NetworkNotifier notifier{services};
};

TEST_F(NetworkNotifierTest, NeedsNoWaveIfTheOldNetworkWasNeverAnnounced) {
  EXPECT_TRUE(notifier.poll(state, 1));
}

TEST_F(NetworkNotifierTest, NeedsNoWaveInsideOneNetwork) {
  advertise_network(kChange.old_network);
  state.bindings.back().network_id = kChange.old_network;
  EXPECT_TRUE(notifier.poll(state, 1));
}

TEST_F(NetworkNotifierTest, RepeatsTheWaveUntilItSucceeds) {
  advertise_network(kChange.old_network);
  for (const bool has_failed : {true, false}) {
    EXPECT_FALSE(notifier.poll(state, 1));
    const WaveRequest request = take_request();
    EXPECT_EQ(request.kind, WaveKind::kNetworkChange);
    EXPECT_EQ(request.change, kChange);
    EXPECT_FALSE(notifier.poll(state, 1));
    answer_request(request, has_failed);
  }
  EXPECT_TRUE(notifier.poll(state, 1));
}

TEST_F(NetworkNotifierTest, NextHolderReusesTheConfirmation) {
  advertise_network(kChange.old_network);
  notifier.poll(state, 1);
  answer_request(take_request());
  notifier.poll(state, 1);
  EXPECT_EQ(take_request().kind, WaveKind::kNetworkConfirmed);
  EXPECT_TRUE(NetworkNotifier(services).poll(state, 1));
}

TEST_F(NetworkNotifierTest, PreparesAReturnWithTheReverseChange) {
  advertise_network(kChange.old_network);
  notifier.prepare_return(state, 1);
  EXPECT_EQ(take_request().change, (NetworkChange{kChange.new_network, kChange.old_network}));
}

}  // namespace
}  // namespace vento
