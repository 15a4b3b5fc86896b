#include "control/control_server.hpp"

#include <gtest/gtest.h>

#include "control/control_client.hpp"
#include "os/temporary_directory.hpp"

namespace vento {
namespace {

std::optional<std::string> refuse_command(std::string_view /*command*/) { return std::nullopt; }

class ControlServerTest : public testing::Test {
 protected:
  ControlClient send_command(const std::string& command) {
    ControlClient client(path, command);
    event_loop.dispatch_events({});
    event_loop.dispatch_events({});
    return client;
  }

  TemporaryDirectory directory;
  const std::string path = directory.get_path("socket");
  EventLoop event_loop;
  ControlServer server{event_loop, path, refuse_command};
};

TEST_F(ControlServerTest, RefusesUnknownAndOversizedCommands) {
  EXPECT_THROW(send_command("unknown").read_reply(), std::runtime_error);
  EXPECT_THROW(send_command(std::string(10'000, 'x')).read_reply(), std::runtime_error);
}

TEST_F(ControlServerTest, ReplacesNeitherALiveSocketNorAFile) {
  const std::string file_path = directory.write_file("file", "content");
  EXPECT_THROW(ControlServer(event_loop, file_path, refuse_command), std::system_error);
  EXPECT_EQ(read_file(file_path, 100), "content");
  EXPECT_THROW(ControlServer(event_loop, path, refuse_command), std::system_error);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
}

TEST_F(ControlServerTest, WatcherGetsRecentAndNewLinesUntilItFallsBehind) {
  server.publish_line("1\n");
  ControlClient watcher = send_command("watch");
  server.publish_line("2\n");
  EXPECT_EQ(watcher.read_reply(), 1);
  EXPECT_EQ(watcher.read_reply(), 2);

  constexpr int kLineCount = 1000;
  for (int index = 0; index < kLineCount; ++index) server.publish_line(std::string(10'000, ' ') + "3\n");
  const auto read_all_lines = [&] {
    for (int index = 0; index < kLineCount; ++index) {
      event_loop.dispatch_events({});
      watcher.read_reply();
    }
  };
  EXPECT_THROW(read_all_lines(), std::runtime_error);
}

TEST(FormatValue, EscapesControlCharacters) {
  EXPECT_EQ(format_value("a\n\x1b[2J\xff"), R"(a\n\u001b[2J\ufffd)");
}

}  // namespace
}  // namespace vento
