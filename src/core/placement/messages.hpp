// Messages between holders and coordinators, and between the coordinators of a migration path.
#pragma once

#include "address/ipv6.hpp"
#include "group/services.hpp"

namespace vento {

/// Returns the bit of `level` in NodeCounts::full_levels and GroupView::full_levels.
constexpr std::uint8_t to_level_mask(int level) { return static_cast<std::uint8_t>(1U << (level - 1)); }

/// The nodes below a holder.
struct NodeCounts {
  std::uint32_t reachable = 0;
  /// Cut off recently, without having left.
  std::uint32_t lost = 0;
  /// The levels at which no group in or below the holder has a free slot.
  std::uint8_t full_levels = 0;

  bool operator==(const NodeCounts&) const = default;
  VENTO_FIELDS(reachable, lost, full_levels)
};

/// For whom a group that asks for its first slot has been founded.
enum class GroupPurpose : std::uint8_t {
  kDivision,         ///< Half of a full group. Also the value for any other holder.
  kRoutedJoiners,    ///< A burst of joiners.
  kUnroutedJoiners,  ///< A burst of joiners that the network cannot reach yet, so the group skips Confirm.
};

struct SlotRequest {
  static constexpr MessageType kType = MessageType::kSlotRequest;
  enum class Operation : std::uint8_t {
    kJoin,        ///< Wait for a slot if the group is full.
    kJoinIfFree,  ///< Take a reserved or free slot, or be refused.
    kReclaim,     ///< As kJoin, and `previous_locator` is still in the sender's kernel.
    kRenew,       ///< May wait to share a quorum round.
    kRenewNow,
    kLeave,    ///< The holder has moved away, but some kernel may still have a locator under the slot.
    kRelease,  ///< No kernel has or will get a locator under the slot.
  };

  Operation operation{};
  GroupId group = 0;
  HolderId holder = 0;
  std::uint8_t holder_level = 0;
  GrantId grant = 0;
  /// On the sender's clock. The reply returns it, and the lease counts from it.
  Instant send_time{};
  Duration lease_duration{};
  NodeCounts counts;
  /// Revoked grants under which no kernel below the holder has a locator any more.
  std::vector<GrantId> confirmed_revocations;
  /// The network that the holder is leaving.
  NetworkRank network;
  std::optional<Ipv6Address> previous_locator;
  /// For kReclaim, the grant to replace, from a kOccupied reply.
  GrantId replaced_grant = 0;
  /// The group that the holder has to leave. No migration path may lead it, or its neighbors, back there.
  GroupId source = 0;
  /// The least time until the holder repeats a join, by which its entry in the queue has to last longer.
  Duration retry_delay{};
  /// For kReclaim, the time from the start of the sender until `send_time`. Its predecessor exited before.
  Duration uptime{};
  /// For a node's first slot, the previous daemon on its host according to a neighbor, or 0.
  HolderId previous_holder = 0;
  /// The sender's join has stalled, and it has no neighbor in the network of `group`.
  bool is_remote = false;
  /// The sender accepts a grant from a group above `group`. Version 0.3.0 has to be redirected instead.
  bool accepts_ancestor = false;
  GroupPurpose purpose{};

  [[nodiscard]] bool is_join() const { return operation <= Operation::kReclaim; }
  /// Returns whether the request cancels a join that had no grant yet. Its sender expects no reply.
  [[nodiscard]] bool is_withdrawal() const {
    return operation == Operation::kRelease && send_time == Instant{};
  }
  [[nodiscard]] bool is_valid() const {
    return holder != 0 && grant != 0 && lease_duration <= kMaxLeaseDuration &&
           retry_delay <= kMaxJoinRetryDelay &&
           confirmed_revocations.size() <= kMaxBindings * kMaxAddressesPerGroup;
  }
  [[nodiscard]] std::uint64_t get_subject() const { return grant; }
  /// A renewal with another report is another request.
  [[nodiscard]] RequestAttempt get_attempt() const {
    std::uint64_t report = 0;
    if (!is_join()) {
      report = (std::uint64_t{counts.reachable} << 40) + (std::uint64_t{counts.lost} << 16) +
               (counts.full_levels << 8);
      for (const GrantId revoked : confirmed_revocations) report += revoked;
    }
    return {grant + group + replaced_grant + report + static_cast<std::uint64_t>(operation),

            static_cast<std::uint64_t>(send_time.time_since_epoch().count())};
  }
  VENTO_FIELDS(operation, group, holder, holder_level, grant, send_time, lease_duration, counts,
               confirmed_revocations, network, previous_locator, replaced_grant, source, retry_delay, uptime,
               previous_holder, is_remote, accepts_ancestor, purpose)
};

struct SlotReply {
  static constexpr MessageType kType = MessageType::kSlotReply;
  enum class Result : std::uint8_t {
    kGranted,
    kRenewed,
    kNotHeld,      ///< The grant has expired or was released.
    kOccupied,     ///< The slot to reclaim has the grant `current_grant`.
    kWaiting,      ///< The group is full and is freeing a slot.
    kExhausted,    ///< Neither a migration path nor a division can free a slot.
    kUnavailable,  ///< The group takes no such holder at the moment.
  };

  Result result{};
  HolderId holder = 0;
  GrantId grant = 0;
  Instant send_time{};
  Duration lease_duration{};
  Position position = 0;
  std::vector<GrantId> revoked_grants;
  GrantId current_grant = 0;
  /// The group has several prefixes, so even a first locator has to be routed before it is installed.
  bool is_group_moving = false;
  /// For kGranted, the group that has the slot. Version 0.3.0 omits it, and grants only in the requested one.
  GroupId group = 0;
  /// For kGranted: no member can still have a route to a previous holder of `position`.
  bool is_position_unrouted = false;

  [[nodiscard]] bool is_valid() const { return revoked_grants.size() <= kMaxQueueLength; }
  [[nodiscard]] std::uint64_t get_subject() const { return grant; }
  VENTO_FIELDS(result, holder, grant, send_time, lease_duration, position, revoked_grants, current_grant,
               is_group_moving, group, is_position_unrouted)
};

/// Asks a holder to move to `destination`.
struct MoveOrder {
  static constexpr MessageType kType = MessageType::kMoveOrder;

  MoveReason reason{};
  HolderId holder = 0;
  /// The group that the holder is in or is waiting for. Unused for kMerge.
  GroupId source = 0;
  GroupId destination = 0;
  /// From the sender of the order to a member of `destination`.
  Path path;
  /// For kMerge, and for a kJoin in a network that is not adjacent, the network of `destination`.
  NetworkRank network;
  /// For kMerge, the link to that network.
  LinkName cause = 0;
  /// Not on the wire.
  GroupPurpose purpose{};

  [[nodiscard]] std::uint64_t get_subject() const { return holder; }
  VENTO_FIELDS(reason, holder, source, destination, path, network, cause)
};

/// Sends `order` along `path`, which leads to the holder or, if that is a group, to one of its members.
inline void send_order(Relay& relay, const Path& path, int holder_level, const MoveOrder& order) {
  relay.send_message(path, order, {.coordinator_of = holder_level > 0 ? order.holder : 0});
}

/// Names one search, migration path or division, and the group whose coordinator runs it.
struct SearchId {
  GroupId origin = 0;
  std::uint64_t nonce = 0;

  bool operator==(const SearchId&) const = default;
  VENTO_FIELDS(origin, nonce)
};

struct SurveyRequest {
  static constexpr MessageType kType = MessageType::kSurveyRequest;
  SearchId search;
  GroupId group = 0;

  VENTO_FIELDS(search, group)
};

struct SurveyReply {
  static constexpr MessageType kType = MessageType::kSurveyReply;
  SearchId search;
  GroupId group = 0;
  std::vector<Contact> contacts;

  VENTO_FIELDS(search, group, contacts)
};

/// Reserves one step of a migration path: the slot of `outgoing`, or a free one if that is 0, for
/// `beneficiary`.
struct ReservationRequest {
  static constexpr MessageType kType = MessageType::kReservationRequest;
  SearchId search;
  GroupId group = 0;
  HolderId beneficiary = 0;
  HolderId outgoing = 0;
  /// Counts the plans of one path. The reply returns it.
  std::uint32_t plan_index = 0;
  /// Zero cancels the reservation.
  Duration lifetime{};
  /// In the joiner's step, the number of moves of the path.
  std::uint8_t move_count = 0;

  VENTO_FIELDS(search, group, beneficiary, outgoing, plan_index, lifetime, move_count)
};

struct ReservationReply {
  static constexpr MessageType kType = MessageType::kReservationReply;
  enum class Result : std::uint8_t {
    kReserved,
    kChildReserved,  ///< Another path or a division moves `outgoing`.
    kFreeSlotTaken,  ///< Every free slot is reserved, or another path has just taken the last.
    kOutdated,       ///< The group has no such child or free slot, or the receiver does not coordinate it.
  };

  SearchId search;
  GroupId group = 0;
  Result result{};
  std::uint32_t plan_index = 0;
  /// From the sender to a member of the outgoing child.
  Path outgoing_path;

  VENTO_FIELDS(search, group, result, plan_index, outgoing_path)
};

/// Asks a member of the group `division.origin` to found a sibling of it, or for the progress of that
/// sibling.
struct SiblingRequest {
  static constexpr MessageType kType = MessageType::kSiblingRequest;
  SearchId division;
  /// How long the placed sibling waits for the last request, and then for `beneficiaries`.
  Duration reservation_time{};
  bool is_last = false;
  std::vector<HolderId> beneficiaries;
  GroupPurpose purpose{};

  [[nodiscard]] bool is_valid() const {
    return reservation_time <= kReservationTime * kTopLevel * kMaxPlacementTimeoutFactor &&
           beneficiaries.size() <= PositionSet().size();
  }
  VENTO_FIELDS(division, reservation_time, is_last, beneficiaries, purpose)
};

enum class SiblingProgress : std::uint8_t { kPending, kPlaced, kRefused, kFailed };

struct SiblingReply {
  static constexpr MessageType kType = MessageType::kSiblingReply;
  SearchId division;
  GroupId sibling = 0;
  SiblingProgress progress{};

  [[nodiscard]] bool is_valid() const { return progress <= SiblingProgress::kFailed; }
  VENTO_FIELDS(division, sibling, progress)
};

}  // namespace vento
