#include "drivers/gateway_driver.hpp"

#include <fmt/format.h>

#include "gateway/closing_routes.hpp"
#include "gateway/edge_routes.hpp"
#include "os/clock.hpp"
#include "protocol/constants.hpp"

namespace vento {
namespace {

constexpr Duration kEdgeCheckInterval = 500ms;
/// Lets another program finish its changes.
constexpr Duration kRouteRepairDelay = 100ms;
constexpr std::uint32_t kUplinkMetric = 1024;
constexpr std::size_t kMaxUncountedPrefixes = 64;
/// As many as one gateway may announce.
constexpr std::size_t kMaxTranslatedPrefixes = 256;

}  // namespace

GatewayDriver::GatewayDriver(Node& node, const Config& config, const NodeKey& node_key, Kernel& kernel,
                             TunnelDriver& tunnel_driver, EventLoop& event_loop, Logger& logger)
    : node_(node),
      config_(config),
      kernel_(kernel),
      tunnel_driver_(tunnel_driver),
      logger_(logger),
      monitor_(event_loop, uplink_table_, [this] { return get_mesh_address(); }),
      advertisement_listener_(event_loop),
      session_driver_(node, config, node_key, tunnel_driver, route_table_, event_loop, logger) {
  const std::vector<IpRoute> routes = route_table_.load_routes();
  has_previous_daemon_ = !routes.empty() || find_device(client_, kTunnelDeviceName) != 0;
  session_driver_.adopt_routes(read_clock(), routes);
  advertisement_listener_.adopt_routes(read_clock(), routes);
  monitor_.adopt_prefixes(list_announced_prefixes(routes));
  std::tie(gateway_prefixes_, locator_) = parse_translation_records(routes);
  adoption_end_ = read_clock() + kStaleRouteLifetime;
  kernel_.set_observer([this](const nlmsghdr& message) {
    uplink_table_.apply_notification(message);
    route_table_.apply_notification(message);
    tunnel_driver_.apply_notification(message);
  });
}

void GatewayDriver::apply_config(Instant now, const Config& next_config) {
  monitor_.set_targets(now, next_config);
  node_.set_gateway_policy(next_config.gateway_policy);
  session_driver_.apply_config(next_config);
  needs_tables_ = needs_firewall_ = true;
}

void GatewayDriver::set_draining(Instant now, bool is_draining) {
  if (!is_default_gateway() || is_draining == session_driver_.get_server().is_draining()) return;
  session_driver_.get_server().set_draining(now, is_draining);
  logger_.log_event({"gateway", is_draining ? "draining" : "no longer draining"});
  needs_announcement_ = true;
}

Ipv6Address GatewayDriver::get_mesh_address() const {
  return tunnel_driver_.is_active() ? get_stable_address(get_id()) : get_locator();
}

Ipv6Address GatewayDriver::get_locator() const {
  const std::vector<Locator> locators = node_.get_status().locators;
  return locators.empty() ? Ipv6Address{} : locators.front().address;
}

void GatewayDriver::poll_firewall(Instant now) {
  const KernelCounters previous = std::exchange(kernel_counters_, kernel_.get_counters());
  const bool has_reconciled = previous.reconciliation_count != kernel_counters_.reconciliation_count;
  if (has_reconciled) route_table_.mark_stale();
  needs_tables_ |= has_reconciled || uplink_table_.is_stale();
  needs_firewall_ |= needs_tables_ || previous.link_change_count != kernel_counters_.link_change_count ||
                     uplink_version_ != uplink_table_.get_version();
  if (std::exchange(id_, get_id()) != get_id()) needs_firewall_ = needs_announcement_ = true;
  needs_firewall_ |= advertisement_listener_.poll(now);
  const bool is_check_due = now >= next_check_;
  if (is_check_due) next_check_ = now + kEdgeCheckInterval;
  if (!firewall_error_.empty() && !is_check_due) return;
  try {
    if (needs_counters()) has_counters_ = needs_firewall_ = true;
    if (is_check_due || needs_firewall_) poll_inputs();
    if (is_check_due && firewall_ && !firewall_->check_table()) needs_firewall_ = true;
    if (needs_firewall_) update_firewall();
    if (is_check_due && firewall_) firewall_->remove_stale_translations();
    if (is_check_due) poll_limiter();
    firewall_error_.clear();
  } catch (const std::system_error& error) {
    ipv4_forwarding_.set_interfaces({});
    needs_firewall_ = has_edge_ || has_counters_;
    firewall_error_ = needs_firewall_ ? error.what() : "";
    if (needs_firewall_) logger_.log_warning(firewall_error_);
  }
  tunnel_driver_.set_lan_protected(firewall_error_.empty());
}

bool GatewayDriver::needs_counters() const {
  return !has_counters_ && has_tunnel_ &&
         (session_driver_.has_seen_gateway() || kernel_.get_route_table().has_route(kDefaultPrefix));
}

void GatewayDriver::poll_inputs() {
  const bool is_router = config_.forwards_ipv4() && is_ipv4_router();
  needs_firewall_ |= std::exchange(is_ipv4_router_, is_router) != is_router;
  needs_forwarding_ = true;
  poll_gateway_prefixes();
  if (!has_counters_) return;
  const std::array<Ipv6Address, 2> locators = session_driver_.get_gateway_locators();
  needs_firewall_ |= std::exchange(gateway_locators_, locators) != locators;
  // The traffic of a fixed prefix says nothing about the default gateway.
  std::vector<Ipv6Prefix> prefixes = kernel_.get_route_table().list_external_prefixes();
  std::erase_if(prefixes, [](const Ipv6Prefix& prefix) { return !kGlobalSpace.contains(prefix); });
  prefixes.resize(std::min(prefixes.size(), kMaxUncountedPrefixes));
  needs_firewall_ |= std::exchange(learned_prefixes_, prefixes) != prefixes;
}

void GatewayDriver::poll_fixed_prefixes() {
  std::vector<IpRoute> routes = list_fixed_prefix_routes(kernel_.get_route_table(), kernel_.get_links());
  if (routes == fixed_prefix_routes_) return;
  needs_routes_ = true;
  std::set<Ipv6Prefix> prefixes;
  for (const IpRoute& route : routes) prefixes.insert(route.prefix);
  needs_firewall_ |= std::exchange(fixed_prefixes_, prefixes) != prefixes;
  fixed_prefix_routes_ = std::move(routes);
}

void GatewayDriver::poll_gateway_prefixes() {
  poll_fixed_prefixes();
  uplink_table_.set_learned_prefixes(
      config_.is_masquerading && !config_.lan_interface.empty() ? fixed_prefixes_ : std::set<Ipv6Prefix>{});
  if (uplink_table_.is_stale()) needs_tables_ = needs_firewall_ = true;

  std::vector<GatewayPrefix> prefixes;
  if (config_.has_stable_address) prefixes = node_.find_gateways(false).prefixes;
  std::erase_if(prefixes, [](const GatewayPrefix& entry) { return is_ipv4_prefix(entry.prefix); });
  if (prefixes.size() > kMaxTranslatedPrefixes)
    prefixes.erase(prefixes.begin(), prefixes.end() - kMaxTranslatedPrefixes);
  const Ipv6Address locator = prefixes.empty() ? Ipv6Address{} : get_locator();
  if (locator == Ipv6Address{}) prefixes.clear();
  if (prefixes.empty() && config_.has_stable_address && read_clock() < adoption_end_) return;
  needs_firewall_ |= std::exchange(gateway_prefixes_, prefixes) != prefixes;
  needs_firewall_ |= std::exchange(locator_, locator) != locator;
}

void GatewayDriver::poll_limiter() {
  if (config_.announced_prefixes.empty()) {
    limiter_.reset();
    return;
  }
  if (!limiter_) limiter_.emplace();
  for (const Ipv6Prefix& client : limiter_->poll())
    logger_.log_warning(
        format_ip_address(client.address) +
        " has its share of the connection tracking table, and its new connections are dropped");
}

std::string_view GatewayDriver::get_internet_state(bool is_ipv4) const {
  const bool has_lan = !config_.lan_interface.empty();
  if (is_ipv4 && !has_lan) return {};
  if (uplink_table_.find_route(is_ipv4 ? kIpv4Space : kDefaultPrefix) != nullptr) return "own_route";
  if (!config_.gateway_policy.accepts_prefix(kDefaultPrefix)) return {};
  const std::string_view state = session_driver_.get_client(is_ipv4).get_internet_state(read_clock());
  if (state != "no_gateway") return state;
  // A gateway without sessions announces only the route.
  if (!is_ipv4 && kernel_.get_route_table().has_route(kDefaultPrefix)) return "untested";
  return has_lan ? state : std::string_view();
}

void GatewayDriver::update_firewall() {
  const LinkMap& links = kernel_.get_links();
  has_edge_ = has_mesh_edge(config_, links, kernel_.get_interface_table());
  if (needs_tables_) uplink_table_.load_tables(client_, config_.announced_prefixes);
  uplink_table_.refresh_addresses(client_);
  uplink_version_ = uplink_table_.get_version();
  needs_tables_ = false;
  needs_routes_ = true;
  if (!firewall_) {
    EdgeFirewall firewall;
    const std::set<InterfaceIndex> indexes = firewall.read_forwarding_interfaces();
    // After a boot, the indexes are those of a saved ruleset.
    if (has_previous_daemon_) ipv4_forwarding_.adopt_interfaces(indexes);
    if (indexes.empty()) ipv4_forwarding_.adopt_uplinks(uplink_table_);
    has_locator_translations_ = firewall.read_locator_translation_flag();
    firewall_ = std::move(firewall);
  }
  uplink_table_.set_advertised_prefixes(advertisement_listener_.list_site_prefixes());
  EdgePolicy policy = make_edge_policy(config_, links, kernel_.get_interface_table(), uplink_table_,
                                       get_stable_prefix(id_), is_ipv4_router_);
  policy.has_counters = has_counters_;
  policy.uncounted_prefixes = learned_prefixes_;
  policy.gateway_prefixes = gateway_prefixes_;
  update_listener(policy);
  close_unconfirmed_site(policy, links, uplink_table_, advertisement_listener_);
  policy.lan_router_prefixes = advertisement_listener_.list_lan_prefixes(policy.stable_prefix);
  tunnel_driver_.set_lan_router_prefixes(policy.lan_router_prefixes,
                                         advertisement_listener_.list_failed_prefixes(policy.stable_prefix));
  is_lan_in_mesh_ = policy.mesh_interfaces.contains(policy.lan_interface);
  if (is_lan_in_mesh_) policy.lan_router_prefixes.clear();
  policy.locator = locator_;
  has_locator_translations_ =
      config_.has_stable_address && (has_locator_translations_ || !gateway_prefixes_.empty());
  policy.has_locator_translations = has_locator_translations_;
  policy.gateway_locators = gateway_locators_;
  set_forwarding_interfaces(policy, links,
                            ipv4_forwarding_.set_interfaces(policy.ipv4.forwarding_interfaces));
  // The packets to a newly announced prefix must be tracked before the firewall lets them leave.
  tunnel_driver_.set_ingress_policy(
      make_ingress_policy(policy, kernel_.get_interface_table(), uplink_table_, fixed_prefixes_));
  firewall_->set_policy(has_edge_ || has_counters_ || policy.has_translations() ? std::optional(policy)
                                                                                : std::nullopt);
  for (ForwardingProbe& probe : probes_) probe.restart_probes();
  needs_firewall_ = false;
}

void GatewayDriver::update_listener(const EdgePolicy& policy) {
  AdvertisementListener::SubnetMap uplinks;
  InterfaceIndex lan_index = 0;
  for (const auto& [index, link] : kernel_.get_links()) {
    if (!link.has_carrier) continue;
    if (policy.is_default_gateway && policy.uplinks.contains(link.name)) {
      uplinks[index] = uplink_table_.list_subnets(index);
      std::erase_if(uplinks[index], is_ipv4_prefix);
    }
    if (link.name == policy.lan_interface) lan_index = index;
  }
  advertisement_listener_.set_interfaces(uplinks, lan_index,
                                         !has_polled_ && monitor_.is_announced(kDefaultPrefix));
}

void GatewayDriver::poll(Instant now) {
  has_polled_ = true;
  if (std::exchange(has_tunnel_, tunnel_driver_.is_active()) != tunnel_driver_.is_active())
    needs_routes_ = needs_announcement_ = true;
  session_driver_.poll(now, firewall_ && firewall_error_.empty() ? &*firewall_ : nullptr);
  apply_routes(now);
  if (monitor_.poll(now, {firewall_error_.empty(), has_tunnel_, poll_probe(now, false), poll_probe(now, true),
                          has_tunnel_ ? tunnel_driver_.get_table().get_tunnel_index() : 0,
                          firewall_ ? &*firewall_ : nullptr})) {
    needs_routes_ = needs_announcement_ = true;
  }
  update_availability(now);
  apply_routes(now);
  const bool needs_announcement = std::exchange(needs_announcement_, false);
  if (needs_announcement) update_announcements();
  if (session_driver_.get_server().poll_announcements(now, announcements_) || needs_announcement)
    node_.set_announcements(announcements_);
}

bool GatewayDriver::poll_probe(Instant now, bool is_ipv4) {
  ForwardingProbe& probe = probes_.at(is_ipv4 ? 1 : 0);
  const Ipv6Prefix prefix = is_ipv4 ? kIpv4Space : kDefaultPrefix;
  if (!has_tunnel_ || !firewall_ || !firewall_error_.empty() ||
      std::ranges::count(config_.announced_prefixes, prefix) == 0 ||
      uplink_table_.find_route(prefix) == nullptr) {
    probe.stop_probes();
    return false;
  }
  probe.poll(now, *firewall_, get_stable_prefix(id_), config_.health_check_addresses);
  return !probe.is_forwarding(now);
}

void GatewayDriver::apply_output(const DirectoryOutput& output) {
  session_driver_.apply_moves(output.moved_ids);
  apply_routes(read_clock());
}

void GatewayDriver::apply_routes(Instant now) {
  needs_routes_ |= session_driver_.take_change();
  // Before its first poll, the tunnel driver has not adopted the devices that the inherited routes use.
  if (now < route_retry_time_ || !has_polled_) return;
  poll_fixed_prefixes();
  if (needs_routes_ || needs_forwarding_) update_pins(now);
  try {
    if (route_table_.is_stale() && repair_time_ == kNever) repair_time_ = now + kRouteRepairDelay;
    if (needs_routes_ || now >= repair_time_) {
      repair_time_ = kNever;
      update_routes();
    }
    // No notification reports the removal of a nexthop object.
    if (needs_forwarding_) update_carrier_addresses();
    if (std::exchange(needs_forwarding_, false)) ipv4_forwarding_.enable_forwarding();
    if (pinner_) pinner_->remove_connections(now);
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    repair_time_ = route_retry_time_ = now + kEdgeCheckInterval;
  }
}

void GatewayDriver::update_pins(Instant now) {
  const std::optional<ConnectionPinner::State> state = session_driver_.get_slots();
  if (!state || (!pinner_ && !session_driver_.has_seen_gateway())) return;
  try {
    if (!pinner_) pinner_.emplace();
    std::set<std::string> mesh_bridges;
    if (firewall_ && firewall_->get_policy()) mesh_bridges = firewall_->get_policy()->mesh_bridges;
    pinner_->set_state(
        now, *state,
        {get_stable_prefix(id_), mesh_bridges, learned_prefixes_, !config_.lan_interface.empty()});
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
  }
}

void GatewayDriver::update_routes() {
  // Before it has a source address, a local socket would match the learned route and not the node's own.
  const Ipv6Prefix default_source =
      uplink_table_.has_only_source_specific_defaults() ? kUniqueLocalSpace : Ipv6Prefix{};
  kernel_.get_route_table().set_default_source(default_source);
  std::vector<IpRoute> routes = session_driver_.list_routes(default_source);
  for (const Ipv6Prefix& prefix : config_.announced_prefixes) {
    // A reverse path filter requires this route.
    if (has_tunnel_ && (prefix == kDefaultPrefix || prefix == kIpv4Space)) {
      routes.push_back({.prefix = get_probe_source(prefix == kIpv4Space, get_stable_prefix(id_)),
                        .metric = kUplinkMetric,
                        .interface_index = tunnel_driver_.get_table().get_tunnel_index()});
    }
    if (prefix == kDefaultPrefix) advertisement_listener_.append_site_routes(routes);
    append_uplink_routes(prefix, monitor_.is_announced(prefix), uplink_table_, fixed_prefix_routes_, routes);
  }
  append_translation_records(gateway_prefixes_, locator_, routes);
  const std::vector<IpRoute> overrides = list_site_overrides(fixed_prefix_routes_, uplink_table_);
  std::ranges::copy(overrides, back_inserter(routes));
  std::vector<RuleEntry> rules;
  if (!fixed_prefix_routes_.empty() && (has_edge_ || !overrides.empty())) {
    append_transit_routes(fixed_prefix_routes_, config_, routes);
    const bool has_source_check =
        firewall_ && firewall_->get_policy() && !firewall_->get_policy()->admitted_prefixes.empty();
    rules = list_fixed_prefix_rules(fixed_prefix_routes_, kernel_.get_interface_table(), uplink_table_,
                                    has_source_check);
  }
  if (!is_lan_in_mesh_ && advertisement_listener_.append_lan_routes(get_stable_prefix(id_), routes))
    rules.push_back(make_edge_rule(kUniqueLocalSpace, config_.lan_interface, kLanRouterTable));
  if (is_lan_in_mesh_) rules.push_back(make_own_prefix_rule(get_stable_prefix(id_), config_.lan_interface));
  if (session_driver_.get_selector(false).is_bypassed()) rules.push_back(make_bypass_rule());
  if (firewall_ && firewall_->get_policy())
    append_closing_routes(*firewall_->get_policy(), kernel_.get_links(), uplink_table_, routes, rules);
  update_ipv4_address();
  update_carrier_addresses();
  if (route_table_.is_stale()) route_table_.load_routes();
  // If another program removes the session's route, the nearest gateway would reset its connections.
  const bool has_session = has_tunnel_ && session_driver_.get_gateway_locators()[0] != Ipv6Address{};
  if (!has_session) kernel_.get_route_table().set_default_blocked(false);
  if (const std::error_code error = route_table_.set_routes(routes))
    logger_.log_warning("cannot set a route that replaces an absent firewall: " + error.message());
  kernel_.get_route_table().set_default_blocked(has_session);
  route_table_.set_rules(rules);
  needs_routes_ = false;
}

void GatewayDriver::update_carrier_addresses() {
  for (const bool is_ipv4 : {false, true}) {
    const Ipv6Prefix prefix = is_ipv4 ? kIpv4Space : kDefaultPrefix;
    const bool is_announced = contains(config_.announced_prefixes, prefix) && monitor_.is_announced(prefix);
    const IpRoute* route = is_announced ? uplink_table_.find_route(prefix) : nullptr;
    carrier_addresses_.at(is_ipv4 ? 1 : 0)
        .set_uplink(client_, get_stable_prefix(id_), route == nullptr ? 0 : route->interface_index);
  }
}

void GatewayDriver::update_ipv4_address() {
  const GatewaySelector& selector = session_driver_.get_selector(true);
  const std::uint32_t address = selector.get_ipv4_address();
  // An adopted session keeps the address of the previous daemon until the gateway repeats it.
  if (!has_tunnel_ || (selector.is_confirmed() && address == 0)) return;
  // With the tunnel's last address, the kernel would remove the lease routes of this node's own clients.
  if (address == 0 && (ipv4_address_ == 0U || config_.is_ipv4_gateway())) return;
  if (address == ipv4_address_ && !route_table_.is_stale()) return;
  if (set_ipv4_address(client_, tunnel_driver_.get_table().get_tunnel_index(),
                       address == 0 ? std::nullopt : std::optional(make_ipv4_host_prefix(address).address)))
    route_table_.mark_stale();
  ipv4_address_ = address;
}

void GatewayDriver::update_availability(Instant now) {
  for (const bool is_ipv4 : {false, true}) {
    const auto& announcements = monitor_.get_announcements();
    const auto found =
        std::ranges::find(announcements, is_ipv4 ? kIpv4Space : kDefaultPrefix, &Announcement::prefix);
    Availability availability = Availability::kUnavailable;
    if (found != announcements.end() && found->is_announced()) availability = Availability::kAvailable;
    if (found != announcements.end() && found->state == "no_reply")
      availability = Availability::kFailingHealthCheck;
    if (found != announcements.end() && found->lacks_probe_result() && monitor_.is_starting(now))
      availability = Availability::kUnknown;
    GatewayService service{availability};
    if (const IpRoute* route =
            availability == Availability::kAvailable ? uplink_table_.find_route(found->prefix) : nullptr)
      service.rate_kbit = find_interface_setting(config_.interface_rates_kbit,
                                                 kernel_.get_links().at(route->interface_index).name);
    const std::vector<Ipv6Address> targets = monitor_.list_answering_targets(now, is_ipv4);
    const auto target = std::ranges::find_if(targets, [this](const Ipv6Address& address) {
      return firewall_ && firewall_->is_on_internet(address);
    });
    if (target != targets.end()) service.echo_address = *target;
    session_driver_.set_service(is_ipv4, service);
  }
}

void GatewayDriver::update_announcements() {
  GatewayAnnouncements& announcements = announcements_;
  announcements.gateway_id = id_;
  announcements.needs_locator = !has_tunnel_;
  announcements.prefixes.clear();
  announcements.offers_ipv4 = announcements.offers_ipv6 = false;
  for (const Announcement& announcement : monitor_.get_announcements()) {
    const bool is_ipv4 = announcement.prefix == kIpv4Space;
    logger_.log_event(
        {"gateway", fmt::format("{} {}", is_ipv4 ? "0.0.0.0/0" : format_prefix(announcement.prefix),
                                announcement.state)});
    if (!announcement.is_announced() ||
        (session_driver_.get_server().is_draining() && (is_ipv4 || announcement.prefix == kDefaultPrefix)))
      continue;
    if (!is_ipv4) announcements.prefixes.push_back(announcement.prefix);
    announcements.offers_ipv4 |= is_ipv4;
    announcements.offers_ipv6 |= announcement.prefix == kDefaultPrefix && has_tunnel_;
  }
}

Instant GatewayDriver::get_next_deadline() const {
  // The kernel's poll follows this one.
  if (firewall_error_.empty() &&
      kernel_counters_.reconciliation_count != kernel_.get_counters().reconciliation_count)
    return {};
  if (firewall_error_.empty() && (needs_firewall_ || needs_counters())) return {};
  const Instant check_time = firewall_ && firewall_->has_translations() ? next_check_ : kNever;
  return std::min({check_time, monitor_.get_next_deadline(), session_driver_.get_next_deadline(),
                   repair_time_, probes_[0].get_next_deadline(), probes_[1].get_next_deadline()});
}

}  // namespace vento
