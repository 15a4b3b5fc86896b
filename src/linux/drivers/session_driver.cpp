#include "drivers/session_driver.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <netinet/ip_icmp.h>

#include "gateway/carrier_address.hpp"
#include "gateway/edge_filter.hpp"
#include "gateway/internet_checksum.hpp"
#include "gateway/ipv4_settings.hpp"
#include "os/clock.hpp"
#include "os/link_socket.hpp"
#include "os/random_seed.hpp"

namespace vento {
namespace {

constexpr int kMaxMessagesPerDispatch = 64;
constexpr int kSessionBufferSize = 1 << 20;
/// The need for fragmentation is checked at this interval.
constexpr Duration kMaintenanceInterval = 30s;
/// Just below the metric of the hop-by-hop default route, and far above those of the node's own uplinks.
constexpr std::uint32_t kTunnelDefaultMetric = 1'999'999'999;
constexpr std::uint32_t kLeaseMetric = 512;
constexpr std::uint32_t kEndedLeaseMetric = 1;
/// No rule refers to this table. It names the gateways for the next daemon.
constexpr std::uint32_t kSessionTable = 120;
/// The lease routes of a previous daemon stay this long. Its clients renew when they see the new epoch.
constexpr Duration kInheritedLeaseLifetime = 180s;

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

/// Returns the route by which the node's own connections can send from a lease that the tunnel no longer has.
IpRoute make_local_route(std::uint32_t lease, std::uint32_t metric) {
  return {.prefix = make_ipv4_host_prefix(lease),
          .table = RT_TABLE_LOCAL,
          .metric = metric,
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

}  // namespace

SessionDriver::SessionDriver(Node& node, const Config& config, const NodeKey& node_key,
                             TunnelDriver& tunnel_driver, GatewayRouteTable& route_table,
                             EventLoop& event_loop, Logger& logger)
    : sessions_(node, node_key, draw_seed()),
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
      node_key_(node_key) {
  event_loop.set_watch(socket_.get_descriptor().get(), POLLIN, [this] { receive_messages(); });
}

void SessionDriver::adopt_routes(Instant now, const std::vector<IpRoute>& routes) {
  for (const IpRoute& route : routes) {
    if (kIpv4LeaseSpace.contains(route.prefix) && route.metric == kLeaseMetric)
      inherited_routes_.push_back(route);
    for (const bool is_ipv4 : {false, true}) adopt_route(now, sessions_.get_client(is_ipv4), route);
  }
  inherited_expiry_ = now + kInheritedLeaseLifetime;
  if (get_selector(true).is_confirmed()) adopt_leases(routes);
}

void SessionDriver::adopt_leases(const std::vector<IpRoute>& routes) {
  const std::set<IpAddress> addresses =
      list_ipv4_addresses(netlink_client_, find_device(netlink_client_, kTunnelDeviceName));
  // Another program may have removed the record of the lease.
  std::uint32_t address = addresses.size() == 1 ? parse_lease_address(addresses.begin()->address) : 0;
  std::uint32_t former_address = 0;
  for (const IpRoute& route : routes) {
    if (route.type == RTN_LOCAL && route.metric != kEndedLeaseMetric &&
        kIpv4LeaseSpace.contains(route.prefix))
      (route.table == kSessionTable ? address : former_address) = parse_lease_address(route.prefix.address);
  }
  sessions_.get_client(true).adopt_leases(address, former_address);
}

void SessionDriver::adopt_route(Instant now, SessionClient& client, const IpRoute& route) {
  const bool is_default = route.table == RT_TABLE_MAIN && route.metric == kTunnelDefaultMetric;
  const bool is_former = (route.table == get_slot_table(0) || route.table == get_slot_table(1)) &&
                         route.metric == get_slot_metric(true);
  if (is_ipv4_prefix(route.prefix) == client.is_ipv4() && (is_default || is_former)) {
    client.adopt_locator(!is_default, route.locator);
    if (client.is_ipv4()) ipv4_mtus_[route.locator] = route.mtu;
  }
  if (route.get_key() == make_slot_record(client.is_ipv4()).get_key()) client.adopt_slot(1);
  const std::optional<StableId> id = parse_stable_id(route.prefix.address);
  if (!id || route.table != kSessionTable) return;
  for (const std::uint32_t slot : {0, 1}) {
    if (route.metric == get_session_metric(client.is_ipv4(), slot, false))
      client.adopt_gateway(now, *id, slot);
    if (route.metric == get_session_metric(client.is_ipv4(), slot, true)) client.adopt_former_gateway(*id);
  }
}

void SessionDriver::apply_config(const Config& config) {
  sessions_.set_config({config.gateway_policy, config.denied_client_ids, config.max_client_count});
  apply_output();
}

void SessionDriver::set_service(bool is_ipv4, const GatewayService& service) {
  get_server().set_service(is_ipv4, service);
  apply_output();
}

void SessionDriver::receive_messages() {
  std::array<std::uint8_t, 256> buffer{};
  for (int count = 0; count < kMaxMessagesPerDispatch && !event_loop_.is_time_slice_over(); ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_.get_descriptor(), buffer);
    if (!datagram) break;
    const std::optional<StableId> id = parse_stable_id(datagram->source);
    // A LAN host does not speak for its router.
    if (id && datagram->source == get_stable_address(*id) && tunnel_driver_.is_active())
      sessions_.receive_message(read_clock(), *id, datagram->payload);
  }
  apply_output();
}

void SessionDriver::apply_output() {
  const SessionOutput output = sessions_.take_output();
  for (const std::string& warning : output.warnings) logger_.log_warning(warning);
  for (const Event& event : output.events) logger_.log_event(event);
  has_changed_ |= output.has_changed_routes;
  if (output.has_changed_ipv6_gateway) tunnel_driver_.remove_session_route();
  for (const Ipv6Address& locator : output.ipv4_gateway_locators) update_ipv4_mtu(locator);
  for (const StableId id : output.lease_ids) install_lease(id);
  // A failed send is a lost packet.
  for (const SessionDatagram& message : output.messages) {
    socket_.send_datagram({.source = get_own_address(),
                           .destination = get_stable_address(message.id),
                           .payload = message.payload},
                          kSessionPort);
  }
  for (const DirectDatagram& copy : output.trial_copies)
    socket_.send_datagram({.destination = copy.locator, .payload = add_vxlan_header(copy.payload)},
                          kTunnelPort);
}

void SessionDriver::update_ipv4_mtu(const Ipv6Address& locator) {
  const auto is_unused = [&client = get_client(true)](const Ipv6Address& address) {
    return address != client.get_session().locator && address != client.get_former_session().locator;
  };
  if (is_unused(locator)) return;
  std::erase_if(ipv4_mtus_, [&](const auto& entry) { return is_unused(entry.first); });
  const std::uint32_t mtu = query_ipv4_mtu(locator);
  has_changed_ |= std::exchange(ipv4_mtus_[locator], mtu) != mtu;
}

IpRoute SessionDriver::make_lease_route(const Ipv4Lease& lease) const {
  return {.prefix = make_ipv4_host_prefix(lease.address),
          .metric = kLeaseMetric,
          .interface_index = tunnel_driver_.get_table().get_tunnel_index(),
          .locator = lease.locator,
          .preferred_source = is_ipv4_gateway() ? kIpv4ErrorSource.address : Ipv6Address{},
          .mtu = lease.mtu};
}

void SessionDriver::install_lease(StableId client_id) {
  Ipv4Lease* lease = get_server().find_lease(client_id);
  if (lease == nullptr) return;
  lease->mtu = query_ipv4_mtu(lease->locator);
  try {
    route_table_.replace_route(make_lease_route(*lease));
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
  for (const auto& [id, lease] : get_server().get_leases()) {
    if (lease.locator == locator) install_lease(id);
  }
  update_ipv4_mtu(locator);
}

void SessionDriver::apply_moves(const std::vector<StableId>& moved_ids) {
  if (!tunnel_driver_.is_active()) return;
  sessions_.handle_moves(read_clock(), moved_ids);
  apply_output();
}

void SessionDriver::poll(Instant now, EdgeFirewall* firewall) {
  has_changed_ |= tunnel_driver_.take_default_route_error();
  get_server().set_node_key(node_key_);
  mtu_socket_.set_open(get_selector(true).is_confirmed() || get_lease_count() != 0);
  if (now >= next_maintenance_) {
    next_maintenance_ = now + kMaintenanceInterval;
    has_changed_ |= get_selector(false).is_confirmed();
    if (now >= inherited_expiry_) has_changed_ |= !std::exchange(inherited_routes_, {}).empty();
  }
  const bool has_polled =
      sessions_.poll(now, [&](bool is_ipv4) { return read_client_input(is_ipv4, firewall); });
  if (has_polled) {
    for (const bool is_ipv4 : {false, true}) read_trial_packets(now, sessions_.get_client(is_ipv4));
  }
  apply_output();
  if (has_polled) send_echo_requests(now);
}

ClientInput SessionDriver::read_client_input(bool is_ipv4, EdgeFirewall* firewall) {
  ClientInput input{
      .is_enabled =
          tunnel_driver_.is_active() && (!is_ipv4 || (!config_.lan_interface.empty() && firewall != nullptr)),
      .trial_source = get_trial_source(get_stable_prefix(tunnel_driver_.get_directory().get_id())).address};
  if (!input.is_enabled) return input;
  const TrafficCounts counts =
      has_seen_gateway() && firewall != nullptr ? firewall->read_traffic_counts(is_ipv4) : TrafficCounts{};
  const TrafficCounts previous = std::exchange(traffic_counts_.at(is_ipv4 ? 1 : 0), counts);
  // The counts are zero while the firewall is not installed.
  const auto has_increased = [&](std::uint64_t TrafficCounts::*count) {
    return counts.*count != previous.*count && counts.*count != 0;
  };
  if (firewall != nullptr) {
    input.traffic = {has_increased(&TrafficCounts::sent), has_increased(&TrafficCounts::received),
                     has_increased(&TrafficCounts::received_from_gateway),
                     has_increased(&TrafficCounts::former_gateway)};
  }
  return input;
}

std::vector<Ipv6Address> SessionDriver::list_echo_addresses(const SessionClient& client) {
  std::vector<Ipv6Address> addresses;
  const GatewaySession& session = client.get_session();
  if (const std::optional<Ipv6Address>& host = client.get_selector().get_echo_address()) {
    const Ipv6Address source = is_ipv4_prefix({*host, 128}) ? Ipv6Address{} : get_own_address();
    const std::optional<IpRoute> route = query_route(netlink_client_, {*host, source});
    if (route && route->locator != Ipv6Address{} && route->locator == session.locator)
      addresses.push_back(*host);
  }
  addresses.push_back(get_carrier_address(get_stable_prefix(session.gateway_id), client.is_ipv4()));
  return addresses;
}

void SessionDriver::send_echo_requests(Instant now) {
  receive_ipv4_replies();
  std::set<Ipv6Address> addresses;
  for (const bool is_ipv4 : {false, true}) {
    SessionClient& client = sessions_.get_client(is_ipv4);
    for (const Ipv6Address& address : client.poll_echo_prober(now, get_client(false).get_session().gateway_id,
                                                              [&] { return list_echo_addresses(client); }))
      addresses.insert(address);
  }
  echo_socket_.set_open(!addresses.empty());
  if (addresses.empty()) ipv4_echo_socket_ = FileDescriptor();
  // A verification is no traffic of the session, and must not cause a renewal.
  std::array<std::uint8_t, sizeof(icmp6_hdr)> ipv6_request{ICMP6_ECHO_REQUEST};
  icmphdr request{.type = ICMP_ECHO};
  if (!get_selector(false).needs_echo_request(now) && !get_selector(true).needs_echo_request(now)) {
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
  for (const bool is_ipv4 : {false, true})
    sessions_.get_client(is_ipv4).handle_echo_reply(read_clock(), source);
}

void SessionDriver::read_trial_packets(Instant now, SessionClient& client) {
  const InterfaceIndex index = tunnel_driver_.get_table().get_tunnel_index();
  auto& [sent_packets, received_packets] = samplers_.at(client.is_ipv4() ? 1 : 0);
  sent_packets.close_idle_socket(now);
  received_packets.close_idle_socket(now);
  if (client.get_session().gateway_id == 0) return;
  if (client.get_trial().needs_packets(now)) {
    for (SampledPacket& packet : sent_packets.read_packets(now, index)) {
      const auto contains_destination = [&](const Ipv6Prefix& prefix) {
        return prefix.contains({packet.destination, 128});
      };
      if (client.is_ipv4() ? std::ranges::none_of(kPrivateIpv4Prefixes, contains_destination)
                           : contains_destination(kGlobalSpace))
        client.handle_sent_packet(now, std::move(packet));
    }
  }
  if (!client.get_trial().needs_replies()) return;
  for (const SampledPacket& packet : received_packets.read_packets(now, index))
    client.handle_received_packet(now, packet);
}

NoRouteNotifier::GatewayRoutes SessionDriver::list_gateway_routes() const {
  NoRouteNotifier::GatewayRoutes routes;
  for (const bool is_ipv4 : {false, true}) {
    const SessionClient& client = get_client(is_ipv4);
    for (const GatewaySession* session : {&client.get_session(), &client.get_former_session()}) {
      if (session->locator != Ipv6Address{})
        routes.emplace_back(get_default_prefix(is_ipv4), session->locator);
    }
  }
  return routes;
}

std::optional<ConnectionPinner::State> SessionDriver::get_slots() const {
  const GatewaySession& ipv4_session = get_client(true).get_session();
  if (ipv4_session.gateway_id != 0 && ipv4_session.ipv4_address == 0) return std::nullopt;
  ConnectionPinner::State state;
  for (const bool is_ipv4 : {false, true}) {
    const SessionClient& client = get_client(is_ipv4);
    const GatewaySelector& selector = client.get_selector();
    GatewaySlots slots{selector.get_slot(), client.get_former_session().gateway_id != 0,
                       selector.is_bypassed()};
    slots.ipv4_addresses.at(slots.slot) = client.get_session().ipv4_address;
    slots.ipv4_addresses.at(slots.slot ^ 1) = client.get_former_session().ipv4_address;
    const std::string_view reason = client.get_review().get_reason();
    slots.is_voluntary = slots.has_former_gateway && (reason == "better_rate" || reason == "drained");
    slots.is_drain_overdue = client.get_review().is_former_drain_overdue(read_clock());
    state.at(is_ipv4 ? 1 : 0) = selector.is_idle() ? GatewaySlots{slots.slot} : slots;
  }
  return state;
}

void SessionDriver::append_client_routes(const SessionClient& client, const Ipv6Prefix& default_source,
                                         std::vector<IpRoute>& routes) {
  const TunnelTable& table = tunnel_driver_.get_table();
  if (client.get_selector().get_slot() != 0 && client.get_session().locator == Ipv6Address{})
    routes.push_back(make_slot_record(client.is_ipv4()));
  // Until these routes are installed, the former gateway's segments can enter the lookup device.
  if (!client.is_ipv4() && client.get_former_session().gateway_id != 0 &&
      client.get_session().locator != Ipv6Address{} &&
      !tunnel_driver_.get_fragmenter().has_route(kDefaultPrefix))
    tunnel_driver_.discard_queued_segments();
  // The former gateway's connections need their route before the default route changes.
  for (const bool is_former : {true, false}) {
    const auto& [gateway_id, locator, ipv4_address] =
        is_former ? client.get_former_session() : client.get_session();
    const bool has_route = gateway_id != 0 && locator != Ipv6Address{};
    const bool is_fragmented = !client.is_ipv4() && !is_former &&
                               tunnel_driver_.get_fragmenter().update_route(
                                   kDefaultPrefix, has_route ? std::optional(locator) : std::nullopt);
    if (!has_route) continue;
    const std::uint32_t mtu = client.is_ipv4() ? ipv4_mtus_[locator] : 0;
    const std::uint32_t slot = client.get_selector().get_slot() ^ (is_former ? 1 : 0);
    const InterfaceIndex index = is_fragmented ? table.get_lookup_index() : table.get_tunnel_index();
    const Ipv6Address next_hop = !client.is_ipv4() && slot == 1 ? kSecondSlotNextHop : Ipv6Address{};
    // An outer packet has the mark of the inner one, and must not match the route of a slot.
    // Without the route of its slot, a fragmented session's small packets reach the rule that keeps them in
    // the kernel, and the others follow the default route.
    if (client.get_former_session().gateway_id != 0 && !is_fragmented) {
      routes.push_back({.prefix = client.is_ipv4() ? kIpv4Space : kGlobalSpace,
                        .table = get_slot_table(slot),
                        .metric = get_slot_metric(is_former),
                        .interface_index = index,
                        .next_hop = next_hop,
                        .locator = locator,
                        .mtu = mtu});
    }
    if (!is_former) {
      routes.push_back({.prefix = get_default_prefix(client.is_ipv4()),
                        .source = client.is_ipv4() ? Ipv6Prefix{} : default_source,
                        .metric = kTunnelDefaultMetric,
                        .interface_index = index,
                        .next_hop = next_hop,
                        .locator = locator,
                        .mtu = mtu});
    } else if (!client.is_ipv4()) {
      routes.push_back(make_slot_blackhole(slot));
    } else if (ipv4_address != 0) {
      routes.push_back(make_local_route(ipv4_address, 0));
    }
    routes.push_back({.prefix = get_stable_prefix(gateway_id),
                      .table = kSessionTable,
                      .metric = get_session_metric(client.is_ipv4(), slot, is_former),
                      .interface_index = kLoopbackIndex,
                      .type = RTN_UNREACHABLE});
  }
}

std::vector<IpRoute> SessionDriver::list_routes(const Ipv6Prefix& default_source) {
  std::vector<IpRoute> routes;
  if (!tunnel_driver_.is_active()) return routes;
  const TunnelTable& table = tunnel_driver_.get_table();
  for (const bool is_ipv4 : {false, true}) append_client_routes(get_client(is_ipv4), default_source, routes);
  if (const GatewaySession& session = get_client(true).get_session();
      session.ipv4_address != 0 && session.locator != Ipv6Address{})
    routes.push_back(make_lease_record(session.ipv4_address));
  const std::array leases{get_client(true).get_session().ipv4_address,
                          get_client(true).get_former_session().ipv4_address};
  for (const std::uint32_t lease : std::exchange(leases_, leases)) {
    if (lease != 0 && std::ranges::count(leases, lease) == 0) ended_lease_ = lease;
  }
  // The next segment of a connection from that lease is translated to the present one, and draws a reset.
  if (ended_lease_ != 0 && leases[0] != 0)
    routes.push_back(make_local_route(ended_lease_, kEndedLeaseMetric));
  if (is_ipv4_gateway())
    routes.push_back({.prefix = kIpv4ErrorSource,
                      .table = RT_TABLE_LOCAL,
                      .interface_index = kLoopbackIndex,
                      .type = RTN_LOCAL});
  for (const auto& [id, lease] : get_server().get_leases()) routes.push_back(make_lease_route(lease));
  for (IpRoute route : inherited_routes_) {
    route.interface_index = table.get_tunnel_index();
    route.preferred_source = make_lease_route({}).preferred_source;
    routes.push_back(route);
  }
  return routes;
}

}  // namespace vento
