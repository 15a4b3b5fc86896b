#include "topology_page.hpp"

#include <set>

#include "topology.hpp"
#include "viewer/html_report.hpp"

namespace vento {
namespace {

void add_locator(HtmlReport& page, NodeIndex index, const Json& node) {
  if (node.at("local_addresses").empty()) return;
  GroupsEntry groups{
      index, parse_address(node.at("local_addresses").front().get<std::string>()).value_or(Ipv6Address{})};
  const auto ids = node.at("properties").at("group_ids").get<std::vector<std::string>>();
  std::ranges::transform(std::span(ids).first(std::min(ids.size(), groups.group_ids.size())),
                         groups.group_ids.begin(),
                         [](const std::string& id) { return std::strtoull(id.c_str(), nullptr, 16); });
  page.add_entry({{}, groups});
  page.add_entry({{}, AddressEntry{index, groups.address}});
}

}  // namespace

void write_topology_page(Json graph, const std::string& path) {
  Scenario scenario;
  for (const Json& node : graph.at("nodes"))
    scenario.nodes.push_back({std::ssize(scenario.nodes), has_replied(node)});
  const std::map<Json, std::size_t> indexes = index_nodes(graph);
  std::set<std::pair<NodeIndex, NodeIndex>> pairs;
  for (const Json& link : graph.at("links"))
    pairs.insert(std::minmax(indexes.at(link.at("source")), indexes.at(link.at("target"))));
  for (const auto& [source, target] : pairs) scenario.links.push_back({source, target});

  HtmlReport page(scenario);
  for (NodeIndex index = 0; Json & node : graph.at("nodes")) {
    add_locator(page, index++, node);
    node.at("properties").erase("group_ids");
  }
  page.set_graph(list_labels(graph), graph);
  page.write_page(path, nullptr);
}

}  // namespace vento
