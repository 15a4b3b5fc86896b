#include "tunnel/fragmenter.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip6.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "directory/limits.hpp"
#include "os/clock.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// The inner headers that a relayed error quotes.
constexpr std::size_t kMaxQuoteSize = 256;
constexpr std::uint8_t kStablePrefixLength = 64;
constexpr int kMaxErrorsPerDispatch = 64;
constexpr std::size_t kMaxUnreachableLocatorCount = 1024;
/// A packet of up to this size fits every path after encapsulation.
constexpr std::size_t kMaxUnfragmentedSize = kMinInnerMtu - kTunnelOverhead;
/// Exceeds the number of larger packets that the lookup buffer holds.
constexpr std::size_t kMaxSentPacketCount = 256;
/// Holds an error for each of those packets.
constexpr int kErrorBufferSize = 512 << 10;
constexpr Duration kInheritanceDuration = 30s;

FileDescriptor open_data_socket() {
  FileDescriptor socket = open_socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK);
  // Nothing reads it.
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 0);
  return socket;
}

}  // namespace

Ipv6Prefix parse_destination_prefix(ByteSpan packet) {
  if (packet.size() < sizeof(ip6_hdr) || packet[0] >> 4 != 6) return {{}, 128};
  Ipv6Prefix prefix{{}, kStablePrefixLength};
  std::ranges::copy(packet.subspan(offsetof(ip6_hdr, ip6_dst), kStablePrefixLength / 8),
                    prefix.address.begin());
  return kStableSpace.contains(prefix) ? prefix : Ipv6Prefix{};
}

std::optional<std::uint32_t> query_path_mtu(const Ipv6Address& locator) {
  const FileDescriptor query_socket(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint32_t path_mtu = 0;
  socklen_t size = sizeof(path_mtu);
  const bool has_route = connect_socket(query_socket, make_ipv6_address(locator, kTunnelPort)) == 0 &&
                         getsockopt(query_socket.get(), IPPROTO_IPV6, IPV6_MTU, &path_mtu, &size) == 0;
  return has_route ? std::optional(path_mtu) : std::nullopt;
}

std::uint32_t query_inner_mtu(const Ipv6Address& locator) {
  return query_path_mtu(locator).value_or(kTunnelMtu + kTunnelOverhead) - kTunnelOverhead;
}

Fragmenter::Fragmenter()
    : data_socket_(open_data_socket),
      error_socket_(socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMPV6)) {
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ICMP6_PACKET_TOO_BIG, &filter);
  ICMP6_FILTER_SETPASS(ICMP6_DST_UNREACH, &filter);
  set_socket_option(error_socket_, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
  set_buffer_sizes(error_socket_, kErrorBufferSize);
}

bool Fragmenter::update_route(const Ipv6Prefix& prefix, const std::optional<Ipv6Address>& locator) {
  const Ipv6Prefix destination = prefix.length == 0 ? kGlobalSpace : prefix;
  fragmented_routes_.erase(destination);
  if (!locator) {
    routes_.erase(prefix);
    return false;
  }
  const Instant now = read_clock();
  Route& route = routes_[prefix];
  // The kernel has no path MTU for a new locator, and only this class can repeat the packets that discover
  // it.
  if (std::exchange(route.locator, *locator) != *locator && route.is_fragmented)
    route.inheritance_deadline = now + kInheritanceDuration;
  route.is_fragmented = now < route.inheritance_deadline || query_inner_mtu(*locator) < kMinInnerMtu;
  if (route.is_fragmented) fragmented_routes_[destination] = *locator;
  return route.is_fragmented;
}

bool Fragmenter::send_packet(ByteSpan packet) {
  const auto route = routes_.find(parse_destination_prefix(packet));
  if (route == routes_.end() || !route->second.is_fragmented) return false;
  encapsulate_packet(packet, route->second.locator);
  return true;
}

bool Fragmenter::send_buffered_packet(ByteSpan packet) {
  if (packet.size() <= kMaxUnfragmentedSize || packet.size() > kMinInnerMtu) return false;
  const auto route = routes_.find(parse_destination_prefix(packet));
  if (route == routes_.end() || route->first.length != kStablePrefixLength) return false;
  encapsulate_packet(packet, route->second.locator);
  return true;
}

void Fragmenter::encapsulate_packet(ByteSpan packet, const Ipv6Address& locator) {
  if (packet_observer_) packet_observer_(packet);
  Bytes payload = add_vxlan_header(packet);
  // A failed send is a lost packet.
  data_socket_.send_datagram({.destination = locator, .payload = payload}, kTunnelPort);
  if (packet.size() <= kMaxUnfragmentedSize) return;
  const Instant now = read_clock();
  remove_expired_packets(now);
  if (sent_packets_.size() == kMaxSentPacketCount) sent_packets_.pop_front();
  sent_packets_.push_back({now, std::move(payload)});
}

void Fragmenter::remove_expired_packets(Instant now) {
  while (!sent_packets_.empty() && now - sent_packets_.front().send_time > kLookupTimeout)
    sent_packets_.pop_front();
}

// The kernel has no path MTU at first, and forgets it after 10 min. A sender cannot go below kMinInnerMtu.
void Fragmenter::repeat_packet(ByteSpan quote, const Ipv6Address& locator) {
  remove_expired_packets(read_clock());
  static_assert(kMaxQuoteSize <= kMaxUnfragmentedSize);
  const auto packet = std::ranges::find_if(sent_packets_, [&](const SentPacket& candidate) {
    return std::ranges::equal(quote, ByteSpan(candidate.payload).subspan(kVxlanHeaderSize, quote.size()));
  });
  if (packet == sent_packets_.end()) return;
  data_socket_.send_datagram({.destination = locator, .payload = packet->payload}, kTunnelPort);
  sent_packets_.erase(packet);
}

void Fragmenter::receive_errors(const RouteHandler& reinstall_route, const RouteHandler& report_unreachable) {
  constexpr std::size_t kInnerHeaderOffset = sizeof(icmp6_hdr) + kTunnelOverhead;
  std::array<std::uint8_t, kInnerHeaderOffset + kMaxQuoteSize> buffer{};
  for (int count = 0; count < kMaxErrorsPerDispatch; ++count) {
    const std::optional<Datagram> error = receive_datagram(error_socket_, buffer);
    if (!error) return;
    if (error->payload.size() < kInnerHeaderOffset + sizeof(ip6_hdr)) continue;
    const ByteSpan packet = error->payload.subspan(kInnerHeaderOffset);
    if (error->payload[0] == ICMP6_DST_UNREACH)
      record_unreachable_error(error->payload.subspan(sizeof(icmp6_hdr)));
    const auto route = routes_.find(parse_destination_prefix(packet));
    if (route == routes_.end()) continue;
    const auto [prefix, entry] = *route;
    if (error->payload[0] == ICMP6_DST_UNREACH) {
      report_unreachable(prefix, entry.locator);
      continue;
    }
    // The error only selects the route to check. The kernel validates it and stores its MTU.
    const std::uint32_t inner_mtu = query_inner_mtu(entry.locator);
    if (!entry.is_fragmented && inner_mtu < kMinInnerMtu) reinstall_route(prefix, entry.locator);
    repeat_packet(packet, entry.locator);
    relay_error(packet, std::max(inner_mtu, kMinInnerMtu));
  }
}

// A router limits its errors, so those of one flow can displace all others to the same locator.
void Fragmenter::record_unreachable_error(ByteSpan outer_packet) {
  Ipv6Address locator{};
  std::ranges::copy(outer_packet.subspan(offsetof(ip6_hdr, ip6_dst), locator.size()), locator.begin());
  if (!kLocatorSpace.contains({locator, 128})) return;
  if (unreachable_times_.size() == kMaxUnreachableLocatorCount) unreachable_times_.clear();
  unreachable_times_[locator] = read_clock();
}

bool Fragmenter::has_unreachable_error(const Ipv6Address& locator, Instant start) const {
  const auto entry = unreachable_times_.find(locator);
  return entry != unreachable_times_.end() && entry->second > start;
}

// The kernel would tell the sender only at its next packet, which may follow a long retransmission timeout.
void Fragmenter::relay_error(ByteSpan packet, std::uint32_t inner_mtu) {
  ip6_hdr inner_header{};
  std::memcpy(&inner_header, packet.data(), sizeof(inner_header));
  if (sizeof(inner_header) + ntohs(inner_header.ip6_plen) > inner_mtu)
    send_error(ICMP6_PACKET_TOO_BIG, inner_mtu, packet);
}

void Fragmenter::send_error(std::uint8_t type, std::uint32_t parameter, ByteSpan packet) {
  ip6_hdr inner_header{};
  std::memcpy(&inner_header, packet.data(), sizeof(inner_header));
  if (IN6_IS_ADDR_MULTICAST(&inner_header.ip6_src)) return;
  icmp6_hdr header{.icmp6_type = type};
  header.icmp6_data32[0] = htonl(parameter);
  Bytes error(sizeof(header) + packet.size());
  std::memcpy(error.data(), &header, sizeof(header));
  std::ranges::copy(packet, &error[sizeof(header)]);
  send_datagram(error_socket_,
                {.destination = std::bit_cast<Ipv6Address>(inner_header.ip6_src), .payload = error}, 0);
}

}  // namespace vento
