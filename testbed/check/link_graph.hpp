// The scenario's links with their current state.
#pragma once

#include <array>

#include "scenario/scenario.hpp"

namespace vento {

class LinkGraph {
 public:
  struct Edge {
    NodeIndex peer = 0;
    LinkIndex link = 0;
  };

  explicit LinkGraph(const Scenario& scenario);

  /// Applies `operation` to one of its links. Returns false if the link already had that state.
  bool apply_operation(const Operation& operation, DirectedLink link);

  [[nodiscard]] const std::vector<Edge>& get_edges(NodeIndex node) const { return edges_[node]; }
  [[nodiscard]] bool can_send(DirectedLink link) const { return directions_[link.link][get_direction(link)]; }
  /// Only a link that works in both directions is part of the true graph.
  [[nodiscard]] bool is_two_way(LinkIndex link) const { return directions_[link][0] && directions_[link][1]; }

 private:
  [[nodiscard]] std::size_t get_direction(DirectedLink link) const {
    return scenario_.links[link.link].source == link.sender ? 0 : 1;
  }

  const Scenario& scenario_;
  std::vector<std::vector<Edge>> edges_;
  /// Whether each direction of each link carries packets.
  std::vector<std::array<bool, 2>> directions_;
};

}  // namespace vento
