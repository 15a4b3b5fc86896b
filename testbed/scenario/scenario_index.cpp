#include "scenario/scenario_index.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace vento {
namespace {

/// In the order of OperationKind.
constexpr std::array<std::string_view, 14> kOperationNames{
    "start",         "stop",          "kill",        "pause",     "resume",    "wipe_state", "snapshot_state",
    "restore_state", "corrupt_state", "clone_state", "power_off", "link_down", "link_cut",   "link_up"};

}  // namespace

std::string_view get_operation_name(OperationKind kind) {
  return kOperationNames.at(static_cast<std::size_t>(kind));
}

ScenarioIndex::ScenarioIndex(const Scenario& scenario) : scenario_(scenario) {
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node)
    nodes_by_id_.emplace(scenario.nodes[node].id, node);
  for (LinkIndex link = 0; link < scenario.links.size(); ++link) {
    links_by_ends_.emplace(std::minmax(scenario.links[link].source, scenario.links[link].target), link);
  }
}

NodeIndex ScenarioIndex::parse_node(const JsonField& id) const {
  const auto entry = nodes_by_id_.find(id.get_integer());
  if (entry == nodes_by_id_.end()) id.throw_error(fmt::format("no node has the ID {}", id.get_integer()));
  return entry->second;
}

void ScenarioIndex::append_links(const JsonField& pair, std::vector<DirectedLink>& links) const {
  const auto ends = pair.get_elements();
  if (ends.size() != 2) pair.throw_error("expected a pair of node IDs");
  const NodeIndex sender = parse_node(ends[0]);
  const NodeIndex receiver = parse_node(ends[1]);
  const auto [begin, end] = links_by_ends_.equal_range(std::minmax(sender, receiver));
  if (begin == end) {
    pair.throw_error(
        fmt::format("no link joins nodes {} and {}", ends[0].get_integer(), ends[1].get_integer()));
  }
  for (auto entry = begin; entry != end; ++entry) links.push_back({entry->second, sender});
}

Operation ScenarioIndex::parse_operation(const JsonField& object) const {
  const auto* const name = std::ranges::find(kOperationNames, object["op"].get_string());
  if (name == kOperationNames.end()) {
    object["op"].throw_error(fmt::format("expected one of {}", fmt::join(kOperationNames, ", ")));
  }
  Operation operation{.kind = static_cast<OperationKind>(name - kOperationNames.begin())};
  operation.one_way = object["one_way"].get_bool(false) && operation.kind == OperationKind::kLinkCut;
  const JsonField operands = object[is_link_operation(operation.kind) ? "links" : "nodes"];
  operands.require_presence();
  for (const JsonField& operand : operands.get_elements()) {
    if (is_link_operation(operation.kind)) {
      append_links(operand, operation.links);
    } else {
      operation.nodes.push_back(parse_node(operand));
    }
  }
  if (operation.kind == OperationKind::kCloneState && operation.nodes.size() < 2) {
    operands.throw_error("clone_state needs a source node and at least one destination node");
  }
  return operation;
}

nlohmann::ordered_json format_operation(const Scenario& scenario, const Operation& operation) {
  auto operands = nlohmann::ordered_json::array();
  for (const NodeIndex node : operation.nodes) operands.push_back(scenario.nodes[node].id);
  for (const auto& [link, sender] : operation.links) {
    operands.push_back({scenario.nodes[sender].id, scenario.nodes[scenario.links[link].get_peer(sender)].id});
  }
  nlohmann::ordered_json object{{"op", get_operation_name(operation.kind)}};
  object[is_link_operation(operation.kind) ? "links" : "nodes"] = std::move(operands);
  if (operation.kind == OperationKind::kLinkCut) object["one_way"] = operation.one_way;
  return object;
}

}  // namespace vento
