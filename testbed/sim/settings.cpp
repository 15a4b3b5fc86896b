#include "sim/settings.hpp"

#include <bit>

#include "scenario/json_field.hpp"
#include "scenario/scenario_index.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kMaxStalledRegionCount = 1000;

StalledRegion parse_stalled_region(const JsonField& field, const Scenario& scenario) {
  const StalledRegion region{.center = ScenarioIndex(scenario).parse_node(field["node"]),
                             .node_count = static_cast<std::size_t>(field["node_count"].get_integer(1)),
                             .start = field["start_s"].get_duration(0s),
                             .end = field["end_s"].get_duration(scenario.duration),
                             .max_stall_time = field["max_stall_s"].get_duration(),
                             .stalled_percent = field["stalled_percent"].get_integer(1, 100, 50)};
  if (region.max_stall_time < 10ms) field["max_stall_s"].throw_error("must be at least 0.01");
  return region;
}

Settings parse_settings(std::string_view text, const Scenario& scenario) {
  const nlohmann::json document = parse_json(text);
  const JsonField field = JsonField(document)["simulator"];
  Settings settings;
  if (!field.is_present()) return settings;
  settings.seed = field["seed"].get_integer(0, INT64_MAX, settings.seed);
  settings.lease_duration = 1s * field["lease_seconds"].get_integer(kMinLeaseSeconds, kMaxLeaseSeconds,
                                                                    settings.lease_duration / 1s);
  settings.max_expiry_delay = field["max_expiry_delay_s"].get_duration(settings.max_expiry_delay);
  settings.max_activation_delay = field["max_activation_delay_s"].get_duration(settings.max_activation_delay);
  settings.max_removal_delay = field["max_removal_delay_s"].get_duration(settings.max_removal_delay);
  settings.false_suspicion_interval =
      field["false_suspicion_interval_s"].get_duration(settings.false_suspicion_interval);
  settings.link_stall_time = field["link_stall_s"].get_duration(settings.link_stall_time);
  for (const JsonField& region : field["stalled_regions"].get_elements(kMaxStalledRegionCount))
    settings.stalled_regions.push_back(parse_stalled_region(region, scenario));
  settings.has_unlimited_cold_start = field["unlimited_cold_start"].get_bool(false);
  settings.has_certificates = field["certificates"].get_bool(false);
  if (const JsonField time = field["max_merge_time_s"]; time.is_present())
    settings.max_merge_time = time.get_duration({});
  if (const JsonField sizes = field["group_sizes"]; sizes.is_present()) {
    const std::vector<JsonField> elements = sizes.get_elements(kTopLevel);
    settings.group_sizes.fill(1);
    for (std::size_t index = 0; index < elements.size(); ++index) {
      settings.group_sizes[index] = elements[index].get_integer(1, kMaxGroupSize);
    }
  }
  return settings;
}

}  // namespace

RunInput parse_run_input(std::string_view text) {
  RunInput input{parse_scenario(text)};
  input.settings = parse_settings(text, input.scenario);
  return input;
}

RunInput load_run_input(const std::filesystem::path& path) {
  RunInput input;
  read_scenario_file(path, [&](std::string_view text) { input = parse_run_input(text); });
  return input;
}

std::string format_run_input(const RunInput& input) {
  nlohmann::ordered_json document;
  document["simulator"] = {
      {"seed", input.settings.seed},
      {"group_sizes", input.settings.group_sizes},
      {"lease_seconds", input.settings.lease_duration / 1s},
      {"max_expiry_delay_s", to_seconds(input.settings.max_expiry_delay)},
      {"max_activation_delay_s", to_seconds(input.settings.max_activation_delay)},
      {"max_removal_delay_s", to_seconds(input.settings.max_removal_delay)},
      {"link_stall_s", to_seconds(input.settings.link_stall_time)},
      {"false_suspicion_interval_s", to_seconds(input.settings.false_suspicion_interval)}};
  for (const StalledRegion& region : input.settings.stalled_regions) {
    document["simulator"]["stalled_regions"].push_back({{"node", input.scenario.nodes[region.center].id},
                                                        {"node_count", region.node_count},
                                                        {"start_s", to_seconds(region.start)},
                                                        {"end_s", to_seconds(region.end)},
                                                        {"max_stall_s", to_seconds(region.max_stall_time)},
                                                        {"stalled_percent", region.stalled_percent}});
  }
  if (input.settings.has_unlimited_cold_start) document["simulator"]["unlimited_cold_start"] = true;
  if (input.settings.has_certificates) document["simulator"]["certificates"] = true;
  if (const auto time = input.settings.max_merge_time)
    document["simulator"]["max_merge_time_s"] = to_seconds(*time);
  document.update(nlohmann::ordered_json::parse(format_scenario(input.scenario)));
  return document.dump();
}

Random derive_random(std::uint64_t seed, RandomStream stream, std::int64_t first_id, std::int64_t second_id) {
  // The offset separates every stream from Random(seed).
  const std::array words{seed, static_cast<std::uint64_t>(stream) + 1, static_cast<std::uint64_t>(first_id),
                         static_cast<std::uint64_t>(second_id)};
  return Random(std::bit_cast<Random::Seed>(words));
}

}  // namespace vento::sim
