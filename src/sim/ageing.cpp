#include "sim/ageing.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <bitset>
#include <map>

#include "scenario/json_field.hpp"
#include "sim/simulation.hpp"

namespace vento::sim {
namespace {

struct GroupUsage {
  std::bitset<kMaxGroupSize> used_positions;
  /// According to the coordinator.
  std::size_t held_slot_count = 0;
};

struct AddressSpaceUsage {
  /// The highest level at which a group has several children.
  int level_count = 1;
  std::size_t level_1_group_count = 0;
  std::size_t orphaned_slot_count = 0;
};

AddressSpaceUsage measure_address_space(const Mesh& mesh) {
  std::map<std::pair<int, GroupId>, GroupUsage> groups;
  for (const Host& host : mesh.get_hosts()) {
    if (!host.is_running()) continue;
    const NodeStatus status = host.get_node()->get_status();
    for (const Locator& locator : status.locators) {
      const Prefix prefix = Prefix::from_ipv6({locator.address, 128}).value();
      for (int level = 1; level <= kTopLevel; ++level) {
        groups[{level, locator.group_ids[level - 1]}].used_positions.set(prefix.get_position(level - 1));
      }
    }
    for (const CommitteeStatus& committee : status.committees) {
      if (committee.is_coordinator)
        groups[{committee.level, committee.group_id}].held_slot_count = committee.held_slot_count;
    }
  }
  AddressSpaceUsage usage;
  for (const auto& [key, group] : groups) {
    const std::size_t used_count = group.used_positions.count();
    if (used_count > 1) usage.level_count = std::max(usage.level_count, key.first);
    if (used_count > 0 && key.first == 1) ++usage.level_1_group_count;
    usage.orphaned_slot_count += group.held_slot_count - std::min(group.held_slot_count, used_count);
  }
  return usage;
}

constexpr std::string_view kHeader =
    "day,simulated_s,node_count,unaddressed_count,network_count,level_count,level_1_group_count,"
    "route_count_mean,route_count_max,connectivity_identity_count,orphaned_slot_count,heap_kib_per_node,"
    "violation_count\n";

std::string format_row(Simulation& simulation, std::size_t day) {
  const Mesh& mesh = simulation.get_mesh();
  std::size_t route_count = 0;
  std::size_t max_route_count = 0;
  for (const Host& host : mesh.get_hosts()) {
    const std::size_t count = std::ranges::count_if(
        host.get_kernel().get_routes(), [](const KernelRoute& route) { return route.interface_index != 0; });
    route_count += count;
    max_route_count = std::max(max_route_count, count);
  }
  const AddressSpaceUsage usage = measure_address_space(mesh);
  const Progress& progress = simulation.get_progress();
  const auto node_count = static_cast<double>(progress.running_count);
  const struct mallinfo2 heap = mallinfo2();
  return fmt::format("{},{:.1f},{},{},{},{},{},{:.2f},{},{},{},{:.2f},{}\n", day, to_seconds(mesh.get_time()),
                     progress.running_count, progress.unaddressed_count, progress.network_count,
                     usage.level_count, usage.level_1_group_count, route_count / node_count, max_route_count,
                     progress.identity_count, usage.orphaned_slot_count,
                     (heap.uordblks + heap.hblkhd) / node_count / 1024, progress.violation_count);
}

}  // namespace

Report run_ageing(const ChurnOptions& options, const Settings& settings, std::ostream& series) {
  Random random(settings.seed);
  ChurnSchedule schedule = generate_churn(options, random);
  Simulation simulation({std::move(schedule.scenario), settings});
  series << kHeader;
  simulation.get_mesh().get_recorder().add_observer([&](const RecordEntry& entry) {
    if (!std::holds_alternative<TimeZeroEntry>(entry.body)) return;
    for (std::size_t day = 1; day <= schedule.day_end_times.size(); ++day) {
      simulation.get_mesh().get_scheduler().schedule_action(
          entry.time + schedule.day_end_times[day - 1],
          [&, day] { series << format_row(simulation, day) << std::flush; });
    }
  });
  return simulation.run_scenario();
}

}  // namespace vento::sim
