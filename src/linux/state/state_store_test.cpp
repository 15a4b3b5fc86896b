#include "state/state_store.hpp"

#include <gtest/gtest.h>

#include "os/temporary_directory.hpp"

namespace vento {
namespace {

constexpr Instant kStart{1h};
constexpr std::size_t kKeySectionSize = 54;

TEST(StateFile, DamageLosesOnlyTheSectionThatContainsIt) {
  const PersistentState state{{1, 2, 3}, {4, 5, 6, 7}};
  const Bytes content = encode_state(state);
  EXPECT_EQ(decode_state(content), state);
  for (std::size_t offset = 0; offset < content.size(); ++offset) {
    const auto expected =
        offset < kKeySectionSize ? std::nullopt : std::optional(PersistentState{state.node_key});
    Bytes damaged = content;
    damaged[offset] ^= 1;
    EXPECT_EQ(decode_state(damaged), expected) << "bit flip at offset " << offset;
    EXPECT_EQ(decode_state(ByteSpan(content).first(offset)), expected) << "truncation at offset " << offset;
  }
}

TEST(StateStore, SavesTheFirstHintPrivatelyWithinOneSecond) {
  const TemporaryDirectory directory;
  StateStore store(kStart, directory.get_path("a/b"));
  store.set_restart_hint(kStart, {1});
  store.poll(kStart + 1s);
  EXPECT_EQ(StateStore(kStart, directory.get_path("a/b")).get_state(), store.get_state());
  EXPECT_EQ(std::filesystem::status(directory.get_path("a/b/state")).permissions(),
            std::filesystem::perms{0600});
  store.set_restart_hint(kStart + 2s, {1});
  EXPECT_EQ(store.get_next_deadline(), kNever);
}

TEST(StateStore, BoundsTheWritesOfOneDay) {
  const TemporaryDirectory directory;
  StateStore store(kStart, directory.get_path());
  std::uint8_t write_count = 0;
  for (Instant now = kStart; now < kStart + 24h; now += 1s) {
    if (store.get_next_deadline() <= now) ++write_count;
    store.poll(now);
    store.set_restart_hint(now, {write_count});
    ASSERT_LE(write_count, 96 + 16);
  }
  EXPECT_GE(write_count, 96);
  store.flush_state();
  EXPECT_EQ(StateStore(kStart, directory.get_path()).get_state().restart_hint, Bytes{write_count});
}

TEST(StateStore, KeepsACorruptFile) {
  TemporaryDirectory directory;
  directory.write_file("state", "corrupt");
  StateStore store(kStart, directory.get_path());
  EXPECT_NE(store.get_error(), "");
  store.flush_state();
  EXPECT_EQ(store.get_error(), "");
  EXPECT_EQ(read_file(directory.get_path("state.damaged"), 100), "corrupt");
}

/// Returns the key that a daemon would start with.
NodeKey load_key(const TemporaryDirectory& directory) {
  return StateStore(kStart, directory.get_path()).get_state().node_key;
}

std::string encode_key(std::uint8_t key) {
  const Bytes content = encode_state({{key}});
  return {content.begin(), content.end()};
}

TEST(StateStore, KeepsEveryCorruptFile) {
  TemporaryDirectory directory;
  for (const char* content : {"first", "second", "second"}) {
    directory.write_file("state", content);
    StateStore(kStart, directory.get_path()).flush_state();
  }
  EXPECT_EQ(read_file(directory.get_path("state.damaged"), 100), "first");
  EXPECT_EQ(read_file(directory.get_path("state.damaged.1"), 100), "second");
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("state.damaged.2")));
}

TEST(StateStore, KeepsTheKeyOfAnOversizedFile) {
  TemporaryDirectory directory;
  directory.write_file("state", encode_key(1) + std::string(1 << 20, 'x'));
  EXPECT_EQ(load_key(directory), NodeKey{1});
}

TEST(StateStore, UnreadableFileIsKeptAndLoadedOnceItIsReadable) {
  TemporaryDirectory directory;
  std::filesystem::create_symlink("storage/target", directory.get_path("state"));
  StateStore store(kStart, directory.get_path());
  store.poll(kStart);
  EXPECT_TRUE(store.get_error().starts_with("cannot read"));
  std::filesystem::create_directory(directory.get_path("storage"));
  directory.write_file("storage/target", encode_key(1));
  store.poll(kStart + 1s);
  EXPECT_EQ(store.get_state().node_key, NodeKey{1});
  EXPECT_EQ(load_key(directory), NodeKey{1});
  EXPECT_EQ(store.get_error(), "");
}

TEST(StateStore, WritesTheTargetOfASymbolicLink) {
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("target", directory.get_path("state"));
  StateStore store(kStart, directory.get_path());
  store.poll(kStart);
  EXPECT_EQ(load_key(directory), store.get_state().node_key);
  EXPECT_TRUE(std::filesystem::is_symlink(directory.get_path("state")));
}

TEST(StateStore, KeyIsWrittenOnceALinkedDirectoryExists) {
  const TemporaryDirectory directory;
  std::filesystem::create_symlink("storage", directory.get_path("link"));
  StateStore store(kStart, directory.get_path("link"));
  store.poll(kStart);
  EXPECT_TRUE(store.get_error().starts_with("cannot write"));
  std::filesystem::create_directory(directory.get_path("storage"));
  store.poll(kStart + 1s);
  EXPECT_EQ(StateStore(kStart, directory.get_path("storage")).get_state(), store.get_state());
}

TEST(StateStore, FileThatIsRestoredAtRunTimeIsNotOverwritten) {
  TemporaryDirectory directory;
  StateStore store(kStart, directory.get_path());
  store.poll(kStart);
  directory.write_file("state", encode_key(1));
  store.set_restart_hint(kStart, {1});
  store.flush_state();
  EXPECT_EQ(load_key(directory), NodeKey{1});
  EXPECT_NE(store.get_error(), "");
}

TEST(StateStore, FlushReplacesAFileThatWasDeletedOrDamagedAtRunTime) {
  TemporaryDirectory directory;
  const std::string path = directory.write_file("state", encode_key(1));
  StateStore store(kStart, directory.get_path());
  std::filesystem::remove(path);
  store.flush_state();
  EXPECT_EQ(load_key(directory), NodeKey{1});
  directory.write_file("state", "corrupt");
  store.flush_state();
  EXPECT_EQ(load_key(directory), NodeKey{1});
  EXPECT_EQ(read_file(directory.get_path("state.damaged"), 100), "corrupt");
}

TEST(StateStore, FlushWithoutAChangeKeepsARestoredFile) {
  TemporaryDirectory directory;
  directory.write_file("state", encode_key(1));
  StateStore store(kStart, directory.get_path());
  store.set_restart_hint(kStart, {1});
  store.flush_state();
  for (const std::uint8_t key : {1, 2}) {
    const std::string path = directory.write_file("state", encode_key(key));
    store.flush_state();
    EXPECT_EQ(read_file(path, 100), encode_key(key));
  }
}

TEST(StateStore, NewKeyIgnoresTheWriteLimitAndKeepsEachReplacedKey) {
  TemporaryDirectory directory;
  directory.write_file("state", encode_key(1));
  StateStore store(kStart, directory.get_path());
  for (std::uint8_t key = 2; key <= 20; ++key) {
    store.set_node_key(kStart, {key});
    store.poll(kStart);
    ASSERT_EQ(load_key(directory), NodeKey{key});
  }
  EXPECT_EQ(read_file(directory.get_path("state.replaced"), 100), encode_key(1));
  EXPECT_EQ(read_file(directory.get_path("state.replaced.18"), 100), encode_key(19));
}

}  // namespace
}  // namespace vento
