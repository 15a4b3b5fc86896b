#include "reports/mesh_reports.hpp"

#include "control/json.hpp"
#include "os/clock.hpp"
#include "topology/path_tracer.hpp"
#include "topology/topology_collector.hpp"

namespace vento {
namespace {

/// Bounds the time and memory of one reply.
constexpr std::size_t kReportsPerPage = 128;

Json describe_name(std::string_view name, NameService& names) {
  constexpr std::array kStateNames{"pending", "resolved", "ambiguous", "unknown", "incomplete"};
  const NameResolution resolution = names.resolve_name(read_clock(), name);
  Json nodes = Json::array();
  for (const auto& [id, host_name, lacks_address] : resolution.nodes)
    nodes.push_back({{"unique_name", format_unique_name(host_name, id)},
                     {"address", format_address(get_stable_address(id))}});
  return {{"state", kStateNames.at(static_cast<std::size_t>(resolution.state))}, {"nodes", nodes}};
}

Json describe_link(const LinkReport& link) {
  return {{"node_id", format_id(link.neighbor_id)},
          {"incarnation", format_id(link.neighbor)},
          {"cost", link.cost},
          {"loss_percent", link.loss_percent},
          {"rate_kbit", link.rate_kbit},
          {"traffic_kbit", link.traffic_kbit}};
}

Json describe_trace(const std::map<std::uint8_t, TraceReply>& replies) {
  Json links = Json::array();
  bool is_complete = false;
  for (const auto& [distance, reply] : replies) {
    is_complete = !reply.link && links.size() == distance;
    if (!reply.link) break;
    links.push_back(describe_link(*reply.link));
    links.back()["hop"] = distance + 1;
    links.back()["name"] = reply.neighbor_name.empty() ? Json() : Json(reply.neighbor_name);
  }
  return {{"state", is_complete ? "complete" : "pending"}, {"links", links}};
}

Json describe_host(const HostReport& host) {
  Json description{
      {"version", host.version},
      {"cpu_percent", host.cpu_percent},
      {"gateway", host.gateway_id == 0 ? Json() : Json(format_address(get_stable_address(host.gateway_id)))},
      {"is_gateway", host.is_gateway},
      {"has_certificate", host.has_certificate},
      {"requires_certificates", host.requires_certificates},
      {"revoked_count", host.revoked_count}};
  if (host.location)
    description["location"] = Json::array({host.location->latitude, host.location->longitude});
  return description;
}

Json describe_node(const NodeReport& report) {
  Json links = Json::array();
  for (const LinkReport& link : report.links) links.push_back(describe_link(link));
  const StableId stable_id = report.stable_id != 0 ? report.stable_id : report.node_id >> 8;
  return {{"node_id", format_id(report.node_id)},
          {"stable_address", format_address(get_stable_address(stable_id))},
          {"incarnation", format_id(report.incarnation)},
          {"name", report.host_name.empty() ? Json() : Json(report.host_name)},
          {"unique_name", format_unique_name(report.host_name, stable_id)},
          {"host", report.host ? describe_host(*report.host) : Json()},
          {"locators", report.locator ? Json::array({format_address(*report.locator)}) : Json::array()},
          {"group_ids", format_ids(report.group_ids)},
          {"links", std::move(links)}};
}

Json describe_topology(TopologyCollector& collector, std::uint64_t offset) {
  const auto progress = collector.read_progress(read_clock());
  if (!progress) return {{"error", "the collection has expired"}};
  const MeshGraph& graph = *progress->graph;
  Json nodes = Json::array();
  for (; offset < graph.get_reports().size() && nodes.size() < kReportsPerPage; ++offset)
    nodes.push_back(describe_node(graph.get_reports()[offset]));
  const bool is_pending = !progress->is_complete || offset < graph.get_reports().size();
  const char* const final_state = graph.is_truncated() ? "truncated" : "complete";
  return {{"collection_id", format_id(progress->collection_id)},
          {"state", is_pending ? "pending" : final_state},
          {"known_count", graph.get_vertices().size()},
          {"nodes", std::move(nodes)}};
}

}  // namespace

std::optional<std::string> build_mesh_report(std::string_view request, Node& node) {
  const std::string_view command = request.substr(0, request.find(' '));
  const std::string argument(request.substr(std::min(command.size() + 1, request.size())));
  const std::uint64_t number = std::strtoull(argument.c_str(), nullptr, 10);
  if (command == "name") return serialize_json(describe_name(argument, node.get_name_service()));
  if (const auto locator = parse_address(argument); locator && command == "start-trace")
    return serialize_json({{"token", node.get_path_tracer().start_trace(read_clock(), *locator)}});
  if (command == "trace") return serialize_json(describe_trace(node.get_path_tracer().get_replies(number)));
  if (command == "start-topology") node.get_topology_collector().start_collection(read_clock());
  if (command == "start-topology" || command == "topology")
    return serialize_json(describe_topology(node.get_topology_collector(), number));
  return std::nullopt;
}

}  // namespace vento
