#include "gateway/gateway_monitor.hpp"

#include <netinet/icmp6.h>
#include <sodium.h>

#include <algorithm>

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
  if (!addresses.empty() && !echo_socket_.is_open()) {
    echo_socket_ = FileDescriptor(
        check_system_call(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMPV6),
                          "health-check: cannot open an ICMPv6 socket (ventod needs CAP_NET_RAW)"));
    icmp6_filter filter{};
    ICMP6_FILTER_SETBLOCKALL(&filter);
    ICMP6_FILTER_SETPASS(ICMP6_ECHO_REPLY, &filter);
    set_socket_option(echo_socket_, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
    request_.type = ICMP6_ECHO_REQUEST;
    randombytes_buf(request_.nonce.data(), request_.nonce.size());
    event_loop_.set_watch(echo_socket_.get(), POLLIN, [this] { receive_replies(); });
  }
  prefixes_ = {config.announced_prefixes.begin(), config.announced_prefixes.end()};
  is_masquerading_ = config.is_masquerading;
  auto previous_deadlines = std::exchange(reply_deadlines_, {});
  for (const Ipv6Address& address : addresses) reply_deadlines_[address] = previous_deadlines[address];
  probe_at_ = addresses.empty() ? kNever : now;
}

bool GatewayMonitor::poll(Instant now, bool has_firewall) {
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
  for (const Ipv6Prefix& prefix : prefixes_)
    announcements.push_back({prefix, has_firewall ? evaluate_prefix(now, prefix) : "no_firewall"});
  return std::exchange(announcements_, announcements) != announcements;
}

void GatewayMonitor::send_probes() {
  const Ipv6Address source = get_source_();
  if (source == Ipv6Address{}) return;
  ++request_.identifier;
  const ByteSpan payload(reinterpret_cast<const std::uint8_t*>(&request_), sizeof(request_));
  for (const Ipv6Prefix& prefix : prefixes_) {
    const IpRoute* route = uplink_table_.find_route(prefix);
    if (route == nullptr) continue;
    // With a given source address, only this binding keeps the kernel from using another gateway.
    set_socket_option(echo_socket_, SOL_SOCKET, SO_BINDTOIFINDEX, route->interface_index);
    for (const auto& [address, deadline] : reply_deadlines_) {
      if (covers_prefix(prefix, {address, 128}))
        send_datagram(echo_socket_, {route->interface_index, source, address, payload}, 0);
    }
    set_socket_option(echo_socket_, SOL_SOCKET, SO_BINDTOIFINDEX, 0);
  }
}

void GatewayMonitor::receive_replies() {
  for (int count = 0; count < kMaxRepliesPerDispatch; ++count) {
    EchoMessage reply;
    const auto datagram =
        receive_datagram(echo_socket_, {reinterpret_cast<std::uint8_t*>(&reply), sizeof(reply)});
    if (!datagram) return;
    const auto entry = reply_deadlines_.find(datagram->source);
    if (entry != reply_deadlines_.end() && reply.nonce == request_.nonce)
      entry->second = read_clock() + kReplyTimeout;
  }
}

std::string_view GatewayMonitor::evaluate_prefix(Instant now, const Ipv6Prefix& prefix) const {
  const IpRoute* route = uplink_table_.find_route(prefix);
  if (route == nullptr) return "no_route";
  // A reply proves that the upstream routes mesh addresses back.
  std::string_view state =
      !is_masquerading_ || uplink_table_.has_source_address(*route) ? "announced" : "no_address";
  for (const auto& [address, deadline] : reply_deadlines_) {
    if (!covers_prefix(prefix, {address, 128})) continue;
    if (now < deadline) return "announced";
    state = "no_reply";
  }
  return state;
}

}  // namespace vento
