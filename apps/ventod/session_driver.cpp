#include "session_driver.hpp"

#include <fmt/format.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <netinet/ip_icmp.h>
#include <sodium.h>

#include <boost/container_hash/hash.hpp>

#include "gateway/carrier_address.hpp"
#include "gateway/edge_filter.hpp"
#include "gateway/internet_checksum.hpp"
#include "gateway/ipv4_settings.hpp"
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
/// No rule refers to this table. It names the gateways for the next daemon.
constexpr std::uint32_t kSessionTable = 120;
/// The lease routes of a previous daemon stay this long. Its clients renew when they see the new epoch.
constexpr Duration kInheritedLeaseLifetime = 180s;
/// For this long, a client tests which addresses answer through a new gateway.
constexpr Duration kEchoVerificationTime = 3s;
/// A hop-by-hop default route that is absent for this long is not just converging.
constexpr Duration kDefaultRouteTimeout = 5s;

/// The withdrawal of an offer crosses the mesh, and makes every client renew, within this time.
constexpr Duration kDrainNoticeTime = 10s;

std::uint32_t get_ip_version(bool is_ipv4) { return is_ipv4 ? 4 : 6; }
Ipv6Prefix get_default_prefix(bool is_ipv4) { return is_ipv4 ? kIpv4Space : kDefaultPrefix; }

/// Returns the metric of a route in kSessionTable.
std::uint32_t get_session_metric(bool is_ipv4, std::uint32_t slot, bool is_former) {
  return get_ip_version(is_ipv4) + 10 * slot + (is_former ? 100 : 0);
}

/// Returns the route that records slot 1 while there is no session.
IpRoute make_slot_record(bool is_ipv4) {
  return {.prefix = kStableSpace,
          .table = kSessionTable,
          .metric = get_ip_version(is_ipv4) + 200,
          .interface_index = kLoopbackIndex,
          .type = RTN_UNREACHABLE};
}

/// Returns the route that records the present lease. Unlike the tunnel's address, it changes in the same
/// system call as the record of its gateway.
IpRoute make_lease_record(std::uint32_t address) {
  return {.prefix = make_ipv4_host_prefix(address),
          .table = kSessionTable,
          .interface_index = kLoopbackIndex,
          .type = RTN_LOCAL};
}

/// Returns the metric of a route in the table of a slot.
std::uint32_t get_slot_metric(bool is_former) { return is_former ? 2 : 1; }

/// Returns the IPv6 route that remains for a former gateway's packets if the tunnel device goes down. The
/// default route of a fragmented session remains too, and leads to another gateway.
IpRoute make_slot_blackhole(std::uint32_t slot) {
  return {.prefix = kGlobalSpace,
          .table = get_slot_table(slot),
          .metric = get_slot_metric(true) + 1,
          .interface_index = kLoopbackIndex,
          .type = RTN_BLACKHOLE};
}

/// The kernel ignores a discovered path MTU when it forwards IPv4, so each message of a session puts the
/// present one into the route.
std::uint32_t query_ipv4_mtu(const Ipv6Address& locator) {
  return std::min(query_inner_mtu(locator), kTunnelMtu);
}

bool is_health_checked(const GatewaySelector& selector, bool is_ipv4) {
  const std::optional<Ipv6Address>& host = selector.get_echo_address();
  return host && is_ipv4_prefix({*host, 128}) == is_ipv4;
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
      event_loop_(event_loop),
      config_(config),
      tunnel_driver_(tunnel_driver),
      route_table_(route_table),
      logger_(logger),
      echo_socket_(event_loop, ICMP6_ECHO_REPLY,
                   [this](const Datagram& reply) { handle_echo_reply(reply.source); }),
      mtu_socket_(event_loop, ICMP6_PACKET_TOO_BIG,
                  [this](const Datagram& error) { handle_mtu_error(error); }),
      socket_([] { return open_priority_socket(kSessionBufferSize); }, kSessionPort),
      clients_{Client{false, {false, draw_nonce()}, GatewayReview(draw_nonce())},
               Client{true, {true, draw_nonce()}, GatewayReview(draw_nonce())}},
      node_key_(node_key),
      lease_table_(node_key),
      epoch_seed_(draw_nonce()) {
  event_loop.set_watch(socket_.get_descriptor().get(), POLLIN, [this] { receive_messages(); });
}

void SessionDriver::adopt_routes(Instant now, const std::vector<IpRoute>& routes) {
  for (const IpRoute& route : routes) {
    if (kIpv4LeaseSpace.contains(route.prefix) && route.metric == kLeaseMetric)
      inherited_routes_.push_back(route);
    adopt_route(now, clients_[0], route);
    adopt_route(now, clients_[1], route);
  }
  inherited_expiry_ = now + kInheritedLeaseLifetime;
  if (clients_[1].selector.is_confirmed()) adopt_leases(routes);
}

void SessionDriver::adopt_leases(const std::vector<IpRoute>& routes) {
  const std::set<IpAddress> addresses =
      list_ipv4_addresses(netlink_client_, find_device(netlink_client_, kTunnelDeviceName));
  // Another program may have removed the record of the lease.
  std::uint32_t address = addresses.size() == 1 ? parse_lease_address(addresses.begin()->address) : 0;
  std::uint32_t former_address = 0;
  for (const IpRoute& route : routes) {
    if (route.type == RTN_LOCAL && kIpv4LeaseSpace.contains(route.prefix))
      (route.table == kSessionTable ? address : former_address) = parse_lease_address(route.prefix.address);
  }
  clients_[1].selector.adopt_leases(address, former_address);
}

void SessionDriver::adopt_route(Instant now, Client& client, const IpRoute& route) {
  const bool is_default = route.table == RT_TABLE_MAIN && route.metric == kTunnelDefaultMetric;
  const bool is_former = (route.table == get_slot_table(0) || route.table == get_slot_table(1)) &&
                         route.metric == get_slot_metric(true);
  if (is_ipv4_prefix(route.prefix) == client.is_ipv4 && (is_default || is_former)) {
    Session& session = is_default ? client.session : client.former_session;
    session.locator = route.locator;
    session.mtu = route.mtu;
  }
  if (route.get_key() == make_slot_record(client.is_ipv4).get_key()) client.selector.adopt_slot(1);
  const std::optional<StableId> id = parse_stable_id(route.prefix.address);
  if (!id || route.table != kSessionTable) return;
  for (const std::uint32_t slot : {0, 1}) {
    if (route.metric == get_session_metric(client.is_ipv4, slot, false)) {
      client.session.gateway_id = *id;
      client.selector.adopt_gateway(now, *id, slot);
      has_seen_gateway_ = true;
    } else if (route.metric == get_session_metric(client.is_ipv4, slot, true)) {
      client.former_session.gateway_id = *id;
      client.selector.adopt_former_gateway(*id);
    }
  }
}

void SessionDriver::receive_messages() {
  std::array<std::uint8_t, 256> buffer{};
  for (int count = 0; count < kMaxMessagesPerDispatch && !event_loop_.is_time_slice_over(); ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_.get_descriptor(), buffer);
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
      handle_reply(now, *id, *message);
    }
  }
}

void SessionDriver::handle_reply(Instant now, GatewayId sender, const SessionMessage& reply) {
  Client& client = clients_.at(reply.is_ipv4 ? 1 : 0);
  if (client.selector.handle_reply(now, sender, reply)) next_poll_ = now;
  if (reply.kind == SessionMessageKind::kAcceptance &&
      reply.nonce == client.selector.make_request(now).nonce) {
    if (client.review.handle_acceptance(now, sender, reply) && client.selector.is_confirmed() &&
        client.selector.get_gateway() != sender)
      change_gateway(now, client, sender, reply.ipv4_address);
    send_trial_copies(now, client, {sender, reply.ipv4_address});
  }
  update_sessions(now, client, {sender});
}

void SessionDriver::change_gateway(Instant now, Client& client, GatewayId id, std::uint32_t ipv4_address) {
  client.selector.replace_gateway(now, id, ipv4_address);
  send_request(now, client, id);
  send_request(now, client, client.selector.get_former_gateway().id);
}

void SessionDriver::send_request(Instant now, const Client& client, GatewayId id) {
  SessionMessage request = client.selector.make_request(now);
  if (id != client.selector.get_gateway()) {
    const bool has_connections =
        id == client.selector.get_former_gateway().id && client.review.uses_former_gateway(now);
    request.use = has_connections ? SessionUse::kConnections : SessionUse::kProbe;
  }
  send_message(id, request);
}

bool SessionDriver::is_drained(Instant now) const {
  return is_draining() && now >= drain_start_ + kDrainNoticeTime && client_table_.get_clients().empty();
}

void SessionDriver::answer_request(Instant now, StableId client_id, SessionMessage message) {
  const Availability availability = contains(config_.denied_client_ids, client_id)
                                        ? Availability::kUnavailable
                                        : availability_.at(message.is_ipv4 ? 1 : 0);
  if (availability == Availability::kUnknown) return;
  bool is_accepted = availability == Availability::kAvailable;
  if (is_accepted && message.is_ipv4) {
    // The route leads only to a locator that the client has signed. Until then, the client repeats.
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, client_id);
    if (resolution.state != Resolution::State::kResolved) return;
    const bool is_new = lease_table_.find_lease(client_id) == nullptr;
    Ipv4Lease* lease = lease_table_.renew_lease(now, client_id);
    is_accepted = lease != nullptr;
    if (is_accepted) {
      install_lease(*lease, resolution.locator);
      message.ipv4_address = lease->address;
    }
    if (is_accepted && is_new) {
      logger_.log_event(
          {"ipv4_lease",
           fmt::format("{} to {}", format_ip_address(make_ipv4_host_prefix(lease->address).address),
                       format_address(get_stable_address(client_id)))});
    }
  }
  if (is_accepted) {
    client_table_.record_request(now, client_id, message);
    message.report = {uplink_rates_kbit_.at(message.is_ipv4 ? 1 : 0), client_table_.get_load(),
                      is_draining()};
  }
  message.echo_address = echo_addresses_.at(message.is_ipv4 ? 1 : 0);
  message.is_temporary = availability == Availability::kFailingHealthCheck;
  message.kind = is_accepted ? SessionMessageKind::kAcceptance : SessionMessageKind::kRefusal;
  send_message(client_id, message);
}

void SessionDriver::remove_leases(const std::vector<StableId>& client_ids) {
  for (const StableId id : client_ids) has_changed_ |= lease_table_.remove_lease(id);
}

void SessionDriver::send_message(StableId id, const SessionMessage& message) {
  // A failed send is a lost packet.
  socket_.send_datagram({.source = get_stable_address(tunnel_driver_.get_directory().get_id()),
                         .destination = get_stable_address(id),
                         .payload = encode_message(message)},
                        kSessionPort);
}

IpRoute SessionDriver::make_lease_route(const Ipv4Lease& lease) const {
  return {.prefix = make_ipv4_host_prefix(lease.address),
          .metric = kLeaseMetric,
          .interface_index = tunnel_driver_.get_table().get_tunnel_index(),
          .locator = lease.locator,
          .preferred_source =
              availability_[1] == Availability::kAvailable ? kIpv4ErrorSource.address : Ipv6Address{},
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

void SessionDriver::handle_mtu_error(const Datagram& error) {
  if (error.payload.size() < sizeof(icmp6_hdr) + sizeof(ip6_hdr)) return;
  // The error only selects the routes to check. The kernel validates it and stores its MTU.
  Ipv6Address locator{};
  std::copy_n(&error.payload[sizeof(icmp6_hdr) + offsetof(ip6_hdr, ip6_dst)], locator.size(),
              locator.begin());
  for (const auto& [id, lease] : lease_table_.get_leases()) {
    if (lease.locator == locator) install_lease(*lease_table_.find_lease(id), locator);
  }
  for (Session* session : {&clients_[1].session, &clients_[1].former_session}) {
    if (session->locator != locator) continue;
    const std::uint32_t mtu = query_ipv4_mtu(locator);
    has_changed_ |= std::exchange(session->mtu, mtu) != mtu;
  }
}

void SessionDriver::apply_moves(const std::vector<StableId>& moved_ids) {
  // The selector must tell the packets before a change of the hop-by-hop route from those after it.
  if (has_seen_gateway_ && !clients_[0].selector.is_confirmed()) {
    const std::optional<GatewayId> id = node_.find_gateways(false).routed_gateway;
    if (std::exchange(routed_gateway_, id) != id) next_poll_ = {};
  }
  if (moved_ids.empty() || !tunnel_driver_.is_active()) return;
  const Instant now = read_clock();
  for (const StableId id : moved_ids) {
    Ipv4Lease* lease = lease_table_.find_lease(id);
    if (lease == nullptr) continue;
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, id);
    if (resolution.state != Resolution::State::kResolved) continue;
    install_lease(*lease, resolution.locator);
  }
  for (Client& client : clients_) update_sessions(now, client, moved_ids);
}

void SessionDriver::poll(Instant now, EdgeFirewall* firewall) {
  has_changed_ |= tunnel_driver_.take_default_route_error();
  // The next daemon derives the leases from the key that has replaced a cloned one.
  if (lease_table_.get_key() != node_key_) {
    lease_table_ = Ipv4LeaseTable(node_key_);
    has_changed_ = true;
  }
  mtu_socket_.set_open(clients_[1].selector.is_confirmed() || get_lease_count() != 0);
  client_table_.remove_expired_sessions(now);
  if (now >= next_maintenance_) {
    next_maintenance_ = now + kMaintenanceInterval;
    has_changed_ |= lease_table_.remove_expired_leases(now) || clients_[0].selector.is_confirmed();
    if (now >= inherited_expiry_) has_changed_ |= !std::exchange(inherited_routes_, {}).empty();
  }
  if (now < next_poll_) return;
  next_poll_ = now + kSelectorPollInterval;
  for (Client& client : clients_) poll_client(now, client, firewall);
  send_echo_requests(now);
}

std::vector<Ipv6Address> SessionDriver::list_echo_addresses(const Client& client) {
  std::vector<Ipv6Address> addresses;
  if (const std::optional<Ipv6Address>& host = client.selector.get_echo_address()) {
    const Ipv6Address source = is_ipv4_prefix({*host, 128}) ? Ipv6Address{} : get_own_address();
    const std::optional<IpRoute> route = query_route(netlink_client_, {*host, source});
    if (route && route->locator != Ipv6Address{} && route->locator == client.session.locator)
      addresses.push_back(*host);
  }
  addresses.push_back(get_carrier_address(get_stable_prefix(client.session.gateway_id), client.is_ipv4));
  return addresses;
}

std::set<Ipv6Address> SessionDriver::poll_echo_state(Instant now, Client& client) {
  EchoState& echo = client.echo;
  const std::tuple subject(client.session.gateway_id, client.selector.get_echo_address(),
                           clients_[0].session.gateway_id);
  if (client.session.gateway_id != std::get<0>(echo.subject)) echo = {};
  if (std::exchange(echo.subject, subject) != subject) echo.verification_end = now + kEchoVerificationTime;
  const bool is_needed = client.selector.needs_echo_request(now);
  if (client.session.gateway_id == 0 || (!is_needed && now >= echo.verification_end)) return {};
  echo.addresses = list_echo_addresses(client);
  std::erase_if(echo.verified_addresses,
                [&](const Ipv6Address& address) { return !contains(echo.addresses, address); });
  std::set<Ipv6Address> destinations;
  echo.selected_address = get_stable_address(client.session.gateway_id);
  for (const Ipv6Address& address : echo.addresses) {
    if (echo.verified_addresses.contains(address)) {
      echo.selected_address = address;
      break;
    }
    if (now < echo.verification_end) destinations.insert(address);
  }
  if (is_needed) destinations.insert(echo.selected_address);
  return destinations;
}

void SessionDriver::send_echo_requests(Instant now) {
  receive_ipv4_replies();
  std::set<Ipv6Address> addresses;
  for (Client& client : clients_) addresses.merge(poll_echo_state(now, client));
  echo_socket_.set_open(!addresses.empty());
  if (addresses.empty()) ipv4_echo_socket_ = FileDescriptor();
  // A verification is no traffic of the session, and must not cause a renewal.
  std::array<std::uint8_t, sizeof(icmp6_hdr)> ipv6_request{ICMP6_ECHO_REQUEST};
  icmphdr request{.type = ICMP_ECHO};
  if (!clients_[0].selector.needs_echo_request(now) && !clients_[1].selector.needs_echo_request(now)) {
    std::ranges::copy(kUncountedEchoId, &ipv6_request[offsetof(icmp6_hdr, icmp6_dataun)]);
    std::memcpy(&request.un, kUncountedEchoId.data(), kUncountedEchoId.size());
  }
  request.checksum = compute_internet_checksum(request);
  for (const Ipv6Address& address : addresses) {
    if (!is_ipv4_prefix({address, 128})) {
      echo_socket_.send_message({0, get_own_address(), address, ipv6_request});
      continue;
    }
    if (!ipv4_echo_socket_.is_open())
      ipv4_echo_socket_ =
          FileDescriptor(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP));
    send_ipv4_message(ipv4_echo_socket_, address,
                      std::bit_cast<std::array<std::uint8_t, sizeof(request)>>(request));
  }
}

void SessionDriver::receive_ipv4_replies() {
  for (int count = 0; count < kMaxMessagesPerDispatch && ipv4_echo_socket_.is_open(); ++count) {
    struct {
      iphdr header;
      icmphdr reply;
    } packet{};
    if (recv(ipv4_echo_socket_.get(), &packet, sizeof(packet), 0) < 0) return;
    if (packet.reply.type == ICMP_ECHOREPLY)
      handle_echo_reply(make_ipv4_host_prefix(ntohl(packet.header.saddr)).address);
  }
}

void SessionDriver::handle_echo_reply(const Ipv6Address& source) {
  for (Client& client : clients_) {
    if (contains(client.echo.addresses, source)) client.echo.verified_addresses.insert(source);
    if (source == client.echo.selected_address)
      client.selector.handle_echo_reply(read_clock(), client.session.gateway_id);
  }
}

void SessionDriver::poll_client(Instant now, Client& client, EdgeFirewall* firewall) {
  const GatewayPolicy& policy = config_.gateway_policy;
  const bool is_enabled = tunnel_driver_.is_active() && policy.accepts_prefix(kDefaultPrefix) &&
                          (!client.is_ipv4 || (!config_.lan_interface.empty() && firewall != nullptr));
  if (!is_enabled) client.selector.forget_gateway();
  client.has_offer = false;
  if (is_enabled) {
    client.selector.apply_policy(now, policy);
    GatewayView view = node_.find_gateways(client.is_ipv4);
    std::erase_if(view.candidates, [&](GatewayId id) { return !policy.accepts_gateway(id); });
    client.has_offer = !view.candidates.empty();
    std::erase_if(view.costs, [&](const auto& entry) { return !policy.accepts_gateway(entry.first); });
    // The routes to other gateways may hide a listed one.
    std::vector<GatewayId> hidden_gateways;
    for (const GatewayId id : policy.gateway_ids) {
      if (std::ranges::count(view.candidates, id) == 0 && id != tunnel_driver_.get_directory().get_id())
        hidden_gateways.push_back(id);
    }
    std::ranges::copy(hidden_gateways, std::back_inserter(view.candidates));
    has_seen_gateway_ |= !view.candidates.empty();
    const TrafficCounts counts = has_seen_gateway_ && firewall != nullptr
                                     ? firewall->read_traffic_counts(client.is_ipv4)
                                     : TrafficCounts{};
    const TrafficCounts previous = std::exchange(client.traffic_counts, counts);
    // The counts are zero while the firewall is not installed.
    const auto has_increased = [&](std::uint64_t TrafficCounts::*count) {
      return counts.*count != previous.*count && counts.*count != 0;
    };
    if (!client.is_ipv4) routed_gateway_ = view.routed_gateway;
    // A relay that refuses the nearest gateway passes on no default route, so no packet can start a session.
    client.route_deadline = view.routed_gateway || view.candidates.empty()
                                ? kNever
                                : std::min(client.route_deadline, now + kDefaultRouteTimeout);
    const GatewaySelector::Input input{
        .candidates = std::move(view.candidates),
        .hidden_gateways = std::move(hidden_gateways),
        .routed_gateway = view.routed_gateway,
        .needs_locator = std::ranges::count(view.prefixes, kDefaultPrefix, &GatewayPrefix::prefix) != 0,
        .has_sent = has_increased(&TrafficCounts::sent),
        .has_received =
            has_increased(&TrafficCounts::received) &&
            (has_increased(&TrafficCounts::received_from_gateway) || !client.selector.is_confirmed()),
        .has_former_traffic = has_increased(&TrafficCounts::former_gateway),
        .is_required = client.is_ipv4 || !policy.gateway_ids.empty() || now >= client.route_deadline,
        .epoch = compute_epoch(now) ^ view.epochs[client.selector.get_gateway()] ^
                 view.epochs[client.selector.get_former_gateway().id]};
    // Without the counters, a client could not notice a failure, and keeps the hop-by-hop route.
    if (firewall == nullptr) client.selector.forget_gateway();
    for (const GatewayId id : client.selector.poll(now, input)) send_request(now, client, id);
    const GatewayReview::Input review_input{
        .gateway = client.selector.is_confirmed() ? client.selector.get_gateway() : 0,
        .former_gateway = client.selector.get_former_gateway().id,
        .costs = std::move(view.costs),
        .has_sent = input.has_sent,
        .has_received = input.has_received,
        .has_former_traffic = input.has_former_traffic};
    if (const std::optional<GatewayId> id = client.review.poll(now, review_input))
      send_request(now, client, *id);
    poll_trial(now, client, input, has_increased(&TrafficCounts::received));
  }
  update_sessions(now, client);
}

void SessionDriver::poll_trial(Instant now, Client& client, const GatewaySelector::Input& input,
                               bool has_received) {
  const GatewaySelector& selector = client.selector;
  GatewayTrial::Input trial_input{
      .gateway = selector.is_confirmed() && !selector.is_bypassed() ? selector.get_gateway() : 0,
      .alternatives = input.candidates,
      .has_sent = input.has_sent,
      .has_received = has_received,
      .is_health_checked = is_health_checked(selector, client.is_ipv4)};
  std::erase(trial_input.alternatives, trial_input.gateway);
  // A return to the former gateway displaces no connections.
  std::ranges::stable_partition(trial_input.alternatives,
                                [&](GatewayId id) { return id == selector.get_former_gateway().id; });
  if (const std::optional<GatewayId> id = client.trial.poll(now, trial_input)) send_request(now, client, *id);
  read_trial_packets(now, client);
}

void SessionDriver::read_trial_packets(Instant now, Client& client) {
  const InterfaceIndex index = tunnel_driver_.get_table().get_tunnel_index();
  client.sent_packets.close_idle_socket(now);
  client.received_packets.close_idle_socket(now);
  if (client.trial.needs_packets(now)) {
    for (SampledPacket& packet : client.sent_packets.read_packets(now, index)) {
      const auto contains_destination = [&](const Ipv6Prefix& prefix) {
        return prefix.contains({packet.destination, 128});
      };
      if (client.is_ipv4 ? std::ranges::none_of(kPrivateIpv4Prefixes, contains_destination)
                         : contains_destination(kGlobalSpace))
        client.trial.handle_sent_packet(now, std::move(packet));
    }
  }
  if (!client.trial.needs_replies()) return;
  for (const SampledPacket& packet : client.received_packets.read_packets(now, index)) {
    if (packet.destination != get_copy_source(client)) continue;
    const auto winner = client.trial.handle_reply(now, packet.source);
    if (!winner) continue;
    logger_.log_warning(fmt::format("nothing returns from the IPv{} Internet through {}, unlike through {}",
                                    get_ip_version(client.is_ipv4),
                                    format_address(get_stable_address(client.selector.get_gateway())),
                                    format_address(get_stable_address(winner->id))));
    client.review.record_dead_line(now, client.selector.get_gateway());
    change_gateway(now, client, winner->id, winner->ipv4_address);
  }
}

Ipv6Address SessionDriver::get_copy_source(const Client& client) const {
  return client.is_ipv4
             ? make_ipv4_host_prefix(client.trial.get_alternative().ipv4_address).address
             : get_trial_source(get_stable_prefix(tunnel_driver_.get_directory().get_id())).address;
}

void SessionDriver::send_trial_copies(Instant now, Client& client,
                                      const GatewayTrial::Alternative& alternative) {
  for (const SampledPacket& packet : client.trial.handle_acceptance(now, alternative)) {
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, alternative.id);
    if (resolution.state != Resolution::State::kResolved) return;
    socket_.send_datagram({.destination = resolution.locator,
                           .payload = add_vxlan_header(replace_source(packet, get_copy_source(client)))},
                          kTunnelPort);
  }
}

std::string_view SessionDriver::get_internet_state(Instant now, bool is_ipv4) const {
  const Client& client = clients_.at(is_ipv4 ? 1 : 0);
  if (client.selector.has_failed(now)) return "gateway_failed";
  if (!client.has_offer && !client.selector.is_confirmed()) return "no_gateway";
  const GatewayTrial::Verdict verdict = client.trial.get_verdict(now);
  if (verdict == GatewayTrial::Verdict::kUnanswered)
    return is_health_checked(client.selector, is_ipv4) ? "destination_unanswered" : "unanswered";
  return verdict == GatewayTrial::Verdict::kAnswered ? "answered" : "untested";
}

NoRouteNotifier::GatewayRoutes SessionDriver::list_gateway_routes() const {
  NoRouteNotifier::GatewayRoutes routes;
  for (const Client& client : clients_) {
    for (const Session* session : {&client.session, &client.former_session}) {
      if (session->locator != Ipv6Address{})
        routes.emplace_back(client.is_ipv4 ? kIpv4Space : kDefaultPrefix, session->locator);
    }
  }
  return routes;
}

std::uint32_t SessionDriver::compute_epoch(Instant now) {
  Directory& directory = tunnel_driver_.get_directory();
  return static_cast<std::uint32_t>(epoch_seed_ ^
                                    boost::hash_value(directory.resolve_id(now, directory.get_id()).locator));
}

void SessionDriver::update_sessions(Instant now, Client& client, const std::vector<StableId>& contacted_ids) {
  const auto make_session = [&](GatewayId id, std::uint32_t ipv4_address) {
    if (id == 0) return Session{};
    Session session{id};
    if (id == client.session.gateway_id) session = client.session;
    if (id == client.former_session.gateway_id) session = client.former_session;
    session.ipv4_address = ipv4_address;
    if (session.locator != Ipv6Address{} && std::ranges::count(contacted_ids, id) == 0) return session;
    const Resolution resolution = tunnel_driver_.get_directory().resolve_id(now, id);
    if (resolution.state == Resolution::State::kResolved) session.locator = resolution.locator;
    if (client.is_ipv4) session.mtu = query_ipv4_mtu(session.locator);
    return session;
  };
  const GatewaySelector& selector = client.selector;
  const Session session =
      make_session(selector.is_confirmed() ? selector.get_gateway() : 0, selector.get_ipv4_address());
  client.review.set_gateway(now, session.gateway_id);
  const Session former_session =
      make_session(selector.get_former_gateway().id, selector.get_former_gateway().ipv4_address);
  has_changed_ |= std::exchange(client.former_session, former_session) != former_session;
  if (session.gateway_id != client.session.gateway_id) {
    if (!client.is_ipv4) tunnel_driver_.remove_session_route();
    logger_.log_event(
        {"gateway_selected",
         fmt::format(
             "IPv{} {}", get_ip_version(client.is_ipv4),
             session.gateway_id == 0 ? "none" : format_address(get_stable_address(session.gateway_id)))});
  }
  has_changed_ |= std::exchange(client.session, session) != session;
  has_changed_ |= std::exchange(client.is_bypassed, selector.is_bypassed()) != selector.is_bypassed();
}

std::optional<ConnectionPinner::State> SessionDriver::get_slots() const {
  if (clients_[1].session.gateway_id != 0 && clients_[1].session.ipv4_address == 0) return std::nullopt;
  ConnectionPinner::State state;
  std::ranges::transform(clients_, state.begin(), [](const Client& client) {
    GatewaySlots slots{client.selector.get_slot(), client.former_session.gateway_id != 0, client.is_bypassed};
    slots.ipv4_addresses.at(slots.slot) = client.session.ipv4_address;
    slots.ipv4_addresses.at(slots.slot ^ 1) = client.former_session.ipv4_address;
    return client.selector.is_idle() ? GatewaySlots{slots.slot} : slots;
  });
  return state;
}

void SessionDriver::append_client_routes(const Client& client, const Ipv6Prefix& default_source,
                                         std::vector<IpRoute>& routes) {
  const TunnelTable& table = tunnel_driver_.get_table();
  if (client.selector.get_slot() != 0 && client.session.locator == Ipv6Address{})
    routes.push_back(make_slot_record(client.is_ipv4));
  // Until these routes are installed, the former gateway's segments can enter the lookup device.
  if (!client.is_ipv4 && client.former_session.gateway_id != 0 && client.session.locator != Ipv6Address{} &&
      !tunnel_driver_.get_fragmenter().has_route(kDefaultPrefix))
    tunnel_driver_.discard_queued_segments();
  // The former gateway's connections need their route before the default route changes.
  for (const bool is_former : {true, false}) {
    const auto& [gateway_id, locator, ipv4_address, mtu] = is_former ? client.former_session : client.session;
    const bool has_route = gateway_id != 0 && locator != Ipv6Address{};
    const bool is_fragmented = !client.is_ipv4 && !is_former &&
                               tunnel_driver_.get_fragmenter().update_route(
                                   kDefaultPrefix, has_route ? std::optional(locator) : std::nullopt);
    if (!has_route) continue;
    const std::uint32_t slot = client.selector.get_slot() ^ (is_former ? 1 : 0);
    const InterfaceIndex index = is_fragmented ? table.get_lookup_index() : table.get_tunnel_index();
    // An outer packet has the mark of the inner one, and must not match the route of a slot.
    // Without the route of its slot, a fragmented session's small packets reach the rule that keeps them in
    // the kernel, and the others follow the default route.
    if (client.former_session.gateway_id != 0 && !is_fragmented) {
      routes.push_back({.prefix = client.is_ipv4 ? kIpv4Space : kGlobalSpace,
                        .table = get_slot_table(slot),
                        .metric = get_slot_metric(is_former),
                        .interface_index = index,
                        .locator = locator,
                        .mtu = mtu});
    }
    if (!is_former) {
      routes.push_back({.prefix = get_default_prefix(client.is_ipv4),
                        .source = client.is_ipv4 ? Ipv6Prefix{} : default_source,
                        .metric = kTunnelDefaultMetric,
                        .interface_index = index,
                        .locator = locator,
                        .mtu = mtu});
    } else if (!client.is_ipv4) {
      routes.push_back(make_slot_blackhole(slot));
    } else if (ipv4_address != 0) {
      // The node's own connections are bound to the former lease.
      routes.push_back({.prefix = make_ipv4_host_prefix(ipv4_address),
                        .table = RT_TABLE_LOCAL,
                        .interface_index = kLoopbackIndex,
                        .type = RTN_LOCAL});
    }
    routes.push_back({.prefix = get_stable_prefix(gateway_id),
                      .table = kSessionTable,
                      .metric = get_session_metric(client.is_ipv4, slot, is_former),
                      .interface_index = kLoopbackIndex,
                      .type = RTN_UNREACHABLE});
  }
}

std::vector<IpRoute> SessionDriver::list_routes(const Ipv6Prefix& default_source) {
  std::vector<IpRoute> routes;
  if (!tunnel_driver_.is_active()) return routes;
  const TunnelTable& table = tunnel_driver_.get_table();
  for (const Client& client : clients_) append_client_routes(client, default_source, routes);
  if (const Session& session = clients_[1].session;
      session.ipv4_address != 0 && session.locator != Ipv6Address{})
    routes.push_back(make_lease_record(session.ipv4_address));
  if (availability_[1] == Availability::kAvailable)
    routes.push_back({.prefix = kIpv4ErrorSource,
                      .table = RT_TABLE_LOCAL,
                      .interface_index = kLoopbackIndex,
                      .type = RTN_LOCAL});
  for (const auto& [id, lease] : lease_table_.get_leases()) routes.push_back(make_lease_route(lease));
  for (IpRoute route : inherited_routes_) {
    route.interface_index = table.get_tunnel_index();
    route.preferred_source = make_lease_route({}).preferred_source;
    routes.push_back(route);
  }
  return routes;
}

Instant SessionDriver::get_next_deadline() const {
  if (has_changed_ || next_poll_ == Instant{}) return {};
  // An idle client notices its first packets at the daemon's next wakeup.
  return clients_[0].selector.is_idle() && clients_[1].selector.is_idle() ? kNever : next_poll_;
}

}  // namespace vento
