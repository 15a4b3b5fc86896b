#include "gateway/gateway_monitor.hpp"

#include <netinet/icmp6.h>
#include <sodium.h>

#include <algorithm>

#include "os/clock.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

/// Five consecutive probes must be lost. Detection takes 3 s, which leaves 2 s for the withdrawal to spread.
constexpr Duration kCheckInterval = 500ms;
constexpr Duration kReplyTimeout = 2900ms;
constexpr int kMaxRepliesPerDispatch = 64;

}  // namespace

void GatewayMonitor::set_targets(Instant now, const std::vector<Ipv6Prefix>& prefixes,
                                 const std::vector<Ipv6Address>& addresses) {
  if (!prefixes.empty() && !rtnetlink_) rtnetlink_.emplace();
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
  uplinks_.clear();
  for (const Ipv6Prefix& prefix : prefixes) uplinks_[prefix] = std::nullopt;
  auto previous_deadlines = std::exchange(reply_deadlines_, {});
  for (const Ipv6Address& address : addresses) reply_deadlines_[address] = previous_deadlines[address];
  check_at_ = prefixes.empty() ? kNever : now;
}

bool GatewayMonitor::poll(Instant now) {
  if (now >= check_at_) {
    check_at_ = now + kCheckInterval;
    update_uplinks();
    send_probes();
  }
  std::vector<Announcement> announcements;
  announcements.reserve(uplinks_.size());
  for (const auto& [prefix, uplink] : uplinks_)
    announcements.push_back({prefix, evaluate_prefix(now, prefix)});
  return std::exchange(announcements_, announcements) != announcements;
}

void GatewayMonitor::update_uplinks() {
  const auto routes = rtnetlink_ ? rtnetlink_->dump_entries<RouteEntry>() : std::nullopt;
  if (!routes) return;
  const auto get_rank = [](const RouteEntry& route) { return std::pair(-route.prefix.length, route.metric); };
  for (auto& [prefix, uplink] : uplinks_) {
    const RouteEntry* best = nullptr;
    for (const RouteEntry& route : *routes) {
      if (route.table != RT_TABLE_MAIN || route.protocol == kRouteProtocol || route.type != RTN_UNICAST)
        continue;
      if (route.has_carrier && route.prefix.contains(prefix) &&
          (best == nullptr || get_rank(route) < get_rank(*best))) {
        best = &route;
      }
    }
    uplink = best == nullptr ? std::nullopt : std::optional(best->interface_index);
  }
}

void GatewayMonitor::send_probes() {
  const ByteSpan payload(reinterpret_cast<const std::uint8_t*>(&request_), sizeof(request_));
  for (const auto& [prefix, uplink] : uplinks_) {
    for (const auto& [address, deadline] : reply_deadlines_) {
      if (uplink && prefix.contains({address, 128}))
        send_datagram(echo_socket_, {*uplink, {}, address, payload}, 0);
    }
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
  if (!uplinks_.at(prefix)) return "no_route";
  std::string_view state = "announced";
  for (const auto& [address, deadline] : reply_deadlines_) {
    if (!prefix.contains({address, 128})) continue;
    if (now < deadline) return "announced";
    state = "no_reply";
  }
  return state;
}

}  // namespace vento
