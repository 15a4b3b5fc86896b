// Readiness and watchdog messages for a service manager, as sd_notify(3) specifies them.
#pragma once

#include "base/types.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

/// Does nothing unless the environment has NOTIFY_SOCKET.
class ServiceNotifier {
 public:
  ServiceNotifier();

  void send_state(std::string_view state) const;
  /// Sends the watchdog keepalive if it is due.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return keepalive_at_; }

 private:
  std::string socket_path_;
  Duration keepalive_interval_{};
  Instant keepalive_at_ = kNever;
};

}  // namespace vento
