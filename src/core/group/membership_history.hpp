// What this node has recently been in each group, from which it answers a census.
#pragma once

#include <map>

#include "group/census.hpp"
#include "group/membership.hpp"

namespace vento {

class MembershipHistory {
 public:
  /// A further group replaces the one whose latest record is the oldest.
  static constexpr std::size_t kMaxGroupCount = 2 * kMaxMemberships;

  explicit MembershipHistory(Incarnation self) : self_(self) {}

  /// Call when the node gains or loses its last slot in or below `group`.
  void set_holder(GroupId group, bool is_holder, Instant time);
  /// Sets the groups of the preferred locator. They include those above the root, which may be founded later.
  void set_preferred_groups(const GroupIds& groups, Instant time);
  /// The link to `peer` in `group` has been found to be down at `now`.
  void record_link_failure(const Membership& group, const NeighborInfo& peer, Instant now);

  /// A restart interrupts the node's links in `group`, and the peers that noticed it may have left since.
  void record_restart(GroupId group, Instant start_time);
  void record_departure(const Membership& group, Instant now);

  /// Returns whether a membership that has ended connected its peers at `time`.
  [[nodiscard]] bool was_member_at(GroupId group, Instant time) const;
  [[nodiscard]] bool has_left_since(GroupId group, Instant time) const;
  /// Returns the fields of a census at `time` that concern the past.
  [[nodiscard]] CensusPart count_self(GroupId group, Instant time, Instant now) const;

 private:
  struct Interval {
    Instant start = kNever;
    Instant end = Instant::min();

    [[nodiscard]] bool contains(Instant time) const { return start <= time && time < end; }
  };

  struct Entry {
    Interval holder;

    /// From the first entry into a part until the last departure from one.
    Interval member;
    /// When the node last left a part in which it had several peers.
    Instant transit_end = Instant::min();
    /// Also of a detour.
    Instant departure_time = Instant::min();
    /// Both are disjoint and in ascending order.
    std::vector<Interval> preferences;
    std::vector<Interval> link_failures;
    /// When each peer was last lost.
    std::map<Incarnation, Instant> lost_peers;

    /// Returns the latest time that the entry describes.
    [[nodiscard]] Instant get_end_time() const;
  };

  Entry& add_entry(GroupId group);
  /// Appends or merges `interval`, and removes those that no census refers to any more.
  static void append_interval(std::vector<Interval>& intervals, Interval interval);

  Incarnation self_;
  std::map<GroupId, Entry> entries_;
  GroupIds preferred_groups_{};
};

}  // namespace vento
