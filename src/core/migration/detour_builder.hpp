// Reconnects the parts of a split group over a path outside it.
//
// A failed part advertises its group at kFailedGroupCost, so the parent's route to the group leads from there
// to a better part. The nodes on that route, the detour, become connectivity identities. That
// restores the group's routes and its quorum. They report to the coordinator, whose Evictor moves the smaller
// parts out, and then they retire like any other identity.
#pragma once

#include <map>

#include "group/services.hpp"

namespace vento {

/// Travels hop by hop from a failed part to a member of another, and attaches each node to `group` on the way
/// back. In that direction, a node has the routes of the working part before it attracts that part's traffic.
struct DetourRequest {
  static constexpr MessageType kType = MessageType::kDetourRequest;

  GroupId group = 0;
  /// From the receiver to the end at which the request turns back or stops.
  Path remaining_path;
  bool is_returning = false;
  /// On the way out, the path from the receiver to the failed part, and the sum of its links' round-trip
  /// times.
  Path return_path;
  Duration round_trip_time{};
  /// For how long the failed part has had no quorum.
  Duration split_age{};

  [[nodiscard]] bool is_valid() const {
    return remaining_path.size() + return_path.size() <= kMaxDetourLength &&
           round_trip_time <= kMaxDetourRoundTrip;
  }
  [[nodiscard]] std::uint64_t get_subject() const { return group; }
  VENTO_FIELDS(group, remaining_path, is_returning, return_path, round_trip_time, split_age)
};

/// Tells the coordinator of `group` that the sender is on a detour, or may be.
struct DetourNotice {
  static constexpr MessageType kType = MessageType::kDetourNotice;

  GroupId group = 0;
  /// The sender's own group of the same level, or 0 if that does not work.
  GroupId destination = 0;
  /// How long ago the split was detected.
  Duration age{};
  /// The sender is a new identity that knows of no split.
  bool is_precaution = false;

  [[nodiscard]] std::uint64_t get_subject() const { return group; }
  VENTO_FIELDS(group, destination, age, is_precaution)
};

/// Answers a DetourNotice: a census has found no child to evict.
struct DetourReply {
  static constexpr MessageType kType = MessageType::kDetourReply;

  GroupId group = 0;
  /// The group has several parts nevertheless, because a child stretches over a detour.
  bool is_split = false;

  [[nodiscard]] std::uint64_t get_subject() const { return group; }
  VENTO_FIELDS(group, is_split)
};

class DetourBuilder {
 public:
  DetourBuilder(const Services& services, const LinkLayer& links);
  void poll();

 private:
  void handle_request(const DetourRequest& request);
  void add_detour(Membership& group, Instant split_time);
  void send_requests();
  /// A division can stretch a new child of the group over the detour, and then that child is split too.
  void add_child_detours();
  [[nodiscard]] bool needs_census(const Membership& group) const;
  void send_notices();
  void forward_request(DetourRequest request, const RelayOptions& options);
  /// Returns the route to another part of the failed `group` if it leaves the group at this node, or null.
  [[nodiscard]] const Route* find_outside_route(const Membership& group) const;

  Context& context_;
  GroupSet& groups_;
  Relay& relay_;
  const LinkLayer& links_;
  /// When to send the next request, for each group that has an outside route.
  std::map<GroupId, Instant> request_times_;
  /// The earliest time of the next notice, for each group that has had one recently.
  std::map<GroupId, Instant> notice_times_;
};

}  // namespace vento
