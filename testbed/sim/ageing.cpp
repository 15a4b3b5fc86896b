#include "sim/ageing.hpp"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include <atomic>
#include <bitset>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "scenario/json_field.hpp"
#include "sim/daily_trace.hpp"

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

std::size_t get_allocated_byte_count() {
  // A write to `epoch` refreshes the statistics.
  std::uint64_t epoch = 0;
  std::size_t byte_count = 0;
  std::size_t size = sizeof byte_count;
  if (mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch) != 0 ||
      mallctl("stats.allocated", &byte_count, &size, nullptr, 0) != 0) {
    throw std::runtime_error("jemalloc does not report stats.allocated");
  }
  return byte_count;
}

std::vector<std::string> list_violations(const Checker& checker) {
  std::vector<std::string> lines;
  const Report verdicts = checker.get_verdicts();
  for (const auto& [promise, verdict] : verdicts.at("promises").items()) {
    for (const Report& violation : verdict.at("violations")) {
      lines.push_back(fmt::format("{} violated at t={:.6f} s: {}", promise, violation.at("t").get<double>(),
                                  violation.at("message").get<std::string>()));
    }
  }
  return lines;
}

constexpr std::string_view kHeader =
    "day,simulated_s,node_count,unaddressed_count,network_count,level_count,level_1_group_count,"
    "route_count_mean,route_count_max,kernel_route_count_mean,"
    "connectivity_identity_count,orphaned_slot_count,heap_kib_per_node,"
    "packet_count,violation_count,stretch_mean\n";

std::string format_row(Simulation& simulation, std::size_t day) {
  Mesh& mesh = simulation.get_mesh();
  std::vector<std::size_t> route_counts(mesh.get_hosts().size());
  std::atomic<std::size_t> kernel_route_count = 0;
  mesh.visit_in_parallel(route_counts.size(), [&](std::size_t node) {
    const Host& host = mesh.get_hosts()[node];
    if (!host.is_running()) return;
    const auto has_next_hop = [](const KernelRoute& route) { return route.interface_index != 0; };
    kernel_route_count += std::ranges::count_if(host.get_kernel().get_routes(), has_next_hop);
    route_counts[node] =
        std::ranges::count_if(host.get_node()->get_routes(), has_next_hop, &RouteStatus::route);
  });
  const std::size_t route_count = std::reduce(route_counts.begin(), route_counts.end());
  const std::size_t max_route_count = std::ranges::max(route_counts);
  const AddressSpaceUsage usage = measure_address_space(mesh);
  const Progress& progress = simulation.get_progress();
  const Report stretch = simulation.get_checker().get_route_metrics().at("stretch_mean");
  const auto node_count = static_cast<double>(progress.running_count);
  return fmt::format(
      "{},{:.1f},{},{},{},{},{},{:.2f},{},{:.2f},{},{},{:.2f},{},{},{:.3f}\n", day,
      to_seconds(mesh.get_time()), progress.running_count, progress.unaddressed_count, progress.network_count,
      usage.level_count, usage.level_1_group_count, route_count / node_count, max_route_count,
      kernel_route_count / node_count, progress.identity_count, usage.orphaned_slot_count,
      get_allocated_byte_count() / node_count / 1024, mesh.get_network().get_totals().packet_count,
      progress.violation_count, stretch.is_null() ? NAN : stretch.get<double>());
}

class DayObserver {
 public:
  DayObserver(Simulation& simulation, std::ostream& series, std::ostream& log,
              const std::filesystem::path& trace_directory)
      : simulation_(simulation), series_(series), log_(log) {
    if (!trace_directory.empty()) trace_.emplace(simulation.get_mesh(), trace_directory);
    series << kHeader;
  }

  void finish_day() {
    series_ << format_row(simulation_, ++day_) << std::flush;
    bool has_violation = false;
    for (const std::string& line : list_violations(simulation_.get_checker())) {
      if (!printed_lines_.insert(line).second) continue;
      log_ << fmt::format("day {}: {}\n", day_, line) << std::flush;
      has_violation = true;
    }
    if (trace_) trace_->finish_day(has_violation);
  }

 private:
  Simulation& simulation_;
  std::ostream& series_;
  std::ostream& log_;
  std::optional<DailyTrace> trace_;
  std::size_t day_ = 0;
  std::set<std::string> printed_lines_;
};

}  // namespace

void observe_ageing(Simulation& simulation, std::vector<Duration> day_end_times, std::ostream& series,
                    std::ostream& log, const std::filesystem::path& trace_directory) {
  const auto observer = std::make_shared<DayObserver>(simulation, series, log, trace_directory);
  Mesh& mesh = simulation.get_mesh();
  mesh.get_recorder().add_observer(
      [&mesh, observer, times = std::move(day_end_times)](const RecordEntry& entry) {
        if (!std::holds_alternative<TimeZeroEntry>(entry.body)) return;
        for (const Duration time : times)
          mesh.get_scheduler().schedule_action(entry.time + time, [observer] { observer->finish_day(); });
      });
}

}  // namespace vento::sim
