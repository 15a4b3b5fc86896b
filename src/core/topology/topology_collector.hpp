// Collects the graph of the mesh for an operator, by source routes through the part that it already knows.
//
// The first request to a level 1 group covers all its members. A node that is still missing afterwards is
// asked alone. The reports use the idle capacity of the links, and a window keeps their queues short.
#pragma once

#include <set>

#include "topology/mesh_graph.hpp"

namespace vento {

class TopologyCollector {
 public:
  struct Progress {
    std::uint64_t collection_id = 0;
    bool is_complete = false;
    const MeshGraph* graph = nullptr;
  };

  TopologyCollector(Context& context, Relay& relay, const NodeReporter& reporter);

  /// Does nothing while a collection is running, so clients share it. The host polls the node afterwards.
  void start_collection(Instant now);
  /// Returns no value without a collection. One that is not read for 10 s is discarded.
  std::optional<Progress> read_progress(Instant now);
  void poll();

 private:
  struct Request {
    /// The vertex that was asked, and its group if the request includes that.
    std::uint32_t target = 0;
    GroupId group = 0;
    /// The number of reports. It is an estimate until that of the target arrives.
    int expected_count = 0;
    int received_count = 0;
    /// The share of the window that each takes.
    int weight = 1;
    /// When it was sent, or last answered.
    Instant active_at;
    Path path;
    Duration silence_timeout{};
  };

  struct Collection {
    /// The token of the first request. Those of the others follow it.
    std::uint64_t first_token = 0;
    std::uint64_t request_count = 0;
    MeshGraph graph;
    /// The outstanding ones, by token.
    std::map<std::uint64_t, Request> requests;
    std::set<GroupId> requested_groups;
    /// By vertex.
    std::map<std::uint32_t, int> attempt_counts;
    Instant last_report{};
    Instant next_round{};
    Instant expiry;
    bool is_complete = false;
  };

  void handle_report(Collection& collection, const NodeReport& report) const;
  void send_requests(Collection& collection);

  Context& context_;
  Relay& relay_;
  const NodeReporter& reporter_;
  std::optional<Collection> collection_;
};

}  // namespace vento
