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

void Publisher::send_publication(Delivery& delivery, const Path& path, bool is_incremental) {
  Publication publication{.record = endpoint_.signer.get_record(),
                          .group = delivery.placement.group,
                          .scope = delivery.placement.scope,
                          .is_incremental = is_incremental,
                          .token = delivery.token};
  for (const auto& [id, locator] : correspondents_) {
    if (!is_incremental || changed_ids_.contains(id)) publication.correspondents.push_back({id, locator});
  }
  relay_.send_message(path, publication);
  delivery.retry_time = endpoint_.context.now + delivery.backoff.take_interval();
}

bool Publisher::publish_record() {
  const Instant now = endpoint_.context.now;
  const std::vector<Incarnation> previous_replicas = std::exchange(local_replicas_, {});
  std::vector<Path> local_paths;
  if (const Membership* group = find_own_group(groups_, 1)) {
    for (const Route* route : select_holders(*group, endpoint_.signer.get_id())) {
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
    const auto previous = std::ranges::find(previous_deliveries, placement, &Delivery::placement);
    const bool is_new = previous == previous_deliveries.end();
    Delivery delivery = is_new ? Delivery{placement} : *previous;
    delivery.paths = is_local ? local_paths : std::vector<Path>{path};
    // The hand-over to a new local replica may be lost too.
    if (is_new || (is_local && local_replicas_ != previous_replicas))
      delivery.check_end = now + kDeliveryCheckPeriod;
    if (is_new || (now < delivery.check_end && delivery.paths != previous->paths)) {
      delivery.token = endpoint_.context.random.draw_id();
      delivery.backoff.reset();
      send_publication(delivery, path, false);
    }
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

void Publisher::handle_acknowledgment(std::uint64_t token) {
  const auto delivery = std::ranges::find(deliveries_, token, &Delivery::token);
  if (delivery == deliveries_.end()) return;
  delivery->retry_time = kNever;
  delivery->backoff.reset();
}

void Publisher::poll() {
  const Instant now = endpoint_.context.now;
  if (now < get_next_deadline()) return;
  const bool has_increment = now >= next_increment_;
  const auto placements = list_placements();
  for (Delivery& delivery : deliveries_) {
    if (groups_.is_waiting_for_hub() && delivery.retry_time <= now)
      delivery.retry_time = now + kPublicationRetryInterval;
    if (!has_increment && now < delivery.retry_time) continue;
    const bool is_acknowledged = delivery.retry_time == kNever;
    if (has_increment) delivery.token = endpoint_.context.random.draw_id();
    const auto current =
        std::ranges::find(placements, delivery.placement, &std::pair<Placement, Path>::first);
    if (current != placements.end()) {
      send_publication(delivery, current->second, is_acknowledged);
    } else {
      delivery.retry_time = now + delivery.backoff.take_interval();
    }
  }
  if (!has_increment) return;
  next_increment_ = kNever;
  changed_ids_.clear();
}

Instant Publisher::get_next_deadline() const {
  Instant deadline = next_increment_;
  for (const Delivery& delivery : deliveries_) deadline = std::min(deadline, delivery.retry_time);
  return deadline;
}

}  // namespace vento
