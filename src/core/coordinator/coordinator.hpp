// The state machines that run on behalf of one group while this node leads its committee.
//
// They edit a working copy of the slot table. The coordinator commits that copy one quorum round at a time,
// and lets nothing that depends on an edit leave the node, as a reply or in a view, before the edit is
// committed.
#pragma once

#include "consensus/voter_manager.hpp"
#include "coordinator/join_planner.hpp"
#include "coordinator/view_publisher.hpp"
#include "migration/lease_keeper.hpp"
#include "migration/repair_timer.hpp"
#include "placement/coalescer.hpp"
#include "placement/planner.hpp"
#include "placement/split_detector.hpp"

namespace vento {

class Coordinator;

class CoordinatorHost : public PlannerHost {
 public:
  /// Returns null unless this node coordinates `group`.
  virtual Coordinator* find_coordinator(GroupId group) = 0;
  /// Founds a group with this node as its only voter.
  virtual void found_group(GroupId id, int level, const SlotTable& table) = 0;
  /// Returns no slots unless this node is a voter of `group`.
  [[nodiscard]] virtual std::vector<Slot> list_slots(GroupId group) const = 0;
};

class Coordinator {
 public:
  /// `table` is the committed value of the replica in `member`. `group` must outlive the coordinator's last
  /// call.
  Coordinator(const Services& services, CoordinatorHost& host, CommitteeMember& member,
              const Membership& group, SlotTable table);

  void handle_request(const SlotRequest& request, const Path& return_path);
  void handle_reply(const SlotReply& reply, const Path& return_path);
  /// Makes this root the first child of a new root, without renumbering. Does nothing during a move.
  void add_parent_level();
  void poll(bool is_shutting_down);

  Mover& get_mover() { return mover_; }
  [[nodiscard]] const Mover& get_mover() const { return mover_; }
  SlotAllocator& get_allocator() { return allocator_; }
  Planner& get_planner() { return planner_; }
  [[nodiscard]] std::size_t count_reservations() const { return allocator_.count_reservations(); }
  [[nodiscard]] const SlotTable& get_table() const { return table_; }
  [[nodiscard]] std::uint64_t get_term() const { return term_; }
  [[nodiscard]] bool is_irreplaceable() const { return voter_manager_.is_irreplaceable(); }
  /// Returns whether the last poll has left nothing that depends on more than messages, timers and
  /// Membership::version. Waves, the kernel and the routes between networks are such further inputs.
  [[nodiscard]] bool is_steady() const { return is_steady_; }

 private:
  struct Round {
    SlotTable table;
    std::vector<DeferredReply> replies;
    Instant start_time;
  };

  void poll_state_machines(bool is_shutting_down);
  [[nodiscard]] bool has_external_inputs() const;
  void start_round();
  void finish_round(Round round);
  [[nodiscard]] bool needs_round();
  void found_parent();
  void redirect_requests();
  [[nodiscard]] std::map<Position, VoterManager::Child> list_children(GroupId id) const;
  [[nodiscard]] GroupView build_view() const;
  [[nodiscard]] bool is_sparse() const;
  /// Returns whether this hub has founded the group, and is still admitting its leaves.
  [[nodiscard]] bool is_filling() const;
  void poll_holder();
  void poll_closure();

  Services services_;
  Context& context_;
  CoordinatorHost& host_;
  Replica& replica_;
  const Membership& group_;
  std::uint64_t term_;
  SlotTable table_;
  SlotTable committed_table_;
  /// The bindings of the view: the committed ones, or one step of a move ahead of them.
  HolderState published_holder_ = table_.holder;
  std::optional<Round> round_;
  /// Only the coordinator that sealed the root binding founds the parent, so that it is founded at most once.
  bool must_found_parent_ = false;
  bool is_steady_ = false;
  /// Requests of holders that need a group above this one.
  std::vector<Joiner> redirected_requests_;
  ConditionTimer unused_timer_;
  /// For how long the next round has waited for the successor.
  ConditionTimer successor_timer_;

  SlotAllocator allocator_;
  SplitDetector split_detector_;
  Planner planner_;
  Coalescer coalescer_;
  Mover mover_;
  LeaseKeeper lease_keeper_;
  RepairTimer repair_timer_;
  VoterManager voter_manager_;
  ViewPublisher publisher_;
};

}  // namespace vento
