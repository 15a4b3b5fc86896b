#include "placement/planner.hpp"

namespace vento {
namespace {

/// This many joiners at once get a sibling group instead of a migration path each.
constexpr std::size_t kMinJoinBurstSize = 3;
/// Smaller groups would need a connectivity identity for almost every holder of a sibling.
constexpr std::size_t kMinOverflowCapacity = 16;
/// Limits on the siblings that one group places, and the paths that it reserves, at the same time.
constexpr std::size_t kMaxSiblings = 16;
constexpr std::size_t kMaxPaths = 64;

bool is_split_repair(const Joiner& joiner, const Ancestry& ancestry) {
  const SlotRequest& request = joiner.request;
  return request.source != 0 && (request.network.id == 0 || request.network.id == ancestry.network.id);
}

bool have_same_last_relay(const Path& first, const Path& second) {
  return !first.empty() && !second.empty() &&
         std::equal(first.begin(), first.end() - 1, second.begin(), second.end() - 1);
}

}  // namespace

void Planner::handle_reply(const SurveyReply& reply) {
  if (search_) search_->handle_reply(reply);
}

void Planner::handle_reply(const ReservationReply& reply, const Path& return_path) {
  for (MigrationPath& path : paths_) path.handle_reply(reply, return_path);
}

void Planner::handle_reply(const SiblingReply& reply) {
  for (Division& division : divisions_) division.handle_reply(reply);
  overflows_.handle_reply(reply);
}

void Planner::poll(bool may_move_holders) {
  if (may_move_holders) {
    poll_paths();
    poll_divisions();
  } else if (context_.get_capacity(group_.level) < kMinOverflowCapacity) {
    return;
  }
  handle_failure(overflows_.poll());
  auto joiners = overflows_.serve_joiners(allocator_.list_unserved_joiners());
  if (!joiners.empty() && serve_burst(joiners)) joiners.clear();
  if (!may_move_holders) return;
  const std::size_t sibling_slot_count = divisions_.size() * context_.get_capacity(group_.level);
  if (joiners.size() > sibling_slot_count) {
    if (context_.has_reached(backoff_end_)) serve_joiners(std::span(joiners).subspan(sibling_slot_count));
  } else if (search_ && paths_.empty() &&
             (search_->get_range() == PathSearch::Range::kShort ||
              context_.has_reached(search_->get_start_time() + kSurveyLifetime))) {
    search_.reset();
  }
  if (!search_ && paths_.empty()) busy_children_.clear();
}

bool Planner::can_found_sibling(const Ancestry& ancestry) const {
  const Membership& root = ancestry.groups.empty() ? group_ : *ancestry.groups.back();
  bool has_slot = context_.has_parent_level(root.level);
  for (int level = group_.level + 1; level <= root.level; ++level)
    has_slot |= (root.view.full_levels & to_level_mask(level)) == 0;
  return has_slot && context_.now >= division_retry_;
}

bool Planner::is_join_burst(std::span<const Joiner* const> joiners, const Ancestry& ancestry) const {
  if (group_.level > 1) {
    // The sibling of a division and a single moving group show steady growth, which only a division of this
    // group keeps compact.
    const bool has_followers = joiners.size() > 1 || allocator_.is_filling_fast() || !overflows_.is_empty();
    return std::ranges::any_of(joiners, [&](const Joiner* joiner) {
      const SlotRequest& request = joiner->request;
      return request.purpose != GroupPurpose::kDivision ||
             (has_followers && (request.source != 0 || request.network.id != 0));
    });
  }
  // More holders follow one that leaves a split group, and an adjacent group may be split too.
  return joiners.size() >= kMinJoinBurstSize || allocator_.is_filling_fast() || !overflows_.is_empty() ||
         is_split_repair(*joiners.front(), ancestry);
}

bool Planner::serve_burst(std::span<const Joiner* const> joiners) {
  const Ancestry ancestry = services_.groups.get_ancestry(group_.id);
  if (!ancestry.is_complete() || !can_found_sibling(ancestry) || !is_join_burst(joiners, ancestry))
    return false;
  // A sibling for a few holders takes a slot of the parent, which is scarce once no level can be added.
  if (!ancestry.groups.empty() && !context_.has_parent_level(ancestry.groups.back()->level) &&
      4 * ancestry.groups.front()->view.free_slot_count <= context_.get_capacity(group_.level + 1))
    return false;
  // The rest of a failed group follows these joiners, so their sibling replaces that group.
  const auto is_part_of_repair = [&](const Joiner* joiner) {
    return group_.level == 1 && is_split_repair(*joiner, ancestry) &&
           have_same_last_relay(joiner->path, joiners.front()->path);
  };
  if (context_.get_capacity(group_.level) < kMinOverflowCapacity &&
      !std::ranges::all_of(joiners, is_part_of_repair))
    return false;
  // Above level 1, the last relay of a joiner is rarely a member of this group.
  const bool is_local = group_.level > 1 || ancestry.groups.empty() || context_.now < remote_founder_retry_;
  if (context_.has_reached(backoff_end_) &&
      overflows_.count_pending() < (allocator_.get_timeout_factor() > 1 ? 1 : kMaxSiblings))
    overflows_.found_sibling(joiners, is_local);
  return true;
}

void Planner::serve_joiners(std::span<const Joiner* const> joiners) {
  const Ancestry ancestry = services_.groups.get_ancestry(group_.id);
  if (!ancestry.is_complete()) return;
  const Membership& root = ancestry.groups.empty() ? group_ : *ancestry.groups.back();
  const bool is_level_full = (root.view.full_levels & to_level_mask(group_.level)) != 0;
  if (group_.level == 1 && !is_level_full && divisions_.empty() && !is_join_burst(joiners, ancestry) &&
      context_.now >= short_search_retry_) {
    if (find_paths(joiners, PathSearch::Range::kShort)) return;
    short_search_retry_ = context_.now + kRefusalLifetime;
  }
  if (can_found_sibling(ancestry)) {
    // A division also frees slots in this group, so only the first sibling may have too few joiners to fill
    // it.
    const std::size_t sibling_count = std::clamp<std::size_t>(
        divisions_.size() + joiners.size() / context_.get_capacity(group_.level), 1, kMaxSiblings);
    // Behind a congested link, concurrent siblings delay each other until all of them time out.
    if (sibling_count == divisions_.size() || (!divisions_.empty() && allocator_.get_timeout_factor() > 1))
      return;
    // Only the coordinator of a root can found its parent.
    const bool is_local = &root == &group_ || context_.now < remote_founder_retry_;
    const auto halves = select_halves(allocator_.get_timeout_factor() > 1 ? 1 : sibling_count);
    while (divisions_.size() < halves.size())
      divisions_.emplace_back(services_, group_, is_local ? Path() : find_center(halves[divisions_.size()]),
                              allocator_.get_timeout_factor());
    return;
  }
  if (!is_level_full && context_.now >= long_search_retry_) {
    if (find_paths(joiners, PathSearch::Range::kLong)) return;
    long_search_retry_ = context_.now + kRefusalLifetime;
  }
  // Divisions in progress free slots only after a drain, so the first refusal of nodes needs a second
  // attempt.
  const bool is_confirmed =
      context_.now < std::exchange(exhaustion_end_, context_.now + 2 * kRefusalLifetime);
  if (is_confirmed || group_.level > 1) {
    allocator_.refuse_joiners(joiners);
  } else {
    backoff_end_ = division_retry_ = long_search_retry_ =
        context_.schedule_pass(context_.random.add_jitter(3 * kDrainTime));
  }
}

bool Planner::find_paths(std::span<const Joiner* const> joiners, PathSearch::Range range) {
  if (!search_ || search_->get_range() != range) search_.emplace(services_, group_.id, range);
  for (; !joiners.empty() && paths_.size() < kMaxPaths; joiners = joiners.subspan(1)) {
    const Joiner& joiner = *joiners.front();
    auto hops = search_->take_free_slot(joiner.request.holder, joiner.path, joiner.request.source);
    if (hops.empty()) break;
    // A short path may not bypass a child, which would take connectivity identities.
    if (range == PathSearch::Range::kShort &&
        (busy_children_.contains(hops[1].child) || allocator_.is_reserved(hops[1].child)))
      return false;
    paths_.emplace_back(services_, group_.level, allocator_, std::move(hops), busy_children_).poll();
  }
  if (joiners.empty() || paths_.size() == kMaxPaths || search_->extend_search(joiners.size())) return true;
  // Only a search that found nothing shows that there is no free slot. Any other has changed what it saw.
  const bool must_repeat = range == PathSearch::Range::kLong && search_->count_taken_slots() > 0;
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

void Planner::poll_divisions() {
  divisions_.remove_if([&](Division& division) {
    const SiblingProgress progress = division.poll();
    if (progress == SiblingProgress::kPlaced) {
      // A node should not start to move before its first locator is routed.
      if (group_.level == 1 && allocator_.has_arriving_holder(kGrantPinTime)) return false;
      finish_division(division);
    }
    handle_failure(progress);
    return progress != SiblingProgress::kPending;
  });
}

void Planner::handle_failure(SiblingProgress progress) {
  if (progress == SiblingProgress::kRefused)
    division_retry_ = short_search_retry_ = context_.now + kRefusalLifetime;
  if (progress != SiblingProgress::kFailed) return;
  allocator_.record_timeout();
  remote_founder_retry_ = context_.now + kRefusalLifetime;
  backoff_end_ = context_.schedule_pass(kRetryInterval / 2);
}

// The children and joiners have changed since the division began, and siblings are placed in any order.
void Planner::finish_division(Division& division) {
  const auto halves = select_halves(divisions_.size());
  const auto nearest = std::ranges::min_element(halves, {}, [&](const auto& half) {
    return get_distance(find_center(half), division.get_founder_path());
  });
  division.order_moves(nearest != halves.end() ? *nearest : std::vector<DivisionItem>(), allocator_);
}

std::vector<DivisionItem> Planner::list_movable_holders() const {
  std::vector<DivisionItem> items;
  for (const Slot& slot : table_.slots) {
    const Route* route = find_holder_route(group_, slot);
    if (allocator_.is_reserved(slot.holder)) continue;
    if (route != nullptr && route->cost < kFailedGroupCost) items.push_back({slot.holder, route->path});
    // A holder whose route has yet to arrive would be left behind a moving branch.
    if (route == nullptr && allocator_.is_arriving(slot, kRequestTimeout))
      items.push_back({slot.holder, allocator_.get_request_path(slot.grant)});
  }
  return items;
}

std::vector<std::vector<DivisionItem>> Planner::select_halves(std::size_t division_count) const {
  auto items = list_movable_holders();
  for (const Joiner* joiner : allocator_.list_unserved_joiners())
    items.push_back({joiner->request.holder, joiner->path, true});

  const std::size_t capacity = context_.get_capacity(group_.level);
  std::vector<std::vector<DivisionItem>> halves;
  auto excess_count = std::ranges::count_if(items, &DivisionItem::is_joiner);
  while (excess_count > 0 && halves.size() < division_count) {
    auto half = select_moving_half(context_.self, items, capacity);
    // A group's slot is not released while any holder below it is absent, so no joiner may wait for one.
    if (group_.level > 1) half = select_half_with_joiner(items, std::move(half), capacity);
    remove_items(items, half);
    excess_count -= std::ssize(half);
    halves.push_back(std::move(half));
  }
  return halves;
}

}  // namespace vento
