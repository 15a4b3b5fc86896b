#include <cstdlib>
#include <filesystem>

#include "control/control_client.hpp"
#include "control/control_server.hpp"
#include "os/sockets.hpp"

namespace {

enum Action : std::uint8_t { kReconnect = 0xfb, kSwitchClient, kHalfClose, kPublish, kDispatch };

}  // namespace

/// Each input byte is an Action or one byte of a request. Afterwards a well-behaved client must get its
/// reply.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vento;
  const std::string path =
      std::filesystem::temp_directory_path() / ("vento-fuzz-" + std::to_string(getpid()));
  EventLoop event_loop;
  ControlServer server(event_loop, path,
                       [](std::string_view command) { return serialize_json(Json::array({command})); });
  std::array<FileDescriptor, ControlServer::kMaxClientCount + 2> clients;
  std::size_t client_index = 0;
  for (const std::uint8_t byte : ByteSpan(data, size)) {
    FileDescriptor& client = clients[client_index % clients.size()];
    if (byte == kReconnect || !client.is_open()) {
      client = open_socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK);
      connect_socket(client, make_unix_address(path));
      event_loop.dispatch_events({});
    }
    if (byte < kReconnect) send(client.get(), &byte, 1, MSG_NOSIGNAL);
    if (byte == kSwitchClient) ++client_index;
    if (byte == kHalfClose) shutdown(client.get(), SHUT_WR);
    if (byte == kPublish) server.publish_line(std::string(ControlServer::kMaxWatchBacklog / 2, '\n'));
    if (byte == kDispatch) event_loop.dispatch_events({});
  }
  ControlClient client(path, "status");
  event_loop.dispatch_events({});
  event_loop.dispatch_events({});
  if (client.read_reply() != Json::array({"status"})) std::abort();
  return 0;
}
