#include "placement/planner.hpp"

#include <fmt/core.h>

#include "placement/bisection.hpp"

namespace vento {
namespace {

/// This many newcomers at once get a sibling group instead of a migration path each.
constexpr std::size_t kCrowdSize = 3;

}  // namespace

void Planner::poll() {
  if (state_ == State::kIdle && context_.has_reached(deadline_)) choose_strategy();
  if (search_) poll_search(*search_);
  if (state_ == State::kDividing) poll_division();
}

void Planner::choose_strategy() {
  const auto newcomers = allocator_.list_unserved_newcomers();
  if (newcomers.empty() || !services_.groups.get_ancestry(group_.id).is_complete()) return;
  const bool is_crowd = newcomers.size() >= kCrowdSize || allocator_.is_filling_fast();
  if (!is_crowd && group_.level == 1 && context_.now >= short_search_retry_) {
    state_ = State::kShortSearch;
    search_.emplace(services_, group_, allocator_, *newcomers.front(), kShortPathLength);
  } else if (context_.has_parent_level(group_.level) && context_.now >= division_retry_) {
    state_ = State::kDividing;
    sibling_ = host_.found_sibling(group_.level);
    deadline_ = context_.now + 2 * kMoveTimeout;
  } else if (context_.now >= long_search_retry_) {
    state_ = State::kLongSearch;
    search_.emplace(services_, group_, allocator_, *newcomers.front(), kLongPathLength);
  } else {
    allocator_.refuse_newcomers();
  }
}

void Planner::poll_search(PathSearch& search) {
  switch (search.poll()) {
    case PathSearch::State::kSearching:
    case PathSearch::State::kReserving:
      break;
    case PathSearch::State::kStarted:
      enter_idle({});
      break;
    case PathSearch::State::kNotFound:
      (state_ == State::kShortSearch ? short_search_retry_ : long_search_retry_) =
          context_.now + kRefusalLifetime;
      if (state_ == State::kLongSearch) allocator_.refuse_newcomers();
      enter_idle({});
      break;
    case PathSearch::State::kAborted:
      if (state_ == State::kShortSearch) short_search_retry_ = context_.now + kRefusalLifetime;
      enter_idle(state_ == State::kShortSearch ? Duration{} : context_.random.add_jitter(kRetryInterval / 2));
      break;
  }
}

void Planner::poll_division() {
  switch (host_.place_sibling(sibling_, group_.id)) {
    case SiblingHost::Progress::kPending:
      if (context_.has_reached(deadline_)) enter_idle({});
      break;
    case SiblingHost::Progress::kPlaced:
      order_division();
      enter_idle({});
      break;
    case SiblingHost::Progress::kRefused:
      division_retry_ = short_search_retry_ = context_.now + kRefusalLifetime;
      enter_idle({});
      break;
    case SiblingHost::Progress::kFailed:
      enter_idle(kRetryInterval / 2);
      break;
  }
}

void Planner::order_division() {
  std::vector<DivisionItem> items;
  for (const Slot& slot : table_.slots) {
    const Route* route = find_holder_route(group_, slot);
    if (route != nullptr && route->cost < kFailedGroupCost && !allocator_.is_reserved(slot.holder))
      items.push_back({slot.holder, route->path});
  }
  const auto newcomers = allocator_.list_unserved_newcomers();
  if (newcomers.empty()) return;
  for (const Newcomer* newcomer : newcomers)
    items.push_back({newcomer->request.holder, newcomer->path, true});

  const std::size_t capacity = context_.get_capacity(group_.level);
  auto movers = select_moving_half(context_.self, items, capacity);
  // A group's slot is not released while any holder below it is absent, so no newcomer may wait for one.
  if (group_.level > 1) movers = select_half_with_newcomer(items, std::move(movers), capacity);
  const Instant expiry = context_.schedule_pass(kReservationTime * group_.level);
  for (const DivisionItem& mover : movers) {
    host_.reserve_slot(sibling_, {.beneficiary = mover.holder, .expiry = expiry});
    allocator_.add_reservation({.outgoing = mover.holder, .expiry = expiry});
    send_order(services_.relay, mover.path, group_.level - 1,
               {MoveReason::kDivision, mover.holder, group_.id, sibling_});
  }
  context_.log_event("division", fmt::format("{} of {} children of level {} group {:016x} move to {:016x}",
                                             movers.size(), items.size(), group_.level, group_.id, sibling_));
}

void Planner::enter_idle(Duration delay) {
  state_ = State::kIdle;
  search_.reset();
  deadline_ = context_.schedule_pass(delay);
}

}  // namespace vento
