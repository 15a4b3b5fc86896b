// Gets slots for all joiners of a full group at once. Those that nothing in progress will serve get, in
// order of preference:
//
//   siblings of their own, if they arrive in a join burst;
//   a short migration path;
//   new sibling groups, themselves joiners one level up, each of which takes up to half of the children;
//   a migration path each to a free slot anywhere, if there is no slot for a sibling;
//   a refusal.
#pragma once

#include <list>

#include "placement/division.hpp"
#include "placement/migration_path.hpp"
#include "placement/overflow_groups.hpp"
#include "placement/path_search.hpp"

namespace vento {

class Planner {
 public:
  Planner(const Services& services, const Membership& group, const SlotTable& table, SlotAllocator& allocator)
      : services_(services),
        context_(services.context),
        group_(group),
        table_(table),
        allocator_(allocator) {}

  void handle_reply(const SurveyReply& reply);
  void handle_reply(const ReservationReply& reply, const Path& return_path);
  void handle_reply(const SiblingReply& reply);
  /// Unless `may_move_holders`, it serves only bursts, by OverflowGroups.
  void poll(bool may_move_holders = true);
  [[nodiscard]] bool is_idle() const {
    return divisions_.empty() && paths_.empty() && overflows_.count_pending() == 0;
  }

 private:
  void poll_paths();
  void poll_divisions();
  void handle_failure(SiblingProgress progress);
  /// Returns whether `joiners` are served by OverflowGroups, and founds a further sibling for them if it may.
  bool serve_burst(std::span<const Joiner* const> joiners);
  void serve_joiners(std::span<const Joiner* const> joiners);
  /// Starts a path for each of `joiners` as free slots are found. Returns false if there is none in
  /// `range`.
  bool find_paths(std::span<const Joiner* const> joiners, PathSearch::Range range);
  [[nodiscard]] bool is_join_burst(std::span<const Joiner* const> joiners, const Ancestry& ancestry) const;
  /// Returns whether a level above this group has a free slot, or can be added.
  [[nodiscard]] bool can_found_sibling(const Ancestry& ancestry) const;
  [[nodiscard]] std::vector<DivisionItem> list_movable_holders() const;
  /// Returns what each of up to `division_count` successive divisions would move.
  [[nodiscard]] std::vector<std::vector<DivisionItem>> select_halves(std::size_t division_count) const;
  void finish_division(Division& division);

  Services services_;
  Context& context_;
  const Membership& group_;
  const SlotTable& table_;
  SlotAllocator& allocator_;
  std::optional<PathSearch> search_;
  /// The paths that are being reserved.
  std::list<MigrationPath> paths_;
  std::set<HolderId> busy_children_;
  /// The divisions whose sibling is being placed.
  std::list<Division> divisions_;
  OverflowGroups overflows_{services_, group_, allocator_};
  /// Nothing new starts before this time.
  Instant backoff_end_{};
  /// Until this time, joiners for which no slot is found are refused at once.
  Instant exhaustion_end_{};
  /// Until these times, the strategy is known to fail.
  Instant short_search_retry_{};
  Instant division_retry_{};
  Instant remote_founder_retry_{};
  Instant long_search_retry_{};
};

}  // namespace vento
