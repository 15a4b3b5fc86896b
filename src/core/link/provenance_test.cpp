// The certified handshake, against loss, and against senders that forge, replay or reflect packets.
#include "link/provenance.hpp"

#include <gmock/gmock.h>

#include "link/test_members.hpp"

namespace vento::link_test {
namespace {

using link_detail::PacketFields;
using link_detail::PacketType;

const Ipv6Address& get_address(const Host& host) { return host.interface.link_local_address; }

bool is_certified(const Host& host) {
  return host.neighbor != 0 && host.link->get_certification(host.neighbor).public_key;
}

std::vector<std::string_view> list_reasons(const Host& host) {
  std::vector<std::string_view> reasons;
  for (const RejectedPeer& peer : host.link->get_rejected_peers())
    reasons.push_back(get_reason_name(peer.reason));
  return reasons;
}

void connect_members(MemberNetwork& network, bool has_mesh_key = false) {
  network.enroll_host(network.left, has_mesh_key);
  network.enroll_host(network.right, has_mesh_key);
  ASSERT_TRUE(network.wait_for_adjacency());
  network.exchange_introductions();
  network.run_for(5s);
  ASSERT_TRUE(is_certified(network.left) && is_certified(network.right));
}

/// Returns a packet that continues the session of `sender` with a message, without a tag.
Bytes forge_message(const Host& sender, PacketType type) {
  PacketFields forged;
  for (const auto& [time, packet] : sender.sent_packets) {
    const PacketFields fields = link_detail::decode_packet(packet.payload).value_or(PacketFields{});
    if (fields.type == PacketType::kAccept) forged.handshake = fields.handshake;
    if (fields.type == PacketType::kData) forged.session_id = fields.session_id;
    forged.channel.number = std::max(forged.channel.number, fields.channel.number + 1);
  }
  static constexpr std::array<std::uint8_t, 1> kMessage{42};
  forged.type = type;
  forged.channel.segments.push_back({.ends_message = true, .data = kMessage});
  return link_detail::encode_packet(forged);
}

/// Delivers `payload` to `left` from the address of `right`, and returns whether it has yielded a message.
bool deliver_forgery(MemberNetwork& network, const Bytes& payload) {
  network.left.link->receive_packet(network.now, kInterface, get_address(network.right), payload);
  return !network.left.messages[Priority::kControl].empty();
}

TEST(CertifiedHandshake, EveryCombinationWithTheMeshKeyConnectsOverALossyLink) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    MemberNetwork network(seed, {.delay = 2ms, .jitter = 5ms, .loss_percent = 20, .duplicate_percent = 10});
    network.enroll_host(network.left, (seed & 1U) != 0);
    network.enroll_host(network.right, (seed & 2U) != 0);
    network.left.conditions.multicast_loss_percent = (seed & 4U) != 0 ? 100 : 0;
    ASSERT_TRUE(network.wait_for_adjacency()) << seed;
    network.exchange_introductions();
    network.left.send_messages(Priority::kControl, 10, 500);
    ASSERT_TRUE(network.wait_for_messages(network.right, Priority::kControl, 10, 20s)) << seed;
    ASSERT_TRUE(network.run_until(10s, [&] {
      return is_certified(network.left) && is_certified(network.right);
    })) << seed;
    EXPECT_EQ(network.get_down_count(), 0) << seed;
  }
}

TEST(CertifiedHandshake, AnAdjacencyChangesKeysWithoutLosingAMessage) {
  for (const Conditions& conditions : {Conditions{.delay = 2ms, .jitter = 5ms}, kBridge}) {
    MemberNetwork network(1, conditions);
    ASSERT_TRUE(network.wait_for_adjacency());
    network.left.send_messages(Priority::kControl, 20, 500);
    network.run_for(3ms);
    network.enroll_host(network.left, true);
    network.enroll_host(network.right, true);
    network.exchange_introductions();
    network.run_for(10s);
    for (Host* host : {&network.left, &network.right}) {
      host->link->set_mesh_keys({});
      host->link->apply_keyring(network.now, network.get_router(*host).keyring);
    }
    network.run_busy_for(30s);
    EXPECT_EQ(network.right.messages[Priority::kControl].size(), 20);
    EXPECT_EQ(network.get_down_count(), 0);
  }
}

TEST(CertifiedHandshake, AReturningNeighborTakesNoFurtherRoundTripAndNoPublicKeyOperation) {
  const auto measure_return = [](bool is_certified) {
    MemberNetwork network(1, {.delay = 10ms});
    if (is_certified) connect_members(network);
    network.run_for(5s);
    network.left.interface.link_local_address[15] = 1;
    network.restart_host(network.left);
    const Keyring* keyring = is_certified ? &network.enroll_host(network.left).keyring : nullptr;
    const Instant start = network.now;
    EXPECT_TRUE(network.run_until(1s, [&] { return network.left.neighbor != 0; }));
    EXPECT_TRUE(keyring == nullptr || keyring->get_public_key_operation_count() == 0);
    return network.now - start;
  };
  EXPECT_EQ(measure_return(true), measure_return(false));
}

TEST(CertifiedHandshake, ARestartedNodeFindsItsNeighborWithoutMulticast) {
  MemberNetwork network(1);
  connect_members(network);
  network.left.conditions.multicast_loss_percent = network.right.conditions.multicast_loss_percent = 100;
  network.restart_host(network.left);
  network.enroll_host(network.left);
  EXPECT_TRUE(network.run_until(4s, [&] { return is_certified(network.left); }));
}

TEST(CertifiedHandshake, TheCertificateOfAnotherRouterOpensNoSession) {
  MemberNetwork network(1);
  network.enroll_host(network.left);
  network.enroll_host(network.right);
  // The impostor names the key of the certificate, so only the proof can stop it.
  network.should_drop = [&](const Packet& packet) {
    auto fields = link_detail::decode_packet(packet.payload).value_or(PacketFields{});
    if (packet.destination != get_address(network.left) || fields.type != PacketType::kChallenge)
      return false;
    Bytes introduction = encode_message(Introduction{.key_id = trust_test::get_key_id(3),
                                                     .certificate = trust_test::certify_router(3),
                                                     .has_proof = true});
    introduction.insert(introduction.end(), fields.introduction.end() - link_detail::kTagSize,
                        fields.introduction.end());
    fields.introduction = introduction;
    Bytes payload = link_detail::encode_packet(fields);
    // The tag of an open mesh must not count either.
    link_detail::Authenticator({}).sign_packet(get_address(network.right), payload);
    deliver_forgery(network, payload);
    return true;
  };
  network.run_for(30s);
  EXPECT_EQ(network.left.link->get_counters().neighbor_up_count, 0);
  EXPECT_THAT(list_reasons(network.left), testing::ElementsAre("one_way"));
}

TEST(CertifiedHandshake, AnotherMemberCannotSendInASession) {
  for (const PacketType type : {PacketType::kAccept, PacketType::kData}) {
    MemberNetwork network(1, {}, 3);
    network.can_hear = [&](const Host& sender, const Host& receiver) {
      return &sender != &network.hosts[2] && &receiver != &network.hosts[2];
    };
    // The right end then opens the session, and sends an accept.
    network.right.conditions.multicast_loss_percent = 100;
    connect_members(network);
    Keyring& intruder = network.enroll_host(network.hosts[2]).keyring;
    const Introduction victim = network.get_router(network.left).keyring.introduce_in_challenge({});
    const Admission admission = intruder.admit_certificate(network.now, kInterface, victim);
    // It begins a handshake from the address of the session.
    Bytes introduction = encode_message(intruder.introduce_in_challenge(admission));
    introduction.resize(introduction.size() + link_detail::kTagSize);
    deliver_forgery(network,
                    link_detail::encode_packet(
                        {.type = PacketType::kChallenge,
                         .handshake = {.incarnation = 9, .group_sizes = kDefaultGroupSizes, .token = 9},
                         .introduction = introduction}));
    Bytes payload = forge_message(network.right, type);
    link_detail::write_tag(admission.keys->send_key, get_address(network.right), payload);
    EXPECT_FALSE(deliver_forgery(network, payload));
    // Only the key was wrong.
    link_detail::write_tag(
        network.get_router(network.right).keyring.find_admission(trust_test::get_key_id(1)).keys->send_key,
        get_address(network.right), payload);
    EXPECT_TRUE(deliver_forgery(network, payload));
  }
}

TEST(CertifiedHandshake, TheMeshKeyCannotSendInACertifiedSession) {
  MemberNetwork network(1);
  connect_members(network, true);
  Bytes payload = forge_message(network.right, PacketType::kData);
  link_detail::Authenticator({kMeshKey}).sign_packet(get_address(network.right), payload);
  EXPECT_FALSE(deliver_forgery(network, payload));
}

TEST(CertifiedHandshake, ReplayedAndReflectedPacketsChangeNothing) {
  MemberNetwork network(1);
  connect_members(network);
  const auto sent_packets = network.right.sent_packets;
  const auto own_packets = network.left.sent_packets;
  const auto replay_packets = [&] {
    for (const auto* packets : {&sent_packets, &own_packets}) {
      for (const auto& [time, packet] : *packets) {
        deliver_forgery(network, packet.payload);
        network.run_for(1ms);
      }
    }
  };
  replay_packets();
  network.run_for(20s);
  EXPECT_EQ(network.get_down_count(), 0);
  network.set_loss(100);
  network.restart_host(network.left);
  network.enroll_host(network.left);
  replay_packets();
  EXPECT_EQ(network.left.link->get_counters().neighbor_up_count, 0);
}

TEST(CertifiedHandshake, OnlyAHelloWithTheHelloKeySetsTheBeaconClock) {
  MemberNetwork network(1);
  connect_members(network);
  Keyring& keyring = network.get_router(network.right).keyring;
  const auto send_beacon = [&](const TagKey& key) {
    PacketFields hello = link_detail::decode_packet(network.right.sent_packets.front().second.payload)
                             .value_or(PacketFields{});
    hello.handshake.hello_index += 1000;
    hello.handshake.clock = Instant(1000h);
    hello.handshake.beacon_interval = 4s;
    Bytes payload = link_detail::encode_packet(hello);
    link_detail::write_tag(key, get_address(network.right),
                           {payload.data(), payload.size() - link_detail::kTagSize});
    deliver_forgery(network, payload);
    return network.left.link->get_neighbor(network.left.neighbor).beacon_clock == hello.handshake.clock;
  };
  const TagKey exposed_key = keyring.get_hello_key();
  keyring.replace_hello_key();
  network.exchange_introductions();
  EXPECT_FALSE(send_beacon(exposed_key));
  EXPECT_TRUE(send_beacon(keyring.get_hello_key()));
}

TEST(CertifiedHandshake, ARevokedRouterIsExcludedEvenWithTheMeshKey) {
  for (const bool has_certificate : {true, false}) {
    MemberNetwork network(1);
    trust_test::Router& router = network.enroll_host(network.left, true);
    if (has_certificate) network.enroll_host(network.right, true);
    ASSERT_TRUE(network.wait_for_adjacency());
    network.left.link->take_neighbor_entry_changes();
    trust_test::revoke_ids(router.store, {has_certificate ? trust_test::get_key_id(2) : NodeId{2}});
    network.left.link->apply_keyring(network.now, router.keyring);
    EXPECT_EQ(network.left.neighbor, 0);
    network.run_for(60s);
    EXPECT_EQ(network.left.link->take_neighbor_entry_changes().at(0).trust, EntryTrust::kExcluded);
    EXPECT_THAT(list_reasons(network.left), testing::ElementsAre("revoked"));
    for (const Host* host : {&network.left, &network.right})
      EXPECT_EQ(host->link->get_counters().neighbor_up_count, 1);
  }
}

TEST(CertifiedHandshake, RoutersThatRefuseEachOtherSendLittle) {
  MemberNetwork network(1);
  network.enroll_host(network.left);
  network.enroll_host(network.right)
      .keyring.set_certificate(trust_test::certify_router(2, {}, trust_test::get_other_authority()));
  network.run_for(10min);
  const std::uint64_t byte_count = network.left.link->get_counters().sent_byte_count;
  network.run_for(100s);
  EXPECT_LT((network.left.link->get_counters().sent_byte_count - byte_count) / 100, 400);
  EXPECT_THAT(list_reasons(network.left), testing::ElementsAre("foreign_certificate"));
  EXPECT_THAT(list_reasons(network.right), testing::ElementsAre("own_certificate_foreign"));
}

TEST(CertifiedHandshake, ForgedAddressesGetFewEntriesAndNoTrustedOne) {
  MemberNetwork network(1);
  connect_members(network);
  network.left.link->take_neighbor_entry_changes();
  for (std::uint8_t index = 0; index < 200; ++index) {
    network.left.link->receive_packet(network.now, kInterface, {0xfe, 0x80, 0xff, index},
                                      network.right.sent_packets.front().second.payload);
  }
  const std::vector<NeighborEntryChange> changes = network.left.link->take_neighbor_entry_changes();
  EXPECT_EQ(changes.size(), 64);
  EXPECT_THAT(changes, testing::Each(testing::Field(&NeighborEntryChange::trust, EntryTrust::kUnproven)));
}

TEST(CertifiedHandshake, TheLargestCertificateFitsAChallenge) {
  MemberNetwork network(1);
  connect_members(network);
  std::vector<Ipv6Prefix> prefixes;
  prefixes.reserve(kMaxCertifiedPrefixCount);
  for (std::uint8_t index = 0; index < kMaxCertifiedPrefixCount; ++index)
    prefixes.push_back({{0x20, index}, 32});
  network.get_router(network.right).keyring.set_certificate(trust_test::certify_router(2, prefixes));
  network.restart_host(network.left);
  network.enroll_host(network.left);
  EXPECT_TRUE(network.run_until(1s, [&] { return is_certified(network.left); }));
}

}  // namespace
}  // namespace vento::link_test
