// The health check of a gateway.
//
// A prefix is healthy while the node has its own route to it, on an interface with carrier, and, if health
// check addresses lie in the prefix, one of them answers echo requests that leave through that interface.
#pragma once

#include <map>

#include "kernel/rtnetlink.hpp"
#include "os/event_loop.hpp"

namespace vento {

struct Announcement {
  Ipv6Prefix prefix;
  /// "announced", "no_route" or "no_reply".
  std::string_view state;

  bool operator==(const Announcement&) const = default;
};

class GatewayMonitor {
 public:
  explicit GatewayMonitor(EventLoop& event_loop) : event_loop_(event_loop) {}

  /// Throws std::system_error, and changes nothing, if it cannot open its ICMPv6 socket.
  void set_targets(Instant now, const std::vector<Ipv6Prefix>& prefixes,
                   const std::vector<Ipv6Address>& addresses);
  /// Returns true if get_announcements has changed.
  bool poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return check_at_; }
  [[nodiscard]] const std::vector<Announcement>& get_announcements() const { return announcements_; }

 private:
  struct EchoMessage {
    std::uint8_t type = 0;
    std::uint8_t code = 0;
    std::uint16_t checksum = 0;
    /// Covers the identifier, the sequence number and the data.
    std::array<std::uint8_t, 12> nonce{};
  };

  void update_uplinks();
  void send_probes();
  void receive_replies();
  [[nodiscard]] std::string_view evaluate_prefix(Instant now, const Ipv6Prefix& prefix) const;

  EventLoop& event_loop_;
  /// A node that is no gateway opens neither socket.
  std::optional<Rtnetlink> rtnetlink_;
  FileDescriptor echo_socket_;
  EchoMessage request_;
  /// The interface of the node's own route to each prefix; 0 if that route has several.
  std::map<Ipv6Prefix, std::optional<InterfaceIndex>> uplinks_;
  /// For each health check address, when its last reply stops counting.
  std::map<Ipv6Address, Instant> reply_deadlines_;
  std::vector<Announcement> announcements_;
  Instant check_at_ = kNever;
};

}  // namespace vento
