#include "gateway_driver.hpp"

#include <fmt/format.h>

namespace vento {
namespace {

constexpr Duration kEdgeCheckInterval = 500ms;
constexpr std::uint32_t kUplinkMetric = 1024;

}  // namespace

GatewayDriver::GatewayDriver(Node& node, const Config& config, Kernel& kernel, TunnelDriver& tunnel_driver,
                             EventLoop& event_loop, Logger& logger)
    : node_(node),
      config_(config),
      kernel_(kernel),
      tunnel_driver_(tunnel_driver),
      logger_(logger),
      monitor_(event_loop, uplink_table_, [this] { return get_mesh_address(); }) {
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
    if (is_check_due && firewall_ && !firewall_->check_table()) needs_firewall_ = true;
    if (needs_firewall_) update_firewall();
    firewall_error_.clear();
  } catch (const std::system_error& error) {
    firewall_error_ = has_edge_ ? error.what() : "";
    needs_firewall_ = has_edge_;
    if (has_edge_) logger_.log_warning(firewall_error_);
  }
  tunnel_driver_.set_lan_protected(firewall_error_.empty());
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
  std::optional<EdgePolicy> policy;
  if (has_edge_)
    policy = make_edge_policy(config_, links, kernel_.get_interface_table(), uplink_table_,
                              get_stable_prefix(id_));
  firewall_->set_policy(policy);
  needs_firewall_ = false;
}

void GatewayDriver::poll(Instant now) {
  if ((needs_routes_ || route_table_.is_stale()) && now >= route_retry_time_) {
    try {
      update_routes();
    } catch (const std::system_error& error) {
      logger_.log_warning(error.what());
      route_retry_time_ = now + kEdgeCheckInterval;
    }
  }
  needs_announcement_ |= monitor_.poll(now, firewall_error_.empty());
  if (std::exchange(needs_announcement_, false)) update_announcements();
}

void GatewayDriver::update_routes() {
  // Before it has a source address, a local socket would match the learned route and not the node's own.
  kernel_.get_route_table().set_default_source(
      uplink_table_.has_only_source_specific_defaults() ? kUniqueLocalSpace : Ipv6Prefix{});
  std::vector<IpRoute> routes;
  for (const Ipv6Prefix& prefix : config_.announced_prefixes) {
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
  if (route_table_.is_stale()) route_table_.load_routes();
  route_table_.set_routes(routes);
  needs_routes_ = false;
}

void GatewayDriver::update_announcements() {
  std::vector<Ipv6Prefix> prefixes;
  for (const Announcement& announcement : monitor_.get_announcements()) {
    logger_.log_event(
        {"gateway", fmt::format("{} {}", format_prefix(announcement.prefix), announcement.state)});
    if (announcement.is_announced()) prefixes.push_back(announcement.prefix);
  }
  node_.set_announcements(prefixes, id_);
}

Instant GatewayDriver::get_next_deadline() const {
  // The kernel's poll follows this one.
  if (firewall_error_.empty() &&
      kernel_counters_.reconciliation_count != kernel_.get_counters().reconciliation_count)
    return {};
  return monitor_.get_next_deadline();
}

}  // namespace vento
