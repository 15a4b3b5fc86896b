#include <gtest/gtest.h>

#include "trust/test_authority.hpp"

namespace vento::trust_test {
namespace {

constexpr Instant kNow{1h};

Admission admit_router(Router& receiver, Router& sender, const Admission& known_receiver = {}) {
  return receiver.keyring.admit_certificate(kNow, 1, sender.keyring.introduce_in_challenge(known_receiver));
}

/// Returns what `leaf` knows about `hub` after an adjacency.
Admission connect_routers(Router& hub, Router& leaf) {
  Admission known_hub = admit_router(leaf, hub);
  const Introduction introduction = hub.keyring.introduce_to_neighbor(admit_router(hub, leaf));
  EXPECT_EQ(leaf.keyring.open_hello_key(*known_hub.keys, introduction), hub.keyring.get_hello_key());
  return known_hub;
}

TEST(Keyring, EachPairAndDirectionHasItsOwnKey) {
  Router first(1);
  Router second(2);
  Router third(3);
  const PairKeys forward = *admit_router(first, second).keys;
  const PairKeys backward = *admit_router(second, first).keys;
  EXPECT_EQ(forward.send_key, backward.receive_key);
  EXPECT_EQ(forward.receive_key, backward.send_key);
  EXPECT_NE(forward.send_key, forward.receive_key);
  const PairKeys other = *admit_router(third, first).keys;
  EXPECT_NE(other.receive_key, forward.send_key);
  EXPECT_FALSE(
      third.keyring.open_hello_key(other, first.keyring.introduce_to_neighbor(admit_router(first, second))));
}

TEST(Keyring, ClonesAgreeOnTheirKeys) {
  Router original(1);
  Router clone(1);
  EXPECT_EQ(admit_router(original, clone).keys->send_key, admit_router(clone, original).keys->receive_key);
}

TEST(Keyring, NamesEachFault) {
  Router receiver(1);
  Router sender(2);
  sender.keyring.set_certificate(certify_router(2, {}, get_other_authority()));
  EXPECT_EQ(admit_router(receiver, sender).fault, CertificateFault::kForeign);
  sender.keyring.set_certificate(certify_router(3));
  EXPECT_EQ(admit_router(receiver, sender).fault, CertificateFault::kBad);
  EXPECT_EQ(receiver.keyring.get_public_key_operation_count(), 0);
  Bytes damaged = certify_router(2);
  damaged.back() ^= 1U;
  sender.keyring.set_certificate(damaged);
  for (int round = 0; round < 3; ++round)
    EXPECT_EQ(admit_router(receiver, sender).fault, CertificateFault::kBad);
  EXPECT_EQ(receiver.keyring.get_public_key_operation_count(), 1);
  sender.keyring.set_certificate(certify_router(2));
  EXPECT_TRUE(admit_router(receiver, sender).keys);
  revoke_ids(receiver.store, {get_key_id(2)});
  EXPECT_EQ(admit_router(receiver, sender).fault, CertificateFault::kRevoked);
  EXPECT_FALSE(receiver.keyring.find_admission(get_key_id(2)).keys);
}

TEST(Keyring, ARevokedRouterCannotNameAnotherKey) {
  Router receiver(1);
  revoke_ids(receiver.store, {get_key_id(2)});
  EXPECT_FALSE(
      receiver.keyring.admit_certificate(kNow, 1, {.key_id = get_key_id(3), .certificate = certify_router(2)})
          .keys);
}

TEST(Keyring, ATicketSparesARebootedRouterAllPublicKeyOperations) {
  Router hub(1);
  Router leaf(2);
  const Admission known_hub = connect_routers(hub, leaf);
  Router rebooted_hub(1);
  EXPECT_EQ(admit_router(rebooted_hub, leaf, known_hub).keys->receive_key, known_hub.keys->send_key);
  EXPECT_EQ(rebooted_hub.keyring.get_public_key_operation_count(), 0);
  EXPECT_EQ(admit_router(leaf, rebooted_hub).keys, known_hub.keys);
  EXPECT_EQ(leaf.keyring.get_public_key_operation_count(), 2);
}

TEST(Keyring, ATicketDoesNotOutlastARevocationOrItsAuthority) {
  Router hub(1);
  Router leaf(2);
  const Admission known_hub = connect_routers(hub, leaf);
  Router rebooted_hub(1);
  rebooted_hub.store.set_authorities({get_other_authority().get_public_key()});
  EXPECT_EQ(admit_router(rebooted_hub, leaf, known_hub).fault, CertificateFault::kForeign);
  rebooted_hub.store.set_authorities({get_authority().get_public_key()});
  revoke_ids(rebooted_hub.store, {get_key_id(2)});
  EXPECT_EQ(admit_router(rebooted_hub, leaf, known_hub).fault, CertificateFault::kRevoked);
}

TEST(Keyring, ATicketVouchesForNoOtherCertificate) {
  Router hub(1);
  Router leaf(2);
  Introduction introduction = leaf.keyring.introduce_in_challenge(connect_routers(hub, leaf));
  ASSERT_FALSE(introduction.ticket.empty());
  Router rebooted_hub(1);
  Introduction forged = introduction;
  forged.certificate.back() ^= 1U;
  EXPECT_EQ(rebooted_hub.keyring.admit_certificate(kNow, 1, forged).fault, CertificateFault::kBad);
  introduction.key_id = get_key_id(3);
  introduction.certificate = certify_router(3);
  EXPECT_NE(rebooted_hub.keyring.admit_certificate(kNow, 1, introduction).keys->secret,
            admit_router(leaf, hub).keys->secret);
}

TEST(Keyring, ForgedCertificatesUseUpOnlyTheirOwnInterface) {
  Router receiver(1);
  Router sender(2);
  const Introduction genuine = sender.keyring.introduce_in_challenge({});
  for (std::uint8_t change = 1; change < 200; ++change) {
    Introduction forged = genuine;
    forged.certificate.back() ^= change;
    EXPECT_FALSE(receiver.keyring.admit_certificate(kNow, 1, forged).keys);
  }
  EXPECT_EQ(receiver.keyring.get_public_key_operation_count(), 8);
  EXPECT_TRUE(receiver.keyring.admit_certificate(kNow, 2, genuine).keys);
}

TEST(Keyring, ARefusalTellsARevokedRouterWhichTellsItsOtherNeighbors) {
  Router first(1);
  Router revoked(2);
  Router second(3);
  revoke_ids(first.store, {get_key_id(2)});
  revoked.keyring.receive_revocation(
      kNow, 1, first.keyring.introduce_in_challenge(admit_router(first, revoked)).revocation_list);
  EXPECT_TRUE(revoked.keyring.is_revoked());
  second.keyring.receive_revocation(kNow, 1, revoked.keyring.introduce_in_challenge({}).revocation_list);
  EXPECT_TRUE(second.store.is_revoked(get_key_id(2)));
}

TEST(Keyring, ANewNodeKeyEndsThePairKeys) {
  Router first(1);
  Router second(2);
  const Admission admission = admit_router(first, second);
  first.keyring.set_node_key(make_node_key(3));
  EXPECT_NE(first.keyring.check_keys(*admission.keys), CertificateFault::kNone);
  EXPECT_NE(admit_router(first, second).keys->secret, admission.keys->secret);
}

}  // namespace
}  // namespace vento::trust_test
