// The committee memberships of one node, and a Coordinator for each committee that it leads.
// Dispatches the messages that are addressed to a group.
#pragma once

#include <memory>

#include "coordinator/coordinator.hpp"

namespace vento {

class CommitteeSet final : public CoordinatorHost {
 public:
  struct Entry {
    CommitteeMember member;
    std::unique_ptr<Coordinator> coordinator;
    /// The handle of the membership that `coordinator` refers to.
    std::uint32_t handle = 0;
    /// Opens whenever a message or another state machine gets access to the entry.
    PollGate gate;
  };

  explicit CommitteeSet(const Services& services);

  /// Founds a network whose root is an empty level-1 group, and returns the ID of that group.
  GroupId found_network();
  void poll();

  JoinPlanner& get_join_planner() { return join_planner_; }
  Coordinator* find_coordinator(GroupId group) override;
  [[nodiscard]] bool is_committee_member(GroupId group) const;
  /// Returns whether every membership that another node could take has been handed over.
  [[nodiscard]] bool has_handed_over() const;
  [[nodiscard]] const std::map<GroupId, Entry>& get_entries() const { return entries_; }

 private:
  void found_group(GroupId id, int level, const SlotTable& table) override;
  [[nodiscard]] std::vector<Slot> list_slots(GroupId group) const override;
  GroupId found_sibling(int level) override;
  SiblingProgress place_sibling(GroupId sibling, GroupId group, GroupPurpose purpose) override;
  SiblingProgress place_group(const MoveOrder& order) override;
  bool add_parent_level(GroupId root) override;
  [[nodiscard]] bool lacks_voters(GroupId group) const override;
  SlotAllocator* find_allocator(GroupId group) override;

  /// Returns false if `message` could exceed kMaxCommitteeMemberships or kReplicaValueBudget.
  [[nodiscard]] bool has_capacity_for(const ConsensusMessage& message) const;
  Entry& add_entry(GroupId group);
  /// Returns whether `request` reclaims the slot of the other voter of a paired committee.
  bool handle_partner_reclaim(const SlotRequest& request, const Path& return_path);
  /// Returns whether the coordinator of `entry`, which must have one, belongs to the current term and
  /// membership.
  [[nodiscard]] bool is_coordinator_current(GroupId id, const Entry& entry) const;
  void poll_entry(GroupId id, Entry& entry);
  void poll_member(GroupId id, Entry& entry);

  Services services_;
  Context& context_;
  std::map<GroupId, Entry> entries_;
  Duration saturated_round_trip_{};
  SiblingFounder sibling_founder_{services_, *this};
  JoinPlanner join_planner_{services_, *this};
};

}  // namespace vento
