#include "tunnel/router_advertiser.hpp"

#include <netinet/icmp6.h>

#include <bit>
#include <cstring>

namespace vento {
namespace {

constexpr Ipv6Address kAllNodes{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
constexpr std::uint16_t kLifetimeSeconds = 1800;
constexpr std::uint8_t kLowPreference = 0x18;
/// Routes to locators and gateways can be longer than the hosts' default of 64 hops.
constexpr std::uint8_t kAdvertisedHopLimit = 255;

struct RouteOption {
  std::uint8_t type = 24;
  std::uint8_t length = 3;
  std::uint8_t prefix_length = kStableSpace.length;
  std::uint8_t flags = 0;
  std::uint32_t lifetime = htonl(kLifetimeSeconds);
  Ipv6Address prefix = kStableSpace.address;
};

/// RFC 8106. There is no search domain, under which any node could claim a name such as "wpad".
struct ResolverOption {
  std::uint8_t type = 25;
  std::uint8_t length = 3;
  std::uint16_t reserved = 0;
  std::uint32_t lifetime = htonl(kLifetimeSeconds);
  Ipv6Address address{};
};

struct Advertisement {
  nd_router_advert header{};
  RouteOption route;
  ResolverOption resolver;
  nd_opt_prefix_info prefix{};
  nd_opt_prefix_info previous_prefix{};
};

nd_opt_prefix_info make_prefix_option(const Ipv6Prefix& prefix, std::uint32_t lifetime_seconds) {
  return {ND_OPT_PREFIX_INFORMATION,
          sizeof(nd_opt_prefix_info) / 8,
          prefix.length,
          ND_OPT_PI_FLAG_ONLINK | ND_OPT_PI_FLAG_AUTO,
          htonl(lifetime_seconds),
          htonl(lifetime_seconds),
          0,
          std::bit_cast<in6_addr>(prefix.address)};
}

}  // namespace

RouterAdvertiser::RouterAdvertiser(EventLoop& event_loop, InterfaceIndex index)
    : event_loop_(event_loop),
      index_(index),
      socket_(open_socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK, IPPROTO_ICMPV6)) {
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ND_ROUTER_SOLICIT, &filter);
  set_socket_option(socket_, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
  set_socket_option(socket_, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, 255);
  set_socket_option(socket_, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  set_socket_option(socket_, SOL_SOCKET, SO_BINDTOIFINDEX, index);
  event_loop_.set_watch(socket_.get(), POLLIN, [this] { receive_solicitation(); });
}

void RouterAdvertiser::set_prefix(const Ipv6Prefix& prefix) {
  if (prefix != prefix_) previous_prefix_ = std::exchange(prefix_, prefix);
  backoff_.reset();
  next_advertisement_ = {};
}

void RouterAdvertiser::receive_solicitation() {
  std::array<std::uint8_t, sizeof(nd_router_solicit)> buffer{};
  if (receive_datagram(socket_, buffer))
    next_advertisement_ = std::min(next_advertisement_, last_advertisement_ + kMinInterval);
}

void RouterAdvertiser::poll(Instant now) {
  if (now < next_advertisement_) return;
  Advertisement advertisement{.prefix = make_prefix_option(prefix_, kLifetimeSeconds),
                              .previous_prefix = make_prefix_option(previous_prefix_, 0)};
  advertisement.resolver.address = prefix_.address;
  advertisement.resolver.address.back() = 1;
  advertisement.header.nd_ra_type = ND_ROUTER_ADVERT;
  advertisement.header.nd_ra_curhoplimit = kAdvertisedHopLimit;
  advertisement.header.nd_ra_flags_reserved = kLowPreference;
  advertisement.header.nd_ra_router_lifetime = htons(kLifetimeSeconds);
  const std::size_t size =
      sizeof(advertisement) - (previous_prefix_.length == 0 ? sizeof(nd_opt_prefix_info) : 0);
  send_datagram(socket_,
                {index_, {}, kAllNodes, {reinterpret_cast<const std::uint8_t*>(&advertisement), size}}, 0);
  last_advertisement_ = now;
  next_advertisement_ = now + backoff_.take_interval();
}

}  // namespace vento
