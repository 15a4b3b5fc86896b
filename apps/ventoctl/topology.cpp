#include "topology.hpp"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "control/control_client.hpp"
#include "os/clock.hpp"
#include "os/files.hpp"
#include "topology/location.hpp"

namespace vento {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr int kMaxRestartCount = 64;
constexpr std::size_t kMaxGraphFileSize = 128 << 20;
constexpr int kMaxGraphDepth = 16;

Json fetch_node_reports(const std::string& socket_path) {
  Json reports = Json::array();
  Json collection_id = ControlClient(socket_path, "start-topology").read_reply().at("collection_id");
  int restart_count = 0;
  for (Instant next_progress = read_clock() + kProgressInterval;;) {
    Json page = ControlClient(socket_path, fmt::format("topology {}", reports.size())).read_reply();
    if (page.at("collection_id") != collection_id) {
      // Another client has started a collection before this one has read the last pages of the previous.
      if (++restart_count > kMaxRestartCount)
        throw std::runtime_error("other clients keep restarting the collection");
      collection_id = page.at("collection_id");
      reports.clear();
      continue;
    }
    for (Json& report : page.at("nodes")) reports.push_back(std::move(report));
    const bool is_complete = page.at("state") != "pending";
    if (is_complete || read_clock() >= next_progress) {
      next_progress = read_clock() + kProgressInterval;
      fmt::print(stderr, "{} of {} known nodes have replied\n", reports.size(),
                 page.at("known_count").dump());
    }
    if (page.at("state") == "truncated")
      throw std::runtime_error("the mesh exceeds the size limit of a collection");
    if (is_complete) return reports;
    if (page.at("nodes").empty()) std::this_thread::sleep_for(50ms);
  }
}

bool has_link_to(const Json& report, const Json& incarnation) {
  const Json& links = report.at("links");
  return std::any_of(links.begin(), links.end(),
                     [&](const Json& link) { return link.at("incarnation") == incarnation; });
}

/// Returns the ID in the graph for each incarnation. A daemon that has just restarted may have two.
std::map<Json, Json> assign_graph_ids(const Json& reports) {
  std::map<Json, Json> graph_ids;
  GraphIdAllocator id_allocator;
  std::map<Json, std::vector<const Json*>> reports_by_node_id;
  const auto assign_id = [&](const Json& node, const auto& is_same_router) {
    const auto [entry, is_new] = graph_ids.try_emplace(node.at("incarnation"));
    if (!is_new) return;
    const auto& candidates = reports_by_node_id[node.at("node_id")];
    if (const auto same = std::ranges::find_if(candidates, is_same_router); same != candidates.end()) {
      entry->second = graph_ids.at((*same)->at("incarnation"));
    } else {
      entry->second = id_allocator.allocate_id(node.at("node_id"));
    }
  };
  for (const Json& report : reports) {
    const Json& locators = report.at("locators");
    assign_id(report,
              [&](const Json* other) { return !locators.empty() && other->at("locators") == locators; });
    reports_by_node_id[report.at("node_id")].push_back(&report);
  }
  for (const Json& report : reports) {
    for (const Json& link : report.at("links"))
      assign_id(link, [&](const Json* other) {
        return has_link_to(*other, report.at("incarnation")) &&
               !has_link_to(report, other->at("incarnation"));
      });
  }
  return graph_ids;
}

/// `gateway_ids` has the ID in the graph for each stable address.
Json describe_host(const Json& report, const std::map<Json, Json>& gateway_ids) {
  const Json host = report.value("host", Json());
  Json properties{{"version", nullptr},
                  {"cpu_percent", nullptr},
                  {"is_gateway", nullptr},
                  {"gateway", nullptr},
                  {"location", nullptr}};
  if (host.is_null()) return properties;
  for (const char* name : {"version", "cpu_percent", "is_gateway"}) properties[name] = host.at(name);
  if (host.value("has_certificate", false) || host.value("requires_certificates", false) ||
      host.value("revoked_count", 0U) != 0) {
    for (const char* name : {"has_certificate", "requires_certificates", "revoked_count"})
      properties[name] = host.at(name);
  }
  if (const Json& id = host.at("gateway"); !id.is_null())
    properties["gateway"] = gateway_ids.contains(id) ? gateway_ids.at(id) : id;
  if (host.contains("location")) {
    const auto convert_units = [&](std::size_t index, double origin) {
      return (host.at("location").at(index).get<double>() - origin * Location::kUnitsPerDegree) /
             Location::kUnitsPerDegree;
    };
    properties["location"] = {{"latitude", convert_units(0, 90)}, {"longitude", convert_units(1, 180)}};
  }
  return properties;
}

Json describe_link(const Json& link, const Json& report) {
  const Json rate = link.value("rate_kbit", Json(0));
  return {{"loss_percent", link.at("loss_percent")},
          {"rate_kbit", rate == 0 ? Json() : rate},
          {"traffic_kbit", report.value("host", Json()).is_null() ? Json() : link.at("traffic_kbit")}};
}

/// Each end reports the traffic of its whole interface, so the lower value is nearer to that of the link.
void reconcile_traffic(Json& links) {
  std::map<std::pair<Json, Json>, Json> highest_values;
  for (const Json& link : links) {
    Json& value = highest_values[{link.at("source"), link.at("target")}];
    value = std::max(value, get_property(link, "traffic_kbit"));
  }
  for (Json& link : links) {
    const auto reverse = highest_values.find({link.at("target"), link.at("source")});
    if (reverse == highest_values.end() || reverse->second.is_null()) continue;
    Json& value = link.at("properties").at("traffic_kbit");
    value = value.is_null() ? reverse->second : std::min(value, reverse->second);
  }
}

Json build_topology_graph(Json reports, const Json& version) {
  const std::map<Json, Json> graph_ids = assign_graph_ids(reports);
  const Json router_id = reports.at(0).at("node_id");
  Json nodes = Json::array();
  Json links = Json::array();
  std::set<Json> listed_ids;
  // Most reports have only the ID of their level 1 group.
  std::map<Json, Json> group_paths;
  std::map<Json, Json> gateway_ids;
  for (const Json& report : reports) {
    if (report.at("group_ids").size() > 1)
      group_paths[report.at("group_ids").front()] = report.at("group_ids");
    gateway_ids[report.value("stable_address", Json())] = graph_ids.at(report.at("incarnation"));
  }
  for (Json& entry : reports) {
    // A router has little memory, so each report is freed as the graph grows.
    const Json report = std::move(entry);
    const Json& id = graph_ids.at(report.at("incarnation"));
    for (const Json& link : report.at("links")) {
      links.push_back({{"source", id},
                       {"target", graph_ids.at(link.at("incarnation"))},
                       {"cost", link.at("cost")},
                       {"properties", describe_link(link, report)}});
    }
    if (!listed_ids.insert(id).second) continue;
    const Json& group_ids = report.at("group_ids");
    nodes.push_back({{"id", id},
                     {"label", report.at("name").is_null() ? id : report.at("name")},
                     {"local_addresses", report.at("locators")},
                     {"properties",
                      {{"has_replied", true},
                       {"stable_address", report.value("stable_address", Json())},
                       {"unique_name", report.value("unique_name", Json())},
                       {"group_ids", group_ids.size() == 1
                                         ? group_paths.try_emplace(group_ids.front(), group_ids).first->second
                                         : group_ids}}}});
    nodes.back()["properties"].update(describe_host(report, gateway_ids));
  }
  reconcile_traffic(links);
  for (const Json& link : links) {
    const Json& id = link.at("target");
    if (listed_ids.insert(id).second)
      nodes.push_back({{"id", id},
                       {"label", id},
                       {"local_addresses", Json::array()},
                       {"properties", {{"has_replied", false}, {"group_ids", Json::array()}}}});
  }
  return {{"type", "NetworkGraph"},   {"protocol", "vento"},    {"version", version},
          {"metric", "cost"},         {"router_id", router_id}, {"nodes", std::move(nodes)},
          {"links", std::move(links)}};
}

/// Copying a value takes stack space for each level.
void check_depth(const Json& value, int max_depth) {
  if (!value.is_structured()) return;
  if (max_depth == 0) throw std::invalid_argument("it is nested too deeply");
  for (const Json& element : value) check_depth(element, max_depth - 1);
}

void check_graph(const Json& graph) {
  const auto require_type = [](const Json& object, const char* name, Json::value_t type) {
    if (object.at(name).type() != type)
      throw std::invalid_argument(fmt::format("'{}' has the wrong type", name));
  };
  using enum Json::value_t;
  for (const char* name : {"nodes", "links"}) require_type(graph, name, array);
  for (const Json& node : graph.at("nodes")) {
    for (const char* name : {"id", "label"}) require_type(node, name, string);
    std::ignore = node.at("local_addresses").get<std::vector<std::string>>();
    std::ignore = node.at("properties").at("group_ids").get<std::vector<std::string>>();
  }
  const std::map<Json, std::size_t> indexes = index_nodes(graph);
  if (indexes.empty() || indexes.size() != graph.at("nodes").size())
    throw std::invalid_argument("it has no node, or two with one ID");
  for (const Json& link : graph.at("links")) {
    require_type(link, "cost", number_unsigned);
    require_type(link, "properties", object);
    for (const char* end : {"source", "target"}) {
      if (!indexes.contains(link.at(end)))
        throw std::invalid_argument(
            fmt::format("a link leads to the unknown node {}", format_value(link.at(end))));
    }
  }
}

}  // namespace

Json GraphIdAllocator::allocate_id(const Json& node_id) {
  const int count = ++router_counts_[node_id];
  return count == 1 ? node_id : Json(fmt::format("{}-{}", format_value(node_id), count));
}

Json collect_topology(const std::string& socket_path) {
  const Json version = ControlClient(socket_path, "status").read_reply().at("version");
  return build_topology_graph(fetch_node_reports(socket_path), version);
}

Json load_topology(const char* option, const std::string& path) {
  try {
    Json graph = Json::parse(read_file(path, kMaxGraphFileSize));
    check_depth(graph, kMaxGraphDepth);
    check_graph(graph);
    graph.erase("changes");
    return graph;
  } catch (const std::system_error& error) {
    throw std::invalid_argument(fmt::format("{}: {}", option, error.what()));
  } catch (const std::exception& error) {
    throw std::invalid_argument(fmt::format("{}: {} is not the output of 'ventoctl topology': {}", option,
                                            path, format_value(error.what())));
  }
}

Json get_property(const Json& item, const char* name) { return item.at("properties").value(name, Json()); }

bool has_replied(const Json& node) { return get_property(node, "has_replied") == true; }

std::map<Json, std::size_t> index_nodes(const Json& graph) {
  std::map<Json, std::size_t> indexes;
  for (std::size_t index = 0; const Json& node : graph.at("nodes")) indexes[node.at("id")] = index++;
  return indexes;
}

std::vector<std::string> list_labels(const Json& graph) {
  std::map<Json, int> label_counts;
  for (const Json& node : graph.at("nodes")) ++label_counts[node.at("label")];
  std::vector<std::string> labels;
  for (const Json& node : graph.at("nodes")) {
    const Json& label = node.at("label");
    const Json unique_name = get_property(node, "unique_name");
    labels.push_back(
        format_value(label_counts.at(label) == 1 || unique_name.is_null() ? label : unique_name));
  }
  return labels;
}

}  // namespace vento
