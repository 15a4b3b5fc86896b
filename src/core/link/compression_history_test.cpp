#include "link/compression_history.hpp"

#include <gtest/gtest.h>

#include "link/test_network.hpp"

namespace vento::link_detail {
namespace {

using link_test::draw_message;

TEST(CompressionHistoryTest, RestoresMessagesOfAnySize) {
  Random random(1);
  const Bytes source = draw_message(random, 3000);
  CompressionHistory sender;
  CompressionHistory receiver;
  for (int index = 0; index < 500; ++index) {
    Bytes message = draw_message(random, random.draw_below(std::size_t{1} << random.draw_below(16)));
    message.insert(message.end(), source.end() - static_cast<int>(random.draw_below(1 + index % 3 * 1500)),
                   source.end());
    ASSERT_EQ(receiver.decompress_message(sender.compress_message(message)), message);
  }
}

TEST(CompressionHistoryTest, RefersToEarlierMessages) {
  Random random(1);
  const Bytes message = draw_message(random, 200);
  CompressionHistory sender;
  EXPECT_LE(sender.compress_message(message).size(), 205U);
  sender.compress_message(draw_message(random, 3000));
  const Bytes data = sender.compress_message(message);
  EXPECT_LE(data.size(), 10U);
  EXPECT_FALSE(CompressionHistory().decompress_message(data));
}

TEST(CompressionHistoryTest, RejectsTruncatedExtendedAndOversizedData) {
  const auto compress_zeros = [](std::size_t size) {
    return CompressionHistory().compress_message(Bytes(size));
  };
  EXPECT_FALSE(CompressionHistory().decompress_message(compress_zeros(kMaxMessageSize + 1)));
  Bytes data = compress_zeros(kMaxMessageSize);
  EXPECT_TRUE(CompressionHistory().decompress_message(data));
  for (std::size_t size = 0; size < data.size(); ++size) {
    EXPECT_FALSE(CompressionHistory().decompress_message(ByteSpan(data).first(size)));
  }
  data.push_back(0);
  EXPECT_FALSE(CompressionHistory().decompress_message(data));
}

}  // namespace
}  // namespace vento::link_detail
