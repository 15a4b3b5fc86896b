#include <gmock/gmock.h>

#include <random>
#include <set>

#include "address/ipv4.hpp"
#include "trust/test_authority.hpp"

namespace vento::trust_test {
namespace {

using Result = TrustStore::Result;
using testing::ElementsAre;

constexpr Ipv6Prefix kSite{{0x20, 0x01, 0x0d, 0xb8}, 32};
constexpr Ipv6Prefix kSubnet{{0x20, 0x01, 0x0d, 0xb8, 0, 7}, 48};

TrustStore make_store() {
  TrustStore store;
  store.set_authorities({get_authority().get_public_key()});
  return store;
}

Bytes sign_list(std::vector<NodeId> ids, const Authority& authority = get_authority()) {
  return authority.sign_revocations(std::move(ids), {}).at(0).bytes;
}

TEST(Statement, EveryChangedBitIsRefused) {
  for (const Bytes& original : {certify_router(1, {kSite}), sign_list({1, 2})}) {
    for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
      Bytes bytes = original;
      bytes[bit / 8] ^= 1U << bit % 8;
      const auto statement = parse_statement(bytes);
      EXPECT_FALSE(statement && statement->has_valid_signature()) << bit;
    }
    EXPECT_EQ(make_store().add_statement(original), Result::kAdded);
  }
}

TEST(Statement, ADefaultPrefixAllowsOnlyItself) {
  const Statement gateway{.prefixes = {Ipv6Prefix{}}};
  EXPECT_TRUE(gateway.allows_prefix({}));
  EXPECT_FALSE(gateway.allows_prefix(kSite));
  EXPECT_FALSE(gateway.allows_prefix(kIpv4Space));
  EXPECT_TRUE(Statement{.prefixes = {kSite}}.allows_prefix(kSubnet));
  EXPECT_FALSE(Statement{.prefixes = {kSubnet}}.allows_prefix(kSite));
  EXPECT_FALSE((Statement{.prefixes = {{{}, 32}}}.allows_prefix(kIpv4Space)));
}

TEST(Authority, RefusesAnInvalidKeyAndTooManyPrefixes) {
  EXPECT_FALSE(get_authority().sign_certificate({}));
  std::vector<Ipv6Prefix> prefixes;
  prefixes.reserve(kMaxCertifiedPrefixCount);
  for (std::uint8_t index = 0; index < kMaxCertifiedPrefixCount; ++index)
    prefixes.push_back({{0x20, index}, 32});
  EXPECT_FALSE(certify_router(1, prefixes).empty());
  prefixes.push_back(kSubnet);
  EXPECT_TRUE(certify_router(1, prefixes).empty());
}

TEST(Authority, DoesNotSignTheContentOfAForgedList) {
  Statement forged = get_other_authority().sign_revocations({7}, {}).at(0);
  forged.authority = get_authority().get_public_key();
  EXPECT_THAT(get_authority().sign_revocations({1}, {forged}).at(0).revoked_ids, ElementsAre(1));
  EXPECT_THAT(get_authority().sign_revocations({7}, {forged}).at(0).revoked_ids, ElementsAre(7));
}

TEST(TrustStore, AThousandSingleRevocationsMakeSixteenLists) {
  TrustStore store = make_store();
  for (NodeId id = 1; id <= 1000; ++id) revoke_ids(store, {id});
  EXPECT_EQ(store.get_revoked_ids().size(), 1000);
  EXPECT_EQ(store.get_inventory().size(), 16);
  EXPECT_TRUE(get_authority().sign_revocations({500}, store.list_statements()).empty());
}

TEST(TrustStore, ConcurrentListsBothCountUntilTheNextOneReplacesThem) {
  TrustStore store = make_store();
  EXPECT_EQ(store.add_statement(sign_list({1, 2})), Result::kAdded);
  EXPECT_EQ(store.add_statement(sign_list({1, 3})), Result::kAdded);
  EXPECT_EQ(store.add_statement(sign_list({1})), Result::kRedundant);
  EXPECT_THAT(store.get_revoked_ids(), ElementsAre(1, 2, 3));
  revoke_ids(store, {4});
  EXPECT_THAT(store.get_revoked_ids(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(store.get_statements().size(), 1);
}

TEST(TrustStore, TheContentDoesNotDependOnTheOrder) {
  std::vector<Bytes> statements{sign_list({1}),
                                sign_list({1, 2}),
                                sign_list({2, 3}),
                                sign_list({1, 2}, get_other_authority()),
                                sign_list({get_key_id(1)}),
                                certify_router(1, {kSite}),
                                certify_router(2, {kSite}),
                                certify_router(3)};
  std::set<std::pair<std::uint64_t, std::vector<StatementId>>> results;
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    std::ranges::shuffle(statements, std::mt19937_64(random.draw_id()));
    TrustStore store;
    store.set_authorities({get_authority().get_public_key(), get_other_authority().get_public_key()});
    for (const Bytes& bytes : statements) store.add_statement(bytes);
    results.emplace(store.get_digest(), store.get_inventory());
  }
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results.begin()->second.size(), 5);
}

TEST(TrustStore, TheListsOfARemovedAuthorityApplyAgainWhenItReturns) {
  TrustStore store = make_store();
  EXPECT_EQ(store.add_statement(sign_list({5}, get_other_authority())), Result::kForeign);
  revoke_ids(store, {1});
  const std::uint64_t digest = store.get_digest();
  store.set_authorities({get_other_authority().get_public_key()});
  EXPECT_FALSE(store.is_revoked(1));
  EXPECT_EQ(store.find_revocation(1), nullptr);
  EXPECT_EQ(store.get_digest(), TrustStore().get_digest());
  store.set_authorities({get_authority().get_public_key()});
  EXPECT_TRUE(store.is_revoked(1));
  EXPECT_EQ(store.get_digest(), digest);
}

TEST(TrustStore, AnAnnouncementNeedsACertificateThatIsNotRevoked) {
  TrustStore store = make_store();
  const std::uint64_t stable_id = get_key_id(1) >> 8U;
  EXPECT_EQ(store.allows_announcement(stable_id, kSubnet), std::nullopt);
  store.add_statement(certify_router(1, {kSubnet}));
  EXPECT_EQ(store.allows_announcement(stable_id, kSubnet), true);
  EXPECT_EQ(store.allows_announcement(stable_id, {}), false);
  EXPECT_EQ(store.allows_announcement(stable_id + 1, kSubnet), std::nullopt);
  store.add_statement(certify_router(1, {Ipv6Prefix{}}));
  EXPECT_EQ(store.allows_announcement(stable_id, {}), true);
  revoke_ids(store, {get_key_id(1)});
  EXPECT_TRUE(store.is_stable_id_revoked(stable_id));
  EXPECT_FALSE(store.is_stable_id_revoked(stable_id - 1));
  EXPECT_EQ(store.allows_announcement(stable_id, kSubnet), std::nullopt);
}

TEST(TrustStore, AFullStoreStillTakesAListThatReplacesOneAndThoseOfOtherAuthorities) {
  TrustStore store;
  store.set_authorities({get_authority().get_public_key(), get_other_authority().get_public_key()});
  for (NodeId id = 1; id <= kMaxStatementCount; ++id) store.add_statement(sign_list({id}));
  EXPECT_EQ(store.add_statement(sign_list({1000})), Result::kFull);
  EXPECT_EQ(store.add_statement(sign_list({1, 1000})), Result::kAdded);
  EXPECT_EQ(store.add_statement(sign_list({1001}, get_other_authority())), Result::kAdded);
}

}  // namespace
}  // namespace vento::trust_test
