// The lost exports that a node still forwards by.
//
// A node that removes an export forwards by the enclosing prefix, possibly to a neighbor that still forwards
// to it by the export. It therefore keeps the route until every peer has acknowledged the withdrawal. A peer
// acknowledges once it no longer uses this node, so the removal proceeds towards the origin.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "link/link_types.hpp"
#include "protocol/context.hpp"

namespace vento {

class ExportDrains {
 public:
  struct Drain {
    /// The `destination.id` and the `value` of the export.
    std::uint64_t id = 0;
    std::uint64_t value = 0;
    NeighborId next_hop = 0;
    Instant deadline{};
    /// The peers that have not acknowledged the withdrawal.
    boost::container::flat_set<NeighborId> pending_peers;
  };

  void add_drain(Drain drain) { drains_[drain.id] = std::move(drain); }
  void record_acknowledgment(std::uint64_t id, NeighborId neighbor);
  /// Returns whether a drain has ended.
  bool remove_peer(NeighborId neighbor);
  /// Removes the drain `id`. Returns its next hop, or 0 if there was none.
  NeighborId remove_drain(std::uint64_t id);

  /// Returns the IDs of the drains that have no pending peer or have timed out.
  [[nodiscard]] std::vector<std::uint64_t> list_finished_drains(Context& context) const;
  /// Returns 0 if there is no drain `id`.
  [[nodiscard]] NeighborId get_next_hop(std::uint64_t id) const;
  [[nodiscard]] const auto& get_drains() const { return drains_; }

 private:
  boost::container::flat_map<std::uint64_t, Drain> drains_;
};

}  // namespace vento
