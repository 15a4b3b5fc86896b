#include "viewer/mesh_history.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace vento {
namespace {

/// Returns no value for an operation on the state file.
std::optional<std::string_view> get_process_state(OperationKind kind) {
  switch (kind) {
    case OperationKind::kStart:
    case OperationKind::kResume:
      return "running";
    case OperationKind::kStop:
      return "stopped";
    case OperationKind::kKill:
      return "killed";
    case OperationKind::kPause:
      return "paused";
    case OperationKind::kPowerOff:
      return "powered off";
    default:
      return std::nullopt;
  }
}

}  // namespace

MeshHistory::MeshHistory(const Scenario& scenario, std::size_t change_limit)
    : change_limit_(change_limit), nodes_(scenario.nodes.size()) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (scenario.nodes[node].up) nodes_[node].state.process = "running";
    record_node_change({}, node);
  }
  for (LinkIndex link = 0; link < scenario.links.size(); ++link) {
    if (!scenario.links[link].up) link_changes_.push_back({{}, link, OperationKind::kLinkDown});
  }
}

void MeshHistory::add_entry(Duration time, const EntryBody& body) {
  if (node_changes_.size() + link_changes_.size() >= change_limit_) {
    truncation_time_ = truncation_time_.value_or(time);
  } else if (const auto* operation = std::get_if<Operation>(&body)) {
    apply_operation(time, *operation);
  } else if (const auto* address = std::get_if<AddressEntry>(&body)) {
    apply_address(time, *address);
  } else if (const auto* groups = std::get_if<GroupsEntry>(&body)) {
    nodes_[groups->node].group_ids[groups->address] = groups->group_ids;
    record_node_change(time, groups->node);
  } else if (const auto* identities = std::get_if<IdentitiesEntry>(&body)) {
    nodes_[identities->node].state.identity_count = identities->identities.size();
    record_node_change(time, identities->node);
  }
}

void MeshHistory::apply_operation(Duration time, const Operation& operation) {
  for (const DirectedLink& link : operation.links) link_changes_.push_back({time, link.link, operation.kind});
  const auto process = get_process_state(operation.kind);
  if (!process) return;
  for (const NodeIndex index : operation.nodes) {
    TrackedNode& node = nodes_[index];
    if (operation.kind == OperationKind::kPause && node.state.process != "running") continue;
    if (operation.kind == OperationKind::kResume && node.state.process != "paused") continue;
    node.state.process = *process;
    if (process != "running" && process != "paused") node.state.identity_count = 0;
    if (operation.kind == OperationKind::kPowerOff) node.locators.clear();
    record_node_change(time, index);
  }
}

void MeshHistory::apply_address(Duration time, const AddressEntry& entry) {
  if (!kLocatorSpace.contains({entry.address, 128})) return;
  auto& locators = nodes_[entry.node].locators;
  const auto existing = std::ranges::find(locators, entry.address, &AddressEntry::address);
  if (existing == locators.end()) {
    if (entry.present) locators.push_back(entry);
  } else if (entry.present) {
    *existing = entry;
  } else {
    locators.erase(existing);
  }
  record_node_change(time, entry.node);
}

void MeshHistory::select_locator(TrackedNode& node) {
  node.state.locator_count = node.locators.size();
  node.state.locator = {};
  node.state.path_index = -1;
  if (node.locators.empty()) return;

  node.state.locator = std::ranges::max_element(node.locators, {}, &AddressEntry::preferred)->address;
  const Prefix group = Prefix::from_ipv6({node.state.locator, 128})->get_ancestor(1);
  GroupIds group_ids = node.group_ids[node.state.locator];
  group_ids.back() = group.network_id;
  node.state.path_index = path_indexes_.try_emplace({group, group_ids}, path_indexes_.size()).first->second;
}

void MeshHistory::record_node_change(Duration time, NodeIndex index) {
  TrackedNode& node = nodes_[index];
  select_locator(node);
  if (node.last_change_index) {
    NodeChange& previous = node_changes_[*node.last_change_index];
    if (previous.time == time) previous.state = node.state;
    if (previous.state == node.state) return;
  }
  node.last_change_index = node_changes_.size();
  node_changes_.push_back({time, index, node.state});
}

nlohmann::ordered_json MeshHistory::to_json() const {
  using Json = nlohmann::ordered_json;
  Json paths = Json::array();
  for (const auto& [path, index] : path_indexes_) {
    for (int level = 1; level <= kTopLevel; ++level) {
      paths[index].push_back({{"id", fmt::format("{:016x}", path.second[level - 1])},
                              {"prefix", format_prefix(path.first.get_ancestor(level).to_ipv6())}});
    }
  }
  Json node_changes = Json::array();
  for (const auto& [time, node, state] : node_changes_) {
    node_changes.push_back({to_page_time(time), node, state.process,
                            state.locator_count > 0 ? format_address(state.locator) : "", state.path_index,
                            state.locator_count, state.identity_count});
  }
  Json link_changes = Json::array();
  for (const auto& [time, link, kind] : link_changes_) {
    link_changes.push_back({to_page_time(time), link, get_operation_name(kind)});
  }
  return {{"group_paths", std::move(paths)},
          {"node_changes", std::move(node_changes)},
          {"link_changes", std::move(link_changes)},
          {"truncation_time", truncation_time_ ? Json(to_page_time(*truncation_time_)) : Json()}};
}

}  // namespace vento
