// Translation between the node IDs in files and the indexes in memory, shared by scenarios and records.
#pragma once

#include <map>
#include <unordered_map>

#include "scenario/json_field.hpp"

namespace vento {

class ScenarioIndex {
 public:
  /// Indexes the nodes and links that `scenario` has now. `scenario` must outlive the index.
  explicit ScenarioIndex(const Scenario& scenario);

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] NodeIndex parse_node(const JsonField& id) const;
  /// Reads `op`, `nodes`, `links` and `one_way` from `object`.
  [[nodiscard]] Operation parse_operation(const JsonField& object) const;

 private:
  void append_links(const JsonField& pair, std::vector<DirectedLink>& links) const;

  const Scenario& scenario_;
  std::unordered_map<std::int64_t, NodeIndex> nodes_by_id_;
  std::multimap<std::pair<NodeIndex, NodeIndex>, LinkIndex> links_by_ends_;
};

/// The inverse of ScenarioIndex::parse_operation.
nlohmann::ordered_json format_operation(const Scenario& scenario, const Operation& operation);

}  // namespace vento
