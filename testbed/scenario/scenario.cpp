#include "scenario/scenario.hpp"

#include <fmt/format.h>

#include <array>
#include <fstream>
#include <set>
#include <unordered_set>

#include "scenario/scenario_index.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{256} << 20;
constexpr std::size_t kMaxNodeCount = 1'000'000;
constexpr std::size_t kMaxLinkCount = 4'000'000;
constexpr std::size_t kMaxEventCount = 1'000'000;
constexpr std::size_t kMaxFlowCount = 100'000;
constexpr double kMaxRateKbit = 1e9;
constexpr double kMaxDelayMs = 60'000;
constexpr double kMaxRatePps = 100'000;
/// Long enough for the 30 s of `route_convergence` to elapse after the last event.
constexpr Duration kDefaultTimeAfterLastEvent = 35s;

std::vector<ScenarioNode> parse_nodes(const JsonField& array) {
  array.require_presence();
  std::vector<ScenarioNode> nodes;
  std::unordered_set<std::int64_t> ids;
  for (const JsonField& node : array.get_elements(kMaxNodeCount)) {
    const std::int64_t id = node["id"].get_integer();
    if (!ids.insert(id).second) node["id"].throw_error(fmt::format("the ID {} is used twice", id));
    nodes.push_back({id, node["up"].get_bool(true)});
  }
  if (nodes.empty()) array.throw_error("expected at least one node");
  return nodes;
}

std::pair<NodeIndex, NodeIndex> parse_ends(const ScenarioIndex& index, const JsonField& object) {
  const NodeIndex source = index.parse_node(object["source"]);
  const NodeIndex target = index.parse_node(object["target"]);
  if (source == target) object["target"].throw_error("must differ from source");
  return {source, target};
}

ScenarioLink parse_link(const ScenarioIndex& index, const JsonField& link) {
  const auto [source, target] = parse_ends(index, link);
  return {.source = source,
          .target = target,
          .up = link["up"].get_bool(true),
          .rate_kbit = link["rate_kbit"].get_number(kMaxRateKbit, 0),
          .delay_ms = link["delay_ms"].get_number(kMaxDelayMs, 0),
          .loss_percent = link["loss_percent"].get_number(100, 0),
          .multicast_loss_percent = link["multicast_loss_percent"].get_number(100, 0),
          .reorder_percent = link["reorder_percent"].get_number(100, 0),
          .duplicate_percent = link["duplicate_percent"].get_number(100, 0),
          .segment = static_cast<std::uint32_t>(link["segment"].get_integer(0, kMaxLinkCount, 0))};
}

ScenarioFlow parse_flow(const ScenarioIndex& index, const JsonField& flow) {
  const auto [source, target] = parse_ends(index, flow);
  const double rate_pps = flow["rate_pps"].get_number(kMaxRatePps, ScenarioFlow{}.rate_pps);
  if (rate_pps == 0) flow["rate_pps"].throw_error("must be greater than 0");
  return {source, target, rate_pps};
}

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 65536> buffer{};
  while (file.read(buffer.data(), buffer.size()).gcount() > 0) {
    text.append(buffer.data(), file.gcount());
    if (text.size() > kMaxFileSize) throw InputError(fmt::format("larger than {} MiB", kMaxFileSize >> 20));
  }
  if (!file.eof()) throw InputError("cannot read: " + std::generic_category().message(errno));
  return text;
}

}  // namespace

Scenario parse_scenario(std::string_view text) {
  const nlohmann::json document = parse_json(text);
  const JsonField root(document);
  Scenario scenario{.nodes = parse_nodes(root["nodes"]), .may_exhaust = root["may_exhaust"].get_bool(false)};
  scenario.stable_pair_count =
      root["stable_pair_count"].get_integer(0, kMaxFlowCount, scenario.stable_pair_count);

  const ScenarioIndex node_index(scenario);
  std::set<std::pair<std::uint32_t, std::pair<NodeIndex, NodeIndex>>> segment_pairs;
  for (const JsonField& field : root["links"].get_elements(kMaxLinkCount)) {
    const ScenarioLink& link = scenario.links.emplace_back(parse_link(node_index, field));
    if (link.segment != 0 &&
        !segment_pairs.emplace(link.segment, std::minmax(link.source, link.target)).second)
      field["segment"].throw_error("has another link between the same nodes");
  }
  for (const JsonField& flow : root["flows"].get_elements(kMaxFlowCount)) {
    scenario.flows.push_back(parse_flow(node_index, flow));
  }

  const ScenarioIndex full_index(scenario);
  std::multimap<Duration, Operation> operations;
  for (const JsonField& event : root["events"].get_elements(kMaxEventCount)) {
    operations.emplace(event["at_s"].get_duration(), full_index.parse_operation(event));
  }
  for (auto& [at, operation] : operations) scenario.events.push_back({at, std::move(operation)});

  const Duration last_event_time = scenario.events.empty() ? 0s : scenario.events.back().at;
  scenario.duration = root["duration_s"].get_duration(last_event_time + kDefaultTimeAfterLastEvent);
  if (scenario.duration < last_event_time) {
    root["duration_s"].throw_error(
        fmt::format("is less than the last at_s, {}", to_seconds(last_event_time)));
  }
  return scenario;
}

void read_scenario_file(const std::filesystem::path& path,
                        const std::function<void(std::string_view)>& parse_text) {
  try {
    parse_text(read_file(path));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

Scenario load_scenario(const std::filesystem::path& path) {
  Scenario scenario;
  read_scenario_file(path, [&](std::string_view text) { scenario = parse_scenario(text); });
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  using Json = nlohmann::ordered_json;
  const auto get_id = [&](NodeIndex node) { return scenario.nodes[node].id; };
  Json root{{"nodes", Json::array()},
            {"links", Json::array()},
            {"events", Json::array()},
            {"flows", Json::array()},
            {"duration_s", to_seconds(scenario.duration)},
            {"may_exhaust", scenario.may_exhaust},
            {"stable_pair_count", scenario.stable_pair_count}};
  for (const auto& node : scenario.nodes) root["nodes"].push_back({{"id", node.id}, {"up", node.up}});
  for (const auto& link : scenario.links) {
    root["links"].push_back({{"source", get_id(link.source)},
                             {"target", get_id(link.target)},
                             {"up", link.up},
                             {"rate_kbit", link.rate_kbit},
                             {"delay_ms", link.delay_ms},
                             {"loss_percent", link.loss_percent},
                             {"multicast_loss_percent", link.multicast_loss_percent},
                             {"reorder_percent", link.reorder_percent},
                             {"duplicate_percent", link.duplicate_percent}});
    if (link.segment != 0) root["links"].back()["segment"] = link.segment;
  }
  for (const auto& event : scenario.events) {
    Json object{{"at_s", to_seconds(event.at)}};
    object.update(format_operation(scenario, event.operation));
    root["events"].push_back(std::move(object));
  }
  for (const auto& flow : scenario.flows) {
    root["flows"].push_back(
        {{"source", get_id(flow.source)}, {"target", get_id(flow.target)}, {"rate_pps", flow.rate_pps}});
  }
  return root.dump();
}

}  // namespace vento
