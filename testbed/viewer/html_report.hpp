// The page that `--html FILE` writes: a replay of the mesh, plots and the verdicts in one file.
#pragma once

#include "viewer/mesh_history.hpp"
#include "viewer/time_series.hpp"

namespace vento {

class HtmlReport {
 public:
  /// The number of protocol events that the page lists from before time 0, and again from after it.
  static constexpr std::size_t kEventLimit = 20'000;

  /// `scenario` must outlive this object.
  explicit HtmlReport(const Scenario& scenario) : scenario_(scenario), history_(scenario) {}

  /// Takes the same entries as Checker::add_entry. A time in the past counts as the current time.
  void add_entry(const RecordEntry& entry);

  /// For a snapshot. `labels` replaces the IDs of the scenario, and `graph` is the NetJSON of the same nodes,
  /// which must outlive this object.
  void set_graph(std::vector<std::string> labels, const nlohmann::ordered_json& graph) {
    node_labels_ = std::move(labels);
    graph_ = &graph;
  }

  /// `report` is the result of Checker::finish_run, or null for a snapshot, which has no timeline and no
  /// verdicts.
  [[nodiscard]] std::string format_page(const nlohmann::ordered_json& report) const;
  /// Throws InputError if `path` cannot be written.
  void write_page(const std::filesystem::path& path, const nlohmann::ordered_json& report) const;

 private:
  [[nodiscard]] nlohmann::ordered_json build_page_data(const nlohmann::ordered_json& report) const;
  /// Returns the control traffic of the busiest rate-limited link, or null if there is none.
  [[nodiscard]] nlohmann::ordered_json build_bridge_data() const;

  const Scenario& scenario_;
  std::vector<std::string> node_labels_;
  const nlohmann::ordered_json* graph_ = nullptr;
  MeshHistory history_;
  Duration current_time_{};
  std::optional<Duration> time_zero_;
  bool has_ended_ = false;
  RunEntry run_;
  std::vector<std::pair<Duration, Operation>> operations_;
  std::vector<std::pair<Duration, EventEntry>> events_;
  std::size_t event_capacity_ = kEventLimit;
  std::size_t omitted_event_count_ = 0;
  TimeSeries sent_packets_;
  TimeSeries lost_packets_;
  /// Per link: the bytes that its source sent, then the bytes that its target sent.
  std::map<LinkIndex, std::array<TimeSeries, 2>> control_bytes_;
};

}  // namespace vento
