#include "coordinator/join_planner.hpp"

namespace vento {
namespace {

/// Fewer nodes need few divisions.
constexpr std::uint32_t kMinTreeSize = 64;
/// Smaller groups have no spare slots for the errors of a plan, and hubs would connect too many of them.
constexpr std::size_t kMinGroupCapacity = 16;
/// A hub answers all admitted leaves in turn, so each round trip of a join takes as long as their sum.
constexpr std::size_t kMaxAdmittedLeaves = 96;

}  // namespace

void JoinPlanner::accept_offer(const JoinOffer& offer, int level, Incarnation upstream) {
  accepted_offer_ = offer;
  upstream_ = upstream;
  if (level == 1) return;
  begin_plan();
  plan_[level - 1].id = offer.group;
  founded_level_ = level - 1;
  assign_neighbors();
  context_.request_pass();
}

GroupId JoinPlanner::take_own_group() {
  return own_index_ && plan_[*own_index_].is_placed ? plan_[*std::exchange(own_index_, std::nullopt)].id : 0;
}

void JoinPlanner::poll() {
  if (!plan_.empty() && (!backlog_.makes_offers() || daemon_.is_shutting_down)) {
    end_plan();
    if (backlog_.has_waiting_neighbors()) retry_time_ = context_.now + kMaxJoinTime;
  }
  if (plan_.empty() && accepted_offer_.group == 0 && !backlog_.has_waiting_neighbors()) return;
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  if (!plan_.empty() && ancestry.is_complete() && !update_own_groups(ancestry)) end_plan();
  if (plan_.empty()) {
    if (!ancestry.is_complete() || daemon_.is_shutting_down || context_.now < retry_time_) return;
    if (accepted_offer_.group != ancestry.groups.front()->id) accepted_offer_ = {};
    if (accepted_offer_.group == 0 && !needs_plan(*ancestry.groups.front())) return;
    begin_plan();
    update_own_groups(ancestry);
    if (accepted_offer_.group == 0) founded_level_ = 1;
  }
  if (ancestry.is_complete() && backlog_.has_waiting_neighbors() && !add_level(*ancestry.groups.back()))
    assign_neighbors();
  if (place_groups()) {
    make_offers();
  } else {
    backlog_.end_offers();
    context_.request_pass();
  }
}

bool JoinPlanner::has_group_of_leaves() const {
  const std::size_t leaf_count = backlog_.get_unplaced_leaves().size();
  // A smaller group would coalesce.
  return backlog_.is_active() && leaf_count >= JoinBacklog::kMinSize &&
         4 * leaf_count > context_.get_capacity(1);
}

bool JoinPlanner::needs_plan(const Membership& own_group) const {
  const SlotDemand demand = backlog_.get_demand();
  if (demand.get_node_count() <= own_group.view.free_slot_count || !context_.has_parent_level(1))
    return false;
  return has_group_of_leaves() ||
         (demand.get_node_count() >= kMinTreeSize && context_.get_capacity(1) >= kMinGroupCapacity &&
          demand.select_root_level(context_) != 0);
}

void JoinPlanner::begin_plan() {
  for (int level = 1; level <= kTopLevel; ++level)
    plan_.push_back(
        {level, plan_.size() + 1, 0, static_cast<std::uint32_t>(context_.get_capacity(level)), true});
  demand_ = SlotDemand::from_node_count(1);
  founded_level_ = 0;
  network_id_ = 0;
  if (context_.now >= start_time_ + kMaxJoinTime) start_time_ = context_.now;
  backlog_.begin_offers();
}

void JoinPlanner::end_plan() {
  // The groups that get no holder close.
  for (const PlannedGroup& group : std::span(plan_).subspan(kTopLevel)) {
    if (SlotAllocator* allocator = host_.find_allocator(group.id))
      allocator->await_first_holder(kJoinTimeout);
  }
  backlog_.end_offers();
  plan_.clear();
  own_index_.reset();
  accepted_offer_ = {};
  context_.request_pass();
}

bool JoinPlanner::update_own_groups(const Ancestry& ancestry) {
  if (const NetworkId previous = std::exchange(network_id_, ancestry.network.id);
      own_index_ || (previous != 0 && previous != network_id_))
    return false;
  return std::ranges::all_of(ancestry.groups, [&](const Membership* group) {
    if (std::ranges::count(plan_, group->id, &PlannedGroup::id) > 0) return true;
    PlannedGroup& own_group = plan_[group->level - 1];
    // Other nodes compete for the slots of a group whose coordinator is elsewhere.
    if (const SlotAllocator* allocator = host_.find_allocator(group->id))
      own_group.used_slot_count -= static_cast<std::uint32_t>(allocator->count_free_slots());
    return std::exchange(own_group.id, group->id) == 0;
  });
}

// A level is cheapest to add while the network has few members.
bool JoinPlanner::add_level(const Membership& root) {
  SlotDemand demand = backlog_.get_demand();
  demand.add_demand(demand_);
  return accepted_offer_.group == 0 && root.level < demand.select_root_level(context_) &&
         host_.add_parent_level(root.id);
}

void JoinPlanner::assign_neighbors() {
  demand_.add_demand(backlog_.get_demand());
  int root_level =
      accepted_offer_.group != 0 ? accepted_offer_.root_level : demand_.select_root_level(context_);
  if (root_level == 0) root_level = kTopLevel;
  backlog_.set_root_level(root_level);
  const bool has_slot = network_id_ != 0;
  if (has_slot) founded_level_ = std::max(founded_level_, demand_.select_founded_level(context_, root_level));
  for (int level = 1; level <= founded_level_; ++level)
    group_sizes_.at(level) = demand_.get_group_size(context_, level);
  if (!has_slot) own_index_ = assign_slots(1, SlotDemand::from_node_count(1).open_counts);
  while (backlog_.has_waiting_neighbors()) {
    auto [neighbor, demand] = backlog_.take_largest_demand();
    const int level = std::min(demand.get_level() + 1, root_level);
    const std::size_t index = assign_slots(level, std::move(demand.open_counts));
    plan_[index].neighbors.push_back(neighbor);
  }
}

std::size_t JoinPlanner::assign_slots(int level, std::vector<std::uint32_t> counts) {
  std::optional<std::size_t> emptiest;
  for (std::size_t index = 0; index < plan_.size(); ++index) {
    if (plan_[index].level == level && has_slots(index, counts) &&
        (!emptiest || plan_[index].used_slot_count < plan_[*emptiest].used_slot_count))
      emptiest = index;
  }
  if (!emptiest) {
    const std::uint32_t holder_count = counts[level - 1];
    ++counts.at(level);
    const std::size_t parent_index = assign_slots(level + 1, std::move(counts));
    plan_.push_back({level, parent_index, 0, holder_count});
    return plan_.size() - 1;
  }
  for (std::size_t index = *emptiest; plan_[index].level < kTopLevel; index = plan_[index].parent_index)
    plan_[index].used_slot_count += counts[plan_[index].level - 1];
  return *emptiest;
}

bool JoinPlanner::has_slots(std::size_t index, std::span<const std::uint32_t> counts) const {
  for (; plan_[index].level <= founded_level_; index = plan_[index].parent_index) {
    const PlannedGroup& group = plan_[index];
    const std::uint64_t count = counts[group.level - 1];
    const bool exists = group.id != 0 || !group.is_placed;
    if (!exists || (count > 0 && group.used_slot_count + count > group_sizes_.at(group.level))) return false;
  }
  return true;
}

bool JoinPlanner::place_groups() {
  bool awaits_grant = false;
  for (PlannedGroup& group : plan_) {
    // A coordinator at a leaf would make each request and each quorum round cross the hub twice.
    if (Membership* membership = groups_.find_group(group.id);
        membership != nullptr && membership->is_founded_here)
      groups_.keep_voter(*membership, kRequestTimeout);
    const GroupId parent = group.is_placed ? 0 : find_destination(group.parent_index);
    if (parent == 0) continue;
    if (group.id == 0) group.id = host_.found_sibling(group.level);
    MoveOrder order{MoveReason::kJoin, group.id, 0, parent};
    if (groups_.find_group(parent) == nullptr) order.path = {upstream_};
    order.purpose = GroupPurpose::kUnroutedJoiners;
    const SiblingProgress progress = host_.place_group(order);
    if (progress == SiblingProgress::kPending) {
      awaits_grant |= groups_.find_group(group.id)->view.holder.bindings.empty();
      continue;
    }
    if (progress != SiblingProgress::kPlaced) return false;
    host_.find_allocator(group.id)->await_first_holder(kMaxJoinTime);
    group.is_placed = true;
    context_.request_pass();
  }
  // A request may be queued. A group that is still not placed long after its grant has lost its parent.
  if (awaits_grant) {
    backlog_.postpone_timeout(start_time_ + kRequestTimeout);
  } else {
    backlog_.end_postponement();
  }
  return true;
}

GroupId JoinPlanner::find_destination(std::size_t index) const {
  if (plan_[index].id != 0 || !plan_[index].is_placed) return plan_[index].is_placed ? plan_[index].id : 0;
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  return ancestry.is_complete() ? ancestry.groups.back()->id : 0;
}

// A crash of the only voter would renumber every leaf that has joined.
bool JoinPlanner::is_awaiting_voters(std::size_t index) const {
  if (plan_[index].offer_count + 1 < kMinRedundantVoters) return false;
  const Instant deadline = plan_[index].first_offer_time + kVoterTimeout;
  while (plan_[index].level < kTopLevel && !host_.lacks_voters(plan_[index].id))
    index = plan_[index].parent_index;
  return host_.lacks_voters(plan_[index].id) && !context_.has_reached(deadline);
}

void JoinPlanner::make_offers() {
  for (std::size_t index = 0; index < plan_.size(); ++index) {
    std::vector<NeighborId>& neighbors = plan_[index].neighbors;
    const GroupId group = neighbors.empty() || network_id_ == 0 ? 0 : find_destination(index);
    if (group == 0) continue;
    std::erase_if(neighbors, [&](NeighborId neighbor) {
      if (backlog_.is_arriving_leaf(neighbor) &&
          (backlog_.count_admitted_leaves() >= kMaxAdmittedLeaves || is_awaiting_voters(index)))
        return false;
      backlog_.add_offer(neighbor, group);
      if (plan_[index].offer_count++ == 0) plan_[index].first_offer_time = context_.now;
      return true;
    });
  }
}

}  // namespace vento
