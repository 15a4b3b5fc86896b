// Ends the split of a group that only detours hold together (see DetourBuilder): the largest part stays, and
// the children in every other part move to the group of the nearest node of a detour.
#pragma once

#include <map>
#include <vector>

#include "migration/detour_builder.hpp"
#include "placement/slot_allocator.hpp"

namespace vento {

/// The sender of a DetourNotice.
struct DetourNode {
  bool is_confirmed = false;
  GroupId destination = 0;
  Path path;
  Instant start_time{};
  Instant expiry{};
};

struct EvictionCandidate {
  HolderId holder = 0;
  std::uint64_t node_count = 0;
  /// From the coordinator to a member of the holder.
  Path path;
};

struct Eviction {
  /// Index of the candidate that has to move.
  std::size_t index = 0;
  /// The node of a detour whose group it joins.
  Incarnation detour_node = 0;

  bool operator==(const Eviction&) const = default;
};

/// Divides `candidates` into parts by the last of `detour_nodes` on their paths from the coordinator `self`,
/// and returns those outside the part with the most nodes. The coordinator's part wins a tie. The part behind
/// an unconfirmed node is ignored, because it may still advertise children that it has lost.
std::vector<Eviction> select_evictions(Incarnation self, const std::vector<EvictionCandidate>& candidates,
                                       const std::map<Incarnation, DetourNode>& detour_nodes);

class Evictor {
 public:
  Evictor(const Services& services, const Membership& group, const SlotTable& table,
          const SlotAllocator& allocator)
      : context_(services.context),
        relay_(services.relay),
        group_(group),
        table_(table),
        allocator_(allocator) {}

  void handle_notice(const DetourNotice& notice, const Path& return_path);
  void poll();
  /// Returns how many nodes have moved out on an order of the last kLostNodeLifetime.
  [[nodiscard]] std::uint64_t count_evicted_nodes() const;

 private:
  struct OrderedChild {
    std::uint64_t node_count = 0;
    Instant expiry{};
  };

  void order_evictions();
  /// Returns whether `path` crosses a detour that is at least `age` old.
  [[nodiscard]] bool crosses_detour(const Path& path, Duration age) const;

  Context& context_;
  Relay& relay_;
  const Membership& group_;
  const SlotTable& table_;
  const SlotAllocator& allocator_;
  std::map<Incarnation, DetourNode> detour_nodes_;
  std::map<HolderId, OrderedChild> ordered_children_;
  Instant next_order_{};
};

}  // namespace vento
