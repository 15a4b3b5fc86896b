// Parses record lines, and merges record files by time.
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <deque>
#include <fstream>
#include <utility>

#include "check/host_clocks.hpp"
#include "check/record.hpp"
#include "scenario/scenario_index.hpp"

namespace vento {
namespace {

constexpr std::streamsize kMaxLineLength = 4 << 20;
constexpr double kMaxMeasurement = 1e18;

template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text, int base) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

Ipv6Address read_address(const JsonField& field) {
  const auto address = parse_address(field.get_string());
  if (!address) field.throw_error("expected an IPv6 address");
  return *address;
}

Ipv6Prefix read_prefix(const JsonField& field) {
  const std::string text = field.get_string();
  const std::size_t slash = text.find('/');
  const auto address = parse_address(text.substr(0, slash));
  const auto length =
      parse_integer<std::uint8_t>(slash == std::string::npos ? "128" : text.substr(slash + 1), 10);
  if (!address || !length || *length > 128) field.throw_error("expected an IPv6 prefix");
  return {*address, *length};
}

std::vector<GroupId> read_group_ids(const JsonField& array) {
  std::vector<GroupId> group_ids;
  for (const JsonField& element : array.get_elements()) {
    const auto group_id = parse_integer<GroupId>(element.get_string(), 16);
    if (!group_id) element.throw_error("expected 16 hexadecimal digits");
    group_ids.push_back(*group_id);
  }
  return group_ids;
}

std::uint64_t read_count(const JsonField& field, std::optional<std::int64_t> fallback = {}) {
  return static_cast<std::uint64_t>(field.get_integer(0, INT64_MAX, fallback));
}

RunEntry read_run(const JsonField& line) {
  RunEntry entry{line["runner"].get_string(""), line["daemon"].get_string("vento"),
                 line["uncertainty_s"].get_duration(0s), line["identity_uncertainty_s"].get_duration(0s)};
  entry.clock_uncertainty = line["clock_uncertainty_s"].get_duration(0s);
  for (const JsonField& name : line["unapplied_link_attributes"].get_elements()) {
    entry.unapplied_link_attributes.push_back(name.get_string());
  }
  return entry;
}

GroupsEntry read_groups(NodeIndex node, const JsonField& line) {
  GroupsEntry entry{node, read_address(line["address"])};
  const auto group_ids = read_group_ids(line["group_ids"]);
  if (group_ids.size() != kTopLevel)
    line["group_ids"].throw_error(fmt::format("expected {} group IDs", kTopLevel));
  std::ranges::copy(group_ids, entry.group_ids.begin());
  return entry;
}

RouteEntry read_route(NodeIndex node, const JsonField& line) {
  const bool present = line["present"].get_bool();
  return {node, read_prefix(line["prefix"]), present, present ? line["index"].get_index(UINT32_MAX) : 0};
}

IdentitiesEntry read_identities(NodeIndex node, const JsonField& line) {
  IdentitiesEntry entry{node};
  for (const JsonField& identity : line["identities"].get_elements())
    entry.identities.push_back(read_group_ids(identity));
  return entry;
}

EntryBody read_flow(const Scenario& scenario, std::string_view type, const JsonField& line) {
  const std::uint32_t flow = line["flow"].get_index(scenario.flows.size());
  const bool is_internet = scenario.flows[flow].is_internet;
  if (is_internet != (type == "internet_flow"))
    line["flow"].throw_error(is_internet ? "is an internet flow" : "is not an internet flow");
  const std::uint32_t sent_count = line["sent_count"].get_index(UINT32_MAX);
  const std::uint32_t lost_count = line["lost_count"].get_index(sent_count + 1);
  if (is_internet) return InternetFlowEntry{flow, sent_count, lost_count};
  return FlowEntry{flow, sent_count, lost_count,
                   static_cast<std::uint32_t>(line["late_count"].get_integer(0, sent_count - lost_count, 0)),
                   type == "stable_flow"};
}

CpuEntry read_cpu(NodeIndex node, const JsonField& line) {
  return {node,
          line["duration_s"].get_duration(),
          line["compute_s"].get_duration(0s),
          line["send_s"].get_duration(0s),
          line["netlink_s"].get_duration(0s),
          line["disk_s"].get_duration(0s),
          line["stolen_s"].get_duration(0s)};
}

/// Reads the entry types that have a `node` field.
std::optional<EntryBody> read_node_body(const ScenarioIndex& index, std::string_view type,
                                        const JsonField& line) {
  const auto read_node = [&] { return index.parse_node(line["node"]); };
  const auto read_link = [&](NodeIndex node) {
    const auto& links = index.get_scenario().links;
    const LinkIndex link = line["link"].get_index(links.size());
    if (links[link].source != node && links[link].target != node)
      line["link"].throw_error("does not end at `node`");
    return link;
  };
  if (type == "route") return read_route(read_node(), line);
  if (type == "cpu") return read_cpu(read_node(), line);
  if (type == "groups") return read_groups(read_node(), line);
  if (type == "identities") return read_identities(read_node(), line);
  if (type == "control")
    return ControlEntry{read_node(), read_link(read_node()), read_count(line["byte_count"])};
  if (type == "interface") {
    return InterfaceEntry{read_node(), line["index"].get_index(UINT32_MAX), read_link(read_node())};
  }
  if (type == "address") {
    return AddressEntry{read_node(),
                        read_address(line["address"]),
                        line["present"].get_bool(),
                        line["preferred"].get_bool(true),
                        line["delay_s"].get_duration(0s),
                        line["ordered"].get_bool(false)};
  }
  if (type == "event") {
    return EventEntry{read_node(), line["kind"].get_string(), line["detail"].get_string(""),
                      line["value"].get_integer(INT64_MIN, INT64_MAX, 0)};
  }
  return std::nullopt;
}

template <typename Probe>
Probe read_probe(const ScenarioIndex& index, const JsonField& line) {
  return {index.parse_node(line["source"]), index.parse_node(line["target"]), line["answered"].get_bool()};
}

/// Reads the entry types that describe the hosts.
std::optional<EntryBody> read_host_body(std::string_view type, const JsonField& line) {
  if (type == "host") return HostEntry{static_cast<HostIndex>(line["index"].get_integer(0, UINT32_MAX, 0))};
  if (type == "counter") return CounterEntry{line["name"].get_string(), read_count(line["count"])};
  if (type == "tunnel") {
    return TunnelEntry{line["sender"].get_index(UINT32_MAX), line["min_delay_s"].get_signed_duration(),
                       line["max_delay_s"].get_signed_duration()};
  }
  if (type == "resources") {
    return ResourcesEntry{read_count(line["rss_max_kib"], 0),
                          line["host_cpu_percent"].get_number(kMaxMeasurement, 0)};
  }
  return std::nullopt;
}

std::optional<EntryBody> read_body(const ScenarioIndex& index, std::string_view type, const JsonField& line) {
  if (type == "flow" || type == "stable_flow" || type == "internet_flow")
    return read_flow(index.get_scenario(), type, line);
  if (type == "probe") return read_probe<ProbeEntry>(index, line);
  if (type == "mover_probe") return read_probe<MoverProbeEntry>(index, line);
  if (type == "operation") return index.parse_operation(line);
  if (type == "run") return read_run(line);
  if (type == "time_zero") return TimeZeroEntry{};
  if (type == "query") return QueryEntry{};
  if (type == "end") return EndEntry{};
  if (type == "metric")
    return MetricEntry{line["name"].get_string(), line["value"].get_number(kMaxMeasurement)};
  if (type == "stable_probe") {
    return StableProbeEntry{index.parse_node(line["source"]), index.parse_node(line["target"]),
                            line["arrived"].get_bool()};
  }
  if (type == "idle_control") {
    return IdleControlEntry{read_count(line["byte_count"]), read_count(line["direction_count"]),
                            line["duration_s"].get_duration()};
  }
  if (auto body = read_host_body(type, line)) return body;
  return read_node_body(index, type, line);
}

void append_file(const ScenarioIndex& index, const std::filesystem::path& path,
                 std::deque<RecordEntry>& entries) {
  std::ifstream file(path);
  std::vector<char> line(kMaxLineLength);
  std::size_t line_number = 1;
  try {
    for (; file.getline(line.data(), kMaxLineLength); ++line_number) {
      if (auto entry = parse_entry(index, line.data())) entries.push_back(std::move(*entry));
    }
    if (!file.is_open() || file.bad())
      throw InputError("cannot read: " + std::generic_category().message(errno));
    if (!file.eof()) throw InputError(fmt::format("the line is longer than {} bytes", kMaxLineLength));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
  }
}

/// Moves `entries`, which are in file order, to one clock, and replaces the stated clock uncertainty.
void align_clocks(std::deque<RecordEntry>& entries) {
  HostClocks clocks;
  HostIndex host = 0;
  for (const auto& [time, body] : entries) {
    if (const auto* entry = std::get_if<HostEntry>(&body)) {
      host = entry->index;
      clocks.add_host(host);
    }
    if (const auto* entry = std::get_if<TunnelEntry>(&body)) clocks.add_tunnel(time, host, *entry);
  }
  const auto error = clocks.estimate_offsets();
  if (!error) return;
  for (auto& [time, body] : entries) {
    if (const auto* entry = std::get_if<HostEntry>(&body)) host = entry->index;
    // Headers stay before all other entries.
    if (time > 0s) time = clocks.correct_time(host, time);
    if (auto* header = std::get_if<RunEntry>(&body)) {
      header->uncertainty += *error - std::exchange(header->clock_uncertainty, *error);
    }
  }
  entries.push_back({0s, MetricEntry{"clock_uncertainty_s", to_seconds(*error)}});
  entries.push_back({0s, MetricEntry{"tunnel_delay_max_s", to_seconds(clocks.get_max_delay())}});
}

}  // namespace

std::optional<RecordEntry> parse_entry(const ScenarioIndex& index, std::string_view line) {
  constexpr std::string_view kWhitespaceAndByteOrderMark = " \t\r\n\xEF\xBB\xBF";
  if (line.find_first_not_of(kWhitespaceAndByteOrderMark) == std::string_view::npos) return std::nullopt;
  const nlohmann::json document = parse_json(line);
  const JsonField root(document);
  auto body = read_body(index, root["type"].get_string(), root);
  if (!body) return std::nullopt;
  return RecordEntry{root["t"].get_duration(), std::move(*body)};
}

void read_records(const Scenario& scenario, const std::vector<std::filesystem::path>& paths,
                  const std::function<void(const RecordEntry&)>& consume) {
  const ScenarioIndex index(scenario);
  std::deque<RecordEntry> entries;
  for (const auto& path : paths) append_file(index, path, entries);
  align_clocks(entries);
  std::vector<std::pair<Duration, std::size_t>> order;
  order.reserve(entries.size());
  for (const RecordEntry& entry : entries) order.emplace_back(entry.time, order.size());
  std::ranges::sort(order);
  for (const auto& [time, entry_index] : order) consume(entries[entry_index]);
}

}  // namespace vento
