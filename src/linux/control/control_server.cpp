#include "control/control_server.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "os/files.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

constexpr int kBacklogSize = 64;

FileDescriptor open_listener(const std::string& path) {
  const sockaddr_un address = make_unix_address(path);
  const std::string context = "cannot listen on the control socket " + path;
  create_parent_directories(path);
  FileDescriptor listener = open_socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK);
  struct stat status {};
  if (lstat(path.c_str(), &status) == 0 && S_ISSOCK(status.st_mode) &&
      connect_socket(listener, address) < 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
  // Linux creates the file with the mode of the socket, so it is never accessible to others.
  check_system_call(fchmod(listener.get(), 0600), context);
  check_system_call(bind_socket(listener, address), context);
  check_system_call(listen(listener.get(), kBacklogSize), context);
  return listener;
}

}  // namespace

ControlServer::ControlServer(EventLoop& event_loop, std::string path, CommandHandler handler)
    : event_loop_(event_loop),
      path_(std::move(path)),
      handler_(std::move(handler)),
      listener_(open_listener(path_)) {
  event_loop_.set_watch(listener_.get(), POLLIN, [this] { accept_client(); });
}

ControlServer::~ControlServer() {
  while (!clients_.empty()) close_client(clients_.begin());
  event_loop_.remove_watch(listener_.get());
  unlink(path_.c_str());
}

void ControlServer::accept_client() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) return;
  if (clients_.size() == kMaxClientCount) {
    const auto oldest_request = std::find_if(clients_.begin(), clients_.end(), [](const auto& entry) {
      return entry.second.state != State::kWatching;
    });
    close_client(oldest_request == clients_.end() ? clients_.begin() : oldest_request);
  }
  const auto entry = clients_.emplace(++accepted_count_, Client{std::move(socket)}).first;
  event_loop_.set_watch(entry->second.socket.get(), POLLIN, [this, entry] { read_request(entry); });
}

void ControlServer::read_request(ClientMap::iterator entry) {
  Client& client = entry->second;
  std::array<char, kMaxRequestSize> block{};
  const ssize_t size = recv(client.socket.get(), block.data(), block.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  if (size > 0) client.buffer.append(block.data(), size);
  if (size > 0 && client.buffer.find('\n') == std::string::npos && client.buffer.size() < kMaxRequestSize)
    return;

  const std::string command = client.buffer.substr(0, client.buffer.find_first_of("\r\n"));
  if (command == "watch") {
    client.state = State::kWatching;
    client.buffer.clear();
    for (const std::string& line : recent_lines_) client.buffer += line;
  } else {
    client.state = State::kReplying;
    client.buffer = handler_(command).value_or(R"({"error":"unknown command"})") + "\n";
  }
  write_output(entry);
}

void ControlServer::write_output(ClientMap::iterator entry) {
  Client& client = entry->second;
  const ssize_t size = send(client.socket.get(), client.buffer.data(), client.buffer.size(), MSG_NOSIGNAL);
  const bool has_failed = size < 0 && errno != EAGAIN;
  if (size > 0) client.buffer.erase(0, size);
  if (has_failed ||
      (client.state == State::kWatching ? client.buffer.size() > kMaxWatchBacklog : client.buffer.empty())) {
    close_client(entry);
  } else if (client.buffer.empty()) {
    // Without requested events, only a hang-up runs the handler.
    event_loop_.set_watch(client.socket.get(), 0, [this, entry] { close_client(entry); });
  } else {
    event_loop_.set_watch(client.socket.get(), POLLOUT, [this, entry] { write_output(entry); });
  }
}

void ControlServer::close_client(ClientMap::iterator entry) {
  event_loop_.remove_watch(entry->second.socket.get());
  clients_.erase(entry);
}

void ControlServer::publish_line(std::string_view line) {
  if (recent_lines_.size() == kRecentLineCount) recent_lines_.pop_front();
  recent_lines_.emplace_back(line);
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto entry = next++;
    if (entry->second.state != State::kWatching) continue;
    entry->second.buffer += line;
    write_output(entry);
  }
}

}  // namespace vento
