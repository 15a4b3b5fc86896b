// Router advertisements on the LAN interface (RFC 4861), so that hosts configure addresses in the stable /64.
// They carry a route to the stable space (RFC 4191). Many hosts ignore it, so the node is also a default
// router, of low preference. The node's stable address is their DNS resolver.
#pragma once

#include "base/backoff.hpp"
#include "os/event_loop.hpp"
#include "os/sockets.hpp"

namespace vento {

class RouterAdvertiser {
 public:
  /// Throws std::system_error without CAP_NET_RAW.
  RouterAdvertiser(EventLoop& event_loop, InterfaceIndex index);
  RouterAdvertiser(const RouterAdvertiser&) = delete;
  RouterAdvertiser& operator=(const RouterAdvertiser&) = delete;
  ~RouterAdvertiser() { event_loop_.remove_watch(socket_.get()); }

  /// Restarts the initial advertisements. A different previous prefix is advertised as deprecated.
  void set_prefix(const Ipv6Prefix& prefix);
  void poll(Instant now);

  [[nodiscard]] Instant get_next_deadline() const { return next_advertisement_; }
  [[nodiscard]] InterfaceIndex get_index() const { return index_; }

 private:
  static constexpr Duration kMinInterval = 3s;
  static constexpr Duration kMaxInterval = 200s;

  void receive_solicitation();

  EventLoop& event_loop_;
  InterfaceIndex index_;
  FileDescriptor socket_;
  Ipv6Prefix prefix_;
  Ipv6Prefix previous_prefix_;
  Backoff backoff_{kMinInterval, kMaxInterval};
  Instant last_advertisement_{};
  Instant next_advertisement_ = kNever;
};

}  // namespace vento
