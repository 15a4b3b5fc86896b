// Router advertisements on the LAN interface (RFC 4861), so that hosts configure addresses in the stable /64.
// They carry a route to the stable space (RFC 4191). Many hosts ignore it, so the node is also a default
// router, of low preference. The node's stable address is their DNS resolver.
#pragma once

#include "base/backoff.hpp"
#include "os/event_loop.hpp"
#include "os/sockets.hpp"

namespace vento {

inline constexpr std::uint16_t kAdvertisedLifetimeSeconds = 1800;

struct AdvertisementContent {
  /// A link-local address of the interface.
  Ipv6Address source{};
  /// No value withdraws the route to the stable space.
  std::optional<Ipv6Prefix> prefix;
  /// These and their resolvers get a lifetime of zero.
  std::vector<Ipv6Prefix> former_prefixes;
  bool is_default_router = true;
};

class RouterAdvertiser {
 public:
  /// Throws std::system_error without CAP_NET_RAW.
  RouterAdvertiser(EventLoop& event_loop, InterfaceIndex index);
  RouterAdvertiser(const RouterAdvertiser&) = delete;
  RouterAdvertiser& operator=(const RouterAdvertiser&) = delete;
  ~RouterAdvertiser() { event_loop_.remove_watch(socket_.get()); }

  /// Restarts the initial advertisements.
  void set_content(AdvertisementContent content);
  void poll(Instant now);

  [[nodiscard]] Instant get_next_deadline() const { return next_advertisement_; }
  [[nodiscard]] const AdvertisementContent& get_content() const { return content_; }
  /// Returns the number of advertisements that the kernel has accepted since set_content.
  [[nodiscard]] int get_sent_count() const { return sent_count_; }

 private:
  static constexpr Duration kMinInterval = 3s;
  static constexpr Duration kMaxInterval = 200s;

  void receive_solicitation();

  EventLoop& event_loop_;
  InterfaceIndex index_;
  FileDescriptor socket_;
  AdvertisementContent content_;
  int sent_count_ = 0;
  Backoff backoff_{kMinInterval, kMaxInterval};
  Instant last_advertisement_{};
  Instant next_advertisement_ = kNever;
};

}  // namespace vento
