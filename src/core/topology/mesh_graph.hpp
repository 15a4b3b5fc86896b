// The nodes and links that reports have shown so far, and the cheapest paths through them.
#pragma once

#include <map>

#include "topology/node_reporter.hpp"

namespace vento {

class MeshGraph {
 public:
  static constexpr std::size_t kMaxNodeCount = 32768;
  /// Each end of a link counts.
  static constexpr std::size_t kMaxLinkCount = 4 * kMaxNodeCount;

  struct Vertex {
    Incarnation incarnation = 0;
    /// The level 1 group according to a neighbor, or 0.
    GroupId group = 0;
    bool is_reported = false;
    /// The index and cost of each neighbor.
    std::vector<std::pair<std::uint32_t, std::uint32_t>> edges;
    /// The number of unanswered requests that this vertex had to relay.
    std::uint32_t failure_count = 0;
    /// The previous vertex on the cheapest path from vertex 0.
    std::uint32_t parent = 0;
  };

  /// The first report is that of the local node. One that repeats a node or exceeds the limits is dropped.
  void add_report(NodeReport report);
  /// Makes later paths avoid the relays of `path`, since any of them may have stopped.
  void record_failure(const Path& path);
  /// Computes the paths, and returns the indexes of the reachable vertices without a report, nearest first.
  std::vector<std::uint32_t> list_unreported_vertices();
  /// Requires an `index` from the latest list_unreported_vertices.
  [[nodiscard]] Path get_path(std::uint32_t index) const;
  /// Returns the highest cost of a link on that path.
  [[nodiscard]] std::uint32_t get_max_link_cost(std::uint32_t index) const;

  [[nodiscard]] const std::vector<Vertex>& get_vertices() const { return vertices_; }
  /// In order of arrival.
  [[nodiscard]] const std::vector<NodeReport>& get_reports() const { return reports_; }
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }

 private:
  std::uint32_t find_or_add_vertex(Incarnation incarnation);

  std::vector<Vertex> vertices_;
  std::map<Incarnation, std::uint32_t> indexes_;
  std::vector<NodeReport> reports_;
  std::size_t link_count_ = 0;
  bool is_truncated_ = false;
};

}  // namespace vento
