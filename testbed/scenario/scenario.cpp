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
constexpr double kMinCpuMips = 0.1;
constexpr double kMaxCpuMips = 1e6;
/// Long enough for the 30 s of `route_convergence` to elapse after the last event.
constexpr Duration kDefaultTimeAfterLastEvent = 35s;

double parse_positive_number(const JsonField& field, double maximum, std::optional<double> fallback = {}) {
  const double number = field.get_number(maximum, fallback);
  if (field.is_present() && number == 0) field.throw_error("must be greater than 0");
  return number;
}

double parse_cpu_mips(const JsonField& field) {
  const double cpu_mips = field.get_number(kMaxCpuMips, 0);
  if (field.is_present() && cpu_mips < kMinCpuMips)
    field.throw_error(fmt::format("must be at least {}", kMinCpuMips));
  return cpu_mips;
}

std::vector<ScenarioNode> parse_nodes(const JsonField& array) {
  array.require_presence();
  std::vector<ScenarioNode> nodes;
  std::unordered_set<std::int64_t> ids;
  for (const JsonField& node : array.get_elements(kMaxNodeCount)) {
    const std::int64_t id = node["id"].get_integer();
    if (!ids.insert(id).second) node["id"].throw_error(fmt::format("the ID {} is used twice", id));
    nodes.push_back(
        {id, node["up"].get_bool(true), parse_cpu_mips(node["cpu_mips"]), node["gateway"].get_bool(false)});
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
          .segment = static_cast<std::uint32_t>(link["segment"].get_integer(0, kMaxLinkCount, 0)),
          .background_percent = link["background_percent"].get_number(100, 0)};
}

std::vector<ScenarioSegment> parse_segments(const JsonField& array) {
  std::vector<ScenarioSegment> segments;
  std::unordered_set<std::uint32_t> ids;
  for (const JsonField& segment : array.get_elements(kMaxLinkCount)) {
    const auto id = static_cast<std::uint32_t>(segment["id"].get_integer(1, kMaxLinkCount));
    if (!ids.insert(id).second) segment["id"].throw_error(fmt::format("the ID {} is used twice", id));
    segments.push_back({id, parse_positive_number(segment["rate_kbit"], kMaxRateKbit),
                        segment["background_percent"].get_number(100, 0)});
  }
  return segments;
}

ScenarioFlow parse_flow(const ScenarioIndex& index, const JsonField& object, bool has_gateway) {
  ScenarioFlow flow{
      .rate_pps = parse_positive_number(object["rate_pps"], kMaxRatePps, ScenarioFlow{}.rate_pps),
      .start = object["start_s"].get_duration(0s),
      .is_internet = object["internet"].get_bool(false)};
  if (!flow.is_internet) {
    std::tie(flow.source, flow.target) = parse_ends(index, object);
    return flow;
  }
  if (object["target"].is_present()) object["target"].throw_error("must be absent if internet is true");
  if (!has_gateway) object["internet"].throw_error("needs a node with \"gateway\": true");
  flow.source = flow.target = index.parse_node(object["source"]);
  return flow;
}

using Json = nlohmann::ordered_json;

Json format_node(const ScenarioNode& node) {
  Json object{{"id", node.id}, {"up", node.up}};
  if (node.cpu_mips > 0) object["cpu_mips"] = node.cpu_mips;
  if (node.is_gateway) object["gateway"] = true;
  return object;
}

Json format_flow(const Scenario& scenario, const ScenarioFlow& flow) {
  Json object{{"source", scenario.nodes[flow.source].id}};
  if (flow.is_internet) {
    object["internet"] = true;
  } else {
    object["target"] = scenario.nodes[flow.target].id;
  }
  object["rate_pps"] = flow.rate_pps;
  if (flow.start > 0s) object["start_s"] = to_seconds(flow.start);
  return object;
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

std::vector<NodeIndex> list_gateways(const Scenario& scenario) {
  std::vector<NodeIndex> gateways;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].is_gateway) gateways.push_back(node);
  }
  return gateways;
}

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
    if (link.background_percent > 0 && link.rate_kbit == 0)
      field["background_percent"].throw_error("needs a rate_kbit");
    if (link.segment != 0 &&
        !segment_pairs.emplace(link.segment, std::minmax(link.source, link.target)).second)
      field["segment"].throw_error("has another link between the same nodes");
  }
  scenario.segments = parse_segments(root["segments"]);
  const bool has_gateway = !list_gateways(scenario).empty();
  for (const JsonField& flow : root["flows"].get_elements(kMaxFlowCount)) {
    scenario.flows.push_back(parse_flow(node_index, flow, has_gateway));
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
  const auto get_id = [&](NodeIndex node) { return scenario.nodes[node].id; };
  Json root{{"nodes", Json::array()},
            {"links", Json::array()},
            {"events", Json::array()},
            {"flows", Json::array()},
            {"duration_s", to_seconds(scenario.duration)},
            {"may_exhaust", scenario.may_exhaust},
            {"stable_pair_count", scenario.stable_pair_count}};
  for (const auto& node : scenario.nodes) root["nodes"].push_back(format_node(node));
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
    if (link.background_percent > 0) root["links"].back()["background_percent"] = link.background_percent;
  }
  for (const auto& [id, rate_kbit, background_percent] : scenario.segments) {
    root["segments"].push_back(
        {{"id", id}, {"rate_kbit", rate_kbit}, {"background_percent", background_percent}});
  }
  for (const auto& event : scenario.events) {
    Json object{{"at_s", to_seconds(event.at)}};
    object.update(format_operation(scenario, event.operation));
    root["events"].push_back(std::move(object));
  }
  for (const auto& flow : scenario.flows) root["flows"].push_back(format_flow(scenario, flow));
  return root.dump();
}

}  // namespace vento
