#include "group/summary_index.hpp"

namespace vento {

void SummaryIndex::count_summary(const NodeSummary& summary, int count) {
  const auto count_key = [count](auto& counts, const auto& key) {
    const auto total = counts[key] += count;
    if (total == 0) counts.erase(key);
  };
  count_key(networks_, summary.network);
  if (!summary.is_upgraded() && !summary.is_leaf) legacy_router_count_ += count;
  if (summary.boot.founder_rank != 0) count_key(founder_ranks_, summary.boot.founder_rank);
  // A lower value at a leaf is the echo of this node's own.
  if (summary.boot.silence_proximity >= (summary.is_leaf ? kSilenceRadius : 1))
    count_key(silence_proximities_, summary.boot.silence_proximity);
}

bool SummaryIndex::has_foreign_neighbor(NetworkId id) const {
  return std::ranges::any_of(networks_, [id](const auto& entry) { return entry.first.id != id; });
}

NetworkRank SummaryIndex::get_greatest_network(NetworkId excluded_id) const {
  const auto greatest = std::find_if(networks_.rbegin(), networks_.rend(), [&](const auto& entry) {
    return entry.first.id != 0 && entry.first.id != excluded_id;
  });
  return greatest != networks_.rend() ? greatest->first : NetworkRank{};
}

BootState SummaryIndex::get_boot_state() const {
  BootState state;
  if (!founder_ranks_.empty()) state.founder_rank = founder_ranks_.begin()->first;
  if (!silence_proximities_.empty()) state.silence_proximity = silence_proximities_.rbegin()->first;
  return state;
}

}  // namespace vento
