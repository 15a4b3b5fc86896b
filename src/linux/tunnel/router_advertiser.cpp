#include "tunnel/router_advertiser.hpp"

#include "tunnel/devices.hpp"

#include <netinet/icmp6.h>

#include <bit>
#include <cstring>

namespace vento {
namespace {

constexpr Ipv6Address kAllNodes{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
constexpr std::uint8_t kLowPreference = 0x18;
/// Routes to locators and gateways can be longer than the hosts' default of 64 hops.
constexpr std::uint8_t kAdvertisedHopLimit = 255;

struct RouteOption {
  std::uint8_t type = 24;
  std::uint8_t length = 3;
  std::uint8_t prefix_length = kStableSpace.length;
  std::uint8_t flags = 0;
  std::uint32_t lifetime = 0;
  Ipv6Address prefix = kStableSpace.address;
};

/// RFC 8106. There is no search domain, under which any node could claim a name such as "wpad".
struct ResolverOption {
  std::uint8_t type = 25;
  std::uint8_t length = 3;
  std::uint16_t reserved = 0;
  std::uint32_t lifetime = 0;
  Ipv6Address address{};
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

template <typename Value>
void append_value(Bytes& packet, const Value& value) {
  packet.resize(packet.size() + sizeof(value));
  std::memcpy(&packet[packet.size() - sizeof(value)], &value, sizeof(value));
}

void append_prefix(Bytes& packet, const Ipv6Prefix& prefix, std::uint32_t lifetime_seconds) {
  ResolverOption resolver{.lifetime = htonl(lifetime_seconds), .address = prefix.address};
  resolver.address.back() = 1;
  append_value(packet, resolver);
  append_value(packet, make_prefix_option(prefix, lifetime_seconds));
}

Bytes encode_advertisement(const AdvertisementContent& content) {
  nd_router_advert header{};
  header.nd_ra_type = ND_ROUTER_ADVERT;
  header.nd_ra_curhoplimit = kAdvertisedHopLimit;
  if (content.is_default_router) {
    header.nd_ra_flags_reserved = kLowPreference;
    header.nd_ra_router_lifetime = htons(kAdvertisedLifetimeSeconds);
  }
  Bytes packet;
  append_value(packet, header);
  append_value(packet, RouteOption{.lifetime = htonl(content.prefix ? kAdvertisedLifetimeSeconds : 0)});
  if (content.prefix) append_prefix(packet, *content.prefix, kAdvertisedLifetimeSeconds);
  for (const Ipv6Prefix& prefix : content.former_prefixes) append_prefix(packet, prefix, 0);
  return packet;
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

void RouterAdvertiser::set_content(AdvertisementContent content) {
  content_ = std::move(content);
  sent_count_ = 0;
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
  // The kernel refuses a tentative source, and an interface that is down.
  if (send_datagram(socket_, {index_, content_.source, kAllNodes, encode_advertisement(content_)}, 0) != 0) {
    next_advertisement_ = now + kKernelCheckInterval;
    return;
  }
  ++sent_count_;
  last_advertisement_ = now;
  next_advertisement_ = now + backoff_.take_interval();
}

}  // namespace vento
