#include "exports.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "topology.hpp"

namespace vento {
namespace {

class MetricList {
 public:
  void start_family(const std::string& name, std::string_view help) {
    families_.push_back({{"name", "vento_" + name},
                         {"type", name.ends_with("_total") ? "counter" : "gauge"},
                         {"help", help},
                         {"samples", Json::array()}});
  }
  void add_sample(const Json& labels, const Json& value) {
    families_.back()["samples"].push_back({{"labels", labels}, {"value", value}});
  }
  void add_scalar(const std::string& name, std::string_view help, const Json& value) {
    start_family(name, help);
    if (!value.is_null()) add_sample(Json::object(), value);
  }
  Json take_families() { return std::move(families_); }

 private:
  Json families_;
};

struct NeighborMetric {
  const char* name;
  const char* help;
  const char* field;
  double divisor;
};

constexpr auto kNeighborMetrics = std::to_array<NeighborMetric>({
    {"neighbor_cost", "Cost of the link to the neighbor.", "cost", 1},
    {"neighbor_round_trip_seconds", "Round-trip time to the neighbor.", "rtt_ms", 1000},
    {"neighbor_loss_ratio", "Probability that a packet or its reply is lost.", "loss_percent", 100},
});

Json get_label(const Json& node) {
  return node.value("name", Json()).is_string() ? node.at("name") : node.at("node_id");
}

std::string escape_label_value(std::string_view value) {
  std::string escaped;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

}  // namespace

Json build_metrics(const Json& status, const Json& neighbors) {
  MetricList metrics;
  metrics.start_family("info", "Identity of the node.");
  metrics.add_sample({{"node_id", status.at("node_id")},
                      {"network_id", status.at("network_id")},
                      {"version", status.at("version")}},
                     1);
  metrics.add_scalar("uptime_seconds", "Time since the daemon started.", status.at("uptime_s"));
  metrics.add_scalar("locators", "Locators that the node holds.", status.at("locators").size());
  metrics.add_scalar("lease_remaining_seconds", "Lifetime of the preferred locator.",
                     status.at("lease_remaining_s"));
  metrics.add_scalar("neighbors", "Established adjacencies.", neighbors.size());
  metrics.add_scalar("rejected_peers", "Peers that are heard but cannot become neighbors.",
                     status.at("rejected_peers").size());
  metrics.add_scalar("routes", "Selected routes.", status.at("route_count"));
  metrics.add_scalar("connectivity_identities", "Connectivity identities on the node.",
                     status.at("connectivity_identities").size());
  metrics.add_scalar("migrations", "Moves in progress.", status.at("migrations").size());
  metrics.add_scalar("committee_seats", "Committees that the node belongs to.",
                     status.at("committees").size());
  for (const auto& [name, value] : status.at("counters").items()) {
    std::string words = name;
    std::replace(words.begin(), words.end(), '_', ' ');
    metrics.add_scalar(name + "_total", fmt::format("Number of {} since the daemon started.", words), value);
  }
  metrics.start_family("events_total", "Logged events since the daemon started.");
  for (const auto& [kind, count] : status.at("event_counts").items())
    metrics.add_sample({{"kind", kind}}, count);
  metrics.start_family("gateway_announced", "1 while the health check of the prefix passes.");
  for (const Json& announcement : status.at("announcements")) {
    metrics.add_sample({{"prefix", announcement.at("prefix")}},
                       announcement.at("state") == "announced" ? 1 : 0);
  }
  if (const Json state = status.value("ipv4_announcement", Json()); !state.is_null())
    metrics.add_sample({{"prefix", "0.0.0.0/0"}}, state == "announced" ? 1 : 0);
  for (const NeighborMetric& metric : kNeighborMetrics) {
    metrics.start_family(metric.name, metric.help);
    for (const Json& neighbor : neighbors) {
      metrics.add_sample({{"node_id", neighbor.at("node_id")},
                          {"interface", neighbor.at("interface")},
                          {"address", neighbor.at("address")}},
                         neighbor.at(metric.field).get<double>() / metric.divisor);
    }
  }
  return metrics.take_families();
}

std::string format_metric_header(const std::string& name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

std::string format_metric_sample(const std::string& name, const Json& labels, const Json& value) {
  std::vector<std::string> pairs;
  for (const auto& [key, label] : labels.items()) {
    if (label.is_string())
      pairs.push_back(fmt::format("{}=\"{}\"", key, escape_label_value(label.get<std::string>())));
  }
  const std::string selector = pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ","));
  return fmt::format("{}{} {}\n", name, selector, format_value(value));
}

std::string format_metrics(const Json& metrics) {
  std::string text;
  for (const Json& family : metrics) {
    const std::string name = format_value(family.at("name"));
    text += format_metric_header(name, format_value(family.at("type")), format_value(family.at("help")));
    for (const Json& sample : family.at("samples"))
      text += format_metric_sample(name, sample.at("labels"), sample.at("value"));
  }
  return text;
}

Json build_network_graph(const Json& status, const Json& neighbors) {
  const Json& node_id = status.at("node_id");
  Json nodes = Json::array(
      {{{"id", node_id}, {"label", get_label(status)}, {"local_addresses", status.at("locators")}}});
  Json links = Json::array();
  GraphIdAllocator id_allocator;
  id_allocator.allocate_id(node_id);
  std::map<Json, Json> graph_ids;
  for (Json neighbor : neighbors) {
    Json& neighbor_id = graph_ids[neighbor.at("incarnation")];
    if (neighbor_id.is_null()) {
      neighbor_id = id_allocator.allocate_id(neighbor.at("node_id"));
      nodes.push_back({{"id", neighbor_id}, {"label", get_label(neighbor)}});
    }
    neighbor.erase("incarnation");
    links.push_back({{"source", node_id}, {"target", neighbor_id}, {"cost", neighbor.at("cost")}});
    neighbor.erase("node_id");
    neighbor.erase("cost");
    links.back()["properties"] = std::move(neighbor);
  }
  return {{"type", "NetworkGraph"},   {"protocol", "vento"},  {"version", status.at("version")},
          {"metric", "cost"},         {"router_id", node_id}, {"nodes", std::move(nodes)},
          {"links", std::move(links)}};
}

}  // namespace vento
