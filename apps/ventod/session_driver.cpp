#include "session_driver.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "os/clock.hpp"
#include "os/link_socket.hpp"

namespace vento {
namespace {

constexpr int kMaxMessagesPerDispatch = 64;
constexpr int kSessionBufferSize = 1 << 20;
/// Expired leases are removed, and the need for fragmentation is checked, at this interval.
constexpr Duration kMaintenanceInterval = 30s;
/// Just below the metric of the hop-by-hop default route, and far above those of the node's own uplinks.
constexpr std::uint32_t kTunnelDefaultMetric = 1'999'999'999;
constexpr std::uint32_t kLeaseMetric = 512;
/// No rule refers to this table. It names the gateways for the next daemon, with the IP version as the
/// metric.
constexpr std::uint32_t kSessionTable = 120;

std::uint32_t get_ip_version(bool is_ipv4) { return is_ipv4 ? 4 : 6; }
Ipv6Prefix get_default_prefix(bool is_ipv4) { return is_ipv4 ? kIpv4Space : kDefaultPrefix; }

/// The kernel ignores a discovered path MTU when it forwards IPv4, so each message of a session puts the
/// present one into the route.
std::uint32_t query_ipv4_mtu(const Ipv6Address& locator) {
  return std::min(query_inner_mtu(locator), kTunnelMtu);
}

std::uint64_t draw_nonce() {
  std::uint64_t nonce = 0;
  randombytes_buf(&nonce, sizeof(nonce));
  return nonce;
}

}  // namespace

SessionDriver::SessionDriver(Node& node, const Config& config, const NodeKey& node_key,
                             TunnelDriver& tunnel_driver, GatewayRouteTable& route_table,
                             EventLoop& event_loop, Logger& logger)
    : node_(node),
      config_(config),
      tunnel_driver_(tunnel_driver),
      route_table_(route_table),
      logger_(logger),
      socket_(open_socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK)),
      clients_{Client{false, {false, draw_nonce()}}, Client{true, {true, draw_nonce()}}},
      lease_table_(node_key) {
  set_socket_option(socket_, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  set_control_priority(socket_);
  set_buffer_sizes(socket_, kSessionBufferSize);
  check_system_call(bind_socket(socket_, make_ipv6_address({}, kSessionPort)),
                    "cannot bind UDP port " + std::to_string(kSessionPort));
  event_loop.set_watch(socket_.get(), POLLIN, [this] { receive_messages(); });
}

void SessionDriver::adopt_routes(Instant now, const std::vector<IpRoute>& routes) {
  for (const IpRoute& route : routes) {
    if (kIpv4LeaseSpace.contains(route.prefix) && route.metric == kLeaseMetric)
      inherited_routes_.push_back(route);
    for (Client& client : clients_) {
      if (route.prefix == get_default_prefix(client.is_ipv4) && route.metric == kTunnelDefaultMetric) {
        client.session.locator = route.locator;
        client.session.mtu = route.mtu;
      }
      const std::optional<StableId> id = parse_stable_id(route.prefix.address);
      if (!id || route.table != kSessionTable || route.metric != get_ip_version(client.is_ipv4)) continue;
      client.session.gateway_id = *id;
      client.selector.adopt_gateway(now, *id);
      has_seen_gateway_ = true;
    }
  }
  inherited_expiry_ = now + kIpv4LeaseLifetime;
}

void SessionDriver::receive_messages() {
  std::array<std::uint8_t, 256> buffer{};
  for (int count = 0; count < kMaxMessagesPerDispatch; ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_, buffer);
    if (!datagram) return;
    const std::optional<StableId> id = parse_stable_id(datagram->source);
    const auto message = decode_message<SessionMessage>(datagram->payload);
    // A LAN host does not speak for its router.
    if (!id || datagram->source != get_stable_address(*id) || !message || !tunnel_driver_.is_active())
      continue;
    const Instant now = read_clock();
    if (message->kind == SessionMessageKind::kRequest) {
      answer_request(now, *id, *message);
    } else if (!message->is_ipv4 || message->kind == SessionMessageKind::kRefusal ||
               kIpv4LeaseSpace.contains(make_ipv4_host_prefix(message->ipv4_address))) {
      Client& client = clients_.at(message->is_ipv4 ? 1 : 0);
      if (client.selector.handle_reply(now, *id, *message)) next_poll_ = now;
      update_session(now, client, true);
    }
  }
}

void SessionDriver::answer_request(Instant now, StableId client_id, SessionMessage message) {
  const Availability availability = availability_.at(message.is_ipv4 ? 1 : 0);
  if (availability == Availability::kUnknown) return;
  bool is_accepted = availability == Availability::kAvailable;
  if (is_accepted && message.is_ipv4) {
    // The route leads only to a locator that the client has signed. Until then, the client repeats.
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, client_id);
    if (resolution.state != Resolution::State::kResolved) return;
    Ipv4Lease* lease = lease_table_.renew_lease(now, client_id);
    is_accepted = lease != nullptr;
    if (is_accepted) {
      install_lease(*lease, resolution.locator);
      message.ipv4_address = lease->address;
    }
  }
  message.kind = is_accepted ? SessionMessageKind::kAcceptance : SessionMessageKind::kRefusal;
  send_message(client_id, message);
}

void SessionDriver::send_message(StableId id, const SessionMessage& message) {
  // A failed send is a lost packet.
  send_datagram(socket_,
                {.source = get_stable_address(tunnel_driver_.get_directory().get_id()),
                 .destination = get_stable_address(id),
                 .payload = encode_message(message)},
                kSessionPort);
}

IpRoute SessionDriver::make_lease_route(const Ipv4Lease& lease) const {
  return {.prefix = make_ipv4_host_prefix(lease.address),
          .metric = kLeaseMetric,
          .interface_index = tunnel_driver_.get_table().get_tunnel_index(),
          .locator = lease.locator,
          .mtu = lease.mtu};
}

void SessionDriver::install_lease(Ipv4Lease& lease, const Ipv6Address& locator) {
  lease.locator = locator;
  lease.mtu = query_ipv4_mtu(locator);
  try {
    route_table_.replace_route(make_lease_route(lease));
  } catch (const std::system_error& error) {
    // The table is now stale, so its next update repeats the change.
    logger_.log_warning(error.what());
  }
}

void SessionDriver::apply_moves(const std::vector<StableId>& moved_ids) {
  if (moved_ids.empty() || !tunnel_driver_.is_active()) return;
  const Instant now = read_clock();
  for (const StableId id : moved_ids) {
    Ipv4Lease* lease = lease_table_.find_lease(id);
    if (lease == nullptr) continue;
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, id);
    if (resolution.state != Resolution::State::kResolved) continue;
    install_lease(*lease, resolution.locator);
  }
  for (Client& client : clients_) update_session(now, client);
}

void SessionDriver::poll(Instant now, EdgeFirewall* firewall) {
  has_changed_ |= tunnel_driver_.take_default_route_error();
  if (now >= next_maintenance_) {
    next_maintenance_ = now + kMaintenanceInterval;
    has_changed_ |= lease_table_.remove_expired_leases(now) || clients_[0].selector.is_confirmed();
    if (now >= inherited_expiry_) has_changed_ |= !std::exchange(inherited_routes_, {}).empty();
  }
  if (now < next_poll_) return;
  next_poll_ = now + kSelectorPollInterval;
  for (Client& client : clients_) poll_client(now, client, firewall);
}

void SessionDriver::poll_client(Instant now, Client& client, EdgeFirewall* firewall) {
  const GatewayPolicy& policy = config_.gateway_policy;
  const bool is_enabled = tunnel_driver_.is_active() && policy.accepts_prefix(kDefaultPrefix) &&
                          (!client.is_ipv4 || (!config_.lan_interface.empty() && firewall != nullptr));
  if (!is_enabled || !policy.accepts_gateway(client.selector.get_gateway())) client.selector.forget_gateway();
  if (is_enabled) {
    GatewayView view = node_.find_gateways(client.is_ipv4);
    std::erase_if(view.candidates, [&](GatewayId id) { return !policy.accepts_gateway(id); });
    // The routes to other gateways may hide a listed one.
    for (const GatewayId id : policy.gateway_ids) {
      if (std::ranges::count(view.candidates, id) == 0 && id != tunnel_driver_.get_directory().get_id())
        view.candidates.push_back(id);
    }
    has_seen_gateway_ |= !view.candidates.empty();
    const TrafficCounts counts = has_seen_gateway_ && firewall != nullptr
                                     ? firewall->read_traffic_counts(client.is_ipv4)
                                     : TrafficCounts{};
    const TrafficCounts previous = std::exchange(client.traffic_counts, counts);
    // A replacement of the table resets the counters.
    const GatewaySelector::Input input{
        .candidates = std::move(view.candidates),
        .routed_gateway = view.routed_gateway,
        .has_sent = counts.sent != previous.sent && counts.sent != 0,
        .has_received = counts.received != previous.received && counts.received != 0,
        .is_required = client.is_ipv4 || !policy.gateway_ids.empty()};
    // Without the counters, a client could not notice a failure, and keeps the hop-by-hop route.
    if (firewall == nullptr) client.selector.forget_gateway();
    for (const GatewayId id : client.selector.poll(now, input))
      send_message(id, client.selector.make_request(now));
  }
  update_session(now, client);
}

void SessionDriver::update_session(Instant now, Client& client, bool has_reply) {
  Session session;
  if (client.selector.is_confirmed()) {
    session = {client.selector.get_gateway(), {}, client.selector.get_ipv4_address()};
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, session.gateway_id);
    if (session.gateway_id == client.session.gateway_id) session.locator = client.session.locator;
    if (resolution.state == Resolution::State::kResolved) session.locator = resolution.locator;
    const bool is_mtu_current = !has_reply && session.locator == client.session.locator;
    if (client.is_ipv4) session.mtu = is_mtu_current ? client.session.mtu : query_ipv4_mtu(session.locator);
  }
  if (session.gateway_id != client.session.gateway_id) {
    logger_.log_event(
        {"gateway_selected",
         fmt::format(
             "IPv{} {}", get_ip_version(client.is_ipv4),
             session.gateway_id == 0 ? "none" : format_address(get_stable_address(session.gateway_id)))});
  }
  has_changed_ |= std::exchange(client.session, session) != session;
}

std::vector<IpRoute> SessionDriver::list_routes(const Ipv6Prefix& default_source) {
  std::vector<IpRoute> routes;
  if (!tunnel_driver_.is_active()) return routes;
  const TunnelTable& table = tunnel_driver_.get_table();
  for (const Client& client : clients_) {
    const auto& [gateway_id, locator, ipv4_address, mtu] = client.session;
    const bool has_route = gateway_id != 0 && locator != Ipv6Address{};
    const bool is_fragmented =
        !client.is_ipv4 && tunnel_driver_.get_fragmenter().update_route(
                               kDefaultPrefix, has_route ? std::optional(locator) : std::nullopt);
    if (!has_route) continue;
    routes.push_back({.prefix = get_default_prefix(client.is_ipv4),
                      .source = client.is_ipv4 ? Ipv6Prefix{} : default_source,
                      .metric = kTunnelDefaultMetric,
                      .interface_index = is_fragmented ? table.get_lookup_index() : table.get_tunnel_index(),
                      .locator = locator,
                      .mtu = mtu});
    routes.push_back({.prefix = get_stable_prefix(gateway_id),
                      .table = kSessionTable,
                      .metric = get_ip_version(client.is_ipv4),
                      .interface_index = kLoopbackIndex,
                      .type = RTN_UNREACHABLE});
  }
  for (const auto& [id, lease] : lease_table_.get_leases()) routes.push_back(make_lease_route(lease));
  for (IpRoute route : inherited_routes_) {
    route.interface_index = table.get_tunnel_index();
    routes.push_back(route);
  }
  return routes;
}

Instant SessionDriver::get_next_deadline() const {
  if (has_changed_) return {};
  // An idle client notices its first packets at the daemon's next wakeup.
  return clients_[0].selector.is_idle() && clients_[1].selector.is_idle() ? kNever : next_poll_;
}

}  // namespace vento
