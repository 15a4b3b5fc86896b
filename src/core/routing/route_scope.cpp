#include "routing/route_scope.hpp"

#include "link/link_cost.hpp"

namespace vento {
namespace {

// A marginal link must not attract traffic in the moment before it goes on standby.
std::uint32_t get_routing_cost(const NeighborInfo& info, bool was_retained) {
  constexpr std::uint32_t kUnprovenPenalty = 256;
  return info.cost + (info.is_unproven && !was_retained ? kUnprovenPenalty : 0) +
         (info.is_late ? kStallPenalty : 0);
}

/// Every holder of every export ends an origination, and many exports can end together.
constexpr std::size_t kMaxRememberedOriginations = 4096;
constexpr std::size_t kMaxUnsentOriginations = 1024;

std::uint32_t add_costs(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(std::uint64_t{first} + second, kMaxCost));
}

/// Such a change of a path's fine cost is not advertised, so that a link's new rate spreads only as far as it
/// matters. Costs with a penalty signal a state, and are always advertised.
bool is_minor_change(std::uint64_t advertised_cost, std::uint64_t cost) {
  constexpr std::uint64_t kToleranceDivisor = 16;
  const auto [lower, higher] = std::minmax(advertised_cost, cost);
  return higher < to_fine_cost(kStallPenalty, 0) && (higher - lower) * kToleranceDivisor < lower;
}

constexpr std::size_t kRouteOverhead = 22;
/// About one batch of routes with long paths. On a slow link, further exports go last.
constexpr std::size_t kMaxForegroundRoutes = 8;

std::size_t estimate_wire_size(const Route& route) {
  return kRouteOverhead + route.path.size() * sizeof(Incarnation);
}

bool needs_route(const RouteScope::Peer& peer, const Route& route) {
  if (route.destination.kind == DestinationKind::kGateway) return peer.needs_gateways;
  if (route.destination.kind == DestinationKind::kShortcut)
    return route.destination == kLegacyDestination
               ? peer.export_filter == ExportFilter::kAll
               : (route.gateway_mask & peer.gateway_mask) != 0 && route.is_short();
  if (route.destination.kind != DestinationKind::kExport) return true;
  return peer.export_filter == ExportFilter::kGroups ? !route.is_exported_locator
                                                     : peer.export_filter != ExportFilter::kNone;
}

bool can_advertise(const Route& route, const RouteScope::Peer& peer) {
  return needs_route(peer, route) && route.path.size() < kMaxPathLength &&
         !contains(route.path, peer.incarnation);
}

bool can_advertise(const std::optional<Route>& route, const RouteScope::Peer& peer) {
  return route && can_advertise(*route, peer);
}

bool is_locator_prefix(Destination destination) {
  using enum DestinationKind;
  return destination.kind == kChild || destination.kind == kNetwork || destination.kind >= kExport;
}

bool needs_admission(Destination destination) {
  return destination.kind == DestinationKind::kNetwork || destination.kind == DestinationKind::kExport;
}

/// A refresh repeats all routes of a peer, so it waits until more than this many further ones fit.
constexpr std::uint16_t kRefreshMargin = 64;

// Exports, and small networks that wait for admission, leave entries for all other destinations.
constexpr std::uint16_t kOptionalDestinationLimit = kMaxDestinationsPerScope / 4 * 3;

std::uint16_t get_destination_limit(const Route& route) {
  const bool is_small_network =
      route.destination.kind == DestinationKind::kNetwork && route.value != kLargeNetwork;
  return is_small_network || route.destination.kind == DestinationKind::kExport ? kOptionalDestinationLimit
                                                                                : kMaxDestinationsPerScope;
}

/// The `detail` of the route to an announced prefix is its address and its length.
bool is_fixed_prefix_route(const Route& route) {
  return route.destination.kind == DestinationKind::kGateway &&
         route.detail.size() == sizeof(Ipv6Address) + 1 && route.detail.back() != 0;
}

}  // namespace

bool RouteScope::set_peer(NeighborId neighbor, std::uint32_t handle) {
  const auto previous = peers_.find(neighbor);
  if (previous != peers_.end() && previous->second.handle == handle) return false;
  const bool is_retained = previous != peers_.end() && previous->second.handle == kRetainedHandle;
  const std::size_t route_size = is_retained ? previous->second.route_size : 0;
  const Incarnation previous_incarnation = is_retained ? previous->second.incarnation : 0;
  if (!is_retained) remove_peer(neighbor);
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  Peer& peer = peers_[neighbor] = {.handle = handle,
                                   .incarnation = info.incarnation,
                                   .previous_incarnation = previous_incarnation,
                                   .link_cost = get_routing_cost(info, is_retained),
                                   .link_cost_discount = info.cost_discount,
                                   .is_suspect = info.is_suspect,
                                   .route_size = route_size,
                                   .preceding_query = last_query_};
  if (is_advertising_) start_advertising(neighbor, peer);
  has_outdated_gateway_masks_ |= is_retained;
  return true;
}

bool RouteScope::retain_peer(NeighborId neighbor) {
  const auto peer = peers_.find(neighbor);
  if (peer != peers_.end()) peer->second.handle = kRetainedHandle;
  return peer != peers_.end();
}

void RouteScope::end_retention(NeighborId neighbor) {
  if (const auto peer = peers_.find(neighbor); peer != peers_.end()) peer->second.previous_incarnation = 0;
  remove_retained_routes(neighbor);
  update_link_cost(neighbor);
}

void RouteScope::remove_retained_routes(NeighborId neighbor) {
  const auto peer = peers_.find(neighbor);
  if (peer == peers_.end()) return;
  for (auto& [destination, entry] : entries_) {
    const auto route = std::ranges::find(entry->candidates, neighbor, &Route::next_hop);
    if (route == entry->candidates.end() || route->path.front() == peer->second.incarnation) continue;
    peer->second.route_size -= get_route_size(*route);
    entry->candidates.erase(route);
    select_route(destination, *entry);
  }
}

bool RouteScope::remove_peer(NeighborId neighbor) {
  if (peers_.erase(neighbor) == 0) return false;
  for (auto& [destination, entry] : entries_) {
    if (std::erase_if(entry->candidates, [&](const Route& route) { return route.next_hop == neighbor; }) > 0)
      select_route(destination, *entry);
  }
  return true;
}

void RouteScope::set_export_filter(NeighborId neighbor, ExportFilter filter) {
  const auto found = peers_.find(neighbor);
  if (found == peers_.end() || found->second.export_filter == filter) return;
  Peer& peer = found->second;
  const Peer previous{.incarnation = peer.incarnation,
                      .export_filter = std::exchange(peer.export_filter, filter)};
  if (!peer.dirty.empty() && std::exchange(peer.is_deferred, false)) links_.request_transmission(neighbor);
  has_outdated_gateway_masks_ |= has_gateway_;
  if (find_route(kLegacyDestination) != nullptr) mark_dirty(neighbor, peer, kLegacyDestination, true);
  for (const Route* route : list_routes(DestinationKind::kExport)) {
    const bool was_advertised = can_advertise(*route, previous);
    if (was_advertised != can_advertise(*route, peer))
      mark_dirty(neighbor, peer, route->destination, was_advertised);
  }
}

void RouteScope::set_gateway_need(NeighborId neighbor, bool needs_gateways) {
  Peer& peer = peers_.at(neighbor);
  peer.needs_gateways = needs_gateways;
  for (const Route* route : list_routes(DestinationKind::kGateway)) {
    if (can_advertise(*route, peer)) mark_dirty(neighbor, peer, route->destination, false);
    if (!needs_gateways) peer.dirty.erase(route->destination);
  }
}

void RouteScope::update_link_cost(NeighborId neighbor) {
  const auto peer = peers_.find(neighbor);
  if (peer == peers_.end()) return;
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  peer->second.link_cost = get_routing_cost(info, peer->second.previous_incarnation != 0);
  peer->second.link_cost_discount = info.cost_discount;
  peer->second.is_suspect = info.is_suspect;
  for (const auto& [destination, entry] : entries_) {
    const auto candidate = std::ranges::find(entry->candidates, neighbor, &Route::next_hop);
    if (candidate != entry->candidates.end()) update_candidate(destination, *entry, neighbor, &*candidate);
  }
}

void RouteScope::select_all_routes() {
  for (const auto& [destination, entry] : entries_) select_route(destination, *entry);
}

bool RouteScope::record_failure(const FailedLink& link) {
  const bool has_path = std::ranges::any_of(entries_, [&](const auto& item) {
    return std::ranges::any_of(item.second->candidates, [&](const Route& candidate) {
      return contains(candidate.path, link.suspect);
    });
  });
  if (has_path) failed_links_.add_link(context_.now, link);
  return has_path;
}

void RouteScope::enable_advertising() {
  is_advertising_ = true;
  for (auto& [neighbor, peer] : peers_) start_advertising(neighbor, peer);
}

void RouteScope::start_advertising(NeighborId neighbor, Peer& peer) {
  for (const auto& [destination, entry] : entries_) {
    if (destination.kind != DestinationKind::kShortcut && can_advertise(entry->best, peer))
      peer.dirty.try_emplace(destination, false);
  }
  links_.request_transmission(neighbor);
}

void RouteScope::set_origins(DestinationKind kind, std::span<const Route> origins) {
  std::vector<Destination> changed;
  std::erase_if(origins_, [&](const Route& origin) {
    if (origin.destination.kind != kind || contains(origins, origin)) return false;
    changed.push_back(origin.destination);
    return true;
  });
  for (const Route& origin : origins) {
    if (contains(origins_, origin)) continue;
    origins_.push_back(origin);
    changed.push_back(origin.destination);
  }
  for (const Destination destination : changed) select_route(destination, add_entry(destination));
}

void RouteScope::set_penalties(std::uint32_t anchor_penalty, std::uint32_t transit_penalty) {
  const bool anchor_changed = std::exchange(anchor_penalty_, anchor_penalty) != anchor_penalty;
  const bool transit_changed = std::exchange(transit_penalty_, transit_penalty) != transit_penalty;
  if (!anchor_changed && !transit_changed) return;
  for (const auto& [destination, entry] : entries_) {
    if (!(destination == kAnchorDestination ? anchor_changed : transit_changed)) continue;
    for (auto& [neighbor, peer] : peers_) {
      if (can_advertise(entry->best, peer)) mark_dirty(neighbor, peer, destination, true, true);
    }
  }
}

std::size_t RouteScope::get_route_size(const Route& route) {
  return sizeof(Entry) + sizeof(route) + std::span(route.path).size_bytes() + route.detail.size();
}

void RouteScope::request_refreshes() {
  has_refused_routes_ = false;
  for (auto& [neighbor, peer] : peers_) {
    if (count_destinations() < peer.refresh_threshold) {
      peer.refresh_threshold = 0;
      peer.is_refresh_due = true;
      links_.request_batched_transmission(neighbor);
    }
    has_refused_routes_ |= peer.refresh_threshold != 0;
  }
}

void RouteScope::apply_update(NeighborId neighbor, ScopeUpdate update) {
  const auto peer = peers_.find(neighbor);
  if (peer == peers_.end()) return;
  is_synchronized_ |= update.is_complete;
  peer->second.is_synchronized |= update.is_complete;
  for (const std::uint32_t origination : update.ended_originations) {
    if (!ended_originations_.contains(origination))
      end_origination(origination, find_candidate(origination), neighbor);
  }
  if (update.requests_refresh) {
    for (const auto& [destination, entry] : entries_) {
      if (can_advertise(entry->best, peer->second)) mark_dirty(neighbor, peer->second, destination, true);
    }
  }
  peer->second.expects_drains |= update.unused_children.has_value();
  for (const Route& route : update.exports) {
    if (route.is_withdrawn) acknowledge_withdrawal(peer->second, route.destination.id);
  }
  std::ranges::move(update.exports, back_inserter(update.routes));
  std::ranges::move(update.shortcuts, back_inserter(update.routes));
  for (Route& route : update.routes) {
    const Destination destination = route.destination;
    const bool is_usable = !route.is_withdrawn && !contains(route.path, context_.self);
    if (!entries_.contains(destination) && !is_usable) continue;
    if (destination.kind == DestinationKind::kShortcut) {
      if (entries_.size() - count_destinations() >= kMaxShortcuts && destination != kLegacyDestination &&
          !entries_.contains(destination))
        continue;
    } else if (const auto limit = get_destination_limit(route);
               entries_.size() >= limit && count_destinations() >= limit && !entries_.contains(destination)) {
      peer->second.refresh_threshold =
          std::max<std::uint16_t>(peer->second.refresh_threshold, limit - kRefreshMargin);
      has_refused_routes_ = true;
      continue;
    }
    Entry& entry = add_entry(destination);
    if (const auto previous = std::ranges::find(entry.candidates, neighbor, &Route::next_hop);
        previous != entry.candidates.end()) {
      peer->second.route_size -= get_route_size(*previous);
      entry.candidates.erase(previous);
    }
    if (is_usable) {
      if (destination.kind == DestinationKind::kNetwork &&
          advertised_networks_.size() < kMaxDestinationsPerScope)
        advertised_networks_.insert(destination.id);
      route.next_hop = neighbor;
      route.path.insert(route.path.begin(), peer->second.incarnation);
      peer->second.route_size += get_route_size(route);
      entry.candidates.push_back(std::move(route));
    }
    update_candidate(destination, entry, neighbor, is_usable ? &entry.candidates.back() : nullptr);
  }
  // The peer may have turned out to be a voter.
  if (update.is_complete && peer->second.is_deferred && !peer->second.is_complete)
    links_.request_transmission(neighbor);
  if (update.is_complete) remove_retained_routes(neighbor);
  if (update.query != 0) {
    peer->second.due_answer = update.query;
    links_.request_batched_transmission(neighbor);
  }
  if (update.answer != 0) peer->second.answered_query = update.answer;
}

bool RouteScope::confirm_route(Destination destination) {
  const Entry* entry = find_entry(destination);
  if (entry == nullptr) return true;
  bool is_confirmed = true;
  for (auto& [neighbor, peer] : peers_) {
    if (!peer.is_synchronized || peer.answered_query >= entry->query) continue;
    is_confirmed = false;
    if (peer.due_query >= entry->query) continue;
    peer.due_query = entry->query;
    links_.request_batched_transmission(neighbor);
  }
  return is_confirmed;
}

void RouteScope::set_gateway_filter(std::function<bool(const Route&)> filter) {
  gateway_filter_ = std::move(filter);
  for (const auto& [destination, entry] : entries_) {
    if (destination.kind == DestinationKind::kGateway) select_route(destination, *entry);
  }
}

void RouteScope::set_yielding(bool is_yielding) {
  if (std::exchange(is_yielding_, is_yielding) == is_yielding) return;
  for (const auto& [destination, entry] : entries_) {
    if (destination.kind == DestinationKind::kExport) select_route(destination, *entry);
  }
}

void RouteScope::admit_destination(Destination destination) {
  Entry* entry = find_entry(destination);
  if (entry != nullptr && !std::exchange(entry->is_admitted, true)) select_route(destination, *entry);
}

void RouteScope::admit_exports(const std::function<bool(const Route&)>& is_needed) {
  for (auto item = entries_.rbegin() + static_cast<std::ptrdiff_t>(entries_.size() - count_destinations());
       item != entries_.rend() && item->first.kind == DestinationKind::kExport; ++item) {
    if (item->second->is_admitted) continue;
    const bool has_needed_path = std::ranges::any_of(item->second->candidates, [&](const Route& candidate) {
      return !candidate.is_overlapping &&
             is_needed({.destination = candidate.destination,
                        .value = candidate.value,
                        .is_suspect = candidate.is_suspect || peers_.at(candidate.next_hop).is_suspect});
    });
    if (has_needed_path) admit_destination(item->first);
  }
}

std::size_t RouteScope::count_destinations() const {
  if (entries_.empty() || entries_.rbegin()->first < kLegacyDestination) return entries_.size();
  return entries_.index_of(entries_.lower_bound(kLegacyDestination));
}

RouteScope::Entry* RouteScope::find_entry(Destination destination) const {
  const auto entry = entries_.find(destination);
  return entry != entries_.end() ? entry->second.get() : nullptr;
}

RouteScope::Entry& RouteScope::add_entry(Destination destination) {
  std::unique_ptr<Entry>& entry = entries_[destination];
  if (!entry) entry = std::make_unique<Entry>();
  return *entry;
}

RouteScope::Metric RouteScope::get_metric(const Route& route) {
  return route.get_fine_cost() + (route.is_suspect ? kSuspectMetric : 0);
}

RouteScope::Metric RouteScope::get_metric(const Route& candidate, const Peer& peer) {
  const Metric cost = std::min(
      candidate.get_fine_cost() + to_fine_cost(peer.link_cost, peer.link_cost_discount), kMaxFineCost);
  return cost + (candidate.is_suspect || peer.is_suspect || cost == kMaxFineCost ? kSuspectMetric : 0);
}

// A hub has a path from each leaf, and must not compare them all for each update.
void RouteScope::update_candidate(Destination destination, Entry& entry, NeighborId neighbor,
                                  const Route* candidate) {
  if (!entry.best || entry.best->next_hop == neighbor || delayed_.contains(destination) ||
      destination.kind == DestinationKind::kShortcut ||
      (candidate != nullptr && get_metric(*candidate, peers_.at(neighbor)) < get_metric(*entry.best)))
    select_route(destination, entry);
}

void RouteScope::select_route(Destination destination, Entry& entry) {
  const Metric previous_metric = entry.best ? get_metric(*entry.best) : kInfiniteMetric;
  const NeighborId previous_hop = entry.best ? entry.best->next_hop : 0;
  if (context_.now >= entry.selection_delay_end) entry.feasible_metric = previous_metric;

  const auto origin = std::ranges::find(origins_, destination, &Route::destination);
  const Route* selected = origin == origins_.end() ? nullptr : &*origin;
  // A former origin has no stale next hop to forward to during a selection delay, so any path is better than
  // none. That of an export or a shortcut has the group's own routes.
  const bool is_export = destination.kind == DestinationKind::kExport;
  const bool is_child = destination.kind == DestinationKind::kChild;
  if (selected == nullptr && entry.best && previous_hop == 0 && destination.kind < DestinationKind::kExport &&
      !(is_child && previous_metric == 0))
    entry.feasible_metric = kInfiniteMetric;
  // A member that leaves a child raises its cost first. Otherwise the whole child is giving up the position.
  const bool is_vacated = is_child && selected == nullptr && entry.feasible_metric == 0;
  Metric selected_metric = selected != nullptr ? get_metric(*selected) : kInfiniteMetric;
  Metric delayed_metric = kInfiniteMetric;
  const Metric switch_metric = is_export ? get_switch_metric(entry) : kInfiniteMetric;
  const bool is_worsening = has_worsened(entry) || ((selected != nullptr || is_export) && previous_hop == 0 &&
                                                    selected_metric > previous_metric);
  if (is_worsening && is_explained_by_failure(entry))
    entry.failure_expiry = context_.now + FailedLinks::kLifetime;
  for (const Route& candidate : entry.candidates) {
    if (selected_metric == 0 || (needs_admission(destination) && !entry.is_admitted)) break;
    if (destination.kind == DestinationKind::kGateway && gateway_filter_ && !gateway_filter_(candidate))
      continue;
    if (context_.previous_self != 0 && contains(candidate.path, context_.previous_self)) continue;
    const bool is_current = candidate.next_hop == previous_hop;
    const Peer& peer = peers_.at(candidate.next_hop);
    const Metric metric = get_metric(candidate, peer);
    // Longest prefix match would prefer such a path to the enclosing prefix, which may avoid the suspect
    // link.
    if ((candidate.is_overlapping || (is_export && is_yielding_)) && metric >= kSuspectMetric) continue;
    if (is_current ? metric > selected_metric : metric >= std::min(selected_metric, switch_metric)) continue;
    if (!is_current && ended_originations_.contains(candidate.origination)) continue;
    if (candidate.value != entry.feasible_value && is_fixed_prefix_route(candidate) &&
        metric >= get_gateway_switch_metric(entry))
      continue;
    const bool has_new_holder =
        is_child && candidate.value != entry.feasible_value && candidate.value != entry.former_value;
    const bool is_new_peer = is_child && !entry.best && peer.preceding_query >= entry.query;
    if (!is_current && !has_new_holder &&
        (is_vacated || (!is_new_peer && candidate.path.size() > 1 && needs_delay(entry, candidate)))) {
      delayed_metric = std::min(delayed_metric, metric);
    } else {
      selected = &candidate;
      selected_metric = metric;
    }
  }

  if (selected_metric > previous_metric) {
    // A route that only costs more still works. The alternatives often share the link whose cost has risen,
    // and switching among their stale paths would leave some nodes without any.
    const bool still_works = selected_metric < entry.feasible_metric + to_fine_cost(kStallPenalty / 2, 0) &&
                             context_.now >= entry.failure_expiry;
    const Duration selection_delay = selected == nullptr ? record_loss(entry)
                                     : still_works       ? kMaxSelectionDelay / 2
                                                         : kSelectionDelay;
    entry.selection_delay_end = context_.now + selection_delay;
    entry.query = ++last_query_;
  }
  if (delayed_metric < selected_metric || selected == nullptr)
    delayed_[destination] = entry.selection_delay_end;
  if (selected != nullptr) {
    entry.feasible_metric = std::min(entry.feasible_metric, selected_metric);
    entry.lowest_metric = std::min(
        selected->value == entry.feasible_value ? entry.lowest_metric : kInfiniteMetric, selected_metric);
    // The paths to a position's former holder are still being withdrawn.
    if (const auto value = std::exchange(entry.feasible_value, selected->value);
        is_child && value != 0 && value != selected->value)
      entry.former_value = value;
  }
  if (selected != nullptr || entry.best) replace_best(destination, entry, selected, selected_metric);
}

// An export is short-lived, and every change of its next hop is flooded on and written to the kernel.
RouteScope::Metric RouteScope::get_switch_metric(const Entry& entry) const {
  if (!entry.best) return kInfiniteMetric;
  const auto current = std::ranges::find(entry.candidates, entry.best->next_hop, &Route::next_hop);
  if (current == entry.candidates.end()) return kInfiniteMetric;
  const Metric metric = get_metric(*current, peers_.at(current->next_hop));
  return metric >= kSuspectMetric ? kSuspectMetric : metric / 2;
}

// Another gateway resets the connections. Measured costs vary, and both links of a restarted relay have
// kBaseCost at first.
RouteScope::Metric RouteScope::get_gateway_switch_metric(const Entry& entry) const {
  if (!entry.best) return kInfiniteMetric;
  const auto current = std::ranges::find(entry.candidates, entry.best->next_hop, &Route::next_hop);
  const bool is_tolerated = current != entry.candidates.end() && current->value == entry.best->value &&
                            (!gateway_filter_ || gateway_filter_(*current)) &&
                            get_metric(*current, peers_.at(current->next_hop)) <=
                                entry.lowest_metric + to_fine_cost(2 * link_detail::kBaseCost, 0);
  return is_tolerated ? entry.lowest_metric : kInfiniteMetric;
}

bool RouteScope::has_worsened(const Entry& entry) const {
  if (!entry.best || entry.best->next_hop == 0) return false;
  const auto current = std::ranges::find(entry.candidates, entry.best->next_hop, &Route::next_hop);
  return current == entry.candidates.end() ||
         get_metric(*current, peers_.at(current->next_hop)) > get_metric(*entry.best);
}

bool RouteScope::is_explained_by_failure(const Entry& entry) const {
  // An origin raises its cost when a failure has split its group, which ends its origination.
  if (entry.best->next_hop == 0 || ended_originations_.contains(entry.best->origination)) return true;
  Path path = entry.best->path;
  path.insert(path.begin(), context_.self);
  return failed_links_.is_affected(context_.now, path);
}

bool RouteScope::needs_delay(const Entry& entry, const Route& candidate) const {
  if (failed_links_.is_affected(context_.now, candidate.path) &&
      (context_.now < entry.selection_delay_end || has_worsened(entry)))
    return true;
  // On a slow or shared link, a wrong guess costs more than a right one gains.
  return get_metric(candidate) >= entry.feasible_metric &&
         (candidate.is_suspect || context_.now >= entry.failure_expiry ||
          !failed_links_.is_cause_known(context_.now) || !links_.is_fast_point_to_point(candidate.next_hop));
}

Duration RouteScope::record_loss(const Entry& entry) {
  const Destination destination = entry.best->destination;
  // A link that has just failed, or an origin that has ended, is no sign that stale paths keep returning.
  const bool is_cause_known = context_.now < entry.failure_expiry ||
                              ended_originations_.contains(entry.best->origination) ||
                              entry.best->next_hop == 0;
  std::erase_if(losses_, [&](const Loss& loss) {
    return loss.expiry <= context_.now || (is_cause_known && loss.destination == destination);
  });
  auto loss = std::ranges::find(losses_, destination, &Loss::destination);
  if (loss == losses_.end()) {
    if (losses_.size() == kMaxDestinationsPerScope) return kSelectionDelay;
    loss = losses_.insert(loss, {destination});
  }
  loss->expiry = context_.now + kRouteLossLifetime;
  // One failure often takes a route and then its first alternative.
  if (++loss->count > 2) loss->selection_delay.increase();
  // A node with one peer advertises none of that peer's paths, so it cannot keep a stale one alive.
  return peers_.size() == 1 ? kSelectionDelay : loss->selection_delay.get_interval();
}

const Route* RouteScope::find_candidate(std::uint32_t origination) const {
  for (const auto& [destination, entry] : entries_) {
    const auto candidate = std::ranges::find(entry->candidates, origination, &Route::origination);
    if (candidate != entry->candidates.end()) return &*candidate;
  }
  return nullptr;
}

void RouteScope::end_origination(std::uint32_t origination, const Route* route, NeighborId source) {
  if (origination == 0 || ended_originations_.contains(origination)) return;
  if (origination_history_.size() == kMaxRememberedOriginations) {
    ended_originations_.erase(origination_history_.front());
    origination_history_.erase(origination_history_.begin());
  }
  origination_history_.push_back(origination);
  ended_originations_.insert(origination);
  if (route == nullptr) return;
  const Route* best = find_route(route->destination);
  const bool is_selected = best != nullptr && best->origination == origination;
  for (auto& [neighbor, peer] : peers_) {
    // Only a leaf filters exports, and it has no path besides the selected one.
    const bool may_have_path =
        route->destination > kLegacyDestination
            ? needs_route(peer, *route)
            : peer.export_filter == ExportFilter::kAll || (is_selected && needs_route(peer, *route));
    if (!may_have_path || neighbor == source) continue;
    std::vector<std::uint32_t>& unsent = peer.ended_originations;
    if (unsent.size() == kMaxUnsentOriginations) unsent.erase(unsent.begin());
    unsent.push_back(origination);
  }
}

void RouteScope::replace_best(Destination destination, Entry& entry, const Route* best, Metric metric) {
  const bool is_suspect = metric >= kSuspectMetric;
  const Metric fine_cost = metric % kSuspectMetric;
  const auto [cost, cost_discount] = split_fine_cost(fine_cost);
  const bool has_same_hop = best != nullptr && entry.best && best->next_hop == entry.best->next_hop &&
                            best->value == entry.best->value && is_suspect == entry.best->is_suspect;
  // Among equal paths, each node may select one that is not meant for its gateway.
  std::uint64_t gateway_mask = best != nullptr ? best->gateway_mask : 0;
  if (destination.kind == DestinationKind::kShortcut) {
    for (const Route& candidate : entry.candidates) gateway_mask |= candidate.gateway_mask;
  }
  const bool has_same_path = has_same_hop && gateway_mask == entry.best->gateway_mask &&
                             best->path == entry.best->path && best->detail == entry.best->detail &&
                             best->is_overlapping == entry.best->is_overlapping &&
                             (best->next_hop == 0 || best->origination == entry.best->origination);
  if (has_same_path && fine_cost == entry.best->get_fine_cost()) return;
  std::optional<Route> replacement;
  if (best != nullptr) {
    replacement = *best;
    replacement->cost = cost;
    replacement->cost_discount = cost_discount;
    replacement->is_suspect = is_suspect;
    replacement->gateway_mask = gateway_mask;
  }
  const bool is_gateway = destination.kind == DestinationKind::kGateway;
  const bool changes_shortcut = (is_gateway || destination.kind == DestinationKind::kShortcut) &&
                                (!has_same_hop || best->detail != entry.best->detail ||
                                 replacement->is_short() != entry.best->is_short());
  shortcut_version_ += changes_shortcut ? 1 : 0;
  has_outdated_gateway_masks_ |= changes_shortcut && is_gateway;
  if (!has_same_path || changes_shortcut || !is_minor_change(entry.advertised_cost, fine_cost)) {
    entry.advertised_cost = static_cast<std::uint32_t>(std::min<Metric>(fine_cost, UINT32_MAX));
    const bool can_defer = is_deferrable(destination, entry, best, metric);
    for (auto& [neighbor, peer] : peers_) {
      const bool was_advertised = can_advertise(entry.best, peer);
      const bool is_advertised = can_advertise(replacement, peer);
      if (is_advertised && is_background_export(neighbor, peer, destination)) {
        add_background_route(neighbor, peer, destination);
      } else if (was_advertised || is_advertised) {
        mark_dirty(neighbor, peer, destination, was_advertised, can_defer);
      }
    }
  }
  const bool has_same_forwarding = has_same_hop &&
                                   (cost >= kFallbackCost) == (entry.best->cost >= kFallbackCost) &&
                                   (best->path.size() == 1) == (entry.best->path.size() == 1);
  if (destination.kind <= DestinationKind::kGateway && !has_same_forwarding) ++forwarding_version_;
  if ((destination.kind <= DestinationKind::kGateway || destination.kind == DestinationKind::kExport) &&
      !has_same_forwarding) {
    if (entry.best) changes_.emplace_back(destination, entry.best->value);
    if (best != nullptr && (!entry.best || entry.best->value != best->value))
      changes_.emplace_back(destination, best->value);
  }
  const bool is_origin = best != nullptr && best->next_hop == 0 && is_locator_prefix(destination);
  std::uint32_t origination = entry.best && entry.best->next_hop == 0 ? entry.best->origination : 0;
  // After an increase, the stale paths would be cheaper than any current one.
  if (origination != 0 && (!is_origin || cost > entry.best->cost))
    end_origination(std::exchange(origination, 0), &*entry.best);
  if (is_origin && origination == 0) origination = static_cast<std::uint32_t>(context_.random.draw_id());
  if (best != nullptr) {
    entry.best = std::move(replacement);
    if (is_origin) entry.best->origination = origination;
  } else {
    entry.is_released = ended_originations_.contains(entry.best->origination);
    entry.best.reset();
  }
  if (destination.kind == DestinationKind::kVoter) select_coordinator();
  ++version_;
  context_.request_pass();
}

// The kernel forwards by a withdrawn export for a moment longer. See PermitTable::kDrainTime.
void RouteScope::acknowledge_withdrawal(Peer& peer, std::uint64_t id) {
  if (!peer.expects_drains || peer.drained_exports.size() == kMaxDestinationsPerScope) return;
  peer.drained_exports.push_back(id);
  drain_end_ = std::min(drain_end_, context_.now + kSelectionDelay);
}

void RouteScope::select_coordinator() {
  const auto voters = list_routes(DestinationKind::kVoter);
  const auto highest = std::ranges::max_element(voters, {}, &Route::value);
  highest_voter_ = highest != voters.end() ? *highest : nullptr;
  const auto state = VoterState::from_value(highest_voter_ != nullptr ? highest_voter_->value : 0);
  coordinator_ = state.coordinator_term != 0 ? highest_voter_ : nullptr;
  has_quorum_ = state.has_quorum;
}

bool RouteScope::has_sent_route(NeighborId neighbor, const Route& route) const {
  const Peer& peer = peers_.at(neighbor);
  const auto pending = peer.dirty.find(route.destination);
  return can_advertise(route, peer) && (pending == peer.dirty.end() || pending->second);
}

bool RouteScope::forwards_group_here(NeighborId neighbor, const Peer& peer) const {
  return peer.export_filter == ExportFilter::kNone &&
         !has_candidate({DestinationKind::kVoter, peer.incarnation}, neighbor);
}

bool RouteScope::awaits_coordinator(NeighborId neighbor, const Peer& peer) const {
  return context_.has_join_backlog && !peer.is_complete && coordinator_ == nullptr &&
         highest_voter_ != nullptr && peer.dirty.size() <= kMaxDestinationsPerScope &&
         forwards_group_here(neighbor, peer);
}

bool RouteScope::is_deferrable(Destination destination, const Entry& entry, const Route* best,
                               Metric metric) const {
  if (destination.kind == DestinationKind::kChild)
    return coordinator_ != nullptr || context_.has_join_backlog;
  // A stub originates its own network, and has no other path to compare with.
  if (destination.kind == DestinationKind::kNetwork && context_.has_join_backlog)
    return best != nullptr && (entry.best || best->next_hop == 0);
  if (destination.kind == DestinationKind::kNetwork)
    return best != nullptr && entry.best && best->value == entry.best->value &&
           !entry.best->is_last_resort() && metric < to_fine_cost(kFallbackCost, 0);
  if (coordinator_ == nullptr) return false;
  if (destination.kind != DestinationKind::kVoter) return destination == kAnchorDestination;
  // A stub keeps the previous committee together with the routes to its voters.
  return best != nullptr && metric < to_fine_cost(kFallbackCost, 0) &&
         (!entry.best || (!entry.best->is_last_resort() &&
                          (coordinator_ != &*entry.best || VoterState::from_value(best->value).has_quorum)));
}

bool RouteScope::is_background_export(NeighborId neighbor, const Peer& peer, Destination destination) const {
  return destination.kind == DestinationKind::kExport && is_advertising_ &&
         (peer.dirty.size() >= kMaxForegroundRoutes || !peer.background.empty()) &&
         links_.has_low_rate(neighbor);
}

void RouteScope::add_background_route(NeighborId neighbor, Peer& peer, Destination destination) {
  if (peer.background.empty()) links_.request_batched_transmission(neighbor);
  peer.background.insert(destination);
}

void RouteScope::mark_dirty(NeighborId neighbor, Peer& peer, Destination destination, bool was_advertised,
                            bool is_deferrable) {
  if (!is_advertising_) return;
  if (destination.kind == DestinationKind::kShortcut) {
    add_background_route(neighbor, peer, destination);
    return;
  }
  peer.background.erase(destination);
  if (peer.dirty.empty() || peer.is_deferred) {
    peer.is_deferred = is_deferrable && is_stub(neighbor, peer);
    if (!peer.is_deferred) links_.request_batched_transmission(neighbor);
    if (peer.is_deferred && peer.dirty.empty()) defer_transmission(context_, links_, neighbor);
  }
  peer.dirty.try_emplace(destination, was_advertised);
}

// Removed destinations go first in a large set. New ones could otherwise pass their withdrawals indefinitely.
Destination RouteScope::take_dirty_destination(Peer& peer) const {
  auto next = std::prev(peer.dirty.end());
  if (peer.dirty.size() > kMaxDestinationsPerScope) {
    while (next != peer.dirty.begin() && entries_.contains(next->first)) --next;
  }
  const Destination destination = next->first;
  peer.dirty.erase(next);
  return destination;
}

// Destinations can come and go faster than a slow link sends them.
void RouteScope::remove_entry(Destination destination) {
  entries_.erase(destination);
  for (auto& [neighbor, peer] : peers_) {
    if (peer.dirty.size() <= kMaxDestinationsPerScope) continue;
    const auto pending = peer.dirty.find(destination);
    if (pending != peer.dirty.end() && !pending->second) peer.dirty.erase(pending);
  }
}

Route RouteScope::make_advertisement(Destination destination, const Peer& peer) const {
  const Route* best = find_route(destination);
  if (best == nullptr || !can_advertise(*best, peer))
    return {.destination = destination, .is_withdrawn = true};
  Route route = *best;
  route.gateway_mask &= peer.gateway_mask;
  route.cost = add_costs(route.cost, destination == kAnchorDestination ? anchor_penalty_ : transit_penalty_);
  return route;
}

bool RouteScope::collect_updates(NeighborId neighbor, std::vector<ScopeUpdate>& updates, std::size_t& size,
                                 bool may_delay_children) {
  const auto found = peers_.find(neighbor);
  if (!is_advertising_ || found == peers_.end() || found->second.handle == kRetainedHandle) return true;
  Peer& peer = found->second;
  if (awaits_coordinator(neighbor, peer)) {
    peer.is_deferred = true;
    return true;
  }
  peer.awaits_children = may_delay_children && (peer.awaits_children || !peer.is_complete) &&
                         context_.has_join_backlog && forwards_group_here(neighbor, peer) &&
                         peer.dirty.size() <= kMaxDestinationsPerScope;
  // The children sort first, and are sent last.
  const auto is_flushed = [&] {
    return peer.dirty.empty() ||
           (peer.awaits_children && peer.dirty.rbegin()->first.kind == DestinationKind::kChild);
  };
  const bool has_drained_exports = !peer.drained_exports.empty() && drain_end_ == kNever;
  if (is_flushed() && peer.is_complete && peer.sent_query == peer.due_query && peer.due_answer == 0 &&
      !peer.is_refresh_due && !has_drained_exports)
    return true;
  for (auto& ended = peer.ended_originations; ended.size() > kMaxEndedOriginations;
       ended.resize(ended.size() - kMaxEndedOriginations))
    updates.push_back(
        {.handle = peer.handle, .ended_originations = {ended.end() - kMaxEndedOriginations, ended.end()}});
  ScopeUpdate update{.handle = peer.handle,
                     .ended_originations = std::exchange(peer.ended_originations, {}),
                     .requests_refresh = std::exchange(peer.is_refresh_due, false)};
  if (has_drained_exports) update.drained_exports = std::exchange(peer.drained_exports, {});
  size += update.drained_exports.size() * sizeof(std::uint64_t);
  size += update.ended_originations.size() * sizeof(std::uint32_t);
  update.routes.reserve(std::min(peer.dirty.size(), kRouteBatchSize / kRouteOverhead));
  while (!is_flushed() && size < kRouteBatchSize) {
    const Destination destination = take_dirty_destination(peer);
    auto& routes = destination.kind == DestinationKind::kExport ? update.exports : update.routes;
    size += estimate_wire_size(routes.emplace_back(make_advertisement(destination, peer)));
  }
  if (is_flushed()) {
    if (peer.dirty.empty()) peer.dirty.shrink_to_fit();
    peer.is_deferred = !peer.dirty.empty();
    update.is_complete = !std::exchange(peer.is_complete, true);
    if (std::exchange(peer.sent_query, peer.due_query) != peer.due_query) update.query = peer.due_query;
    update.answer = std::exchange(peer.due_answer, 0);
  }
  if (is_flushed() || !update.routes.empty() || !update.exports.empty() || !update.ended_originations.empty())
    updates.push_back(std::move(update));
  return is_flushed();
}

bool RouteScope::collect_background_routes(NeighborId neighbor, std::vector<ScopeUpdate>& updates) {
  const auto found = peers_.find(neighbor);
  if (found == peers_.end() || found->second.background.empty() || !has_exchange(neighbor)) return false;
  Peer& peer = found->second;
  auto update = std::ranges::find(updates.rbegin(), updates.rend(), peer.handle, &ScopeUpdate::handle);
  ScopeUpdate& target = update != updates.rend() ? *update : updates.emplace_back(ScopeUpdate{peer.handle});
  if (target.ended_originations.size() + peer.ended_originations.size() <= kMaxEndedOriginations)
    std::ranges::copy(std::exchange(peer.ended_originations, {}), back_inserter(target.ended_originations));
  auto next = peer.background.begin();
  for (std::size_t size = 0; next != peer.background.end() && size < kRouteBatchSize; ++next) {
    auto& routes = next->kind == DestinationKind::kExport ? target.exports : target.shortcuts;
    size += estimate_wire_size(routes.emplace_back(make_advertisement(*next, peer)));
  }
  peer.background.erase(peer.background.begin(), next);
  return true;
}

void RouteScope::update_gateway_masks() {
  std::vector<const Route*> gateways = list_routes(DestinationKind::kGateway);
  // The origin of a RebootNotice may be no gateway.
  std::erase_if(gateways, [](const Route* route) { return route->destination.id == route->value; });
  has_gateway_ = !gateways.empty();
  NeighborMap<std::uint64_t> masks;
  for (const Route* route : gateways) {
    if (route->is_short()) masks[route->next_hop] |= std::uint64_t{1} << route->value % 64;
  }
  for (auto& [neighbor, peer] : peers_) {
    const auto mask = peer.export_filter == ExportFilter::kAll ? masks.find(neighbor) : masks.end();
    const std::uint64_t previous_mask =
        std::exchange(peer.gateway_mask, mask != masks.end() ? mask->second : 0);
    if (previous_mask == peer.gateway_mask) continue;
    for (const Route* route : list_routes(DestinationKind::kShortcut)) {
      if ((route->gateway_mask & (previous_mask ^ peer.gateway_mask)) != 0)
        mark_dirty(neighbor, peer, route->destination, false);
    }
  }
}

void RouteScope::poll() {
  std::vector<Destination> expired;
  for (const auto& [destination, selection_delay_end] : delayed_) {
    if (context_.has_reached(selection_delay_end)) expired.push_back(destination);
  }
  for (const Destination destination : expired) {
    Entry& entry = add_entry(destination);
    delayed_[destination] = entry.selection_delay_end;
    select_route(destination, entry);
    if (!context_.has_reached(delayed_[destination])) continue;
    delayed_.erase(destination);
    if (!entry.best && entry.candidates.empty()) remove_entry(destination);
  }
  if (context_.has_reached(drain_end_)) {
    drain_end_ = kNever;
    for (const auto& [neighbor, peer] : peers_) {
      if (!peer.drained_exports.empty()) links_.request_batched_transmission(neighbor);
    }
  }
  if (has_refused_routes_) request_refreshes();
  if (std::exchange(has_outdated_gateway_masks_, false)) update_gateway_masks();
}

const Route* RouteScope::find_route(Destination destination) const {
  const Entry* entry = find_entry(destination);
  return entry != nullptr && entry->best ? &*entry->best : nullptr;
}

std::vector<const Route*> RouteScope::list_routes(DestinationKind kind) const {
  std::vector<const Route*> routes;
  routes.reserve(kMaxVoters + 1);
  for (auto entry = entries_.lower_bound({kind}); entry != entries_.end() && entry->first.kind == kind;
       ++entry) {
    if (entry->second->best) routes.push_back(&*entry->second->best);
  }
  return routes;
}

std::vector<std::uint64_t> RouteScope::list_delayed_ids(DestinationKind kind) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [destination, selection_delay_end] : delayed_) {
    const Entry* entry = destination.kind == kind ? find_entry(destination) : nullptr;
    if (entry != nullptr && !entry->best && !entry->candidates.empty()) ids.push_back(destination.id);
  }
  return ids;
}

bool RouteScope::is_released(Destination destination) const {
  const Entry* entry = find_entry(destination);
  return entry != nullptr && !entry->best && entry->is_released;
}

bool RouteScope::has_export_overflow() const {
  return count_destinations() + kRefreshMargin >= kOptionalDestinationLimit &&
         !list_routes(DestinationKind::kExport).empty();
}

std::span<const Route> RouteScope::get_candidates(Destination destination) const {
  const Entry* entry = find_entry(destination);
  return entry == nullptr ? std::span<const Route>() : entry->candidates;
}

}  // namespace vento
