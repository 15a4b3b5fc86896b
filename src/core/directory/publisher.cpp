#include "directory/publisher.hpp"

#include "directory/rendezvous.hpp"

namespace vento {

std::vector<std::pair<Publisher::Placement, Path>> Publisher::list_placements() const {
  const Ipv6Address& locator = endpoint_.signer.get_record().locator;
  std::vector<std::pair<Placement, Path>> placements;
  const auto add_placement = [&](GroupId group, const Membership& scope, const Path& path) {
    placements.emplace_back(Placement{group, scope.id, {locator.end() - scope.level, locator.end()}}, path);
  };
  if (const Membership* group = find_own_group(groups_, 1)) add_placement(group->id, *group, {});
  if (const Membership* home = find_own_group(groups_, kHomeLevel)) {
    for (const Route* route : select_replicas(*home, endpoint_.signer.get_id()))
      add_placement(route->value, *home, route->path);
  }
  return placements;
}

Publication Publisher::make_publication(const Placement& placement, bool is_incremental) const {
  Publication publication{endpoint_.signer.get_record(), placement.group, placement.scope};
  publication.is_incremental = is_incremental;
  for (const auto& [id, locator] : correspondents_) {
    if (!is_incremental || changed_ids_.contains(id)) publication.correspondents.push_back({id, locator});
  }
  return publication;
}

bool Publisher::publish_record() {
  const Instant now = endpoint_.context.now;
  const std::vector<Incarnation> previous_replicas = std::exchange(local_replicas_, {});
  std::vector<Path> local_paths;
  if (const Membership* group = find_own_group(groups_, 1)) {
    for (const Route* route : select_replicas(*group, endpoint_.signer.get_id())) {
      local_replicas_.push_back(route->value);
      local_paths.push_back(route->path);
    }
  }
  // Replicas that fail together hand nothing over. The fault may have hit those in the other groups too.
  if (std::ranges::find_first_of(local_replicas_, previous_replicas) == local_replicas_.end())
    forget_placements();

  const std::vector<Delivery> previous_deliveries = std::exchange(deliveries_, {});
  bool has_new_placement = false;
  for (const auto& [placement, path] : list_placements()) {
    const bool is_local = placement.group == placement.scope;
    Delivery delivery{placement, is_local ? local_paths : std::vector<Path>{path},
                      now + kDeliveryCheckPeriod};
    const auto previous = std::ranges::find(previous_deliveries, placement, &Delivery::placement);
    const bool is_new = previous == previous_deliveries.end();
    // The hand-over to a new local replica may be lost too.
    if (!is_new && (!is_local || local_replicas_ == previous_replicas))
      delivery.check_end = previous->check_end;
    if (is_new || (now < delivery.check_end && delivery.paths != previous->paths))
      relay_.send_message(path, make_publication(placement, false));
    has_new_placement |= is_new;
    deliveries_.push_back(std::move(delivery));
  }
  return has_new_placement;
}

void Publisher::add_correspondent(const Correspondent& correspondent) {
  const auto known = correspondents_.find(correspondent.id);
  const bool is_new = known == correspondents_.end();
  if (is_new ? correspondents_.size() >= kMaxPublishedCorrespondents : known->second == correspondent.locator)
    return;
  correspondents_[correspondent.id] = correspondent.locator;
  changed_ids_.insert(correspondent.id);
  next_increment_ = std::min(
      next_increment_, endpoint_.context.now + (is_new ? kNewCorrespondentDelay : kMovedCorrespondentDelay));
}

void Publisher::retain_correspondents(const std::vector<StableId>& ids) {
  std::erase_if(correspondents_,
                [&](const auto& entry) { return !std::ranges::binary_search(ids, entry.first); });
}

void Publisher::poll() {
  if (endpoint_.context.now < next_increment_) return;
  next_increment_ = kNever;
  for (const auto& [placement, path] : list_placements()) {
    if (std::ranges::find(deliveries_, placement, &Delivery::placement) != deliveries_.end())
      relay_.send_message(path, make_publication(placement, true));
  }
  changed_ids_.clear();
}

}  // namespace vento
