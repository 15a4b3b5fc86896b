// Makes room for all newcomers of a full group at once. Those that nothing in progress will serve get, in
// order of preference:
//
//   a short migration path, unless they arrive in a crowd;
//   new sibling groups, themselves newcomers one level up, each of which takes up to half of the children;
//   a migration path each to a free slot anywhere, if there is no room for a sibling;
//   a refusal.
#pragma once

#include <list>

#include "placement/migration_path.hpp"
#include "placement/path_search.hpp"

namespace vento {

/// The other groups that this node coordinates.
class SiblingHost {
 public:
  enum class Progress : std::uint8_t { kPending, kPlaced, kRefused, kFailed };

  virtual ~SiblingHost() = default;
  /// Founds an empty group of `level`, with no binding, and returns its ID.
  virtual GroupId found_sibling(int level) = 0;
  /// Advances the placement of `sibling` in the parent of `group`, founding that parent if there is none.
  virtual Progress place_sibling(GroupId sibling, GroupId group) = 0;
  /// Reserves a slot of a placed `sibling`.
  virtual void reserve_slot(GroupId sibling, const Reservation& reservation) = 0;
};

class Planner {
 public:
  Planner(const Services& services, const Membership& group, const SlotTable& table, SlotAllocator& allocator,
          SiblingHost& host)
      : services_(services),
        context_(services.context),
        group_(group),
        table_(table),
        allocator_(allocator),
        host_(host) {}

  void handle_reply(const SurveyReply& reply);
  void handle_reply(const ReservationReply& reply, const Path& return_path);
  void poll();
  [[nodiscard]] bool is_idle() const { return siblings_.empty() && paths_.empty(); }

 private:
  void poll_paths();
  void poll_siblings();
  void serve_newcomers(std::span<const Newcomer* const> newcomers);
  /// Starts a path for each of `newcomers` as free slots are found. Returns false if there is none in
  /// `range`.
  bool find_paths(std::span<const Newcomer* const> newcomers, PathSearch::Range range);
  void order_division(GroupId sibling);

  Services services_;
  Context& context_;
  const Membership& group_;
  const SlotTable& table_;
  SlotAllocator& allocator_;
  SiblingHost& host_;
  std::optional<PathSearch> search_;
  /// The paths that are being reserved.
  std::list<MigrationPath> paths_;
  std::set<HolderId> busy_children_;
  /// The siblings that are waiting for a slot, each with its timeout.
  std::map<GroupId, Instant> siblings_;
  /// Nothing new starts before this time.
  Instant backoff_end_{};
  /// Until these times, the strategy is known to fail.
  Instant short_search_retry_{};
  Instant division_retry_{};
  Instant long_search_retry_{};
};

}  // namespace vento
