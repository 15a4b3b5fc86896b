#include "topology_changes.hpp"

#include <set>

#include "topology.hpp"

namespace vento {
namespace {

/// A value counts as degraded only beyond the usual fluctuation of a radio link or a router's load.
constexpr double kMinRatio = 2;
constexpr double kMinLossIncrease = 10;
constexpr double kOverloadPercent = 90;
constexpr double kMinLoadIncrease = 20;

/// The parallel links from one router to another. Each value is the best among them, or null.
struct LinkSummary {
  int count = 0;
  Json rate_kbit;
  Json loss_percent;
  Json cost;
};

using NodePair = std::pair<Json, Json>;

std::map<NodePair, LinkSummary> summarize_links(const Json& graph) {
  std::map<NodePair, LinkSummary> summaries;
  const auto keep_lower = [](Json& best, const Json& value) {
    if (value.is_number() && (best.is_null() || value < best)) best = value;
  };
  for (const Json& link : graph.at("links")) {
    LinkSummary& summary = summaries[{link.at("source"), link.at("target")}];
    ++summary.count;
    if (const Json rate = get_property(link, "rate_kbit"); rate.is_number())
      summary.rate_kbit = std::max(summary.rate_kbit, rate);
    keep_lower(summary.loss_percent, get_property(link, "loss_percent"));
    keep_lower(summary.cost, link.at("cost"));
  }
  return summaries;
}

Json make_change(const char* kind, const NodePair& ids, const Json& before = {}, const Json& now = {}) {
  return {{"change", kind},
          {"router_id", ids.first},
          {"neighbor_id", ids.second},
          {"before", before},
          {"now", now}};
}

/// Returns whether both are numbers, and `high` is at least `factor` times `low` plus `difference`.
bool exceeds_value(const Json& high, const Json& low, double factor, double difference = 0) {
  return high.is_number() && low.is_number() && high.get<double>() >= factor * low.get<double>() + difference;
}

/// Returns the most serious change of a router that has replied both times, or null.
Json compare_routers(const Json& before, const Json& now) {
  const NodePair ids{now.at("id"), nullptr};
  if (now.at("local_addresses").empty() && !before.at("local_addresses").empty())
    return make_change("locator_lost", ids, before.at("local_addresses").front());
  if (get_property(before, "is_gateway") == true && get_property(now, "is_gateway") == false)
    return make_change("gateway_withdrawn", ids);
  const Json previous_load = get_property(before, "cpu_percent");
  const Json load = get_property(now, "cpu_percent");
  if (exceeds_value(load, kOverloadPercent, 1) && exceeds_value(load, previous_load, 1, kMinLoadIncrease))
    return make_change("cpu_percent", ids, previous_load, load);
  return {};
}

/// Returns the most serious change, or null.
Json compare_links(const NodePair& ids, const LinkSummary& before, const LinkSummary& now) {
  if (now.count < before.count) return make_change("link_gone", ids, before.count, now.count);
  if (exceeds_value(before.rate_kbit, now.rate_kbit, kMinRatio))
    return make_change("rate_kbit", ids, before.rate_kbit, now.rate_kbit);
  if (exceeds_value(now.loss_percent, before.loss_percent, 1, kMinLossIncrease))
    return make_change("loss_percent", ids, before.loss_percent, now.loss_percent);
  if (exceeds_value(now.cost, before.cost, kMinRatio)) return make_change("cost", ids, before.cost, now.cost);
  return {};
}

/// Returns the changes of the routers.
Json merge_nodes(Json& graph, const Json& baseline) {
  Json& nodes = graph.at("nodes");
  const std::map<Json, std::size_t> indexes = index_nodes(graph);
  Json changes = Json::array();
  for (const Json& before : baseline.at("nodes")) {
    const NodePair ids{before.at("id"), nullptr};
    const auto found = indexes.find(ids.first);
    if (found == indexes.end()) {
      changes.push_back(make_change("router_gone", ids));
      nodes.push_back(before);
      nodes.back()["local_addresses"] = Json::array();
      nodes.back()["properties"].update({{"has_replied", false}, {"is_gone", true}});
    } else if (Json& now = nodes[found->second]; has_replied(before) && !has_replied(now)) {
      changes.push_back(make_change("router_silent", ids));
      now["label"] = before.at("label");
      for (const char* name : {"unique_name", "location"})
        now["properties"][name] = get_property(before, name);
    } else if (Json change = has_replied(before) ? compare_routers(before, now) : Json(); !change.is_null()) {
      changes.push_back(std::move(change));
    }
  }
  return changes;
}

}  // namespace

void merge_baseline(Json& graph, const Json& baseline) {
  const std::map<NodePair, LinkSummary> links = summarize_links(graph);
  Json changes = merge_nodes(graph, baseline);
  const std::map<Json, std::size_t> indexes = index_nodes(graph);
  const auto get_node = [&](const Json& id) -> const Json& { return graph.at("nodes").at(indexes.at(id)); };

  std::vector<std::pair<Json, Json>> link_changes;
  std::set<NodePair> changed_pairs;
  for (const auto& [ids, before] : summarize_links(baseline)) {
    // The links of a router that has gone are no further news, and those of a silent one are unknown.
    if (!has_replied(get_node(ids.first)) || get_property(get_node(ids.second), "is_gone") == true) continue;
    const auto found = links.find(ids);
    Json change = compare_links(ids, before, found == links.end() ? LinkSummary{} : found->second);
    if (!change.is_null() && changed_pairs.insert(std::minmax(ids.first, ids.second)).second)
      link_changes.emplace_back(before.rate_kbit, std::move(change));
  }
  // The links of the backbone come first.
  std::ranges::stable_sort(link_changes,
                           [](const auto& left, const auto& right) { return left.first > right.first; });
  for (auto& entry : link_changes) changes.push_back(std::move(entry.second));

  for (Json link : baseline.at("links")) {
    if (links.contains({link.at("source"), link.at("target")}) ||
        links.contains({link.at("target"), link.at("source")}))
      continue;
    link["properties"]["is_gone"] = true;
    graph.at("links").push_back(std::move(link));
  }
  graph["changes"] = std::move(changes);
}

Json describe_changes(const Json& graph) {
  const std::map<Json, std::size_t> indexes = index_nodes(graph);
  const std::vector<std::string> labels = list_labels(graph);
  const auto get_label = [&](const Json& id) { return id.is_null() ? id : Json(labels.at(indexes.at(id))); };
  Json rows = Json::array();
  for (const Json& change : graph.at("changes")) {
    rows.push_back({{"change", change.at("change")},
                    {"router", get_label(change.at("router_id"))},
                    {"neighbor", get_label(change.at("neighbor_id"))},
                    {"before", change.at("before")},
                    {"now", change.at("now")},
                    {"router_id", change.at("router_id")},
                    {"neighbor_id", change.at("neighbor_id")}});
  }
  return rows;
}

}  // namespace vento
