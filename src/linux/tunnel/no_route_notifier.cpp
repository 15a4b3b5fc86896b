#include "tunnel/no_route_notifier.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <cstring>

#include "directory/user_packet.hpp"
#include "os/clock.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxRoutesPerCheck = 64;
constexpr int kMaxSegmentsPerCheck = 256;
/// A router may limit its errors to one per second for each source.
constexpr Duration kFailureLifetime = 5s;
constexpr std::size_t kMaxFailedPrefixCount = 512;
constexpr std::size_t kMaxSegmentCount = 1024;
/// A sender backs off to this timeout, which limits the load of its retransmissions.
constexpr Duration kMinRetransmissionTimeout = 700ms;

constexpr std::size_t kSegmentQuoteSize = sizeof(ip6_hdr) + kMinTcpHeaderSize;
/// The second word of a stable prefix consists only of hash bits.
constexpr std::size_t kPrefixWordOffset = 4;
constexpr std::size_t kIpv4SegmentIdSize = 16;

}  // namespace

NoRouteNotifier::NoRouteNotifier(Fragmenter& fragmenter, EventLoop& event_loop,
                                 Fragmenter::RouteHandler reinstall_route, Ipv4ErrorSender send_ipv4_error,
                                 RouteTester has_working_route)
    : fragmenter_(fragmenter),
      event_loop_(event_loop),
      reinstall_route_(std::move(reinstall_route)),
      send_ipv4_error_(std::move(send_ipv4_error)),
      has_working_route_(std::move(has_working_route)) {
  // These packets do not pass the tunnel device.
  fragmenter_.set_packet_observer([this](ByteSpan packet) {
    if (failure_times_.contains(parse_destination_prefix(packet)) && read_count_++ < kMaxSegmentsPerCheck)
      handle_segment(read_clock(), packet.first(std::min(packet.size(), kSegmentQuoteSize)));
  });
}

NoRouteNotifier::~NoRouteNotifier() {
  fragmenter_.set_packet_observer({});
  close_socket();
}

bool NoRouteNotifier::is_undeliverable(Instant now, const Ipv6Address& locator) const {
  return fragmenter_.has_unreachable_error(locator, now - kFailureLifetime) || !has_working_route_(locator);
}

void NoRouteNotifier::record_failure(Instant now, const Ipv6Prefix& prefix) {
  last_failure_time_ = now;
  if (failure_times_.size() < kMaxFailedPrefixCount || failure_times_.contains(prefix))
    failure_times_[prefix] = now;
}

void NoRouteNotifier::poll(Instant now, InterfaceIndex tunnel_index, const GatewayRoutes& gateway_routes) {
  if (now < next_check_) return;
  next_check_ = now + kKernelCheckInterval;
  const bool had_failures = !failure_times_.empty();
  const auto check_count = static_cast<int>(fragmenter_.get_routes().size() / kMaxRoutesPerCheck);
  const Duration lifetime = kFailureLifetime + 2 * check_count * kKernelCheckInterval;
  std::erase_if(failure_times_, [&](const auto& entry) { return now >= entry.second + lifetime; });
  find_unrouted_prefixes(now);
  find_unrouted_gateways(now, gateway_routes);
  if (tunnel_index != bound_index_ || now >= last_failure_time_ + kPacketSocketLifetime) close_socket();
  if (tunnel_index == 0 || (!had_failures && failure_times_.empty())) return;
  if (socket_.is_open()) {
    attach_filter();
  } else {
    open_socket(tunnel_index);
  }
  read_count_ = 0;
  if (socket_.is_open()) event_loop_.set_watch(socket_.get(), POLLIN, [this] { receive_segments(); });
}

void NoRouteNotifier::find_unrouted_prefixes(Instant now) {
  const auto& routes = fragmenter_.get_routes();
  auto route = routes.upper_bound(checked_prefix_);
  for (std::size_t count = std::min(routes.size(), kMaxRoutesPerCheck); count > 0; --count, ++route) {
    if (route == routes.end()) route = routes.begin();
    checked_prefix_ = route->first;
    const auto [locator, is_fragmented, inheritance_deadline] = route->second;
    const std::optional<std::uint32_t> path_mtu = query_path_mtu(locator);
    if (is_undeliverable(now, locator) || !path_mtu) record_failure(now, checked_prefix_);
    if (path_mtu && !is_fragmented && *path_mtu < kMinInnerMtu + kTunnelOverhead)
      reinstall_route_(checked_prefix_, locator);
  }
}

void NoRouteNotifier::find_unrouted_gateways(Instant now, const GatewayRoutes& gateway_routes) {
  for (const auto& [prefix, locator] : gateway_routes) {
    if (is_undeliverable(now, locator) || !query_path_mtu(locator)) record_failure(now, prefix);
  }
}

void NoRouteNotifier::open_socket(InterfaceIndex tunnel_index) {
  socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  bound_index_ = tunnel_index;
  attach_filter();
  bind_socket(socket_, sockaddr_ll{.sll_family = AF_PACKET,
                                   .sll_protocol = htons(ETH_P_ALL),
                                   .sll_ifindex = static_cast<int>(tunnel_index)});
}

void NoRouteNotifier::close_socket() {
  event_loop_.remove_watch(socket_.get());
  socket_ = FileDescriptor();
  segment_times_.clear();
}

void NoRouteNotifier::attach_filter() {
  std::vector<sock_filter> program{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kIpv4VersionAndLength, 0, 6),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, failure_times_.contains(kIpv4Space) ? std::uint32_t{kSegmentQuoteSize} : 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(ip6_hdr, ip6_nxt)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(ip6_hdr, ip6_dst)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kStableSpace.address[0], 1, 0),
      BPF_STMT(BPF_RET | BPF_K, failure_times_.contains({}) ? std::uint32_t{kSegmentQuoteSize} : 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(ip6_hdr, ip6_dst) + kPrefixWordOffset)};
  for (const auto& [prefix, time] : failure_times_) {
    if (!kStableSpace.contains(prefix)) continue;
    std::uint32_t word = 0;
    std::memcpy(&word, &prefix.address[kPrefixWordOffset], sizeof(word));
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(word), 0, 1));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, kSegmentQuoteSize));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{static_cast<std::uint16_t>(program.size()), program.data()});
}

void NoRouteNotifier::receive_segments() {
  std::array<std::uint8_t, kSegmentQuoteSize> buffer{};
  for (; read_count_ < kMaxSegmentsPerCheck; ++read_count_) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    handle_segment(read_clock(), ByteSpan(buffer).first(size));
  }
  event_loop_.remove_watch(socket_.get());
}

void NoRouteNotifier::handle_segment(Instant now, ByteSpan packet) {
  if (!is_tcp_data_segment(packet)) return;
  const bool is_ipv4 = packet[0] == kIpv4VersionAndLength;
  SegmentId id{};
  std::ranges::copy(is_ipv4 ? packet.subspan(offsetof(iphdr, saddr), kIpv4SegmentIdSize)
                            : packet.subspan(offsetof(ip6_hdr, ip6_src), id.size()),
                    id.begin());
  if (segment_times_.size() == kMaxSegmentCount) segment_times_.clear();
  const Instant previous_time = std::exchange(segment_times_.try_emplace(id, now).first->second, now);
  if (now < previous_time + kMinRetransmissionTimeout) return;
  if (is_ipv4) {
    send_ipv4_error_(packet);
  } else {
    fragmenter_.send_error(ICMP6_DST_UNREACH, 0, packet);
  }
}

}  // namespace vento
