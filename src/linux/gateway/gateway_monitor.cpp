#include "gateway/gateway_monitor.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sodium.h>

#include <algorithm>
#include <bit>

#include "gateway/icmp_socket.hpp"
#include "gateway/internet_checksum.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "os/clock.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

/// Five consecutive probes must be lost. Detection takes 1.5 s, which leaves 0.5 s for the clients' failover.
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kReplyTimeout = 1450ms;
/// Shorter than kReplyTimeout, so that a failure that stops the acknowledgments too is found no later.
constexpr Duration kAcknowledgmentTimeout = 700ms;
/// The limit for an upstream that delivers to some hosts, but not to those of the health check.
constexpr Duration kMaxReplyTimeout = 5s;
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
  if (request_.type == 0) {
    request_.type = ICMP6_ECHO_REQUEST;
    randombytes_buf(request_.nonce.data(), request_.nonce.size());
  }
  start_end_ = kNever;
  for (const Announcement& announcement : announcements_) {
    if (announcement.is_announced()) adopted_prefixes_.insert(announcement.prefix);
  }
  prefixes_ = {config.announced_prefixes.begin(), config.announced_prefixes.end()};
  is_masquerading_ = config.is_masquerading;
  const std::vector<Target> previous_targets = std::exchange(targets_, {});
  for (const Ipv6Address& address : std::set(addresses.begin(), addresses.end())) {
    // In descending order, the first match is the longest.
    const auto prefix = std::find_if(prefixes_.rbegin(), prefixes_.rend(), [&](const Ipv6Prefix& candidate) {
      return covers_prefix(candidate, {address, 128});
    });
    const auto previous = std::ranges::find(previous_targets, address, &Target::address);
    if (prefix == prefixes_.rend()) continue;
    targets_.push_back(previous == previous_targets.end() ? Target{address} : *previous);
    targets_.back().prefix = *prefix;
  }
  probe_at_ = addresses.empty() ? kNever : now;
}

bool GatewayMonitor::poll(Instant now, const HostState& host) {
  if (now >= probe_at_) {
    // The time for which this process did not run says nothing about the uplink.
    const auto extend_deadline = [&](Instant& deadline) {
      if (deadline > probe_at_ && deadline != kNever) deadline += now - probe_at_;
    };
    for (Target& target : targets_) extend_deadline(target.reply_deadline);
    extend_deadline(start_end_);
    probe_at_ = now + kCheckInterval;
    send_probes(host.tunnel_index);
    if (host.has_firewall && host.firewall != nullptr) poll_acknowledgments(now, *host.firewall);
  }
  if (start_end_ == kNever) start_end_ = now + kReplyTimeout;
  if (!is_starting(now)) adopted_prefixes_.clear();
  std::vector<Announcement> announcements;
  announcements.reserve(prefixes_.size());
  for (const Ipv6Prefix& prefix : prefixes_) {
    Announcement announcement{prefix, host.has_firewall ? evaluate_prefix(now, prefix) : "no_firewall"};
    if (prefix == kIpv4Space && !host.has_tunnel) announcement.state = "no_tunnel";
    const bool is_blocked =
        (prefix == kDefaultPrefix && host.blocks_ipv6) || (prefix == kIpv4Space && host.blocks_ipv4);
    if (is_blocked && announcement.is_announced()) announcement.state = "no_forwarding";
    if (announcement.lacks_probe_result() && adopted_prefixes_.contains(prefix))
      announcement.state = "announced";
    announcements.push_back(announcement);
  }
  return std::exchange(announcements_, announcements) != announcements;
}

void GatewayMonitor::poll_acknowledgments(Instant now, EdgeFirewall& firewall) {
  for (Target& target : targets_) {
    if (now >= target.reply_deadline) continue;
    const std::uint64_t count = firewall.read_acknowledgment_count(target.prefix);
    if (std::exchange(target.acknowledgment_count, count) == count || count == 0) continue;
    // If its own replies are missing too, a queue also explains those of other prefixes on the same uplink.
    const bool is_overdue = now > target.max_deadline - kMaxReplyTimeout + 2 * kCheckInterval;
    const IpRoute* route = uplink_table_.find_route(target.prefix);
    for (Target& other : targets_) {
      const IpRoute* other_route = uplink_table_.find_route(other.prefix);
      const bool shares_queue = is_overdue && route != nullptr && other_route != nullptr &&
                                route->interface_index == other_route->interface_index;
      if ((&other != &target && !shares_queue) || now >= other.reply_deadline) continue;
      other.reply_deadline =
          std::max(other.reply_deadline, std::min(now + kAcknowledgmentTimeout, other.max_deadline));
    }
  }
}

std::optional<InterfaceIndex> GatewayMonitor::find_policy_uplink(const RouteQuery& client_packet) {
  std::vector<IpRoute> routes = uplink_table_.list_default_routes();
  std::erase_if(routes, [](const IpRoute& route) { return route.table == RT_TABLE_MAIN; });
  if (routes.empty()) return std::nullopt;
  const std::optional<IpRoute> selected = query_route(client_, client_packet);
  const auto is_selected = [&](const IpRoute& route) {
    return selected && route.prefix == selected->prefix &&
           route.interface_index == selected->interface_index && route.next_hop == selected->next_hop;
  };
  const auto route = std::ranges::find_if(routes, is_selected);
  if (route == routes.end()) return std::nullopt;
  // A rule may apply only to forwarded packets. Without a route, a bound IPv4 socket sends on the link.
  const bool is_ipv4 = is_ipv4_prefix(route->prefix);
  const std::optional<IpRoute> own_route =
      query_route(client_, {.destination = client_packet.destination,
                            .source = is_ipv4 ? Ipv6Address{} : client_packet.source,
                            .output_index = route->interface_index});
  const bool is_usable = own_route ? own_route->interface_index == route->interface_index
                                   : is_ipv4 && route->next_hop == Ipv6Address{};
  return is_usable ? std::optional(route->interface_index) : std::nullopt;
}

void GatewayMonitor::send_probes(InterfaceIndex tunnel_index) {
  const Ipv6Address source = get_source_();
  ++request_.identifier;
  const ByteSpan payload(reinterpret_cast<const std::uint8_t*>(&request_), sizeof(request_));
  for (const Target& target : targets_) {
    const IpRoute* route = uplink_table_.find_route(target.prefix);
    if (route == nullptr) continue;
    const FileDescriptor& socket = target.prefix == kIpv4Space ? ipv4_echo_socket_ : echo_socket_;
    const Ipv6Address client_source = target.prefix == kIpv4Space ? kIpv4LeaseSpace.address : source;
    const InterfaceIndex index =
        find_policy_uplink({target.address, client_source, tunnel_index}).value_or(route->interface_index);
    // With a given source address, only this binding keeps the kernel from using another gateway.
    set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, index);
    if (target.prefix == kIpv4Space) {
      send_ipv4_probe(target.address);
    } else if (source != Ipv6Address{}) {
      send_datagram(socket, {index, source, target.address, payload}, 0);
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
  send_ipv4_message(ipv4_echo_socket_, address,
                    {reinterpret_cast<const std::uint8_t*>(&request), sizeof(request)});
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
  const auto target = std::ranges::find(targets_, source, &Target::address);
  if (target == targets_.end() || reply.nonce != request_.nonce) return;
  const Instant now = read_clock();
  target->reply_deadline = now + kReplyTimeout;
  target->max_deadline = now + kMaxReplyTimeout;
}

std::optional<bool> GatewayMonitor::evaluate_replies(Instant now, const Ipv6Prefix& prefix) const {
  const IpRoute* route = uplink_table_.find_selected_route(prefix);
  std::optional<bool> own_result;
  std::optional<bool> inner_result;
  for (const Target& target : targets_) {
    if (!covers_prefix(prefix, target.prefix)) continue;
    const bool has_reply = now < target.reply_deadline;
    if (target.prefix == prefix) {
      own_result = own_result == true || has_reply;
    } else if (const IpRoute* inner_route = uplink_table_.find_selected_route(target.prefix);
               route != nullptr && inner_route != nullptr &&
               route->interface_index == inner_route->interface_index &&
               route->next_hop == inner_route->next_hop) {
      inner_result = inner_result == true || has_reply;
    }
  }
  return own_result ? own_result : inner_result;
}

std::string_view GatewayMonitor::evaluate_prefix(Instant now, const Ipv6Prefix& prefix) const {
  const IpRoute* route = uplink_table_.find_route(prefix);
  if (route == nullptr) return "no_route";
  // A reply proves that the upstream routes mesh addresses back.
  if (const std::optional<bool> has_reply = evaluate_replies(now, prefix))
    return *has_reply ? "announced" : "no_reply";
  if ((is_masquerading_ || prefix == kIpv4Space) && !uplink_table_.has_source_address(*route))
    return "no_address";
  return prefix == kIpv4Space && follows_ipv6_check() && evaluate_replies(now, kDefaultPrefix) == false
             ? "no_reply"
             : "announced";
}

// A home router withdraws its IPv6 default route when its upstream fails.
bool GatewayMonitor::follows_ipv6_check() const {
  const IpRoute* route = uplink_table_.find_route(kIpv4Space);
  const IpRoute* ipv6_route = uplink_table_.find_selected_route(kDefaultPrefix);
  return route != nullptr && prefixes_.contains(kDefaultPrefix) &&
         std::ranges::count(targets_, kIpv4Space, &Target::prefix) == 0 &&
         (ipv6_route == nullptr || ipv6_route->interface_index == route->interface_index);
}

std::vector<Ipv6Address> GatewayMonitor::list_answering_targets(Instant now, bool is_ipv4) const {
  const Ipv6Prefix prefix = is_ipv4 && !follows_ipv6_check() ? kIpv4Space : kDefaultPrefix;
  std::vector<Ipv6Address> addresses;
  for (const Target& target : targets_) {
    if (target.prefix == prefix && now < target.reply_deadline) addresses.push_back(target.address);
  }
  return addresses;
}

}  // namespace vento
