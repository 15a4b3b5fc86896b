// An rtnetlink socket that receives IPv6 address and route notifications.
#pragma once

#include <libmnl/libmnl.h>

#include <array>
#include <memory>
#include <optional>
#include <string>

namespace vento::lab {

struct Notification {
  /// Valid until the next call of Subscription::receive_notification.
  const nlmsghdr* message = nullptr;
  /// No value for the socket's own namespace.
  std::optional<int> namespace_id;
};

class Subscription {
 public:
  /// Subscribes in the current network namespace.
  Subscription();

  [[nodiscard]] int get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }
  /// Extends the subscription to the namespace at `path`, which must be idle during the call.
  void add_namespace(const std::string& path, int namespace_id);
  /// Returns no value if the queue is empty. Throws if the kernel dropped a notification.
  std::optional<Notification> receive_notification();

 private:
  std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket_;
  alignas(nlmsghdr) std::array<char, 2048> buffer_{};
};

}  // namespace vento::lab
