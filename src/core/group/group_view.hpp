// What the members of a group know about it, and what a node tells its neighbors about its groups.
//
// A holder (a node or a group) has one binding per slot that it holds: one at rest, several during a move.
// Its prefixes are those of each binding's parent, extended by the binding's position.
#pragma once

#include "group/move_reason.hpp"
#include "group/slot_demand.hpp"
#include "protocol/daemon_state.hpp"
#include "routing/route_scope.hpp"
#include "wire/codec.hpp"

namespace vento {

/// The incarnation of a node or the ID of a group.
using HolderId = std::uint64_t;
/// Random, drawn by the holder for one attempt to get one slot.
using GrantId = std::uint64_t;

/// In order of preference as a source address.
enum class BindingState : std::uint8_t {
  kActive,     ///< At most one binding of a holder.
  kDraining,   ///< Replaced, but still installed and routed.
  kAnnounced,  ///< Installed; not yet confirmed to be routed.
  kRemoving,   ///< Still routed, while the members of a group remove their locators.
  kDropped,    ///< No longer routed; the slot is being released.
};

struct Binding {
  /// 0 in a root binding, which makes the holder the top group of the network `network_id`.
  GroupId parent = 0;
  NetworkId network_id = 0;
  Position position = 0;
  GrantId grant = 0;
  BindingState state = BindingState::kActive;
  /// A root binding above which a parent group was founded. It is never renewed.
  bool is_sealed = false;
  /// Only for the logs of the members that the binding renumbers.
  MoveReason reason = MoveReason::kJoin;
  /// End of the lease on the local clock; on the wire, on the receiver's clock. Not replicated or compared.
  Instant deadline{};
  /// The link of a merge, or the one that a split has lost. Like `reason`, but 0.3.0 does not send it.
  LinkName cause = 0;

  [[nodiscard]] bool is_root() const { return parent == 0; }
  [[nodiscard]] bool has_same_slot(const Binding& other) const {
    return grant == other.grant && parent == other.parent;
  }
  bool operator==(const Binding& other) const { return has_same_slot(other) && state == other.state; }
  [[nodiscard]] bool is_valid() const { return state <= BindingState::kDropped; }
  VENTO_FIELDS(parent, network_id, position, grant, state, is_sealed, deadline, reason, cause)
};

struct HolderState {
  /// Sorted by state.
  std::vector<Binding> bindings;
  /// Grants of this holder and its ancestors under which no locator may be installed, whatever a stale view
  /// says.
  std::vector<GrantId> revoked_grants;

  [[nodiscard]] const Binding* find_binding(BindingState state) const;
  /// Returns whether the active binding is a root binding.
  [[nodiscard]] bool is_root() const;
  /// Returns whether the holder is a root of `level` that has just got a parent, which changes no locator.
  [[nodiscard]] bool is_adding_level(int level) const;
  void add_binding(const Binding& binding);
  /// Gives every binding in the state `from` the state `to`.
  void change_state(BindingState from, BindingState to);
  /// Makes the announced binding the active one, whose predecessor drains.
  void prefer_announced_binding();
  /// Adds `grant` to `revoked_grants`, unless that has kMaxRecordedRevocations entries.
  void record_revocation(GrantId grant);
  /// Adds all of `grants` to `revoked_grants`. Adds none and returns false if that exceeds kMaxRevokedGrants.
  bool merge_revocations(const std::vector<GrantId>& grants);
  /// Raises each deadline to that of the same slot in `other`.
  void merge_deadlines(const HolderState& other);

  bool operator==(const HolderState&) const = default;
  [[nodiscard]] bool is_valid() const {
    return bindings.size() <= kMaxBindings && revoked_grants.size() <= kMaxRevokedGrants;
  }
  VENTO_FIELDS(bindings, revoked_grants)
};

/// The coordinator's term and a counter within it.
using ViewVersion = std::pair<std::uint64_t, std::uint64_t>;

/// Published by the coordinator from committed state, and flooded inside the group.
struct GroupView {
  GroupId id = 0;
  ViewVersion version;
  HolderState holder;
  /// Exact in the view of a root, after kLazyPublishDelay. Otherwise accurate to about a sixteenth.
  std::uint32_t node_count = 0;
  std::uint16_t free_slot_count = 0;
  /// The group enters another network child by child.
  bool is_sparse = false;
  /// The group grants and renews nothing any more.
  bool is_closed = false;
  /// The longest lease that the coordinator knows of.
  Duration lease_duration{};
  /// In the view of a root, the levels at which the network has no free slot. Level 1 is the lowest bit.
  std::uint8_t full_levels = 0;
  /// Another network has recently had no slot for the group.
  bool was_refused = false;
  /// Unless 0, the most nodes that count for the NetworkRank of this root: those that it had before the first
  /// remote join. Otherwise a stalled crowd could outgrow and absorb the network that it is waiting for.
  std::uint32_t rank_limit = 0;
  /// Some members may not have the locator of the active binding yet. When this ends, each translates the
  /// locators of the others, and a further Switch wave waits for that.
  bool is_switching = false;
  /// The group has recently skipped Confirm, so the route to it may still be spreading.
  bool is_unconfirmed = false;

  /// Returns whether `other` has the same bindings and deadlines, and the same consequences for a member that
  /// neither coordinates a group nor borders another network.
  [[nodiscard]] bool has_same_leases(const GroupView& other) const;
  /// Returns whether this view differs from `previous` only in its version counter and its deadlines, and no
  /// lease of `previous` ends before `min_deadline`.
  [[nodiscard]] bool is_routine_renewal(const GroupView& previous, Instant min_deadline) const;

  VENTO_FIELDS(id, version.first, version.second, holder, node_count, free_slot_count, is_sparse,
               kReservedField, is_closed, lease_duration, full_levels, was_refused, kReservedField,
               rank_limit, is_switching, is_unconfirmed)
};

struct MembershipSummary {
  GroupId id = 0;
  std::uint8_t level = 0;
  /// See ScopeUpdate::handle.
  std::uint32_t handle = 0;
  bool is_ready = false;
  bool is_failed = false;
  /// The sender's preferred locator is in this group.
  bool is_preferred = false;
  /// The group works, is in the sender's network, and may be joined through the sender.
  bool is_joinable = false;
  std::uint16_t free_slot_count = 0;
  bool is_detour = false;
  /// At level 1: the sender's link towards the coordinator is saturated by user traffic.
  bool is_behind_saturated_link = false;

  bool operator==(const MembershipSummary&) const = default;
  [[nodiscard]] bool is_valid() const { return id != 0 && is_group_level(level); }
  VENTO_FIELDS(id, level, handle, is_ready, is_failed, is_preferred, is_joinable, free_slot_count, is_detour,
               is_behind_saturated_link)
};

/// Of two networks that meet, the lesser moves into the greater.
struct NetworkRank {
  /// 0 for a leaf that is alone and waits for its hub, which may be alone too.
  std::uint32_t node_count = 0;
  /// 0 for a holder that has no address, or a failed group above it.
  NetworkId id = 0;

  auto operator<=>(const NetworkRank&) const = default;
  VENTO_FIELDS(node_count, id)
};

/// What booting nodes tell each other to agree on one founder.
struct BootState {
  /// The lowest rank that the sender has heard of.
  std::uint64_t founder_rank = 0;
  /// Highest at a node that has an interface without a neighbor, and one less with each hop from there.
  std::uint8_t silence_proximity = 0;
  /// One more than the cost of the path to the owner of `founder_rank`. 0 if it leads through version 0.3.0.
  std::uint32_t distance = 0;
  /// The next hop of that path, or 0. Not on the wire.
  NeighborId upstream = 0;
  /// That of the sender and the nodes whose path leads through it. Only `upstream` gets it.
  SlotDemand demand;

  bool operator==(const BootState&) const = default;
};

/// The answer to a SlotDemand.
struct JoinOffer {
  /// The receiver joins this group if that has level 1, and otherwise founds the groups in between.
  GroupId group = 0;
  /// No node of the subtree founds a group of this level or above.
  std::uint8_t root_level = 0;

  bool operator==(const JoinOffer&) const = default;
};

struct NodeSummary {
  std::vector<MembershipSummary> memberships;
  NetworkRank network;
  /// Zero once the sender has left the election.
  BootState boot;
  /// The sender has one neighbor.
  bool is_leaf = false;
  ExportFilter export_filter = ExportFilter::kAll;
  /// The sender's kernel has kept forwarding since its previous daemon exited.
  bool is_restarted = false;
  /// See GroupSet::select_deputy.
  Incarnation deputy = 0;
  /// Version 0.3.0 sends Search::networks only to such a neighbor.
  bool accepts_network_lists = false;
  /// The sender handles a LookupBatch, which version 0.3.0 ignores.
  bool accepts_lookup_batches = false;
  /// See JoinBacklog.
  bool has_join_backlog = false;
  JoinOffer offer;
  /// The sender has its slot by a plan that covers the whole tree of the founder election.
  bool is_planned = false;

  /// Returns whether the sender is newer than version 0.3.0.
  [[nodiscard]] bool is_upgraded() const { return accepts_lookup_batches; }
  /// Returns whether the sender is a leaf that has no group, or only a network of its own.
  [[nodiscard]] bool is_unplaced_leaf() const {
    return is_leaf && !is_restarted &&
           (memberships.empty() || (memberships.size() == 1 && network.id != 0 && network.node_count <= 1));
  }
  [[nodiscard]] const MembershipSummary* find_membership(GroupId id) const;
  bool operator==(const NodeSummary&) const = default;
  [[nodiscard]] bool is_valid() const {
    return memberships.size() <= kMaxMemberships && boot.demand.is_valid() && offer.root_level <= kTopLevel;
  }
  VENTO_FIELDS(memberships, network, boot.founder_rank, is_leaf, boot.silence_proximity, export_filter,
               is_restarted, deputy, accepts_network_lists, accepts_lookup_batches, has_join_backlog,
               boot.distance, boot.demand.open_counts, boot.demand.total_counts, offer.group,
               offer.root_level, is_planned)
};

/// Returns the ID of the group of `level` at position 0 above a root, whether or not it has been founded.
GroupId derive_group_id(NetworkId network_id, int level);

}  // namespace vento
