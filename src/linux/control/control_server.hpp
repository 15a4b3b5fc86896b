// The control socket: a Unix stream socket with mode 0600. No client can block the daemon.
//
// A client sends one command and a newline, and reads one line of JSON. After "watch" it reads log records
// instead, until either side closes the connection.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "os/event_loop.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

class ControlServer {
 public:
  /// Returns the JSON reply, or no value for an unknown command.
  using CommandHandler = std::function<std::optional<std::string>(std::string_view command)>;

  /// A further client displaces the oldest one, so stuck clients cannot lock an operator out.
  static constexpr std::size_t kMaxClientCount = 16;
  /// A revocation list in Base64 fits.
  static constexpr std::size_t kMaxRequestSize = 1024;
  /// A new watcher first receives this many earlier lines, so an operator can see why the node renumbered.
  static constexpr std::size_t kRecentLineCount = 64;
  /// A watcher that falls this far behind is disconnected.
  static constexpr std::size_t kMaxWatchBacklog = 256 << 10;

  /// Replaces a stale socket. Throws std::system_error if `path` is in use or is another kind of file.
  ControlServer(EventLoop& event_loop, std::string path, CommandHandler handler);
  ControlServer(const ControlServer&) = delete;
  ControlServer& operator=(const ControlServer&) = delete;
  ~ControlServer();

  /// Sends `line`, which ends with a newline, to every watcher.
  void publish_line(std::string_view line);

 private:
  enum class State : std::uint8_t { kReading, kReplying, kWatching };
  struct Client {
    FileDescriptor socket;
    State state = State::kReading;
    /// The partial request in kReading, otherwise the unsent output.
    std::string buffer;
  };
  /// Ordered by age.
  using ClientMap = std::map<std::uint64_t, Client>;

  void accept_client();
  void read_request(ClientMap::iterator entry);
  void write_output(ClientMap::iterator entry);
  void close_client(ClientMap::iterator entry);

  EventLoop& event_loop_;
  std::string path_;
  CommandHandler handler_;
  FileDescriptor listener_;
  ClientMap clients_;
  std::deque<std::string> recent_lines_;
  std::uint64_t accepted_count_ = 0;
};

}  // namespace vento
