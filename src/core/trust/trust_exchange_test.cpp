#include "trust/trust_exchange.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "trust/test_authority.hpp"

namespace vento::trust_test {
namespace {

/// Routers with ordered channels, of which each step serves a random one. A neighbor's ID is its index.
class ExchangeNetwork {
 public:
  struct Member {
    TrustStore store;
    TrustExchange exchange{store};
  };

  ExchangeNetwork(std::size_t count, std::uint64_t seed) : members(count), random(seed) {
    for (Member& member : members) member.store.set_authorities({get_authority().get_public_key()});
  }

  void connect_members(std::uint32_t first, std::uint32_t second) {
    members[first].exchange.add_neighbor(second, false);
    members[second].exchange.add_neighbor(first, false);
  }

  /// Returns false if nothing is in flight or pending.
  bool run_step() {
    Instant deadline = kNever;
    for (std::uint32_t sender = 0; sender < members.size(); ++sender) {
      for (const auto& [receiver, update, is_bulk] : members[sender].exchange.poll(now)) {
        channels_[{sender, receiver}].push_back(update);
        byte_count += encode_message(update).size();
      }
      deadline = std::min(deadline, members[sender].exchange.get_next_deadline());
    }
    if (channels_.empty()) {
      if (deadline != kNever) now = deadline;
      return deadline != kNever;
    }
    const auto channel = std::next(channels_.begin(), static_cast<int>(random.draw_below(channels_.size())));
    members[channel->first.second].exchange.receive_update(channel->first.first, channel->second.front());
    channel->second.pop_front();
    if (channel->second.empty()) channels_.erase(channel);
    return true;
  }

  void run_until_quiet() {
    while (run_step()) {
    }
  }

  std::deque<Member> members;
  Random random;
  Instant now{1h};
  std::size_t byte_count = 0;

 private:
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::deque<TrustUpdate>> channels_;
};

std::vector<NodeId> list_thousand_ids() {
  std::vector<NodeId> ids(1000);
  std::iota(ids.begin(), ids.end(), 1);
  return ids;
}

TEST(TrustExchange, EqualStoresExchangeOnlyTheirDigests) {
  ExchangeNetwork network(2, 1);
  for (auto& member : network.members) revoke_ids(member.store, list_thousand_ids());
  network.connect_members(0, 1);
  network.run_until_quiet();
  EXPECT_LE(network.byte_count, 20);
  network.byte_count = 0;
  revoke_ids(network.members[0].store, {5000});
  network.run_until_quiet();
  EXPECT_TRUE(network.members[1].store.is_revoked(5000));
  EXPECT_LT(network.byte_count, 500);
}

TEST(TrustExchange, AnIslandGetsAThousandRevocationsWithinFourSeconds) {
  ExchangeNetwork network(6, 1);
  revoke_ids(network.members[0].store, list_thousand_ids());
  for (std::uint32_t index = 1; index < 6; ++index) network.connect_members(index - 1, index);
  const Instant start = network.now;
  network.run_until_quiet();
  EXPECT_EQ(network.members[5].store.get_revoked_ids().size(), 1000);
  EXPECT_LT(network.now - start, 4s);
}

TEST(TrustExchange, ConvergesWhateverTheOrderOfLinksRevocationsAndMessages) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    ExchangeNetwork network(5, seed);
    for (std::uint32_t index = 0; index < 5; ++index) {
      network.connect_members(index, (index + 1) % 5);
      for (NodeId id = 2 * index + 1; id <= 2 * index + 2; ++id) {
        for (auto count = network.random.draw_below(4); count > 0; --count) network.run_step();
        revoke_ids(network.members[network.random.draw_below(5)].store, {id});
      }
    }
    network.run_until_quiet();
    for (const auto& member : network.members) {
      ASSERT_EQ(member.store.get_revoked_ids().size(), 10) << seed;
      ASSERT_EQ(member.store.get_digest(), network.members[0].store.get_digest()) << seed;
    }
  }
}

TEST(TrustExchange, ANewAuthorityBringsItsLists) {
  ExchangeNetwork network(2, 1);
  const std::vector authorities{get_authority().get_public_key(), get_other_authority().get_public_key()};
  network.members[0].store.set_authorities(authorities);
  revoke_ids(network.members[0].store, {1}, get_other_authority());
  network.connect_members(0, 1);
  network.run_until_quiet();
  EXPECT_FALSE(network.members[1].store.is_revoked(1));
  network.members[1].store.set_authorities(authorities);
  network.members[1].exchange.add_neighbor(0, true);
  network.run_until_quiet();
  EXPECT_TRUE(network.members[1].store.is_revoked(1));
}

TEST(TrustExchange, ANeighborWithoutAuthoritiesGetsOnlyTheDigest) {
  ExchangeNetwork network(1, 1);
  auto& [store, exchange] = network.members[0];
  exchange.add_neighbor(9, false);
  EXPECT_EQ(exchange.poll(network.now).size(), 1);
  revoke_ids(store, {1});
  EXPECT_TRUE(exchange.poll(network.now).empty());
}

}  // namespace
}  // namespace vento::trust_test
