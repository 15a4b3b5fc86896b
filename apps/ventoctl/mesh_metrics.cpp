#include "mesh_metrics.hpp"

#include <fmt/format.h>

#include "exports.hpp"
#include "topology.hpp"

namespace vento {
namespace {

/// Returns null unless `value` is a number.
Json scale_value(const Json& value, double multiplier, double divisor = 1) {
  return value.is_number() ? Json(value.get<double>() * multiplier / divisor) : Json();
}

Json get_coordinate(const Json& node, const char* name) {
  const Json location = get_property(node, "location");
  return location.is_object() ? location.value(name, Json()) : Json();
}

Json convert_flag(const Json& flag) { return flag.is_boolean() ? Json(flag == true ? 1 : 0) : Json(); }

struct MeshMetric {
  const char* name;
  const char* help;
  /// Takes a node or a link. Its sample is omitted unless the result is a number.
  Json (*get_value)(const Json& item);
};

constexpr auto kRouterMetrics = std::to_array<MeshMetric>({
    {"router_up", "1 if the router has replied.",
     [](const Json& node) { return convert_flag(has_replied(node)); }},
    {"router_locators", "1 if the router has a locator.",
     [](const Json& node) { return has_replied(node) ? Json(node.at("local_addresses").size()) : Json(); }},
    {"router_cpu_ratio", "Busy share of the router's processors.",
     [](const Json& node) { return scale_value(get_property(node, "cpu_percent"), 1, 100); }},
    {"router_is_gateway", "1 if the router announces a default route.",
     [](const Json& node) { return convert_flag(get_property(node, "is_gateway")); }},
    {"router_requires_certificates", "0 if a router with a certificate still accepts the shared key.",
     [](const Json& node) { return convert_flag(get_property(node, "requires_certificates")); }},
    {"router_revocations", "Revoked routers that the router knows of.",
     [](const Json& node) { return get_property(node, "revoked_count"); }},
    {"router_latitude_degrees", "Configured latitude.",
     [](const Json& node) { return get_coordinate(node, "latitude"); }},
    {"router_longitude_degrees", "Configured longitude.",
     [](const Json& node) { return get_coordinate(node, "longitude"); }},
});

constexpr auto kLinkMetrics = std::to_array<MeshMetric>({
    {"link_up", "0 for a link that only the compared collection has.",
     [](const Json& link) { return convert_flag(get_property(link, "is_gone") != true); }},
    {"link_cost", "Cost of the link.", [](const Json& link) { return link.at("cost"); }},
    {"link_loss_ratio", "Probability that a packet or its reply is lost.",
     [](const Json& link) { return scale_value(get_property(link, "loss_percent"), 1, 100); }},
    {"link_rate_bytes_per_second", "Configured or estimated rate of the link.",
     [](const Json& link) { return scale_value(get_property(link, "rate_kbit"), 125); }},
    {"link_traffic_bytes_per_second", "Traffic in the busier direction.",
     [](const Json& link) { return scale_value(get_property(link, "traffic_kbit"), 125); }},
});

std::string print_header(const char* suffix, const char* help) {
  std::string name = std::string("vento_mesh_") + suffix;
  fmt::print("{}", format_metric_header(name, "gauge", help));
  return name;
}

void print_sample(const std::string& name, const Json& labels, const Json& value) {
  if (value.is_number()) fmt::print("{}", format_metric_sample(name, labels, value));
}

/// An item that has gone has a sample only in the first family, since its other values are old.
void print_families(std::span<const MeshMetric> metrics, const Json& items,
                    const std::function<Json(std::size_t)>& get_labels) {
  for (const MeshMetric& metric : metrics) {
    const std::string name = print_header(metric.name, metric.help);
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (&metric == metrics.data() || get_property(items[index], "is_gone") != true)
        print_sample(name, get_labels(index), metric.get_value(items[index]));
    }
  }
}

}  // namespace

void print_mesh_metrics(const Json& graph) {
  const Json& nodes = graph.at("nodes");
  const std::string info_name =
      print_header("router_info", "Name, version and default gateway of the router.");
  for (const Json& node : nodes) {
    print_sample(info_name,
                 {{"node_id", node.at("id")},
                  {"name", node.at("label")},
                  {"version", get_property(node, "version")},
                  {"gateway", get_property(node, "gateway")}},
                 1);
  }
  print_families(kRouterMetrics, nodes, [&](std::size_t index) {
    return Json{{"node_id", nodes[index].at("id")}};
  });

  const Json& links = graph.at("links");
  std::vector<int> parallel_indexes;
  for (std::map<std::pair<Json, Json>, int> counts; const Json& link : links)
    parallel_indexes.push_back(counts[{link.at("source"), link.at("target")}]++);
  print_families(kLinkMetrics, links, [&](std::size_t index) {
    return Json{
        {"source", links[index].at("source")},
        {"target", links[index].at("target")},
        {"index", parallel_indexes[index] == 0 ? Json() : Json(std::to_string(parallel_indexes[index]))}};
  });

  if (!graph.contains("changes")) return;
  const std::string name =
      print_header("change", "1 for what has gone or degraded since the compared collection.");
  for (const Json& change : graph.at("changes"))
    print_sample(name,
                 {{"change", change.at("change")},
                  {"node_id", change.at("router_id")},
                  {"neighbor_id", change.at("neighbor_id")}},
                 1);
}

}  // namespace vento
