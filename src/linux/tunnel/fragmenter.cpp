#include "tunnel/fragmenter.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip6.h>

#include <algorithm>

#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kMinUnfragmentedPathMtu = 1280 + kTunnelOverhead;
constexpr std::uint8_t kStablePrefixLength = 64;
constexpr int kMaxErrorsPerDispatch = 64;
/// VXLAN-GPE: the flags I and P, the next protocol IPv6, and the network identifier.
constexpr std::array<std::uint8_t, 8> kVxlanHeader{0x0c, 0, 0, 2, 0, 0, kVxlanNetworkId, 0};

/// Returns ::/0 if `packet` is shorter than an IPv6 header.
Ipv6Prefix parse_destination_prefix(ByteSpan packet) {
  if (packet.size() < sizeof(ip6_hdr)) return {};
  Ipv6Prefix prefix{{}, kStablePrefixLength};
  std::ranges::copy(packet.subspan(offsetof(ip6_hdr, ip6_dst), kStablePrefixLength / 8),
                    prefix.address.begin());
  return prefix;
}

/// Reads the kernel's path MTU. Returns false if `locator` has no route.
bool requires_fragmentation(const Ipv6Address& locator) {
  const FileDescriptor query_socket(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint32_t path_mtu = 0;
  socklen_t size = sizeof(path_mtu);
  return connect_socket(query_socket, make_ipv6_address(locator, kTunnelPort)) == 0 &&
         getsockopt(query_socket.get(), IPPROTO_IPV6, IPV6_MTU, &path_mtu, &size) == 0 &&
         path_mtu < kMinUnfragmentedPathMtu;
}

}  // namespace

Fragmenter::Fragmenter()
    : data_socket_(open_socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK)),
      error_socket_(socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMPV6)) {
  // Nothing reads `data_socket_`.
  set_socket_option(data_socket_, SOL_SOCKET, SO_RCVBUF, 0);
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ICMP6_PACKET_TOO_BIG, &filter);
  set_socket_option(error_socket_, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
}

bool Fragmenter::update_route(const Ipv6Prefix& prefix, const std::optional<Ipv6Address>& locator) {
  if (!locator) {
    routes_.erase(prefix);
    return false;
  }
  const bool is_fragmented = requires_fragmentation(*locator);
  routes_[prefix] = {*locator, is_fragmented};
  return is_fragmented;
}

bool Fragmenter::send_packet(ByteSpan packet) {
  const auto route = routes_.find(parse_destination_prefix(packet));
  if (route == routes_.end() || !route->second.is_fragmented) return false;
  Bytes payload(kVxlanHeader.size() + packet.size());
  std::ranges::copy(packet, std::ranges::copy(kVxlanHeader, payload.begin()).out);
  // A failed send is a lost packet.
  send_datagram(data_socket_, {.destination = route->second.locator, .payload = payload}, kTunnelPort);
  return true;
}

std::map<Ipv6Prefix, std::optional<Ipv6Address>> Fragmenter::receive_errors() {
  constexpr std::size_t kInnerHeaderOffset = sizeof(icmp6_hdr) + kTunnelOverhead;
  std::array<std::uint8_t, kInnerHeaderOffset + sizeof(ip6_hdr)> buffer{};
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> locators;
  for (int count = 0; count < kMaxErrorsPerDispatch; ++count) {
    const std::optional<Datagram> error = receive_datagram(error_socket_, buffer);
    if (!error) break;
    if (error->payload.size() < buffer.size()) continue;
    // The error only selects the route to check. The kernel validates it and stores its MTU.
    const auto route = routes_.find(parse_destination_prefix(error->payload.subspan(kInnerHeaderOffset)));
    if (route != routes_.end() && !route->second.is_fragmented &&
        requires_fragmentation(route->second.locator)) {
      locators[route->first] = route->second.locator;
    }
  }
  return locators;
}

}  // namespace vento
