#include "topology.hpp"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "control/control_client.hpp"
#include "os/clock.hpp"
#include "viewer/html_report.hpp"

namespace vento {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr int kMaxRestartCount = 64;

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

Json build_topology_graph(const Json& reports, const Json& version) {
  const std::map<Json, Json> graph_ids = assign_graph_ids(reports);
  Json nodes = Json::array();
  Json links = Json::array();
  std::set<Json> listed_ids;
  // Most reports have only the ID of their level 1 group.
  std::map<Json, Json> group_paths;
  for (const Json& report : reports) {
    if (report.at("group_ids").size() > 1)
      group_paths[report.at("group_ids").front()] = report.at("group_ids");
  }
  for (const Json& report : reports) {
    const Json& id = graph_ids.at(report.at("incarnation"));
    for (const Json& link : report.at("links")) {
      links.push_back({{"source", id},
                       {"target", graph_ids.at(link.at("incarnation"))},
                       {"cost", link.at("cost")},
                       {"properties", {{"loss_percent", link.at("loss_percent")}}}});
    }
    if (!listed_ids.insert(id).second) continue;
    const Json& group_ids = report.at("group_ids");
    nodes.push_back({{"id", id},
                     {"label", report.at("name").is_null() ? id : report.at("name")},
                     {"local_addresses", report.at("locators")},
                     {"properties",
                      {{"has_replied", true},
                       {"unique_name", report.value("unique_name", Json())},
                       {"group_ids", group_ids.size() == 1
                                         ? group_paths.try_emplace(group_ids.front(), group_ids).first->second
                                         : group_ids}}}});
  }
  for (const Json& link : links) {
    const Json& id = link.at("target");
    if (listed_ids.insert(id).second)
      nodes.push_back({{"id", id},
                       {"label", id},
                       {"local_addresses", Json::array()},
                       {"properties", {{"has_replied", false}, {"group_ids", Json::array()}}}});
  }
  return {{"type", "NetworkGraph"},
          {"protocol", "vento"},
          {"version", version},
          {"metric", "cost"},
          {"router_id", reports.at(0).at("node_id")},
          {"nodes", std::move(nodes)},
          {"links", std::move(links)}};
}

void add_locator(HtmlReport& page, NodeIndex index, const Json& node) {
  if (node.at("local_addresses").empty()) return;
  GroupsEntry groups{
      index, parse_address(node.at("local_addresses").front().get<std::string>()).value_or(Ipv6Address{})};
  std::ranges::transform(node.at("properties").at("group_ids").get<std::vector<std::string>>(),
                         groups.group_ids.begin(),
                         [](const std::string& id) { return std::stoull(id, nullptr, 16); });
  page.add_entry({{}, groups});
  page.add_entry({{}, AddressEntry{index, groups.address}});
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

void write_topology_page(const Json& graph, const std::string& path) {
  const Json& nodes = graph.at("nodes");
  Scenario scenario;
  std::map<Json, NodeIndex> indexes;
  std::map<Json, int> label_counts;
  for (const Json& node : nodes) {
    indexes[node.at("id")] = scenario.nodes.size();
    scenario.nodes.push_back({std::ssize(scenario.nodes), node.at("properties").at("has_replied") == true});
    ++label_counts[node.at("label")];
  }
  std::set<std::pair<NodeIndex, NodeIndex>> pairs;
  for (const Json& link : graph.at("links"))
    pairs.insert(std::minmax(indexes.at(link.at("source")), indexes.at(link.at("target"))));
  for (const auto& [source, target] : pairs) scenario.links.push_back({source, target});

  HtmlReport page(scenario);
  std::vector<std::string> labels;
  for (const Json& node : nodes) {
    add_locator(page, labels.size(), node);
    const Json& label = node.at("label");
    const Json unique_name = node.at("properties").value("unique_name", Json());
    labels.push_back(
        format_value(label_counts.at(label) == 1 || unique_name.is_null() ? label : unique_name));
  }
  page.set_node_labels(std::move(labels));
  page.write_page(path, nullptr);
}

}  // namespace vento
