// Formats record entries as JSON.
#include <fmt/format.h>

#include "check/record.hpp"
#include "scenario/scenario_index.hpp"

namespace vento {
namespace {

using Json = nlohmann::ordered_json;

Json format_group_ids(std::span<const GroupId> group_ids) {
  Json array = Json::array();
  for (const GroupId group_id : group_ids) array.push_back(fmt::format("{:016x}", group_id));
  return array;
}

class BodyFormatter {
 public:
  explicit BodyFormatter(const Scenario& scenario) : scenario_(scenario) {}

  Json operator()(const RunEntry& entry) const {
    return {{"type", "run"},
            {"runner", entry.runner},
            {"daemon", entry.daemon},
            {"uncertainty_s", to_seconds(entry.uncertainty)},
            {"clock_uncertainty_s", to_seconds(entry.clock_uncertainty)},
            {"identity_uncertainty_s", to_seconds(entry.identity_uncertainty)},
            {"unapplied_link_attributes", entry.unapplied_link_attributes}};
  }
  Json operator()(const InterfaceEntry& entry) const {
    return {
        {"type", "interface"}, {"node", get_id(entry.node)}, {"index", entry.index}, {"link", entry.link}};
  }
  Json operator()(const Operation& operation) const {
    Json object{{"type", "operation"}};
    object.update(format_operation(scenario_, operation));
    return object;
  }
  Json operator()(const AddressEntry& entry) const {
    return {{"type", "address"},
            {"node", get_id(entry.node)},
            {"address", format_address(entry.address)},
            {"present", entry.present},
            {"preferred", entry.preferred},
            {"delay_s", to_seconds(entry.delay)},
            {"ordered", entry.is_ordered}};
  }
  Json operator()(const GroupsEntry& entry) const {
    return {{"type", "groups"},
            {"node", get_id(entry.node)},
            {"address", format_address(entry.address)},
            {"group_ids", format_group_ids(entry.group_ids)}};
  }
  Json operator()(const RouteEntry& entry) const {
    return {{"type", "route"},
            {"node", get_id(entry.node)},
            {"prefix", format_prefix(entry.prefix)},
            {"present", entry.present},
            {"index", entry.index}};
  }
  Json operator()(const IdentitiesEntry& entry) const {
    Json identities = Json::array();
    for (const auto& group_ids : entry.identities) identities.push_back(format_group_ids(group_ids));
    return {{"type", "identities"}, {"node", get_id(entry.node)}, {"identities", identities}};
  }
  Json operator()(const EventEntry& entry) const {
    return {{"type", "event"},
            {"node", get_id(entry.node)},
            {"kind", entry.kind},
            {"detail", entry.detail},
            {"value", entry.value}};
  }
  Json operator()(const FlowEntry& entry) const {
    Json object{{"type", entry.is_stable ? "stable_flow" : "flow"},
                {"flow", entry.flow},
                {"sent_count", entry.sent_count},
                {"lost_count", entry.lost_count}};
    if (entry.late_count > 0) object["late_count"] = entry.late_count;
    return object;
  }
  Json operator()(const InternetFlowEntry& entry) const {
    return {{"type", "internet_flow"},
            {"flow", entry.flow},
            {"sent_count", entry.sent_count},
            {"lost_count", entry.lost_count}};
  }
  Json operator()(const CpuEntry& entry) const {
    return {{"type", "cpu"},
            {"node", get_id(entry.node)},
            {"duration_s", to_seconds(entry.duration)},
            {"compute_s", to_seconds(entry.compute_time)},
            {"send_s", to_seconds(entry.send_time)},
            {"netlink_s", to_seconds(entry.netlink_time)},
            {"disk_s", to_seconds(entry.disk_time)},
            {"stolen_s", to_seconds(entry.stolen_time)}};
  }
  Json operator()(const MoverProbeEntry& entry) const { return format_probe("mover_probe", entry); }
  Json operator()(const ProbeEntry& entry) const { return format_probe("probe", entry); }
  Json operator()(const ControlEntry& entry) const {
    return {{"type", "control"},
            {"node", get_id(entry.node)},
            {"link", entry.link},
            {"byte_count", entry.byte_count}};
  }
  Json operator()(const IdleControlEntry& entry) const {
    return {{"type", "idle_control"},
            {"byte_count", entry.byte_count},
            {"direction_count", entry.direction_count},
            {"duration_s", to_seconds(entry.duration)}};
  }
  Json operator()(const ResourcesEntry& entry) const {
    return {{"type", "resources"},
            {"rss_max_kib", entry.rss_max_kib},
            {"host_cpu_percent", entry.host_cpu_percent}};
  }
  Json operator()(const MetricEntry& entry) const {
    return {{"type", "metric"}, {"name", entry.name}, {"value", entry.value}};
  }
  Json operator()(const CounterEntry& entry) const {
    return {{"type", "counter"}, {"name", entry.name}, {"count", entry.count}};
  }
  Json operator()(const StableProbeEntry& entry) const {
    return {{"type", "stable_probe"},
            {"source", get_id(entry.source)},
            {"target", get_id(entry.target)},
            {"arrived", entry.arrived}};
  }
  Json operator()(const HostEntry& entry) const { return {{"type", "host"}, {"index", entry.index}}; }
  Json operator()(const TunnelEntry& entry) const {
    return {{"type", "tunnel"},
            {"sender", entry.sender},
            {"min_delay_s", to_seconds(entry.min_delay)},
            {"max_delay_s", to_seconds(entry.max_delay)}};
  }
  Json operator()(const TimeZeroEntry& /*entry*/) const { return {{"type", "time_zero"}}; }
  Json operator()(const QueryEntry& /*entry*/) const { return {{"type", "query"}}; }
  Json operator()(const EndEntry& /*entry*/) const { return {{"type", "end"}}; }

 private:
  [[nodiscard]] std::int64_t get_id(NodeIndex node) const { return scenario_.nodes[node].id; }

  template <typename Probe>
  Json format_probe(const char* type, const Probe& probe) const {
    return {{"type", type},
            {"source", get_id(probe.source)},
            {"target", get_id(probe.target)},
            {"answered", probe.answered}};
  }

  const Scenario& scenario_;
};

}  // namespace

std::string format_entry(const Scenario& scenario, const RecordEntry& entry) {
  Json object = std::visit(BodyFormatter(scenario), entry.body);
  object["t"] = to_seconds(entry.time);
  return object.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace vento
