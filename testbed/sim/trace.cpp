#include "sim/trace.hpp"

#include <fmt/format.h>

#include "scenario/scenario_index.hpp"

namespace vento::sim {
namespace {

class EntryFormatter {
 public:
  EntryFormatter(Mesh& mesh, const TraceFilter& filter) : mesh_(mesh), filter_(filter) {}

  std::string operator()(const TimeZeroEntry& /*entry*/) const { return "time_zero"; }

  std::string operator()(const Operation& operation) const {
    return "operation " + format_operation(mesh_.get_scenario(), operation).dump();
  }

  std::string operator()(const EventEntry& event) const {
    return add_node_prefix(event.node,
                           fmt::format("{} {}{}", event.kind, event.detail,
                                       event.value == 0 ? "" : fmt::format(" value={}", event.value)));
  }

  std::string operator()(const AddressEntry& entry) const {
    const char* preference = entry.preferred ? "preferred" : "deprecated";
    return add_node_prefix(entry.node, fmt::format("locator {} {}", format_address(entry.address),
                                                   entry.present ? preference : "removed"));
  }

  std::string operator()(const GroupsEntry& entry) const {
    return add_node_prefix(
        entry.node, fmt::format("groups {} {}", format_address(entry.address), format_ids(entry.group_ids)));
  }

  std::string operator()(const IdentitiesEntry& entry) const {
    std::string text = entry.identities.empty() ? "identities none" : "identities";
    for (const std::vector<GroupId>& group_ids : entry.identities)
      text.append(" ").append(format_ids(group_ids));
    return add_node_prefix(entry.node, text);
  }

  std::string operator()(const RouteEntry& entry) const {
    if (!filter_.includes_routes) return {};
    return add_node_prefix(
        entry.node, fmt::format("route {} {}", format_prefix(entry.prefix),
                                entry.present ? format_next_hop(mesh_, entry.node, entry.index) : "removed"));
  }

  std::string operator()(const auto& /*entry*/) const { return {}; }

 private:
  [[nodiscard]] std::string add_node_prefix(NodeIndex node, const std::string& text) const {
    const std::int64_t id = mesh_.get_scenario().nodes[node].id;
    return filter_.node_ids.empty() || filter_.node_ids.contains(id) ? fmt::format("node {} {}", id, text)
                                                                     : "";
  }

  Mesh& mesh_;
  const TraceFilter& filter_;
};

}  // namespace

std::string format_trace_line(Mesh& mesh, const RecordEntry& entry, const TraceFilter& filter) {
  const std::string text = std::visit(EntryFormatter(mesh, filter), entry.body);
  return text.empty() ? text : fmt::format("{:11.6f} {}\n", to_seconds(entry.time), text);
}

std::string format_ids(std::span<const std::uint64_t> ids) {
  return fmt::format("[{:016x}]", fmt::join(ids, " "));
}

std::string format_next_hop(Mesh& mesh, NodeIndex node, InterfaceIndex index) {
  if (index == 0) return "unreachable";
  return fmt::format("via node {}",
                     mesh.get_scenario().nodes[mesh.get_network().get_port(node, index).peer].id);
}

}  // namespace vento::sim
