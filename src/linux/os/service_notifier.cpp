#include "os/service_notifier.hpp"

#include <cstddef>
#include <cstdlib>

#include "os/sockets.hpp"

namespace vento {

ServiceNotifier::ServiceNotifier() {
  if (const char* path = std::getenv("NOTIFY_SOCKET")) socket_path_ = path;
  if (socket_path_.starts_with('@')) socket_path_[0] = '\0';
  if (const char* timeout = std::getenv("WATCHDOG_USEC")) {
    keepalive_interval_ = Duration(std::strtoll(timeout, nullptr, 10)) / 3;
  }
  if (keepalive_interval_ > 0s) keepalive_at_ = Instant();
}

void ServiceNotifier::send_state(std::string_view state) const {
  if (socket_path_.empty()) return;
  const FileDescriptor socket = open_socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK);
  const socklen_t address_size = offsetof(sockaddr_un, sun_path) + socket_path_.size();
  if (connect_socket(socket, make_unix_address(socket_path_), address_size) == 0) {
    send(socket.get(), state.data(), state.size(), MSG_NOSIGNAL);
  }
}

void ServiceNotifier::poll(Instant now) {
  if (now < keepalive_at_) return;
  send_state("WATCHDOG=1");
  keepalive_at_ = now + keepalive_interval_;
}

}  // namespace vento
