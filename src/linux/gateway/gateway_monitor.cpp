#include "gateway/gateway_monitor.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sodium.h>

#include <algorithm>
#include <bit>

#include "gateway/internet_checksum.hpp"
#include "os/clock.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

/// Five consecutive probes must be lost. Detection takes 1.5 s, which leaves 0.5 s for the clients' failover.
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kReplyTimeout = 1450ms;
constexpr int kMaxRepliesPerDispatch = 64;

}  // namespace

void GatewayMonitor::set_targets(Instant now, const Config& config) {
  const std::vector<Ipv6Address>& addresses = config.health_check_addresses;
  const auto ipv4_count = std::ranges::count_if(addresses, [](const Ipv6Address& address) {
    return is_ipv4_prefix({address, 128});
  });
  if (ipv4_count != 0 && !ipv4_echo_socket_.is_open()) {
    ipv4_echo_socket_ = FileDescriptor(
        check_system_call(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP),
                          "health-check: cannot open an ICMP socket (ventod needs CAP_NET_RAW)"));
    event_loop_.set_watch(ipv4_echo_socket_.get(), POLLIN, [this] { receive_ipv4_replies(); });
  }
  if (ipv4_count != std::ssize(addresses) && !echo_socket_.is_open()) {
    echo_socket_ = FileDescriptor(
        check_system_call(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMPV6),
                          "health-check: cannot open an ICMPv6 socket (ventod needs CAP_NET_RAW)"));
    icmp6_filter filter{};
    ICMP6_FILTER_SETBLOCKALL(&filter);
    ICMP6_FILTER_SETPASS(ICMP6_ECHO_REPLY, &filter);
    set_socket_option(echo_socket_, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
    event_loop_.set_watch(echo_socket_.get(), POLLIN, [this] { receive_replies(); });
  }
  if (start_end_ == kNever) {
    request_.type = ICMP6_ECHO_REQUEST;
    randombytes_buf(request_.nonce.data(), request_.nonce.size());
  }
  start_end_ = now + kReplyTimeout;
  prefixes_ = {config.announced_prefixes.begin(), config.announced_prefixes.end()};
  is_masquerading_ = config.is_masquerading;
  auto previous_deadlines = std::exchange(reply_deadlines_, {});
  for (const Ipv6Address& address : addresses) reply_deadlines_[address] = previous_deadlines[address];
  probe_at_ = addresses.empty() ? kNever : now;
}

bool GatewayMonitor::poll(Instant now, const HostState& host) {
  if (now >= probe_at_) {
    // The time for which this process did not run says nothing about the uplink.
    for (auto& [address, deadline] : reply_deadlines_) {
      if (deadline > probe_at_) deadline += now - probe_at_;
    }
    probe_at_ = now + kCheckInterval;
    send_probes();
  }
  std::vector<Announcement> announcements;
  announcements.reserve(prefixes_.size());
  for (const Ipv6Prefix& prefix : prefixes_) {
    announcements.push_back({prefix, host.has_firewall ? evaluate_prefix(now, prefix) : "no_firewall"});
    if (prefix == kIpv4Space && !host.has_tunnel) announcements.back().state = "no_tunnel";
    const bool is_blocked =
        (prefix == kDefaultPrefix && host.blocks_ipv6) || (prefix == kIpv4Space && host.blocks_ipv4);
    if (is_blocked && announcements.back().is_announced()) announcements.back().state = "no_forwarding";
  }
  return std::exchange(announcements_, announcements) != announcements;
}

void GatewayMonitor::send_probes() {
  const Ipv6Address source = get_source_();
  ++request_.identifier;
  const ByteSpan payload(reinterpret_cast<const std::uint8_t*>(&request_), sizeof(request_));
  for (const Ipv6Prefix& prefix : prefixes_) {
    const IpRoute* route = uplink_table_.find_route(prefix);
    if (route == nullptr) continue;
    const FileDescriptor& socket = prefix == kIpv4Space ? ipv4_echo_socket_ : echo_socket_;
    if (!socket.is_open()) continue;
    // With a given source address, only this binding keeps the kernel from using another gateway.
    set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, route->interface_index);
    for (const auto& [address, deadline] : reply_deadlines_) {
      if (!covers_prefix(prefix, {address, 128})) continue;
      if (prefix == kIpv4Space) {
        send_ipv4_probe(address);
      } else if (source != Ipv6Address{}) {
        send_datagram(socket, {route->interface_index, source, address, payload}, 0);
      }
    }
    set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, 0);
  }
}

void GatewayMonitor::receive_replies() {
  for (int count = 0; count < kMaxRepliesPerDispatch; ++count) {
    EchoMessage reply;
    const auto datagram =
        receive_datagram(echo_socket_, {reinterpret_cast<std::uint8_t*>(&reply), sizeof(reply)});
    if (!datagram) return;
    record_reply(datagram->source, reply);
  }
}

void GatewayMonitor::send_ipv4_probe(const Ipv6Address& address) {
  EchoMessage request = request_;
  request.type = ICMP_ECHO;
  request.checksum = compute_internet_checksum(request);
  sockaddr_in peer{.sin_family = AF_INET};
  std::memcpy(&peer.sin_addr, &address.at(kIpv4Space.length / 8), sizeof(peer.sin_addr));
  sendto(ipv4_echo_socket_.get(), &request, sizeof(request), 0, reinterpret_cast<const sockaddr*>(&peer),
         sizeof(peer));
}

void GatewayMonitor::receive_ipv4_replies() {
  for (int count = 0; count < kMaxRepliesPerDispatch; ++count) {
    // The requests have no IP options, so neither have the replies.
    struct {
      iphdr header;
      EchoMessage reply;
    } packet{};
    if (recv(ipv4_echo_socket_.get(), &packet, sizeof(packet), 0) < 0) return;
    if (packet.reply.type != ICMP_ECHOREPLY) continue;
    record_reply(
        make_ipv4_prefix(std::bit_cast<std::array<std::uint8_t, 4>>(packet.header.saddr), 32).address,
        packet.reply);
  }
}

void GatewayMonitor::record_reply(const Ipv6Address& source, const EchoMessage& reply) {
  const auto entry = reply_deadlines_.find(source);
  if (entry != reply_deadlines_.end() && reply.nonce == request_.nonce)
    entry->second = read_clock() + kReplyTimeout;
}

std::string_view GatewayMonitor::evaluate_prefix(Instant now, const Ipv6Prefix& prefix) const {
  const IpRoute* route = uplink_table_.find_route(prefix);
  if (route == nullptr) return "no_route";
  // A reply proves that the upstream routes mesh addresses back.
  std::string_view state =
      (!is_masquerading_ && prefix != kIpv4Space) || uplink_table_.has_source_address(*route) ? "announced"
                                                                                              : "no_address";
  // Without addresses of its own, IPv4 follows the IPv6 check of the same uplink.
  const IpRoute* ipv6_route = uplink_table_.find_route(kDefaultPrefix);
  const bool follows_ipv6 = prefix == kIpv4Space && state == "announced" &&
                            prefixes_.contains(kDefaultPrefix) && ipv6_route != nullptr &&
                            ipv6_route->interface_index == route->interface_index &&
                            std::ranges::none_of(reply_deadlines_, [](const auto& entry) {
                              return is_ipv4_prefix({entry.first, 128});
                            });
  for (const auto& [address, deadline] : reply_deadlines_) {
    if (!covers_prefix(follows_ipv6 ? kDefaultPrefix : prefix, {address, 128})) continue;
    if (now < deadline) return "announced";
    state = "no_reply";
  }
  return state;
}

}  // namespace vento
