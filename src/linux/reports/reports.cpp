#include "reports/reports.hpp"

#include <fnmatch.h>
#include <net/if.h>

#include <algorithm>

#include "control/json.hpp"
#include "device/wireguard.hpp"
#include "os/clock.hpp"
#include "os/firewall.hpp"
#include "os/procfs.hpp"

namespace vento {
namespace {

Json describe_optional_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json get_interface_name(InterfaceIndex index, const ReportSources& sources) {
  const MeshInterface* interface = sources.interface_table.find_interface(index);
  return interface == nullptr ? Json() : Json(interface->link.name);
}

Json describe_item(const Locator& locator, const ReportSources& /*sources*/) {
  return format_address(locator.address);
}

Json describe_item(const IdentityStatus& identity, const ReportSources& sources) {
  Json names = Json::array();
  const std::vector<NeighborStatus> neighbors = sources.link_layer.get_neighbors();
  for (const NodeId node_id : identity.connected_nodes) {
    const auto neighbor = std::ranges::find(neighbors, node_id,
                                            [](const NeighborStatus& status) { return status.info.node_id; });
    names.push_back(neighbor == neighbors.end()
                        ? Json()
                        : describe_optional_text(sources.names.get_neighbor_name(neighbor->id)));
  }
  return {{"level", identity.level},
          {"state", identity.state},
          {"group_ids", format_ids(identity.group_ids)},
          {"connected_nodes", format_ids(identity.connected_nodes)},
          {"connected_names", names}};
}

Json describe_item(const MigrationStatus& migration, const ReportSources& /*sources*/) {
  return {{"level", migration.level},
          {"mover_id", format_id(migration.mover_id)},
          {"destination_group_id", format_id(migration.destination_group_id)},
          {"step", migration.step},
          {"reason", migration.reason}};
}

Json describe_item(const CommitteeStatus& committee, const ReportSources& /*sources*/) {
  return {{"group_id", format_id(committee.group_id)},
          {"level", committee.level},
          {"is_coordinator", committee.is_coordinator},
          {"voter_count", committee.voter_count},
          {"held_slot_count", committee.held_slot_count},
          {"reservation_count", committee.reservation_count},
          {"is_root", committee.is_root}};
}

Json describe_item(const RejectedPeer& peer, const ReportSources& sources) {
  return {{"interface", get_interface_name(peer.interface_index, sources)},
          {"address", format_address(peer.address)},
          {"reason", get_reason_name(peer.reason)},
          {"last_heard_s", (read_clock() - peer.last_heard_at) / 1s}};
}

Json describe_item(const Announcement& announcement, const ReportSources& /*sources*/) {
  return {{"prefix", format_prefix(announcement.prefix)}, {"state", announcement.state}};
}

Json describe_item(const NeighborStatus& neighbor, const ReportSources& sources) {
  const std::uint32_t mtu =
      sources.route_table.get_next_hop_mtu({neighbor.info.interface_index, neighbor.info.address});
  Json report{{"node_id", format_id(neighbor.info.node_id)},
              {"name", describe_optional_text(sources.names.get_neighbor_name(neighbor.id))},
              {"interface", get_interface_name(neighbor.info.interface_index, sources)},
              {"address", format_address(neighbor.info.address)},
              {"cost", neighbor.info.cost},
              {"rate_kbit", neighbor.cost_rate == 0 ? Json() : Json(neighbor.cost_rate * 8 / 1000)},
              {"rtt_ms", to_seconds(1000 * neighbor.info.round_trip_time)},
              {"loss_percent", neighbor.loss_percent},
              {"reduced_mtu", mtu == 0 ? Json() : Json(mtu)},
              {"pacing_kbit", neighbor.pacing_rate_kbit},
              {"queued_bytes", neighbor.queued_byte_count},
              {"is_busy", neighbor.is_busy},
              {"is_suspect", neighbor.info.is_suspect},
              {"is_below_minimum_mtu", contains(neighbor.defects, LinkDefect::kSmallMtu)},
              {"drops_best_effort", contains(neighbor.defects, LinkDefect::kBestEffortLoss)},
              {"uptime_s", (read_clock() - neighbor.established_at) / 1s},
              {"incarnation", format_id(neighbor.info.incarnation)}};
  sources.membership_driver.describe_neighbor(neighbor.id, report);
  return report;
}

Json describe_item(const RouteStatus& status, const ReportSources& sources) {
  const KernelRoute& route = status.route;
  return {{"prefix", format_prefix(route.prefix)},
          {"type", route.interface_index == 0 ? "unreachable" : "unicast"},
          {"interface", get_interface_name(route.interface_index, sources)},
          {"gateway", route.interface_index == 0 ? Json() : Json(format_address(route.gateway))},
          {"cost", status.cost},
          {"origin", status.origin == 0 ? Json() : Json(format_address(get_stable_address(status.origin)))}};
}

/// The kernel sends no notification when this setting changes. An interface without IPv6 lacks it.
Json describe_ipv6_mtu(const std::string& interface_name) {
  try {
    return read_ipv6_setting(interface_name, "mtu");
  } catch (const std::system_error&) {
    return {};
  }
}

Json describe_item(const KernelInterfaceTable::InterfaceMap::value_type& entry,
                   const ReportSources& sources) {
  const auto& [index, interface] = entry;
  const auto* match = sources.link_driver.find_interface(index);
  const auto active = match == nullptr ? LinkDriver::ActiveInterface{} : *match;
  return {{"name", interface.link.name},
          {"index", index},
          {"state", interface.get_state()},
          {"address", format_address(interface.address)},
          {"mtu", interface.link.mtu},
          {"ipv6_mtu", describe_ipv6_mtu(interface.link.name)},
          {"rate_kbit", active.config.rate_kbit == 0 ? Json() : Json(active.config.rate_kbit)},
          {"cost", active.config.cost == 0 ? Json() : Json(active.config.cost)},
          {"firewall", active.firewall_state},
          {"send_error", active.send_error == 0 ? Json() : Json(describe_error(active.send_error))}};
}

template <typename Items>
Json describe_items(const Items& items, const ReportSources& sources) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(describe_item(item, sources));
  return list;
}

/// Holds one item as a JSON tree at a time, which bounds the memory that a report takes on a hub.
template <typename Items>
std::string serialize_items(const Items& items, const ReportSources& sources) {
  std::string text = "[";
  for (const auto& item : items) {
    if (text.size() > 1) text += ',';
    text += serialize_json(describe_item(item, sources));
  }
  text += ']';
  return text;
}

Json describe_counters(const ReportSources& sources) {
  const DirectoryCounters directory = sources.tunnel_driver.get_directory().get_status().counters;
  const LinkCounters& link = sources.link_layer.get_counters();
  const KernelCounters& kernel = sources.kernel_counters;
  const auto values = std::to_array<std::pair<const char*, std::uint64_t>>({
      {"sent_packets", link.sent_packet_count},
      {"sent_bytes", link.sent_byte_count},
      {"received_packets", link.received_packet_count},
      {"received_bytes", link.received_byte_count},
      {"malformed_packets", link.malformed_packet_count},
      {"malformed_messages", link.malformed_message_count},
      {"unauthenticated_packets", link.bad_mac_count},
      {"replayed_packets", link.replayed_packet_count},
      {"retransmissions", link.retransmission_count},
      {"refused_messages", link.refused_message_count},
      {"neighbor_ups", link.neighbor_up_count},
      {"neighbor_downs", link.neighbor_down_count},
      {"suspicions", link.suspicion_count},
      {"damped_flaps", link.damped_flap_count},
      {"send_failures", sources.link_driver.get_send_failure_count()},
      {"reconciliations", kernel.reconciliation_count},
      {"netlink_overruns", kernel.netlink_overrun_count},
      {"netlink_failures", kernel.netlink_failure_count},
      {"directory_searches", directory.search_count},
      {"directory_failed_lookups", directory.failed_lookup_count},
      {"directory_refused_messages", directory.refused_message_count},
      {"captured_packets", directory.captured_packet_count},
      {"dropped_captured_packets", directory.dropped_packet_count},
  });
  Json counters;
  for (const auto& [name, value] : values) counters[name] = value;
  return counters;
}

Json list_unmatched_globs(const ReportSources& sources) {
  Json globs = Json::array();
  for (const std::string& glob : sources.config.interface_globs) {
    const auto matches_glob = [&](const auto& entry) {
      return fnmatch(glob.c_str(), entry.second.link.name.c_str(), 0) == 0;
    };
    if (std::ranges::none_of(sources.interface_table.get_interfaces(), matches_glob)) globs.push_back(glob);
  }
  return globs;
}

/// Returns why the existing `lan-interface` serves no host, or an empty string.
std::string get_lan_error(const ReportSources& sources) {
  for (const auto& [index, link] : sources.links) {
    if (link.name != sources.config.lan_interface) continue;
    if (index == kLoopbackIndex || link.is_tunnel_device()) return link.name + " cannot have LAN hosts";
    if (link.is_port) return link.name + " is a port of a bridge or bond; name its master instead";
    if (!link.is_up) return link.name + " is administratively down";
  }
  return sources.tunnel_driver.get_lan_error();
}

void describe_gateways(Json& report, const ReportSources& sources) {
  std::vector<Announcement> announcements = sources.gateway_driver.get_announcements();
  const auto ipv4 = std::ranges::find(announcements, kIpv4Space, &Announcement::prefix);
  const Json ipv4_state = ipv4 == announcements.end() ? Json() : Json(ipv4->state);
  if (ipv4 != announcements.end()) announcements.erase(ipv4);
  report["announcements"] = describe_items(announcements, sources);
  report["ipv4_announcement"] = ipv4_state;
  const SessionDriver& sessions = sources.gateway_driver.get_session_driver();
  report["ipv4_lease_count"] = sessions.get_lease_count();
  for (const bool is_ipv4 : {false, true}) {
    const GatewaySelector& selector = sessions.get_selector(is_ipv4);
    report[is_ipv4 ? "ipv4_gateway" : "ipv6_gateway"] =
        selector.is_confirmed() ? Json(format_address(get_stable_address(selector.get_gateway()))) : Json();
    const std::string_view state = sources.gateway_driver.get_internet_state(is_ipv4);
    report[is_ipv4 ? "ipv4_internet" : "ipv6_internet"] = state.empty() ? Json() : Json(state);
  }
  const std::uint32_t address = sessions.get_selector(true).get_ipv4_address();
  report["ipv4_address"] =
      address == 0 ? Json() : Json(format_ip_address(make_ipv4_host_prefix(address).address));
}

Json describe_status(const ReportSources& sources) {
  const NodeStatus status = sources.node.get_status();
  Json report;
  report["node_id"] = format_id(status.node_id);
  const std::string& host_name = sources.names.get_host_name();
  report["name"] = describe_optional_text(host_name);
  report["unique_name"] = format_unique_name(host_name, sources.tunnel_driver.get_directory().get_id());
  report["network_id"] = nullptr;
  report["positions"] = Json::array();
  report["group_ids"] = Json::array();
  report["locators"] = describe_items(status.locators, sources);
  const TunnelDriver& tunnel = sources.tunnel_driver;
  const Directory& directory = tunnel.get_directory();
  report["stable_address"] =
      describe_optional_text(sources.config.has_stable_address && tunnel.get_error().empty()
                                 ? format_address(get_stable_address(directory.get_id()))
                                 : "");
  report["stable_address_error"] = describe_optional_text(tunnel.get_error());
  report["is_tunnel_postponed"] = tunnel.is_postponed();
  report["lease_remaining_s"] = nullptr;
  if (!status.locators.empty()) {
    const Locator& locator = status.locators.front();
    const Prefix prefix = Prefix::from_ipv6({locator.address, 128}).value_or(Prefix{});
    report["network_id"] = format_id(prefix.network_id);
    report["positions"] = prefix.positions;
    if (locator.group_ids != GroupIds{}) report["group_ids"] = format_ids(locator.group_ids);
    report["lease_remaining_s"] = (locator.deadline - read_clock()) / 1s;
  }
  report["join_delay_reason"] = describe_optional_text(status.join_delay_reason);
  report["version"] = VENTO_VERSION;
  report["incarnation"] = format_id(status.incarnation);
  report["uptime_s"] = sources.uptime / 1s;
  report["group_sizes"] = sources.config.group_sizes;
  report["mesh_key_count"] = sources.config.mesh_keys.size();
  sources.membership_driver.describe_membership(report);
  report["unmatched_interfaces"] = list_unmatched_globs(sources);
  const std::string& lan_name = sources.config.lan_interface;
  report["missing_lan_interface"] =
      lan_name.empty() || if_nametoindex(lan_name.c_str()) != 0 ? Json() : Json(lan_name);
  report["lan_error"] = describe_optional_text(get_lan_error(sources));
  report["neighbor_count"] = sources.link_layer.get_neighbors().size();
  report["route_count"] = sources.node.get_routes().size();
  const DirectoryStatus directory_status = directory.get_status();
  report["correspondent_count"] = directory_status.correspondent_count;
  report["stored_record_count"] = directory_status.stored_record_count;
  report["lookup_overloads"] = directory_status.overloads;
  for (const std::string& overload : sources.names.describe_overloads())
    report["lookup_overloads"].push_back(overload);
  report["state_error"] = describe_optional_text(sources.state_store.verify_storage());
  report["dns_error"] = describe_optional_text(sources.dns_error);
  report["reload_error"] = describe_optional_text(sources.reload_error);
  report["rejected_peers"] = describe_items(sources.link_layer.get_rejected_peers(), sources);
  describe_gateways(report, sources);
  report["edge_firewall_error"] = describe_optional_text(sources.gateway_driver.get_firewall_error());
  report["connectivity_identities"] = describe_items(status.connectivity_identities, sources);
  report["migrations"] = describe_items(status.migrations, sources);
  report["committees"] = describe_items(status.committees, sources);
  report["counters"] = describe_counters(sources);
  report["event_counts"] = Json::object();
  for (const auto& [kind, count] : sources.logger.get_event_counts())
    report["event_counts"][std::string(kind)] = count;
  return report;
}

/// Starts the lookup if necessary. The client repeats its request while the state is "pending".
Json describe_resolution(const std::string& address, const TunnelDriver& tunnel) {
  constexpr std::array kStateNames{"pending", "resolved", "unknown"};
  Json report{{"address", address}, {"state", "unavailable"}, {"locator", nullptr}};
  const std::optional<StableId> id = parse_stable_id(parse_address(address).value_or(Ipv6Address{}));
  if (!id || !tunnel.is_active()) return report;
  const Resolution resolution = tunnel.get_directory().resolve_id(read_clock(), *id);
  report["state"] = kStateNames.at(static_cast<std::size_t>(resolution.state));
  if (resolution.state == Resolution::State::kResolved)
    report["locator"] = format_address(resolution.locator);
  return report;
}

/// The daemon reads these itself, because ventoctl may run in another network namespace.
Json list_blocked_ports(const ReportSources& sources) {
  Json blocked_ports = Json::array();
  for (const auto& [index, interface] : sources.interface_table.get_interfaces()) {
    for (const std::uint16_t port : {kDirectoryPort, kTunnelPort}) {
      if (!interface.is_usable() || (port == kTunnelPort && !sources.tunnel_driver.is_active())) continue;
      if (const auto direction = find_blocked_direction(index, kLinkMulticastGroup, port))
        blocked_ports.push_back(
            {{"interface", interface.link.name}, {"port", port}, {"direction", *direction}});
    }
  }
  return blocked_ports;
}

Json list_blocked_error_interfaces(const ReportSources& sources) {
  Json names = Json::array();
  for (const auto& [index, interface] : sources.interface_table.get_interfaces()) {
    if (interface.is_usable() && drops_packet_too_big(index, kLinkMulticastGroup))
      names.push_back(interface.link.name);
  }
  return names;
}

Json list_device_problems(const ReportSources& sources) {
  Json problems = Json::array();
  for (const auto& [index, interface] : sources.interface_table.get_interfaces()) {
    const char* problem = sources.radio_driver.has_relayed_station(index) ? "relayed_stations" : nullptr;
    if (const auto peers = interface.link.is_encapsulating ? read_wireguard_peers(index) : std::nullopt) {
      if (peers->count > 1) problem = "several_peers";
      if (!peers->allows_mesh_addresses) problem = "no_allowed_peer";
    }
    if (problem != nullptr) problems.push_back({{"interface", interface.link.name}, {"problem", problem}});
  }
  return problems;
}

Json describe_host(const ReportSources& sources) {
  try {
    return {{"is_forwarding", read_ipv6_setting("all", "forwarding") != 0},
            {"dropping_forward_chains", find_dropping_forward_chains(sources.config.forwards_ipv4())},
            {"device_problems", list_device_problems(sources)},
            {"blocked_ports", list_blocked_ports(sources)},
            {"blocked_error_interfaces", list_blocked_error_interfaces(sources)}};
  } catch (const std::system_error& error) {
    return {{"error", error.what()}};
  }
}

}  // namespace

std::optional<std::string> build_report(std::string_view name, const ReportSources& sources) {
  if (name == "status") return serialize_json(describe_status(sources));
  if (name == "neighbors") return serialize_items(sources.link_layer.get_neighbors(), sources);
  if (name == "routes") return serialize_items(sources.node.get_routes(), sources);
  if (name == "interfaces") return serialize_items(sources.interface_table.get_interfaces(), sources);
  if (const std::string_view prefix = "resolve "; name.starts_with(prefix))
    return serialize_json(
        describe_resolution(std::string(name.substr(prefix.size())), sources.tunnel_driver));
  if (name == "host") return serialize_json(describe_host(sources));
  return std::nullopt;
}

}  // namespace vento
