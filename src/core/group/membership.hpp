// What a node keeps for one group that it is a member of.
#pragma once

#include "group/group_view.hpp"
#include "group/prefix_ownership.hpp"
#include "group/repair_hold.hpp"
#include "protocol/poll_gate.hpp"

namespace vento {

struct GroupAddress {
  Prefix prefix;
  /// Zero below the level of `prefix`.
  GroupIds group_ids{};
  /// The earliest lease deadline from here to the root.
  Instant deadline{};
  /// The prefix is routed, but has no locators any more.
  bool is_removing = false;
  /// A holder between here and the root has switched to another binding.
  bool is_draining = false;

  bool operator==(const GroupAddress&) const = default;
};

/// Why the node is a member. Each role includes the previous.
enum class MemberRole : std::uint8_t {
  kIdentity,  ///< Only for the connectivity of the group.
  kImplied,   ///< A binding of this node or of another membership names the group.
  kReal,      ///< The node's own bindings lead to the group.
};

/// The state of the part of a group that this node is in, from best to worst.
enum class GroupHealth : std::uint8_t {
  kWorking,
  kRecovering,  ///< The part failed until just now, or is about to, so other members have better routes.
  kFailed,      ///< No quorum is reachable, or the coordinator has given up the prefix.
  kEmpty,       ///< The part has failed, and no child is reachable.
  kAbandoned,   ///< The holders of the empty part have moved away. Its stale routes would loop.
};

enum class QuorumState : std::uint8_t {
  kReachable,
  kUnreachable,
  kIsolated,  ///< The node has had no quorum since it last had no peers.
};

/// Whether a member may be a detour.
enum class Standing : std::uint8_t {
  kNew,       ///< It may have attached to a group that was split.
  kRestored,  ///< The previous daemon was a member, or no neighbor knows whether it was.
  kHolder,    ///< It has had a locator in the group.
};

/// The earliest of a series of losses that each follow the previous within kRepairHoldTime.
class RecentLoss {
 public:
  void record_loss(Instant loss_time, Instant now) {
    time_ = std::min(get_time(now).value_or(kNever), loss_time);
    expiry_ = now + kRepairHoldTime;
  }
  [[nodiscard]] std::optional<Instant> get_time(Instant now) const {
    return now < expiry_ ? std::optional(time_) : std::nullopt;
  }

 private:
  Instant time_{};
  Instant expiry_ = Instant::min();
};

struct Membership {
  GroupId id = 0;
  int level = 0;
  std::uint32_t handle = 0;
  RouteScope routes;
  /// Has version zero until one arrives.
  GroupView view;
  /// The newest view version that each peer is known to have.
  NeighborMap<ViewVersion> peer_versions;
  /// Preferred first.
  std::vector<GroupAddress> addresses;
  /// A root binding that left the view without a removal wave through this node. Its deadline is that time.
  std::optional<Binding> removed_root;
  /// The routes and prefixes are known, so the node advertises and forwards in this group. Never reset.
  bool is_ready = false;
  bool is_founded_here = false;
  MemberRole role = MemberRole::kIdentity;
  GroupHealth health = GroupHealth::kWorking;
  QuorumState quorum_state = QuorumState::kReachable;
  /// The end of GroupHealth::kRecovering.
  Instant recovery_end{};
  RepairHold hold;
  /// Since when the group has been real, or has contained an inherited locator. Otherwise kNever.
  Instant holder_time = kNever;
  Standing standing = Standing::kNew;
  /// The node became a holder as a new member, and has had no locator in the group. It may be a detour.
  bool lacks_locator = false;
  Instant attach_time{};
  /// The result of find_merging_group in the latest pass.
  GroupId merging_group = 0;
  /// When this node may have been cut off from other members.
  RecentLoss recent_loss;
  /// When it stopped reaching the quorum over links that are not suspect. A suspicion may be false, so this
  /// only backdates a `recent_loss`.
  RecentLoss suspected_loss;
  /// The losses of other members, from the LossNotice messages that this node has received.
  RecentLoss reported_loss;
  /// The identity connects parts that were split when it attached. See DetourDetector.
  bool is_detour = false;
  /// The identity is about to retire, so it prefers any other origin of the group.
  bool is_rerouting = false;
  Instant pinned_until{};
  /// Until then, an identity serves on the committee. See GroupSet::keep_voter.
  Instant deputy_until{};
  ConditionTimer failure_timer;
  ConditionTimer election_timer;
  PrefixOwnership ownership;
  /// Grows whenever the view, the routes or the derived state of this group or of one above it may have
  /// changed.
  std::uint64_t version = 0;
  /// The role as of `version`.
  MemberRole derived_role = MemberRole::kIdentity;
  PollGate gate;

  [[nodiscard]] bool has_view() const { return view.id != 0; }
  [[nodiscard]] bool is_real() const { return role == MemberRole::kReal; }
  [[nodiscard]] bool is_holder() const { return holder_time != kNever; }
  [[nodiscard]] bool is_failed() const { return health >= GroupHealth::kFailed; }
  [[nodiscard]] bool is_empty() const { return health >= GroupHealth::kEmpty; }
  /// Returns whether this may be a group of two whose committee waits for the reclaim of an exited voter's
  /// slot.
  [[nodiscard]] bool may_await_reclaim() const {
    return view.node_count == 2 && !routes.has_quorum() && routes.find_highest_voter() != nullptr;
  }
  /// Returns whether the group is a whole network, which has no other node.
  [[nodiscard]] bool is_lone_root() const {
    return level == 1 && view.node_count <= 1 && view.holder.is_root() && routes.get_peers().empty();
  }
  [[nodiscard]] bool is_forwarding() const { return is_ready && health != GroupHealth::kAbandoned; }
  /// The node belongs to a part of any split from this time on. The parts of an earlier one, it only
  /// connects.
  [[nodiscard]] Instant get_part_entry_time() const {
    return standing == Standing::kNew ? attach_time : Instant::min();
  }
  /// Returns since when this node may have been cut off, or no value without a `recent_loss`.
  [[nodiscard]] std::optional<Instant> get_loss_time(Instant now) const {
    const auto time = recent_loss.get_time(now);
    return time ? std::min(*time, suspected_loss.get_time(now).value_or(kNever)) : time;
  }
  [[nodiscard]] bool has_left_network(NetworkId network_id) const {
    return !addresses.empty() && std::ranges::all_of(addresses, [&](const GroupAddress& address) {
      return address.is_removing || address.prefix.network_id != network_id;
    });
  }
  [[nodiscard]] bool contains_locator(const Prefix& locator) const {
    return std::ranges::find(addresses, locator.get_ancestor(level), &GroupAddress::prefix) !=
           addresses.end();
  }
  /// Returns the address that the group is about to prefer, or null.
  [[nodiscard]] const GroupAddress* find_announced_address() const {
    const Binding* binding = view.holder.find_binding(BindingState::kAnnounced);
    if (binding == nullptr) return nullptr;
    const auto address = std::ranges::find_if(addresses, [&](const GroupAddress& candidate) {
      return binding->is_root() ? candidate.prefix.network_id == binding->network_id
                                : contains(candidate.group_ids, binding->parent);
    });
    return address != addresses.end() && address != addresses.begin() ? &*address : nullptr;
  }
  /// Returns whether this is the level-1 group of `locator`.
  [[nodiscard]] bool has_locator_prefix(const Prefix& locator) const {
    return level == 1 && contains_locator(locator);
  }
};

}  // namespace vento
