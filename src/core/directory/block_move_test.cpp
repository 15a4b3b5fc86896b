#include <gtest/gtest.h>

#include "directory/test_node.hpp"

namespace vento {
namespace {

Ipv6Address make_block_locator(std::uint8_t block, std::uint8_t position) {
  Ipv6Address locator = make_locator(block);
  locator.back() = position;
  return locator;
}

/// `node` and `member` are in block 1, which becomes block 2. `outsider` is not.
struct BlockMoveTest : testing::Test {
  void SetUp() override {
    member.endpoint.signer.set_locator(make_block_locator(1, 2));
    for (const TestNode* peer : {&member, &outsider}) {
      ASSERT_TRUE(node.endpoint.keys.add_key(peer->id, peer->endpoint.signer.get_record().public_key));
      node.resolver.handle_answer(node.request_answer(*peer));
    }
    node.poll(100ms);
    node.endpoint.signer.set_locator(make_block_locator(2, 0));
    node.notifier.start_updates(true, 1, move);
  }

  std::vector<Ipv6Address> list_receivers() {
    std::vector<Ipv6Address> locators;
    for (const DirectDatagram& datagram : node.poll().datagrams) locators.push_back(datagram.locator);
    return locators;
  }

  /// Starts a confirmation of `member`, and returns a function that delivers its answer from the old locator.
  auto query_member() {
    node.resolver.confirm_locator(member.id);
    const auto message = decode_message<DirectMessage>(node.poll().datagrams.back().payload);
    const Query query = message.value_or(DirectMessage{}).query.value_or(Query{});
    return [this, query] {
      node.resolver.handle_answer(member.endpoint.signer.sign_answer(node.context.now, query.nonce),
                                  query.timestamp);
    };
  }

  const BlockMove move{7, {make_locator(1), 120}, {make_locator(2), 120}};
  TestNode node{1, 1};
  TestNode member{2, 2};
  TestNode outsider{3, 3};
};

TEST_F(BlockMoveTest, OnlyAnOutsiderGetsAnUpdate) {
  EXPECT_EQ(list_receivers(), std::vector{make_locator(3)});
}

TEST_F(BlockMoveTest, RoutesChangeOnlyWithTheTranslationWhichHoldsTheDrain) {
  const LocatorRecord& record = node.endpoint.signer.get_record();
  node.notifier.handle_acknowledgment({outsider.id, record.incarnation, record.sequence});
  EXPECT_TRUE(node.poll(1s).routes.empty());
  EXPECT_LE(node.notifier.get_drain_extension_end(), node.context.now);
  node.notifier.start_translation();
  const DirectoryOutput output = node.poll();
  EXPECT_EQ(output.routes.size(), 1U);
  EXPECT_EQ(output.routes.at(get_stable_prefix(member.id)), make_block_locator(2, 2));
  EXPECT_EQ(output.moved_ids, std::vector{member.id});
  EXPECT_GT(node.notifier.get_drain_extension_end(), node.context.now);
  node.poll();
  EXPECT_LE(node.notifier.get_drain_extension_end(), node.context.now);
}

TEST_F(BlockMoveTest, MemberThatSendsAnUpdateGetsOne) {
  node.poll();
  node.notifier.handle_update(member.id);
  EXPECT_EQ(list_receivers(), std::vector{make_block_locator(1, 2)});
}

TEST_F(BlockMoveTest, SecondMoveBeforeTheTranslationUpdatesEveryone) {
  node.endpoint.signer.set_locator(make_block_locator(2, 9));
  node.notifier.start_updates(false, 1, move);
  EXPECT_EQ(list_receivers().size(), 2U);
}

TEST_F(BlockMoveTest, AnswerFromBeforeTheTranslationDoesNotUndoIt) {
  const auto deliver_answer = query_member();
  node.poll(10ms);
  node.notifier.start_translation();
  node.poll();
  deliver_answer();
  EXPECT_EQ(node.resolver.find_locator(member.id), make_block_locator(2, 2));
}

TEST_F(BlockMoveTest, MemberThatWasLeftBehindRestoresItsLocator) {
  node.notifier.start_translation();
  node.poll();
  query_member()();
  EXPECT_EQ(node.resolver.find_locator(member.id), make_block_locator(1, 2));
}

}  // namespace
}  // namespace vento
