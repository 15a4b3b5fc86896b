#include "routing/export_drains.hpp"

namespace vento {

void ExportDrains::record_acknowledgment(std::uint64_t id, NeighborId neighbor) {
  if (const auto drain = drains_.find(id); drain != drains_.end())
    drain->second.pending_peers.erase(neighbor);
}

bool ExportDrains::remove_peer(NeighborId neighbor) {
  std::vector<std::uint64_t> ids;
  for (auto& [id, drain] : drains_) {
    drain.pending_peers.erase(neighbor);
    if (drain.next_hop == neighbor) ids.push_back(id);
  }
  for (const std::uint64_t id : ids) remove_drain(id);
  return !ids.empty();
}

NeighborId ExportDrains::remove_drain(std::uint64_t id) {
  const NeighborId next_hop = get_next_hop(id);
  drains_.erase(id);
  if (drains_.empty()) drains_.shrink_to_fit();
  return next_hop;
}

std::vector<std::uint64_t> ExportDrains::list_finished_drains(Context& context) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, drain] : drains_) {
    if (drain.pending_peers.empty() || context.has_reached(drain.deadline)) ids.push_back(id);
  }
  return ids;
}

NeighborId ExportDrains::get_next_hop(std::uint64_t id) const {
  const auto drain = drains_.find(id);
  return drain != drains_.end() ? drain->second.next_hop : 0;
}

}  // namespace vento
