#include "gateway_driver.hpp"

#include <fmt/format.h>

#include "os/clock.hpp"

namespace vento {
namespace {

constexpr Duration kEdgeCheckInterval = 500ms;
/// Lets another program finish its changes.
constexpr Duration kRouteRepairDelay = 100ms;
constexpr std::uint32_t kUplinkMetric = 1024;
constexpr std::size_t kMaxUncountedPrefixes = 64;

}  // namespace

GatewayDriver::GatewayDriver(Node& node, const Config& config, const NodeKey& node_key, Kernel& kernel,
                             TunnelDriver& tunnel_driver, EventLoop& event_loop, Logger& logger)
    : node_(node),
      config_(config),
      kernel_(kernel),
      tunnel_driver_(tunnel_driver),
      logger_(logger),
      monitor_(event_loop, uplink_table_, [this] { return get_mesh_address(); }),
      session_driver_(node, config, node_key, tunnel_driver, route_table_, event_loop, logger) {
  session_driver_.adopt_routes(read_clock(), route_table_.load_routes());
  kernel_.set_observer([this](const nlmsghdr& message) {
    if (has_edge_) uplink_table_.apply_notification(message);
    route_table_.apply_notification(message);
  });
}

void GatewayDriver::apply_config(Instant now, const Config& next_config) {
  monitor_.set_targets(now, next_config);
  node_.set_gateway_policy(next_config.gateway_policy);
  needs_tables_ = needs_firewall_ = true;
}

Ipv6Address GatewayDriver::get_mesh_address() const {
  if (tunnel_driver_.is_active()) return get_stable_address(get_id());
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
  const bool is_check_due = now >= next_check_;
  if (is_check_due) next_check_ = now + kEdgeCheckInterval;
  if (!firewall_error_.empty() && !is_check_due) return;
  try {
    if (needs_counters()) has_counters_ = needs_firewall_ = true;
    if (is_check_due || needs_firewall_) poll_inputs();
    if (is_check_due && firewall_ && !firewall_->check_table()) needs_firewall_ = true;
    if (needs_firewall_) update_firewall();
    firewall_error_.clear();
  } catch (const std::system_error& error) {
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
  if (!has_counters_) return;
  // The traffic of a fixed prefix says nothing about the default gateway.
  std::vector<Ipv6Prefix> prefixes = kernel_.get_route_table().list_external_prefixes();
  std::erase_if(prefixes, [](const Ipv6Prefix& prefix) { return !kGlobalSpace.contains(prefix); });
  prefixes.resize(std::min(prefixes.size(), kMaxUncountedPrefixes));
  needs_firewall_ |= std::exchange(learned_prefixes_, prefixes) != prefixes;
}

void GatewayDriver::update_firewall() {
  const LinkMap& links = kernel_.get_links();
  const bool had_edge =
      std::exchange(has_edge_, has_mesh_edge(config_, links, kernel_.get_interface_table()));
  if (has_edge_ && (needs_tables_ || !had_edge))
    uplink_table_.load_tables(client_, config_.announced_prefixes);
  if (!has_edge_) uplink_table_.clear_tables();
  uplink_version_ = uplink_table_.get_version();
  needs_tables_ = false;
  needs_routes_ = true;
  if (!firewall_) firewall_.emplace();
  EdgePolicy policy = make_edge_policy(config_, links, kernel_.get_interface_table(), uplink_table_,
                                       get_stable_prefix(id_), is_ipv4_router_);
  policy.has_counters = has_counters_;
  policy.uncounted_prefixes = learned_prefixes_;
  ipv4_interfaces_.clear();
  firewall_->set_policy(has_edge_ || has_counters_ ? std::optional(policy) : std::nullopt);
  ipv4_interfaces_ = policy.ipv4.uplinks;
  if (config_.forwards_ipv4()) ipv4_interfaces_.insert(kTunnelDeviceName);
  if (!config_.lan_interface.empty()) ipv4_interfaces_.insert(config_.lan_interface);
  for (ForwardingProbe& probe : probes_) probe.restart_probes();
  needs_firewall_ = false;
}

void GatewayDriver::poll(Instant now) {
  has_polled_ = true;
  if (std::exchange(has_tunnel_, tunnel_driver_.is_active()) != tunnel_driver_.is_active())
    needs_routes_ = needs_announcement_ = true;
  session_driver_.poll(now, firewall_ && firewall_error_.empty() ? &*firewall_ : nullptr);
  apply_routes(now);
  needs_announcement_ |= monitor_.poll(
      now, {firewall_error_.empty(), has_tunnel_, poll_probe(now, false), poll_probe(now, true)});
  update_availability(now);
  if (!config_.announced_prefixes.empty()) {
    const std::uint32_t epoch = session_driver_.compute_epoch(now);
    needs_announcement_ |= std::exchange(epoch_, epoch) != epoch;
  }
  if (std::exchange(needs_announcement_, false)) update_announcements();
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
  if (needs_routes_ || needs_forwarding_) update_pins();
  try {
    if (route_table_.is_stale() && repair_time_ == kNever) repair_time_ = now + kRouteRepairDelay;
    if (needs_routes_ || now >= repair_time_) {
      repair_time_ = kNever;
      update_routes();
    }
    if (std::exchange(needs_forwarding_, false)) ipv4_forwarding_.set_interfaces(ipv4_interfaces_);
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    repair_time_ = route_retry_time_ = now + kEdgeCheckInterval;
  }
}

void GatewayDriver::update_pins() {
  const std::optional<ConnectionPinner::State> state = session_driver_.get_slots();
  if (!state || (!pinner_ && !session_driver_.has_seen_gateway())) return;
  try {
    if (!pinner_) pinner_.emplace();
    pinner_->set_state(*state, get_stable_prefix(id_));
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
    const IpRoute* uplink = uplink_table_.find_route(prefix);
    if (uplink == nullptr || applies_to_mesh(*uplink)) continue;
    for (const Ipv6Prefix& space : kMeshSpaces) {
      routes.push_back({.prefix = prefix,
                        .source = space,
                        .metric = kUplinkMetric,
                        .interface_index = uplink->interface_index,
                        .next_hop = uplink->next_hop});
    }
  }
  update_ipv4_address();
  if (route_table_.is_stale()) route_table_.load_routes();
  route_table_.set_routes(routes);
  needs_routes_ = false;
}

void GatewayDriver::update_ipv4_address() {
  const GatewaySelector& selector = session_driver_.get_selector(true);
  const std::uint32_t address = selector.get_ipv4_address();
  // An adopted session keeps the address of the previous daemon until the gateway repeats it.
  if (!has_tunnel_ || (selector.is_confirmed() && address == 0)) return;
  if (address == 0 && ipv4_address_ == 0U) return;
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
    if (found != announcements.end() && (found->state == "no_reply" || found->state == "no_forwarding") &&
        monitor_.is_starting(now))
      availability = Availability::kUnknown;
    session_driver_.set_availability(is_ipv4, availability);
  }
}

void GatewayDriver::update_announcements() {
  GatewayAnnouncements announcements{.gateway_id = id_, .epoch = epoch_};
  for (const Announcement& announcement : monitor_.get_announcements()) {
    const bool is_ipv4 = announcement.prefix == kIpv4Space;
    logger_.log_event(
        {"gateway", fmt::format("{} {}", is_ipv4 ? "0.0.0.0/0" : format_prefix(announcement.prefix),
                                announcement.state)});
    if (!announcement.is_announced()) continue;
    if (!is_ipv4) announcements.prefixes.push_back(announcement.prefix);
    announcements.offers_ipv4 |= is_ipv4;
    announcements.offers_ipv6 |= announcement.prefix == kDefaultPrefix && has_tunnel_;
  }
  node_.set_announcements(announcements);
}

Instant GatewayDriver::get_next_deadline() const {
  // The kernel's poll follows this one.
  if (firewall_error_.empty() &&
      kernel_counters_.reconciliation_count != kernel_.get_counters().reconciliation_count)
    return {};
  if (firewall_error_.empty() && needs_counters()) return {};
  return std::min({monitor_.get_next_deadline(), session_driver_.get_next_deadline(), repair_time_,
                   probes_[0].get_next_deadline(), probes_[1].get_next_deadline()});
}

}  // namespace vento
