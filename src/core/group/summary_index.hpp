// Aggregates of the neighbors' summaries, kept up to date so that a pass does not visit every neighbor.
#pragma once

#include <map>

#include "group/group_view.hpp"

namespace vento {

using NeighborSet = boost::container::flat_set<NeighborId>;

class SummaryIndex {
 public:
  void add_summary(const NodeSummary& summary) { count_summary(summary, 1); }
  /// `summary` must have been added.
  void remove_summary(const NodeSummary& summary) { count_summary(summary, -1); }

  /// Returns whether a neighbor is outside the network `id`. One without an address is.
  [[nodiscard]] bool has_foreign_neighbor(NetworkId id) const;
  /// Returns the greatest rank that a neighbor reports for a network other than `excluded_id`, or zero.
  [[nodiscard]] NetworkRank get_greatest_network(NetworkId excluded_id = 0) const;
  /// Returns the lowest founder rank and the highest silence proximity. Both are 0 if no neighbor is booting.
  [[nodiscard]] BootState get_boot_state() const;
  /// Returns whether a neighbor has version 0.3.0, and is no leaf.
  [[nodiscard]] bool has_legacy_router() const { return legacy_router_count_ > 0; }

 private:
  void count_summary(const NodeSummary& summary, int count);

  /// Each with its number of neighbors.
  std::map<NetworkRank, int> networks_;
  std::map<std::uint64_t, int> founder_ranks_;
  std::map<std::uint8_t, int> silence_proximities_;
  int legacy_router_count_ = 0;
};

}  // namespace vento
