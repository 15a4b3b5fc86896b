#include "link/packet.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"
#include "link/authenticator.hpp"
#include "link/packet_window.hpp"

namespace vento::link_detail {
namespace {

constexpr std::uint64_t kLargest = ~std::uint64_t{0};
constexpr Ipv6Address kSource{0xfe, 0x80, 1};

Bytes encode_acknowledgment() {
  return encode_packet({.session_id = 0x0807060504030201, .channel = {.number = 300, .largest_received = 5}});
}

TEST(PacketTest, EncodingIsIndependentOfByteOrder) {
  const Bytes expected{0x13, 0x09, 1, 2, 3, 4, 5, 6, 7, 8, 0x10, 0xac, 2, 0x18, 5, 0, 0, 0, 0, 0, 0, 0, 0};
  EXPECT_EQ(encode_acknowledgment(), expected);
}

TEST(PacketTest, FullPacketWithLargestValuesFitsAndDecodes) {
  for (const PacketType type : {PacketType::kAccept, PacketType::kData, PacketType::kCompact}) {
    const Bytes data(get_segment_capacity(type) - kMaxSegmentOverhead, 9);
    PacketFields fields{
        .type = type,
        .channel = {kLargest, kLargest, kLargest, 1s, {~0U, 1h, 1h, kMaxPeakRate}, true, true, true, true}};
    fields.channel.segments.push_back({Priority::kDirectory, kLargest >> 11U, true, data});
    fields.channel.stub_role = StubRole::kLeaf;
    fields.retry_interval = 2s;
    if (type == PacketType::kAccept) {
      fields.handshake = {1, 2, ~0U, {1, 2, 3, 4, 5, 6}, {256, 1, 2, 3, 4, 5}, 3, 4, 5, 6};
    } else {
      fields.session_id = kLargest;
    }
    const Bytes payload = encode_packet(fields);
    const PacketFields decoded = decode_packet(payload).value_or(PacketFields{});
    EXPECT_EQ(decoded.handshake, fields.handshake);
    EXPECT_EQ(decoded.channel.ack_delay, kMaxEncodedAckDelay);
    EXPECT_EQ(decoded.retry_interval, 2s);
    ASSERT_EQ(decoded.channel.segments.size(), 1U);
    EXPECT_EQ(decoded.channel.segments[0].sequence, kLargest >> 11U);
    EXPECT_TRUE(std::ranges::equal(decoded.channel.segments[0].data, data));
  }
}

TEST(PacketTest, CompactPacketHasAPositionalHeader) {
  const Bytes data{9};
  PacketFields fields{
      .type = PacketType::kCompact,
      .session_id = 1,
      .channel = {
          .number = 300, .largest_received = 5, .missing_mask = ~std::uint64_t{0b1101}, .ack_delay = 130us}};
  fields.channel.segments.push_back({Priority::kRouting, 2, true, data, 0, 0, true});
  const Bytes expected{0x14, 0xac, 2, 5, 0b1100, 2, 0x38, 0x27, 0x42, 1, 9, 0, 0, 0, 0, 0, 0, 0, 0};
  EXPECT_EQ(encode_packet(fields), expected);
  const PacketFields decoded = decode_packet(expected).value_or(PacketFields{});
  EXPECT_EQ(decoded.channel.missing_mask, fields.channel.missing_mask);
  EXPECT_EQ(encode_packet(decoded), expected);
  EXPECT_FALSE(decode_packet(ByteSpan(expected).first(5 + kTagSize)));
}

TEST(PacketTest, SkipsUnknownFields) {
  Bytes payload = encode_acknowledgment();
  payload.insert(payload.begin() + 1, {0xf2, 0x07, 2, 'h', 'i'});
  EXPECT_EQ(decode_packet(payload).value_or(PacketFields{}).channel.number, 300U);
}

TEST(PacketTest, RejectsMalformedPackets) {
  const Bytes truncated_segment{0x42, 100};
  const Bytes unknown_priority{0x38, 6, 0x42, 0};
  const Bytes short_mac_address{0x5a, 1, 0};
  const Bytes fragment_past_count{0xb8, 1, 0x82, 4, 0x42, 1, 0};
  const Bytes short_first_fragment{0xb8, 1, 0x80, 4, 0x42, 1, 0};
  const Bytes too_many_fragments{0xb8, 1, 0x9f, 0x40, 0x42, 1, 0};
  for (const Bytes& field : {truncated_segment, unknown_priority, short_mac_address, fragment_past_count,
                             short_first_fragment, too_many_fragments}) {
    Bytes payload = encode_acknowledgment();
    payload.insert(payload.end() - kTagSize, field.begin(), field.end());
    EXPECT_FALSE(decode_packet(payload));
  }
  EXPECT_FALSE(decode_packet({}));
  EXPECT_FALSE(decode_packet(encode_packet({.type = PacketType::kHello})));
}

TEST(AuthenticatorTest, TagCoversEveryByteTheSourceAndTheKey) {
  const Authenticator authenticator({MeshKey{1}});
  Bytes payload = encode_acknowledgment();
  authenticator.sign_packet(kSource, payload);
  EXPECT_TRUE(Authenticator({MeshKey{2}, MeshKey{1}}).verify_packet(kSource, payload));
  EXPECT_FALSE(Authenticator({MeshKey{2}}).verify_packet(kSource, payload));
  EXPECT_FALSE(Authenticator(std::vector<MeshKey>{}).verify_packet(kSource, payload));
  EXPECT_FALSE(authenticator.verify_packet({0xfe, 0x80, 2}, payload));
  for (std::uint8_t& byte : payload) {
    byte ^= 1U;
    EXPECT_FALSE(authenticator.verify_packet(kSource, payload));
    byte ^= 1U;
  }
}

TEST(PacketWindowTest, MatchesASetOfAllNumbers) {
  Random random(1);
  PacketWindow window;
  std::set<PacketNumber> numbers{0};
  for (PacketNumber base = 1; base < 20000; base += random.draw_below(3)) {
    const PacketNumber number = base + random.draw_below(100);
    const bool is_fresh = !numbers.contains(number) && number + PacketWindow::kSize > *numbers.rbegin();
    ASSERT_EQ(window.is_fresh(number), is_fresh);
    ASSERT_EQ(window.insert(number).arrived_count, is_fresh ? 1 : 0);
    numbers.insert(number);
  }
}

}  // namespace
}  // namespace vento::link_detail
