// Gets a node without a binding its first one. In order of preference, the node
//
//   - reclaims the slot of a locator that a previous daemon left in its kernel;
//   - joins a neighbor's group, or founds groups inside the one that the neighbor offers;
//   - founds a network, if FounderElection selects it or JoinTimer expires.
#pragma once

#include "address/kernel_state.hpp"
#include "coordinator/committee_set.hpp"
#include "directory/stored_state.hpp"
#include "migration/join_target.hpp"
#include "node/founder_election.hpp"
#include "node/join_timer.hpp"

namespace vento {

struct RestartHint {
  Ipv6Address locator{};
  GroupId group = 0;
  std::string host_name;
  /// See list_stored_identities.
  std::vector<GroupId> identity_groups;
  /// Version 0.3.0 stores this instead of `group` during a name conflict.
  GroupId group_in_conflict = 0;
  StoredDirectoryState directory;

  [[nodiscard]] GroupId get_group() const { return group != 0 ? group : group_in_conflict; }
  bool operator==(const RestartHint&) const = default;
  VENTO_FIELDS(locator, group, host_name, identity_groups, group_in_conflict, directory)
};

/// Returns the groups of the connectivity identities that have lost a neighbor, since the kernel may have no
/// route that shows them. `hint` is the stored one.
std::vector<GroupId> list_stored_identities(const GroupSet& groups, Instant now,
                                            const std::optional<RestartHint>& hint);

class Bootstrap {
 public:
  Bootstrap(const Services& services, const LinkLayer& links, CommitteeSet& committees, Mover& mover,
            const std::optional<RestartHint>& hint, std::vector<Locator> inherited_locators,
            std::vector<KernelRoute> inherited_routes)
      : context_(services.context),
        groups_(services.groups),
        links_(links),
        committees_(committees),
        mover_(mover),
        election_(context_, groups_, links),
        join_timer_(context_, groups_, links),
        hint_(hint),
        inherited_locators_(std::move(inherited_locators)),
        inherited_routes_(std::move(inherited_routes)),
        stored_identity_groups_(hint.value_or(RestartHint{}).identity_groups),
        had_previous_locator_(hint_.has_value() || !inherited_locators_.empty()) {}

  /// Founds a network and moves the node into it.
  void found_network();
  void poll();

  [[nodiscard]] const BootState& get_boot_state() const { return election_.get_boot_state(); }
  /// Returns the locators of the previous daemon that stay in the kernel for now.
  [[nodiscard]] const std::vector<Locator>& get_inherited_locators() const { return inherited_locators_; }

 private:
  /// Drops the inherited locators that a binding has taken over. Returns whether the others have drained.
  bool poll_replacement();
  void poll_stalled_join();
  void poll_join();
  /// Returns the group that the upstream neighbor offers, unless `best` is in another network.
  [[nodiscard]] std::optional<JoinTarget> find_offered_target(const std::optional<JoinTarget>& best) const;
  /// Returns the parent of the group of `best`, if that is full and this hub needs a group for its leaves.
  [[nodiscard]] std::optional<JoinTarget> find_parent_target(std::optional<JoinTarget> best) const;
  [[nodiscard]] std::optional<JoinTarget> select_target() const;
  /// Returns whether an offer is on its way, so that this node would take a planned slot at `target`.
  [[nodiscard]] bool is_awaiting_offer(const JoinTarget& target) const;
  void join_group(GroupId group, Path path);
  /// `neighbors` have sent a summary since the last call.
  void restore_memberships(NeighborSet neighbors);
  /// Returns whether several neighbors are in `group`, and it has failed at one of them.
  [[nodiscard]] bool may_connect_parts(GroupId group) const;
  /// Returns whether the state file or the kernel suggests that the previous daemon was a member of `group`.
  [[nodiscard]] bool has_membership_evidence(const Membership& group) const;
  /// Returns whether a reclaim has started or may still become possible.
  bool try_reclaim();
  /// Returns whether the group of the inherited locator works or may prove to, and can still grant its slot.
  [[nodiscard]] bool is_reclaim_possible() const;
  /// Returns whether the quorum of `group`, or of one above it, may be behind a neighbor whose routes are
  /// late.
  [[nodiscard]] bool is_awaiting_routes(const Membership& group) const;
  /// Returns the time `margin` before the inherited locator expires, or half of its lifetime if that is less.
  [[nodiscard]] Instant get_reclaim_deadline(Duration margin) const;

  Context& context_;
  GroupSet& groups_;
  const LinkLayer& links_;
  CommitteeSet& committees_;
  Mover& mover_;
  FounderElection election_;
  JoinTimer join_timer_;
  std::optional<RestartHint> hint_;
  std::vector<Locator> inherited_locators_;
  /// Until the memberships are restored.
  std::vector<KernelRoute> inherited_routes_;
  /// RestartHint::identity_groups of the previous daemon.
  std::vector<GroupId> stored_identity_groups_;
  /// The state file or the kernel had a locator of a previous daemon.
  bool had_previous_locator_;
  /// The groups that have contained one of inherited_locators_.
  std::set<GroupId> inherited_groups_;
  /// For how long the node has had a locator of its own.
  ConditionTimer drain_timer_;
  std::set<GroupId> restored_groups_;
  /// The former groups with which the summaries have been compared.
  std::vector<GroupId> former_groups_;
  /// When the first neighbor appeared.
  Instant contact_time_ = kNever;
  bool has_tried_reclaim_ = false;
  bool has_had_binding_ = false;
  bool has_accepted_offer_ = false;
  /// The group to join once its first quorum round has given it a lease.
  GroupId founded_group_ = 0;
  /// `founded_group_` replaces a join that timed out.
  bool is_join_stalled_ = false;
};

}  // namespace vento
