#include "placement/planner.hpp"

#include <fmt/core.h>

#include "placement/bisection.hpp"

namespace vento {
namespace {

/// This many newcomers at once get a sibling group instead of a migration path each.
constexpr std::size_t kCrowdSize = 3;
/// Limits on the siblings that one group places, and the paths that it reserves, at the same time.
constexpr std::size_t kMaxSiblings = 16;
constexpr std::size_t kMaxPaths = 64;

}  // namespace

void Planner::handle_reply(const SurveyReply& reply) {
  if (search_) search_->handle_reply(reply);
}

void Planner::handle_reply(const ReservationReply& reply, const Path& return_path) {
  for (MigrationPath& path : paths_) path.handle_reply(reply, return_path);
}

void Planner::poll() {
  poll_paths();
  poll_siblings();
  const auto newcomers = allocator_.list_unserved_newcomers();
  const std::size_t sibling_slot_count = siblings_.size() * context_.get_capacity(group_.level);
  if (newcomers.size() > sibling_slot_count) {
    if (context_.has_reached(backoff_end_)) serve_newcomers(std::span(newcomers).subspan(sibling_slot_count));
  } else if (search_ && paths_.empty() &&
             (search_->get_range() == PathSearch::Range::kShort ||
              context_.has_reached(search_->get_start_time() + kSurveyLifetime))) {
    search_.reset();
  }
  if (!search_ && paths_.empty()) busy_children_.clear();
}

void Planner::serve_newcomers(std::span<const Newcomer* const> newcomers) {
  const Ancestry ancestry = services_.groups.get_ancestry(group_.id);
  if (!ancestry.is_complete()) return;
  const Membership& root = ancestry.groups.empty() ? group_ : *ancestry.groups.back();
  const bool is_level_full = (root.view.full_levels & to_level_mask(group_.level)) != 0;
  bool can_divide = context_.has_parent_level(root.level);
  for (int level = group_.level + 1; level <= root.level; ++level)
    can_divide |= (root.view.full_levels & to_level_mask(level)) == 0;

  const bool is_crowd = newcomers.size() >= kCrowdSize || allocator_.is_filling_fast() || !siblings_.empty();
  if (!is_crowd && !is_level_full && group_.level == 1 && context_.now >= short_search_retry_) {
    if (find_paths(newcomers, PathSearch::Range::kShort)) return;
    short_search_retry_ = context_.now + kRefusalLifetime;
  }
  if (can_divide && context_.now >= division_retry_) {
    // A division also frees slots in this group, so only the first sibling may have too few newcomers to fill
    // it.
    const std::size_t sibling_count = std::clamp<std::size_t>(
        siblings_.size() + newcomers.size() / context_.get_capacity(group_.level), 1, kMaxSiblings);
    while (siblings_.size() < sibling_count) {
      siblings_[host_.found_sibling(group_.level)] = context_.now + 2 * kMoveTimeout;
      context_.request_pass();
    }
    return;
  }
  if (!is_level_full && context_.now >= long_search_retry_) {
    if (find_paths(newcomers, PathSearch::Range::kLong)) return;
    long_search_retry_ = context_.now + kRefusalLifetime;
  }
  allocator_.refuse_newcomers(newcomers);
}

bool Planner::find_paths(std::span<const Newcomer* const> newcomers, PathSearch::Range range) {
  if (!search_ || search_->get_range() != range) search_.emplace(services_, group_.id, range);
  for (; !newcomers.empty() && paths_.size() < kMaxPaths; newcomers = newcomers.subspan(1)) {
    auto hops = search_->take_free_slot(newcomers.front()->request.holder, newcomers.front()->path);
    if (hops.empty()) break;
    // A short path may not bypass a child, which would take connectivity identities.
    if (range == PathSearch::Range::kShort &&
        (busy_children_.contains(hops[1].child) || allocator_.is_reserved(hops[1].child)))
      return false;
    paths_.emplace_back(services_, group_.level, allocator_, std::move(hops), busy_children_).poll();
  }
  if (newcomers.empty() || paths_.size() == kMaxPaths || search_->extend_search(newcomers.size()))
    return true;
  // Only a search that found nothing shows that there is no free slot. Any other has changed what it saw.
  const bool must_repeat = range == PathSearch::Range::kLong && search_->has_found_slot();
  if (must_repeat) backoff_end_ = context_.schedule_pass(context_.random.add_jitter(kRetryInterval / 2));
  search_.reset();
  return must_repeat;
}

void Planner::poll_paths() {
  paths_.remove_if([&](MigrationPath& path) {
    const MigrationPath::State state = path.poll();
    if (state == MigrationPath::State::kAborted) {
      if (search_) search_->mark_full(path.get_last_group());
      short_search_retry_ = context_.now + kRefusalLifetime;
    }
    return state != MigrationPath::State::kReserving;
  });
}

void Planner::poll_siblings() {
  std::erase_if(siblings_, [&](const auto& entry) {
    const auto& [sibling, deadline] = entry;
    switch (host_.place_sibling(sibling, group_.id)) {
      case SiblingHost::Progress::kPending:
        return context_.has_reached(deadline);
      case SiblingHost::Progress::kPlaced:
        order_division(sibling);
        break;
      case SiblingHost::Progress::kRefused:
        division_retry_ = short_search_retry_ = context_.now + kRefusalLifetime;
        break;
      case SiblingHost::Progress::kFailed:
        backoff_end_ = context_.schedule_pass(kRetryInterval / 2);
        break;
    }
    return true;
  });
}

void Planner::order_division(GroupId sibling) {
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
    host_.reserve_slot(sibling, {.beneficiary = mover.holder, .expiry = expiry});
    allocator_.add_reservation({.outgoing = mover.holder, .expiry = expiry});
    send_order(services_.relay, mover.path, group_.level - 1,
               {MoveReason::kDivision, mover.holder, group_.id, sibling});
  }
  context_.log_event("division", fmt::format("{} of {} children of level {} group {:016x} move to {:016x}",
                                             movers.size(), items.size(), group_.level, group_.id, sibling));
}

}  // namespace vento
