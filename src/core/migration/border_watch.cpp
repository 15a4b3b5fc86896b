#include "migration/border_watch.hpp"

namespace vento {
namespace {

/// A sparse level-1 group of this many nodes crosses a slow link in one move, since each move costs
/// kilobytes.
constexpr std::uint32_t kMinSlowLinkBlockSize = 4;

/// Returns the neighbor's own group of `level`, or its root if that is lower.
const MembershipSummary* find_preferred_group(const NodeSummary& neighbor, int level) {
  const MembershipSummary* found = nullptr;
  for (const MembershipSummary& group : neighbor.memberships) {
    if (group.is_preferred && group.level <= level && (found == nullptr || group.level > found->level))
      found = &group;
  }
  return found;
}

/// Returns the network's rank, or a lower bound while the routes of a new ancestor have not arrived.
NetworkRank get_known_rank(const Ancestry& ancestry) {
  const bool is_attaching =
      ancestry.failed_group != nullptr && !ancestry.failed_group->is_ready && !ancestry.groups.empty();
  return is_attaching ? NetworkRank{.node_count = ancestry.groups.back()->view.node_count} : ancestry.network;
}

}  // namespace

void BorderWatch::poll() {
  announce_missed_move();
  const Ancestry ancestry = groups_.get_ancestry(context_.self);
  const bool has_binding = groups_.get_own_state().find_binding(BindingState::kActive) != nullptr;
  // A failure without a hold gets kRejoinDelay at each level.
  const std::size_t working_level_count = ancestry.groups.size();
  if (std::exchange(working_level_count_, working_level_count) > working_level_count) failure_timer_.reset();
  failure_timer_.update(context_, has_binding && !ancestry.is_complete());
  update_link_levels(ancestry);
  if (ancestry.is_complete() && std::exchange(network_id_, ancestry.network.id) != ancestry.network.id)
    largest_node_count_ = 0;
  if (ancestry.network.node_count > largest_node_count_ &&
      (largest_node_count_ == 0 || context_.now < growth_end_)) {
    largest_node_count_ = ancestry.network.node_count;
    growth_end_ = context_.now + kGrowthTimeout;
  }
  publish_unmerged_network();
  const bool is_expiring = ancestry.failed_group != nullptr && ancestry.failed_group->is_ready &&
                           groups_.is_address_expiring(context_.self);
  const Duration rejoin_delay = is_expiring ? Duration{} : kRejoinDelay;
  if (!has_binding || (!ancestry.is_complete() && !failure_timer_.has_lasted(context_, rejoin_delay))) return;
  if (groups_.is_repair_held(context_.self, ancestry.failed_group)) return;

  // A group that moved through this node would be split by its exit.
  if (daemon_.is_shutting_down) return;

  const NetworkRank greatest = groups_.get_summary_index().get_greatest_network(ancestry.network.id);
  const bool awaits_leaves = greatest.node_count <= 1 && groups_.get_join_backlog().is_active() &&
                             (ancestry.failed_group == nullptr || !ancestry.failed_group->is_failed());
  if (greatest.id == 0 || awaits_leaves || (ancestry.is_complete() && greatest < ancestry.network)) {
    last_order_ = {};
    return;
  }
  // The nodes on one side of a slow link unite first, or the link would end up inside a low-level group.
  auto target = select_join_target(groups_, links_, ancestry.network.id, 0, mover_.get_destination());
  bool is_slow = target && (target->is_saturated || is_bottleneck(groups_, links_, *target));
  if (is_slow) {
    const auto nearby = select_join_target(groups_, links_, ancestry.network.id, 0, mover_.get_destination(),
                                           target->round_trip_time / 4);
    const bool is_large = ancestry.failed_group != nullptr &&
                          groups_.list_ancestors(*ancestry.failed_group).back()->view.node_count >
                              context_.get_capacity(1) + 2 * kSmallNetworkSize;
    // A link that has just returned may end the failure.
    if (is_large && !nearby && !is_expiring &&
        context_.has_reached(groups_.get_new_neighbor_time() + kMinRepairHoldTime)) {
      replace_groups(ancestry, *target);
      return;
    }
    if (is_large || (nearby && nearby->summary->network > ancestry.network)) {
      target = nearby;
      is_slow = false;
    }
  }
  if (!target || target->summary->network < get_known_rank(ancestry)) {
    last_order_ = {};
    return;
  }
  // A network that is still booting would make each of its joins cross the slow link.
  if (is_slow && !context_.has_reached(growth_end_)) return;
  // If the failed group works at the neighbor, its routes are about to arrive.
  const MembershipSummary* shared = ancestry.failed_group != nullptr
                                        ? target->summary->find_membership(ancestry.failed_group->id)
                                        : nullptr;
  if (!ancestry.is_moving() && (shared == nullptr || !shared->is_preferred))
    order_move(ancestry, *target, is_slow);
}

std::vector<const Membership*> BorderWatch::list_own_groups(const Ancestry& ancestry) const {
  return groups_.list_ancestors(ancestry.groups.empty() ? *ancestry.failed_group : *ancestry.groups.front());
}

// A neighbor that is repaired first leaves the groups that it shared with this node.
void BorderWatch::update_link_levels(const Ancestry& ancestry) {
  if (ancestry.is_complete()) {
    link_levels_.clear();
    replacements_.forget_groups();
  }
  if (ancestry.failed_group == nullptr || !ancestry.failed_group->is_failed() || !link_levels_.empty())
    return;
  const std::vector<const Membership*> own_groups = list_own_groups(ancestry);
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const auto shared = std::ranges::find_if(own_groups, [&summary = summary](const Membership* group) {
      return summary.find_membership(group->id) != nullptr;
    });
    if (shared != own_groups.end())
      link_levels_[links_.get_neighbor(neighbor).incarnation] = (*shared)->level;
  }
}

// The views of a failed group have the counts from before the failure, but its routes are current.
int BorderWatch::select_replaced_level(const Ancestry& ancestry, const JoinTarget& target) const {
  const auto link = link_levels_.find(target.neighbor);
  int level = 0;
  for (const Membership* group : list_own_groups(ancestry)) {
    const bool excludes_link = link == link_levels_.end() || group->level < link->second;
    if (excludes_link && group->routes.list_routes(DestinationKind::kChild).size() > 1) level = group->level;
  }
  return level;
}

void BorderWatch::replace_groups(const Ancestry& ancestry, const JoinTarget& target) {
  const int top_level = select_replaced_level(ancestry, target);
  const Membership* block = select_block(ancestry, target);
  const int level = block != nullptr ? block->level : 0;
  if (ancestry.is_moving()) return;
  if (top_level <= level) {
    order_move(ancestry, target, true);
    return;
  }
  // A group on this side of the link that still has a slot absorbs the failed ones below it.
  const bool is_absorbed = std::ranges::any_of(list_own_groups(ancestry), [&](const Membership* group) {
    return group->level <= top_level && !group->is_failed() && groups_.get_ancestry(group->id).is_complete();
  });
  const MembershipSummary* parent = find_preferred_group(*target.summary, top_level + 1);
  // A network of a few nodes would get several levels only for this request.
  if (is_absorbed || parent == nullptr || parent->level < top_level || !context_.has_parent_level(top_level))
    return;
  const GroupId destination = replacements_.place_groups(parent->id, {target.neighbor}, top_level, level + 1);
  if (destination != 0 && (block != nullptr || mover_.is_idle()) && retry_timer_.take_attempt(context_))
    send_move_order(block, target, destination, {});
}

const Membership* BorderWatch::select_block(const Ancestry& ancestry, const JoinTarget& target) const {
  const NodeSummary& neighbor = *target.summary;

  // A merge may make a network one level taller than its size requires, but no more.
  const std::uint64_t node_count = std::uint64_t{ancestry.network.node_count} + neighbor.network.node_count;
  int max_root_level = 2;
  while (max_root_level < kTopLevel && context_.get_node_capacity(max_root_level - 1) < node_count)
    ++max_root_level;
  if (const MembershipSummary* root = find_preferred_group(neighbor, kTopLevel))
    max_root_level = std::max<int>(max_root_level, root->level);

  const auto block =
      std::find_if(ancestry.groups.rbegin(), ancestry.groups.rend(), [&](const Membership* group) {
        const bool avoids_slow_link =
            target.round_trip_time >= kSlowRoundTrip &&
            (group->level == 1 ? ancestry.is_complete() && group->view.node_count >= kMinSlowLinkBlockSize
                               : group->level == 2 && group->view.node_count > 2 * kSmallNetworkSize);
        return (!group->view.is_sparse || avoids_slow_link || target.is_saturated) &&
               !group->view.was_refused && group->level < max_root_level &&
               context_.has_parent_level(group->level);
      });
  return block == ancestry.groups.rend() ? nullptr : *block;
}

void BorderWatch::order_move(const Ancestry& ancestry, const JoinTarget& target, bool is_slow) {
  const Membership* block = select_block(ancestry, target);
  const HolderId holder = block != nullptr ? block->id : context_.self;
  const int level = block != nullptr ? block->level : 0;
  const MembershipSummary* destination =
      block != nullptr ? find_preferred_group(*target.summary, level + 1) : target.group;
  // A node on the previous path may have failed, and with it the order, the request or the grant.
  const Route* coordinator = block != nullptr ? block->routes.find_coordinator() : nullptr;
  const std::tuple order(holder, target.summary->network.id,
                         coordinator != nullptr ? coordinator->path : Path{});
  if (std::exchange(last_order_, order) != order) retry_timer_ = {};
  const bool was_refused = !ancestry.groups.empty() && ancestry.groups.front()->view.was_refused;
  const bool may_move_alone =
      mover_.is_idle() && (!target.is_saturated || was_refused || !context_.has_parent_level(1));
  if (destination == nullptr || (block == nullptr && !may_move_alone) || !retry_timer_.take_attempt(context_))
    return;
  // The grant would attach this node a round trip later. Now the routes cross a slow link together with it.
  if (is_slow && ancestry.is_complete() && block != nullptr) {
    const GroupId new_root = derive_group_id(target.summary->network.id, level + 1);
    groups_.attach_group(destination->level == level + 1 ? destination->id : new_root, level + 1,
                         kGrantPinTime);
  }
  if (block == nullptr) groups_.attach_offered_groups(*destination);
  send_move_order(block, target, destination->id, {target.neighbor});
}

void BorderWatch::send_move_order(const Membership* block, const JoinTarget& target, GroupId destination,
                                  Path path) {
  const std::optional<NeighborId> neighbor = relay_.find_neighbor(target.neighbor);
  send_order(relay_, {}, block != nullptr ? block->level : 0,
             {MoveReason::kMerge, block != nullptr ? block->id : context_.self, 0, destination,
              std::move(path), target.summary->network,
              make_link_name(daemon_.node_id, neighbor ? links_.get_neighbor(*neighbor).node_id : 0)});
}

// An isolated coordinator moves its group without Notify, and may remove the old binding before the other
// members return. Their old locators are then gone at once, and no node routes the new network.
void BorderWatch::announce_missed_move() {
  const std::vector<GroupAddress>& addresses = groups_.get_own_addresses();
  const NetworkId new_network = addresses.empty() ? 0 : addresses.front().prefix.network_id;
  const NetworkId old_network = std::exchange(preferred_network_, new_network);
  const auto is_old = [&](const GroupAddress& address) { return address.prefix.network_id == old_network; };
  if (old_network == 0 || new_network == 0 || std::ranges::any_of(addresses, is_old) ||
      groups_.get_global_routes().get_peers().empty())
    return;
  groups_.get_network_routes().record_change({old_network, new_network},
                                             NetworkRoutes::ChangeState::kPending);
  context_.request_pass();
}

// A merge may wait for a division, a hold or a free slot, and routing must not wait for it. A neighbor
// without an address counts as foreign, since other networks may be behind it.
void BorderWatch::publish_unmerged_network() {
  const std::vector<GroupAddress>& addresses = groups_.get_own_addresses();
  const NetworkId network_id = addresses.empty() ? 0 : addresses.front().prefix.network_id;
  border_timer_.update(context_,
                       network_id != 0 && groups_.get_summary_index().has_foreign_neighbor(network_id));
  // The routers of a crowded segment exchange every route in all pairs, so their merge is known to be slow.
  const auto is_on_crowded_segment = [&] {
    constexpr std::ptrdiff_t kMinSegmentSize = 12;
    return std::ranges::count_if(groups_.get_summaries(), [&](const auto& entry) {
             return entry.second.network.id == network_id && !entry.second.is_leaf &&
                    links_.has_beacons(entry.first);
           }) >= kMinSegmentSize;
  };
  const NetworkRank adjacent = groups_.get_summary_index().get_greatest_network();
  const bool is_slow_merge = network_id != 0 && adjacent.id != network_id &&
                             adjacent.node_count >= kSmallNetworkSize && is_on_crowded_segment();
  if (is_slow_merge ||
      (border_timer_.has_lasted(context_, kPublicationDelay) && !groups_.is_waiting_for_hub()))
    groups_.get_network_routes().publish_network(network_id);
}

}  // namespace vento
