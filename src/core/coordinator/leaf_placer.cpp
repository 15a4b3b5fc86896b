#include "coordinator/leaf_placer.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxPendingGroups = 16;

}  // namespace

void LeafPlacer::poll() {
  JoinBacklog& backlog = groups_.get_join_backlog();
  if (is_placing_ && (!backlog.makes_offers() || daemon_.is_shutting_down)) {
    // The groups that get no holder close.
    backlog.end_offers();
    if (!backlog.get_unplaced_leaves().empty()) retry_time_ = context_.now + kMaxJoinTime;
    pending_groups_.clear();
    open_groups_.clear();
    is_placing_ = false;
  }
  if (!backlog.is_active() || daemon_.is_shutting_down || context_.now < retry_time_) return;
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  if (!ancestry.is_complete()) return;
  const Membership& own_group = *ancestry.groups.front();
  is_placing_ = is_placing_ || begin_offers(own_group);
  if (!is_placing_) return;
  std::erase_if(open_groups_, [&](const OpenGroup& group) {
    const NetworkId network = groups_.get_ancestry(group.id).network.id;
    return groups_.find_group(group.id) == nullptr || (network != 0 && network != ancestry.network.id);
  });
  found_groups();
  poll_pending_groups(own_group);
  make_offers();
}

bool LeafPlacer::begin_offers(const Membership& own_group) {
  JoinBacklog& backlog = groups_.get_join_backlog();
  const std::size_t min_count = std::max(JoinBacklog::kMinSize, context_.get_capacity(1) / 2);
  const std::size_t leaf_count = backlog.get_unplaced_leaves().size();
  if (leaf_count < min_count || leaf_count <= own_group.view.free_slot_count || !context_.has_parent_level(1))
    return false;
  backlog.begin_offers();
  // Other nodes compete for the slots of a group whose coordinator is elsewhere.
  if (const SlotAllocator* allocator = host_.find_allocator(own_group.id))
    open_groups_.push_back({own_group.id, allocator->count_free_slots()});
  return true;
}

void LeafPlacer::found_groups() {
  const std::size_t group_size = context_.get_capacity(1) - get_spare_slot_count();
  std::size_t slot_count = pending_groups_.size() * group_size;
  for (const OpenGroup& group : open_groups_) slot_count += group.free_slot_count;
  const std::size_t leaf_count = groups_.get_join_backlog().get_unplaced_leaves().size();
  for (; slot_count < leaf_count && pending_groups_.size() < kMaxPendingGroups; slot_count += group_size)
    pending_groups_.push_back(host_.found_sibling(1));
}

void LeafPlacer::poll_pending_groups(const Membership& own_group) {
  std::erase_if(pending_groups_, [&](GroupId id) {
    const SiblingProgress progress = host_.place_sibling(id, own_group.id);
    if (progress == SiblingProgress::kPending) return false;
    if (progress == SiblingProgress::kPlaced) {
      host_.find_allocator(id)->await_first_holder(kMaxJoinTime);
      open_groups_.push_back({id, context_.get_capacity(1)});
    } else {
      groups_.get_join_backlog().end_offers();
      context_.request_pass();
    }
    return true;
  });
}

void LeafPlacer::make_offers() {
  // A coordinator at a leaf would make each request and each quorum round cross the hub twice.
  for (const OpenGroup& open_group : open_groups_) {
    if (Membership* group = groups_.find_group(open_group.id)) groups_.keep_voter(*group, kRequestTimeout);
  }
  JoinBacklog& backlog = groups_.get_join_backlog();
  const std::size_t spare_count = pending_groups_.empty() ? 0 : get_spare_slot_count();
  while (backlog.makes_offers() && !backlog.get_unplaced_leaves().empty() && !open_groups_.empty()) {
    OpenGroup& emptiest = *std::ranges::max_element(open_groups_, {}, &OpenGroup::free_slot_count);
    if (emptiest.free_slot_count <= spare_count) return;
    --emptiest.free_slot_count;
    backlog.add_offer(*backlog.get_unplaced_leaves().rbegin(), emptiest.id);
  }
}

}  // namespace vento
