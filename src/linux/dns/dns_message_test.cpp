#include "dns/dns_message.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

Bytes make_query() { return {0x12, 0x34, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 'A', 1, 'b', 0, 0, 28, 0, 1}; }

TEST(DnsMessageTest, ResponseRepeatsTheQuestionAndIsNeverAnswered) {
  const DnsQuery query = parse_dns_query(make_query()).value_or(DnsQuery{});
  ASSERT_EQ(query.name, "a.b");
  const Bytes response = encode_dns_response(query, {.record_data = {7}}, 10s);
  EXPECT_EQ(response, (Bytes{0x12, 0x34, 0x85, 0x80, 0,    1,  0, 1,  0, 0, 0, 0, 1, 'A', 1, 'b', 0,
                             0,    28,   0,    1,    0xc0, 12, 0, 28, 0, 1, 0, 0, 0, 10,  0, 1,   7}));
  EXPECT_FALSE(parse_dns_query(response));
}

TEST(DnsMessageTest, TruncatedQueryIsAFormatError) {
  const Bytes message = make_query();
  for (std::size_t size = 0; size < message.size(); ++size) {
    const auto query = parse_dns_query(ByteSpan(message).first(size));
    EXPECT_EQ(query.has_value(), size >= NS_HFIXEDSZ);
    EXPECT_TRUE(!query || query->error == ns_r_formerr);
  }
}

TEST(DnsMessageTest, UpdateIsNotImplemented) {
  Bytes message = make_query();
  message[2] = ns_o_update << 3;
  EXPECT_EQ(parse_dns_query(message).value_or(DnsQuery{}).error, ns_r_notimpl);
}

}  // namespace
}  // namespace vento
