// The scenarios of `vento-sim generate`. Equal options give an equal scenario.
#pragma once

#include "generate/shapes.hpp"
#include "scenario/scenario.hpp"

namespace vento::sim {

/// Time after the last event. It exceeds the 120 stable seconds after which the end conditions are checked.
inline constexpr Duration kStableTail = 125s;

struct GraphOptions {
  Shape shape = Shape::kHubs;
  std::uint32_t node_count = 1000;
  /// If set, the nodes and links of this scenario file replace `shape` and `node_count`.
  std::optional<std::string> topology_path;
};

enum class LinkProfile : std::uint8_t {
  /// See apply_radio_profile.
  kRadio,
  /// Links without attributes keep an unlimited rate, no delay and no loss.
  kIdeal,
  /// See apply_wide_rate_profile.
  kRandomRates,
  kFastBackbone,
};

enum class LoadProfile : std::uint8_t {
  /// Unlimited CPUs, and only the flows of the kind.
  kLight,
  /// See apply_peak_profile.
  kPeak,
};

enum class LinkFault : std::uint8_t { kSilentCut, kOneWayCut, kCarrierLoss };

struct GeneratorOptions {
  std::uint64_t seed = 1;
  GraphOptions graph;
  LinkProfile link_profile = LinkProfile::kRadio;
  LoadProfile load_profile = LoadProfile::kLight;
  /// See add_background_load.
  double background_percent = 0;
  /// See add_hub_gateways.
  std::uint32_t gateway_count = 0;
  std::uint32_t marginal_link_count = 0;
  std::uint32_t segment_count = 0;
  std::uint32_t max_segment_size = 8;
  /// Empty for the default of the kind.
  std::vector<std::uint32_t> island_sizes;
  /// The attributes of each link between islands.
  ScenarioLink bridge{.rate_kbit = 256, .delay_ms = 25, .loss_percent = 5};
  std::uint32_t crowd_size = 300;
  /// The crowd attaches to this many nodes of the highest degree; 0 scatters it over all nodes.
  std::uint32_t hub_count = 3;
  Duration join_interval = 200ms;
  /// For the kinds with faults in turn. Each lasts `downtime`, and the next follows after `recovery_time`.
  std::uint32_t fault_count = 4;
  Duration downtime = 45s;
  Duration recovery_time = 35s;
  LinkFault link_fault = LinkFault::kSilentCut;
  /// At 1, each node reboots once a week and 2% of the links flap. At 1000, once in 10 minutes and 20%.
  double churn_rate = 1;
  Duration churn_duration = 300s;
  std::uint32_t flow_count = 20;
  double flow_rate_pps = 20;
  /// No value for kStableTail after the last event.
  std::optional<Duration> duration;
};

struct ScenarioKind {
  std::string_view name;
  std::string_view description;
  /// The kind reads `island_sizes` and `bridge`, and not `graph.node_count` or `graph.topology_path`.
  bool has_islands;
  Scenario (*build_scenario)(const GeneratorOptions&, Random&);
};

/// Returns the time of the last event plus kStableTail.
Duration get_default_duration(const Scenario& scenario);
std::span<const ScenarioKind> get_scenario_kinds();
/// Both throw InputError if the options do not allow the scenario.
Scenario generate_scenario(std::string_view kind_name, const GeneratorOptions& options);
Scenario build_topology(const GraphOptions& options, Random& random);

}  // namespace vento::sim
