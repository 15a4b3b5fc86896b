// Makes room for the newcomers of a full group. In order of preference:
//
//   kShortSearch  a migration path of up to kShortPathLength moves, unless newcomers arrive in a crowd;
//   kDividing     a new sibling group, itself a newcomer one level up, that takes about half of the children;
//   kLongSearch   a longer migration path, once a sibling was refused;
//
// and otherwise a refusal.
#pragma once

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

  void poll();
  /// Returns the search in progress, or null.
  PathSearch* get_search() { return search_ ? &*search_ : nullptr; }
  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }

 private:
  enum class State : std::uint8_t { kIdle, kShortSearch, kDividing, kLongSearch };

  void choose_strategy();
  void poll_search(PathSearch& search);
  void poll_division();
  void order_division();
  void enter_idle(Duration delay);

  Services services_;
  Context& context_;
  const Membership& group_;
  const SlotTable& table_;
  SlotAllocator& allocator_;
  SiblingHost& host_;
  State state_ = State::kIdle;
  std::optional<PathSearch> search_;
  GroupId sibling_ = 0;
  /// In kIdle, the end of a backoff; in kDividing, the timeout.
  Instant deadline_{};
  /// Until these times, the strategy is known to fail.
  Instant short_search_retry_{};
  Instant division_retry_{};
  Instant long_search_retry_{};
};

}  // namespace vento
