// One migration path, run by the coordinator of a full group for one joiner.
//
//   kReserving  Each group that a holder is to enter reserves a slot for it: that of its outgoing child, or
//               at the far end a free one. If another path has reserved that child, this one keeps its free
//               slot and plans again without the child. No path waits for another.
//   kStarted    All holders have their orders. Each waits for its slot, so the far end moves first.
//   kAborted    The free slot is taken, or a group did not answer.
//
// If a participant dies, the reservations expire and the joiner gets a new path.
#pragma once

#include "placement/path_plan.hpp"
#include "placement/slot_allocator.hpp"

namespace vento {

class MigrationPath {
 public:
  enum class State : std::uint8_t { kReserving, kStarted, kAborted };

  /// `busy_children` is shared by the paths of one coordinator. Each adds the children that it moves or was
  /// denied.
  MigrationPath(const Services& services, int level, SlotAllocator& allocator, std::vector<PathHop> hops,
                std::set<HolderId>& busy_children);

  void handle_reply(const ReservationReply& reply, const Path& return_path);
  State poll();
  /// Returns the group with the free slot.
  [[nodiscard]] GroupId get_last_group() const { return hops_.back().group; }

 private:
  void update_plan();
  [[nodiscard]] HolderId get_outgoing_child(std::size_t step_index) const;
  void request_reservation(std::size_t step_index);
  void send_request(const PathHop& hop, const ReservationRequest& request);
  void send_orders();
  void abort_path();

  Context& context_;
  Relay& relay_;
  SlotAllocator& allocator_;
  std::set<HolderId>& busy_children_;
  int level_;
  int timeout_factor_;
  std::vector<PathHop> hops_;
  SearchId id_;
  State state_ = State::kReserving;
  std::vector<PathStep> steps_;
  std::uint32_t plan_index_ = 0;
  /// A child of the current plan that cannot move, or 0.
  HolderId denied_child_ = 0;
  /// The groups whose reservation is outstanding.
  std::set<GroupId> pending_groups_;
  Instant deadline_{};
  RetryTimer retry_timer_;
};

}  // namespace vento
