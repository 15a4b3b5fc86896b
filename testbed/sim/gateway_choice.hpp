// Stands in for ventod's selection of a gateway, which is outside the protocol core. A node takes the nearest
// gateway that its core lists, and chooses again when its round trips fail.
#pragma once

#include "sim/mesh.hpp"

namespace vento::sim {

class GatewayChoice {
 public:
  static constexpr Duration kFailureTimeout = 1s;

  explicit GatewayChoice(Mesh& mesh);

  /// Returns no value if `client` knows no gateway.
  std::optional<NodeIndex> select_gateway(NodeIndex client);
  void record_round_trip(NodeIndex client) { choices_[client].confirmed_at = mesh_.get_time(); }

 private:
  struct Choice {
    std::optional<NodeIndex> gateway;
    /// The time of the choice, or of a later round trip.
    Duration confirmed_at{};
  };

  Mesh& mesh_;
  std::vector<NodeIndex> gateways_;
  std::vector<Choice> choices_;
};

}  // namespace vento::sim
