#include "sim/region_stalls.hpp"

#include <algorithm>

#include "generate/sampling.hpp"
#include "generate/scenario_edits.hpp"

namespace vento::sim {

RegionStalls::RegionStalls(const RunInput& input, Duration time_zero) {
  if (input.settings.stalled_regions.empty()) return;
  const AdjacencyLists adjacency = build_adjacency_lists(extract_graph(input.scenario));
  region_indexes_.resize(input.scenario.nodes.size());
  for (const StalledRegion& region : input.settings.stalled_regions) {
    std::vector<Vertex> nodes = search_breadth_first(adjacency, region.center).order;
    nodes.resize(std::min(nodes.size(), region.node_count));
    for (const NodeIndex node : nodes) region_indexes_[node] = stalls_.size();
    Random random = derive_random(input.settings.seed, RandomStream::kRegionStall,
                                  input.scenario.nodes[region.center].id);
    std::vector<Stall>& stalls = stalls_.emplace_back();
    const Duration end = time_zero + std::min(region.end, input.scenario.duration);
    for (Duration start = time_zero + region.start; start < end;) {
      const Duration length = draw_duration(random, region.max_stall_time / 4, region.max_stall_time);
      stalls.push_back({start, std::min(start + length, end)});
      start += length * 100 / region.stalled_percent;
    }
  }
}

Duration RegionStalls::get_stall_end(NodeIndex node, Duration time) const {
  if (region_indexes_.empty()) return time;
  const std::optional<std::size_t> region_index = region_indexes_[node];
  if (!region_index) return time;
  const std::vector<Stall>& stalls = stalls_[*region_index];
  const auto stall = std::ranges::upper_bound(stalls, time, {}, &Stall::end);
  return stall != stalls.end() && stall->start <= time ? stall->end : time;
}

}  // namespace vento::sim
