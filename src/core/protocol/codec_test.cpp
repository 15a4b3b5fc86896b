#include "wire/codec.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace vento {
namespace {

struct Item {
  std::uint8_t percent = 0;

  bool operator==(const Item&) const = default;
  [[nodiscard]] bool is_valid() const { return percent <= 100; }
  VENTO_FIELDS(percent)
};

/// Has a member of every supported type.
struct Message {
  enum class Kind : std::uint8_t {};

  std::uint64_t id = 0;
  bool flag = false;
  Kind kind{};
  Instant time{};
  Bytes bytes;
  std::array<std::uint8_t, 2> array{};
  std::vector<std::uint64_t> ids;
  Item item;
  std::vector<Item> items;
  std::optional<Item> optional_item;

  bool operator==(const Message&) const = default;
  VENTO_FIELDS(id, flag, kind, time, bytes, array, ids, item, items, optional_item)
};

struct OlderMessage {
  std::uint64_t id = 0;

  VENTO_FIELDS(id)
};

Message draw_message(Random& random) {
  const auto draw_byte = [&](int bound) { return static_cast<std::uint8_t>(random.draw_below(bound)); };
  Message message{random.draw_id(), draw_byte(2) == 0, Message::Kind{draw_byte(256)},
                  Instant(Duration(random.draw_below(codec::kMaxMicroseconds)))};
  message.id >>= draw_byte(64);
  message.array = {draw_byte(256), draw_byte(256)};
  message.item = {draw_byte(101)};
  for (int count = draw_byte(4); count > 0; --count) {
    message.bytes.push_back(draw_byte(256));
    message.ids.push_back(random.draw_id());
    message.items.push_back({draw_byte(2)});
  }
  if (draw_byte(2) == 0) message.optional_item = Item{draw_byte(2)};
  return message;
}

TEST(Codec, WritesProtocolBuffers) {
  EXPECT_EQ(encode_message(OlderMessage{0}), Bytes{});
  EXPECT_EQ(encode_message(OlderMessage{150}), (Bytes{0x08, 0x96, 0x01}));
  EXPECT_EQ(encode_message(OlderMessage{0x0807060504030201}), (Bytes{0x09, 1, 2, 3, 4, 5, 6, 7, 8}));
}

TEST(Codec, RoundTripsWithinAndBetweenVersions) {
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    const Message message = draw_message(random);
    const Bytes bytes = encode_message(message);
    ASSERT_EQ(decode_message<Message>(bytes), message);
    ASSERT_EQ(decode_message<OlderMessage>(bytes).value().id, message.id);
    ASSERT_EQ(decode_message<Message>(encode_message(OlderMessage{message.id})), Message{message.id});
  }
}

TEST(Codec, EncodesANegativeTimeAsZero) {
  EXPECT_EQ(decode_message<Message>(encode_message(Message{.time = Instant(Duration(-1))})), Message{});
}

TEST(Codec, RejectsMalformedInput) {
  const std::vector<std::pair<const char*, Bytes>> cases{
      {"field number 0", {0x00, 1}},
      {"unknown wire type", {0x0f, 1}},
      {"truncated varint", {0x08, 0x80}},
      {"truncated fixed64", {0x09, 1, 2}},
      {"bytes for an integer", {0x0a, 1, 1}},
      {"bool out of range", {0x10, 2}},
      {"enumeration out of range", {0x18, 0x80, 2}},
      {"time out of range", {0x21, 0, 0, 0, 0, 0, 0, 0, 1}},
      {"integer for bytes", {0x28, 1}},
      {"length past the end", {0x2a, 0xff, 0xff, 0xff, 0xff, 0x0f}},
      {"array too long", {0x32, 3, 1, 2, 3}},
      {"partial packed element", {0x3a, 3, 1, 2, 3}},
      {"invalid nested record", {0x42, 2, 0x08, 101}},
      {"truncated unknown field", {0x7a, 2, 1}},
  };
  for (const auto& [name, bytes] : cases) EXPECT_FALSE(decode_message<Message>(bytes)) << name;
}

TEST(Codec, CorruptInputIsRejectedOrRoundTrips) {
  Random random(2);
  int accepted_count = 0;
  for (int count = 0; count < 5000; ++count) {
    Bytes bytes = encode_message(draw_message(random));
    bytes[random.draw_below(bytes.size())] = random.draw_below(256);
    if (count % 2 == 0) bytes.resize(random.draw_below(bytes.size()));
    if (const auto message = decode_message<Message>(bytes)) {
      ++accepted_count;
      ASSERT_EQ(decode_message<Message>(encode_message(*message)), message);
    }
  }
  EXPECT_GT(accepted_count, 500);
  EXPECT_LT(accepted_count, 4500);
}

}  // namespace
}  // namespace vento
