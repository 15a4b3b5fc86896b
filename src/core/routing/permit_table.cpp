#include "routing/permit_table.hpp"

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "routing/subtree.hpp"

namespace vento {
namespace {

/// The difference between the ranks of two hops of a new route.
constexpr Rank kOfferStep = 256;
/// The same on a detour, which should fit between two such hops without a request to the origin.
constexpr Rank kDetourStep = 8;
/// An origin goes this far below a requested rank, so that the next detours fit too.
constexpr Rank kOriginMargin = 64 * kOfferStep;
/// Of a route through a neighbor that gives no permits.
constexpr Rank kLegacyRank = -kRankLimit;
/// On a cycle of selected routes, each request causes a lower one.
constexpr std::uint8_t kMaxUnansweredRequests = 4;
constexpr std::size_t kMaxRecordsPerList = 256;

std::vector<PrefixRank> take_records(boost::container::flat_map<Ipv6Prefix, Rank>& queue) {
  std::vector<PrefixRank> items;
  const auto end = queue.nth(std::min(queue.size(), kMaxRecordsPerList));
  for (auto item = queue.begin(); item != end; ++item) items.push_back({item->first, item->second});
  queue.erase(queue.begin(), end);
  if (queue.empty()) queue.shrink_to_fit();
  return items;
}

/// Returns the claim or user of `peer`, or null.
template <typename Records, typename Peer>
auto find_record(Records& records, const Peer& peer) -> decltype(records.data()) {
  const auto record = std::ranges::find(records, &peer, &Records::value_type::peer);
  return record != records.end() ? &*record : nullptr;
}

template <typename Record, typename Peer>
Record& add_record(std::vector<Record>& records, Peer& peer) {
  if (Record* record = find_record(records, peer)) return *record;
  ++peer.record_count;
  return records.emplace_back(Record{&peer});
}

template <typename Record, typename Peer>
void remove_record(std::vector<Record>& records, Peer& peer) {
  peer.record_count -= std::erase_if(records, [&](const Record& record) { return record.peer == &peer; });
}

}  // namespace

Rank PermitTable::Entry::get_rank(const Peer& peer) const {
  if (peer.state == PeerState::kLegacy) return kLegacyRank;
  const Claim* claim = find_record(claims, peer);
  return claim != nullptr ? claim->rank : kInfiniteRank;
}

Rank PermitTable::Entry::get_lowest_permit() const {
  return users.empty() ? kInfiniteRank : std::ranges::min_element(users, {}, &User::rank)->rank;
}

Rank PermitTable::Entry::get_bound() const {
  Rank bound = get_lowest_permit();
  for (const User& user : users) {
    if (user.bound && *user.bound != kInfiniteRank) bound = std::min(bound, *user.bound - 1);
  }
  return std::max(bound, 1 - kRankLimit);
}

std::optional<Rank> PermitTable::Entry::select_rank(Rank bound, Rank step) const {
  // A node that waits for its only route must not attract the packets that now take a working one.
  if (installed.peer == nullptr && is_pending() && !is_yielding) return std::nullopt;
  const Rank own_rank = installed.peer != nullptr ? get_rank(*installed.peer) : kLegacyRank;
  if (own_rank == kInfiniteRank || own_rank + 1 >= bound) return std::nullopt;
  if (own_rank == kLegacyRank) return bound > 0 ? 0 : std::max(bound - kOriginMargin, 1 - kRankLimit);
  return std::min({own_rank + step, std::midpoint(own_rank, bound), kRankLimit - 1});
}

// The user may still forward by its previous permit.
std::optional<Rank> PermitTable::Entry::select_rank(const User& user) const {
  return select_rank(user.rank < *user.bound ? user.rank + 1 : *user.bound, kDetourStep);
}

bool PermitTable::Entry::blocks_user() const {
  return std::ranges::any_of(users, [&](const User& user) {
    return user.bound && (user.peer == installed.peer || !select_rank(user));
  });
}

bool PermitTable::is_working(const Peer& peer) const {
  return peer.state != PeerState::kLost && !links_.is_suspect(peer.neighbor);
}

PermitTable::Peer& PermitTable::add_peer(const PeerAddress& address) {
  const auto [peer, is_new] = peers_.try_emplace(address);
  if (is_new) {
    peer->second = {.address = address, .expiry = context_.now + kLostPeerLifetime};
    next_update_ = std::min(next_update_, peer->second.expiry);
  }
  return peer->second;
}

PermitTable::Peer* PermitTable::find_peer(NeighborId neighbor) const {
  const auto peer = neighbors_.find(neighbor);
  return peer != neighbors_.end() ? peer->second : nullptr;
}

PermitTable::Target PermitTable::make_target(const KernelRoute& route) {
  if (route.interface_index == 0) return {Action::kDrop};
  return {Action::kForward, &add_peer({route.interface_index, route.gateway})};
}

void PermitTable::adopt_routes(std::span<const KernelRoute> routes) {
  has_inherited_routes_ = !routes.empty();
  needs_full_update_ = true;
  for (const KernelRoute& route : routes) entries_[route.prefix].installed = make_target(route);
}

void PermitTable::select_routes(std::span<const SelectedRoute> routes,
                                std::span<const Ipv6Prefix> bypassed_prefixes, const Ipv6Prefix& root) {
  const auto deselect_entry = [&](const Ipv6Prefix& prefix, Entry& entry, bool is_stale) {
    if (!entry.is_selected() && (is_stale || entry.drain != Drain::kStale)) return;
    changed_prefixes_.push_back(prefix);
    entry.drain = std::ranges::binary_search(bypassed_prefixes, prefix) ? Drain::kBypassed
                  : is_stale && entry.installed.peer != nullptr         ? Drain::kStale
                  : entry.selected.action == Action::kDeliver           ? Drain::kReleased
                                                                        : Drain::kWithdrawn;
    if (std::exchange(entry.selected, {}) != Target{}) entry.selection_time = context_.now;
    if (entry.installed.action == Action::kDrop) changed_routes_.push_back(prefix);
  };
  auto item = entries_.lower_bound(root);
  for (const auto& [route, is_local, scope, is_optional, is_stale, is_suspect, is_shortcut] : routes) {
    for (; item != entries_.end() && item->first <= route.prefix; ++item) {
      if (item->first == route.prefix && !is_stale) break;
      deselect_entry(item->first, item->second, item->first == route.prefix);
    }
    if (is_stale) continue;
    if (item == entries_.end() || item->first != route.prefix)
      item = entries_.try_emplace(item, route.prefix);
    Entry& entry = (item++)->second;
    entry.scope = scope;
    if (std::exchange(entry.is_shortcut, is_shortcut) != is_shortcut)
      changed_prefixes_.push_back(route.prefix);
    if (std::exchange(entry.is_suspect, is_suspect) != is_suspect && entry.is_pending())
      changed_prefixes_.push_back(route.prefix);
    const bool was_withdrawn = std::exchange(entry.is_optional, is_optional) || !entry.is_selected();
    if (const Peer* peer = entry.selected.peer;
        peer != nullptr && peer->address == PeerAddress(route.interface_index, route.gateway))
      continue;
    const Target target = is_local ? Target{Action::kDeliver} : make_target(route);
    if (std::exchange(entry.selected, target) == target) continue;
    entry.selection_time = context_.now;
    if (entry.is_copy) entry.next_request_time = {};
    entry.is_obsolete |= was_withdrawn && !is_optional;
    changed_prefixes_.push_back(route.prefix);
    if (entry.installed.action == Action::kDrop) changed_routes_.push_back(route.prefix);
  }
  for (; item != entries_.end() && root.contains(item->first); ++item)
    deselect_entry(item->first, item->second, false);
}

void PermitTable::copy_permits(const Prefix& active, const Prefix& announced) {
  const Ipv6Prefix root = announced.to_ipv6();
  // The announcement waits only for the routes that come with the prefix, so no later one may drop packets.
  const bool is_new =
      !has_longer_route(root, [&](const Entry& entry) { return entry.selection_time < context_.now; });
  for (auto item = entries_.lower_bound(root);
       item != entries_.end() && (is_new ? root.contains(item->first) : item->first == root); ++item) {
    auto& [prefix, entry] = *item;
    if (!entry.is_selected() || entry.installed.action != Action::kNone || entry.is_pending()) continue;
    Ipv6Prefix original_prefix = prefix;
    std::copy_n(active.to_ipv6().address.begin(), root.length / 8, original_prefix.address.begin());
    auto original = entries_.find(original_prefix);
    // A root stands for its whole network.
    if (original == entries_.end() && prefix == root)
      original = entries_.find(Prefix{active.network_id}.to_ipv6());
    if (original == entries_.end() || original->second.installed != entry.selected) continue;
    if (entry.selected.action != Action::kDeliver) install_target(prefix, entry, {Action::kDrop});
    entry.has_offered = prefix != root;
    entry.is_copy = true;
    if (!original->second.is_exempt) entry.next_request_time = context_.now + kOfferLifetime;
    for (const User& user : original->second.users) {
      // The rank of an unanswered renewal can be near kRankLimit, which leaves no ranks for further users.
      if (user.is_retained || user.rank > kRankLimit / 2 || find_record(entry.users, *user.peer) != nullptr)
        continue;
      user.peer->permits[prefix] = add_record(entry.users, *user.peer).rank = user.rank;
      request_transmission(*user.peer, false);
    }
  }
}

void PermitTable::set_hub(NeighborId neighbor) {
  // Two nodes that lose their other neighbors together must not both be exempt.
  if (const Peer* peer = find_peer(neighbor);
      peer == nullptr || neighbors_.size() > 1 ||
      (peer->may_be_exempt && context_.self < links_.get_neighbor(neighbor).incarnation))
    neighbor = 0;
  if (std::exchange(hub_, neighbor) == neighbor) return;
  hub_change_time_ = context_.now;
  needs_full_update_ = true;
}

void PermitTable::add_neighbor(NeighborId neighbor) {
  const NeighborInfo& info = links_.get_neighbor(neighbor);
  const PeerAddress address{info.interface_index, info.address};
  const bool has_history = peers_.contains(address);
  Peer& peer = add_peer(address);
  remove_neighbor(peer.neighbor);
  peer.neighbor = neighbor;
  peer.state = PeerState::kConnected;
  peer.has_history = has_history;
  if (neighbors_.size() == 1) neighbors_.begin()->second->may_be_exempt = true;
  peer.may_be_exempt = !neighbors_.empty();
  neighbors_[neighbor] = &peer;
  needs_full_update_ = true;
  // Another daemon may be running, which has to learn what its kernel is used for.
  remove_claims(peer);
  peer.mac_address = info.mac_address;
  // A reboot changes the link-local address. The new kernel honors none of the permits of the previous one.
  // If a clone has that address and still answers, it gives them again.
  for (auto& [other_address, other] : peers_) {
    if (&other == &peer || other_address.first != address.first || other.mac_address != info.mac_address ||
        (other.state != PeerState::kLost && links_.get_neighbor(other.neighbor).node_id != info.node_id))
      continue;
    remove_claims(other);
    drop_routes(other, false);
  }
}

void PermitTable::remove_claims(Peer& peer) {
  for (auto item = entries_.begin(); item != entries_.end() && peer.record_count > 0; ++item)
    remove_record(item->second.claims, peer);
}

void PermitTable::remove_neighbor(NeighborId neighbor) {
  Peer* peer = find_peer(neighbor);
  if (peer == nullptr) return;
  neighbors_.erase(neighbor);
  needs_full_update_ = true;
  *peer = {peer->address,
           peer->mac_address,
           peer->record_count,
           PeerState::kLost,
           context_.now + kLostPeerLifetime,
           0,
           peer->has_renewed};
  remove_users(*peer, [](User& user) {
    user = {.peer = user.peer, .rank = user.rank, .is_retained = true};
    return user.rank == kInfiniteRank;
  });
}

void PermitTable::remove_users(Peer& peer, bool (*is_removed)(User&)) {
  for (auto item = entries_.begin(); item != entries_.end() && peer.record_count > 0; ++item) {
    User* user = find_record(item->second.users, peer);
    if (user != nullptr && is_removed(*user)) remove_user(item->first, item->second, peer);
  }
}

void PermitTable::remove_user(const Ipv6Prefix& prefix, Entry& entry, Peer& peer) {
  remove_record(entry.users, peer);
  peer.permits.erase(prefix);
  changed_prefixes_.push_back(prefix);
}

void PermitTable::drop_routes(const Peer& peer, bool keeps_exempt) {
  for (auto& [prefix, entry] : entries_) {
    if (entry.installed.peer == &peer && !(keeps_exempt && entry.is_exempt))
      install_target(prefix, entry, {Action::kDrop});
  }
}

void PermitTable::expire_peers() {
  std::erase_if(peers_, [&](const auto& item) {
    if (item.second.state != PeerState::kLost || !has_reached(item.second.expiry)) return false;
    Peer& peer = peers_.at(item.first);
    drop_routes(peer, false);
    for (auto& [prefix, entry] : entries_) {
      if (entry.selected.peer == &peer) {
        entry.selected = {Action::kDrop};
        changed_routes_.push_back(prefix);
      }
      remove_record(entry.users, peer);
      remove_record(entry.claims, peer);
    }
    return true;
  });
}

void PermitTable::handle_batch(NeighborId neighbor, const std::optional<PermitBatch>& batch) {
  Peer* peer = find_peer(neighbor);
  if (peer == nullptr) return;
  if (!peer->has_received_batch) accept_first_batch(*peer, batch);
  if (!batch || peer->state != PeerState::kConnected) return;
  peer->received_sequence = std::max(peer->received_sequence, batch->sequence);
  for (const PrefixRank& release : decode_permit_records(batch->releases))
    accept_release(release.prefix, *peer, batch->acknowledged_sequence);
  for (const PrefixRank& request : decode_permit_records(batch->requests))
    accept_request(request, *peer, false);
  for (const PrefixRank& renewal : decode_permit_records(batch->renewals))
    accept_request(renewal, *peer, true);
  for (const PrefixRank& permit : decode_permit_records(batch->permits)) accept_permit(permit, *peer);
  if (batch->is_complete) {
    remove_users(*peer, [](User& user) { return user.is_retained; });
    needs_full_update_ |=
        !std::exchange(peer->has_renewed, true) && has_inherited_routes_ && peer->has_history;
  }
  if (peer->record_count + peer->releases.size() <= kMaxRecordsPerPeer) return;
  remove_users(*peer, [](User&) { return true; });
  links_.abort_adjacency(neighbor);
}

void PermitTable::accept_first_batch(Peer& peer, const std::optional<PermitBatch>& batch) {
  needs_full_update_ |= !batch || peer.has_history || neighbors_.size() == 1;
  if (!batch) {
    remove_users(peer, [](User&) { return true; });
    peer = {peer.address, peer.mac_address, peer.record_count, PeerState::kLegacy, {}, peer.neighbor, true};
  } else if (batch->voids_permits && peer.has_history) {
    drop_routes(peer, true);
  }
  peer.has_received_batch = true;
}

void PermitTable::accept_release(const Ipv6Prefix& prefix, Peer& peer, std::uint32_t acknowledged_sequence) {
  const auto entry = entries_.find(prefix);
  User* user = entry != entries_.end() ? find_record(entry->second.users, peer) : nullptr;
  if (user == nullptr) return;
  user->bound.reset();
  changed_prefixes_.push_back(prefix);
  // The peer uses a permit that has crossed the release, or releases it again.
  if (user->sequence <= acknowledged_sequence) remove_user(prefix, entry->second, peer);
}

void PermitTable::accept_request(const PrefixRank& request, Peer& peer, bool is_renewal) {
  Entry& entry = entries_[request.prefix];
  User& user = add_record(entry.users, peer);
  changed_prefixes_.push_back(request.prefix);
  user.bound = request.rank;
  user.is_retained = false;
  if (!is_renewal) return;
  user.rank = std::min({user.rank, request.rank - 1, kRankLimit - 1});
  if (entry.installed.action != Action::kNone) return;
  // The packets must not follow the enclosing route when that changes.
  install_target(request.prefix, entry, find_installed_target(request.prefix));
  // The previous daemon had a permit for a route that its kernel has only in the aggregate.
  entry.shares_permit = !has_inherited_routes_ || context_.now >= context_.start_time + kLostPeerLifetime;
}

void PermitTable::accept_permit(const PrefixRank& permit, Peer& peer) {
  for (RecordQueue* queue : {&peer.releases, &peer.requests, &peer.renewals}) queue->erase(permit.prefix);
  // Many permits expire in one update.
  const Instant expiry =
      context_.now + kOfferLifetime - context_.now.time_since_epoch() % (kOfferLifetime / 2);
  add_record(entries_[permit.prefix].claims, peer) = {.peer = &peer, .rank = permit.rank, .expiry = expiry};
  changed_prefixes_.push_back(permit.prefix);
}

PermitTable::Target PermitTable::find_installed_target(const Ipv6Prefix& prefix) const {
  const Prefix start = Prefix::from_ipv6(prefix).value_or(Prefix{});
  for (int level = start.level; level <= kTopLevel; ++level) {
    const auto entry = entries_.find(start.get_ancestor(level).to_ipv6());
    if (entry != entries_.end() && entry->second.installed.action != Action::kNone)
      return entry->second.installed;
  }
  return {Action::kDrop};
}

std::optional<PermitBatch> PermitTable::take_batch(NeighborId neighbor) {
  Peer* peer = find_peer(neighbor);
  if (peer == nullptr || peer->state != PeerState::kConnected) return std::nullopt;
  PermitBatch batch{.releases = encode_permit_records(take_records(peer->releases))};
  if (!batch.releases.empty()) batch.acknowledged_sequence = peer->received_sequence;
  // A request must not pass the release of the same prefix.
  if (peer->releases.empty()) {
    batch.requests = encode_permit_records(take_records(peer->requests));
    batch.renewals = encode_permit_records(take_records(peer->renewals));
  }
  // A permit must not pass the renewal of a route that would return its packets.
  const auto permits = peer->renewals.empty() ? take_records(peer->permits) : std::vector<PrefixRank>();
  batch.permits = encode_permit_records(permits);
  if (!permits.empty()) batch.sequence = ++peer->sent_sequence;
  for (const PrefixRank& permit : permits)
    find_record(entries_.at(permit.prefix).users, *peer)->sequence = batch.sequence;
  if (!needs_full_update_ && peer->renewals.empty() && (!peer->has_history || peer->has_received_batch))
    batch.is_complete = !std::exchange(peer->has_sent_completion, true);
  const bool is_first = !std::exchange(peer->has_sent_batch, true);
  batch.voids_permits = is_first && !peer->has_history && !has_inherited_routes_;
  const bool has_records =
      !batch.releases.empty() || !batch.requests.empty() || !batch.renewals.empty() || !permits.empty();
  return is_first || has_records || batch.is_complete ? std::optional(std::move(batch)) : std::nullopt;
}

bool PermitTable::must_delay(const ConfirmedRoutes& routes) {
  for (auto wait = awaited_routes_.lower_bound(routes.prefix);
       wait != awaited_routes_.end() && routes.prefix.contains(wait->first); ++wait) {
    if ((wait->first == routes.prefix || wait->second <= routes.selection_time) &&
        !(routes.is_new && context_.has_reached(wait->second + kMaxPermitDelay)))
      return true;
  }
  return lacks_permit(routes.prefix);
}

bool PermitTable::lacks_permit(const Ipv6Prefix& prefix) {
  const auto item = entries_.find(prefix);
  if (item == entries_.end()) return false;
  const Entry& entry = item->second;
  const Peer* peer = entry.selected.peer;
  return peer != nullptr && entry.installed.peer == nullptr && !entry.is_optional && !entry.is_shortcut &&
         entry.is_pending() && peer->state == PeerState::kConnected && !links_.is_suspect(peer->neighbor) &&
         !context_.has_reached(entry.pending_since + kMoveTimeout);
}

bool PermitTable::delays_confirmation(NeighborId neighbor, const ConfirmedRoutes& routes) {
  if (!must_delay(routes)) return false;
  if (const std::pair item(neighbor, routes); !contains(delayed_confirmations_, item))
    delayed_confirmations_.push_back(item);
  return true;
}

bool PermitTable::delays_routes(NeighborId neighbor) {
  if (!has_legacy_peer_ || !is_legacy(neighbor)) return false;
  if (!switching_routes_.empty() &&
      !context_.has_reached(
          delayed_peers_.try_emplace(neighbor, context_.now + kSelectionDelay).first->second))
    return true;
  delayed_peers_.erase(neighbor);
  return false;
}

bool PermitTable::has_outdated_route() const {
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    return entry.is_selected()
               ? entry.installed.action != Action::kNone && awaited_routes_.contains(item.first)
               : entry.drain != Drain::kBypassed && entry.installed.action == Action::kDrop;
  });
}

bool PermitTable::delays_retirement() { return is_retirement_delayed_ = has_outdated_route(); }

bool PermitTable::has_reached(Instant deadline) {
  if (deadline > context_.now) next_update_ = std::min(next_update_, deadline);
  return deadline <= context_.now;
}

std::vector<Ipv6Prefix> PermitTable::poll() {
  if (next_entry_deadline_ <= context_.now) collect_due_entries();
  if (needs_full_update_ || next_update_ <= context_.now ||
      (!changed_prefixes_.empty() && has_exempt_routes())) {
    update_all_entries();
  } else if (!changed_prefixes_.empty()) {
    update_changed_entries();
  }
  context_.has_reached(std::min(next_update_, next_entry_deadline_));
  std::erase_if(delayed_confirmations_, [&](const auto& item) {
    if (!neighbors_.contains(item.first)) return true;
    if (must_delay(item.second)) return false;
    links_.request_transmission(item.first);
    return true;
  });
  for (auto item = delayed_peers_.begin(); item != delayed_peers_.end();) {
    const bool is_connected = neighbors_.contains(item->first);
    if (is_connected && (switching_routes_.empty() || context_.has_reached(item->second)))
      links_.request_transmission(item->first);
    item = is_connected && !switching_routes_.empty() ? std::next(item) : delayed_peers_.erase(item);
  }
  if (is_retirement_delayed_ && !delays_retirement()) context_.request_pass();
  return list_roots(std::exchange(changed_routes_, {}), entries_.size());
}

void PermitTable::collect_due_entries() {
  next_entry_deadline_ = kNever;
  for (const auto& [prefix, entry] : entries_) {
    if (entry.deadline <= context_.now) {
      changed_prefixes_.push_back(prefix);
    } else {
      next_entry_deadline_ = std::min(next_entry_deadline_, entry.deadline);
    }
  }
}

bool PermitTable::has_exempt_routes() {
  return hub_ == 0 && context_.now < hub_change_time_ + kMaxPermitDelay &&
         std::ranges::any_of(entries_, [](const auto& item) { return item.second.is_exempt; }) &&
         !has_reached(hub_change_time_ + kMaxPermitDelay);
}

void PermitTable::update_all_entries() {
  next_update_ = next_entry_deadline_ = kNever;
  expire_peers();
  has_legacy_peer_ = false;
  offer_peers_.clear();
  std::vector<Peer*> new_peers;
  for (const auto& [neighbor, peer] : neighbors_) {
    has_legacy_peer_ |= peer->state == PeerState::kLegacy;
    // Until its first batch, the routes that lead to a former neighbor may be void.
    if (peer->state != PeerState::kConnected || (peer->has_history && !peer->has_received_batch)) continue;
    if (!is_interested_(neighbor, 0)) continue;
    offer_peers_.push_back(peer);
    if (!std::exchange(peer->has_offers, true)) new_peers.push_back(peer);
  }
  const bool has_exempt = has_exempt_routes();
  update_entries({}, {}, new_peers, has_exempt);
  if (has_exempt && !has_exempt_routes()) update_entries({}, {}, new_peers, false);
  changed_prefixes_.clear();
  needs_full_update_ = false;
}

void PermitTable::update_changed_entries() {
  std::ranges::sort(changed_prefixes_);
  // The latest subtree that was updated as a whole, and the latest changed prefix.
  std::optional<Ipv6Prefix> root, previous;
  for (const Ipv6Prefix& changed : std::exchange(changed_prefixes_, {})) {
    if (changed == previous || (root && root->contains(changed))) continue;
    std::vector<Ipv6Prefix> prefixes = list_enclosing_prefixes(changed);
    prefixes.push_back(changed);
    Enclosure enclosure;
    for (const Ipv6Prefix& prefix : prefixes) {
      const auto item = entries_.find(prefix);
      if (item == entries_.end()) continue;
      const Entry& entry = item->second;
      // An entry that waits depends on the longer ones.
      const bool is_due = prefix == changed || ((entry.is_pending() || entry.waiting_since != kNever) &&
                                                !(previous && prefix.contains(*previous)));
      if (is_due &&
          (!has_longer_entry(item) || update_entry(item, enclosure, {}, false) || entry.is_unused())) {
        update_entries(root.emplace(prefix), enclosure, {}, false);
        break;
      }
      enclosure = enclosure.add_entry(item->first, entry);
    }
    previous = changed;
  }
}

void PermitTable::update_entries(const Ipv6Prefix& root, const Enclosure& outer,
                                 std::span<Peer* const> new_peers, bool has_exempt) {
  boost::container::small_vector<Enclosure, kTopLevel + 2> enclosures{outer};
  for (auto item = entries_.lower_bound(root); item != entries_.end() && root.contains(item->first);) {
    const auto& [prefix, entry] = *item;
    while (enclosures.size() > 1 && !enclosures.back().prefix->contains(prefix)) enclosures.pop_back();
    update_entry(item, enclosures.back(), new_peers, has_exempt);
    if (entry.outcome.target.action != Action::kNone)
      enclosures.push_back(enclosures.back().add_entry(prefix, entry));
    item = entry.is_unused() ? entries_.erase(item) : std::next(item);
  }
}

bool PermitTable::has_longer_entry(Entries::iterator item) const {
  return item->first.length < 128 && std::next(item) != entries_.end() &&
         item->first.contains(std::next(item)->first);
}

bool PermitTable::update_entry(Entries::iterator item, const Enclosure& enclosure,
                               std::span<Peer* const> new_peers, bool has_exempt) {
  auto& [prefix, entry] = *item;
  if (!kLocatorSpace.contains(prefix)) {
    install_target(prefix, entry, entry.selected);
    return false;
  }
  awaited_routes_.erase(prefix);
  switching_routes_.erase(prefix);
  const Instant next_full_update = std::exchange(next_update_, kNever);
  entry.shares_permit = entry.shares_permit && entry.installed.peer != nullptr &&
                        entry.get_rank(*entry.installed.peer) >= entry.get_lowest_permit();
  if (entry.shares_permit && entry.installed != enclosure.installed)
    install_target(prefix, entry, {Action::kDrop});
  const Target target = select_target(entry, enclosure);
  const bool is_exempt = target.peer != nullptr && hub_ != 0 && target.peer->neighbor == hub_ &&
                         !enclosure.has_users && entry.users.empty();
  approach_target(prefix, entry, target, is_exempt);
  if (target.action != Action::kNone) {
    if (const Instant start = get_wait_start(entry, target, enclosure); start != kNever)
      awaited_routes_[prefix] = start;
    if (has_legacy_peer_ && entry.is_selected() && entry.is_pending() &&
        find_installed_target(prefix).peer != nullptr && !has_reached(entry.selection_time + kSelectionDelay))
      switching_routes_.insert(prefix);
    if (!has_exempt || !has_longer_entry(item)) {
      answer_requests(prefix, entry);
      if (target.peer != nullptr && has_longer_entry(item)) {
        yield_to_users(prefix, entry, *target.peer);
        answer_requests(prefix, entry);
      }
      offer_permits(prefix, entry, entry.has_offered ? new_peers : offer_peers_);
    }
  }
  entry.deadline = std::exchange(next_update_, next_full_update);
  next_entry_deadline_ = std::min(next_entry_deadline_, entry.deadline);
  const Outcome outcome{target, entry.installed, entry.selection_time, !entry.users.empty()};
  return std::exchange(entry.outcome, outcome) != outcome;
}

template <typename Predicate>
bool PermitTable::has_longer_route(const Ipv6Prefix& prefix, const Predicate& predicate) const {
  for (auto item = entries_.upper_bound(prefix); item != entries_.end() && prefix.contains(item->first);
       ++item) {
    if (item->second.is_selected() && !item->second.is_shortcut && predicate(item->second)) return true;
  }
  return false;
}

bool PermitTable::awaits_longer_routes(const Ipv6Prefix& prefix) {
  const Target installed = find_installed_target(prefix);
  // Without a route of its own, the entry can give no permit meanwhile, which hides all longer routes.
  const bool has_own_route = entries_.at(prefix).installed.action == Action::kForward;
  return installed.action == Action::kForward && has_longer_route(prefix, [&](const Entry& entry) {
           const Peer* peer = entry.selected.peer;
           // The installed route already takes these packets to their next hop, which may be behind a slow
           // link.
           const Duration timeout = peer == installed.peer ? kMoveTimeout : kMaxReplacementDelay;
           return peer != nullptr && peer->neighbor != hub_ && entry.installed.action == Action::kNone &&
                  entry.get_rank(*peer) == kInfiniteRank &&
                  !has_reached(std::min(entry.pending_since, context_.now) +
                               (has_own_route ? timeout : kMaxPermitDelay));
         });
}

bool PermitTable::awaits_copies(const Ipv6Prefix& prefix, const Entry& outer) {
  const auto is_dependent = [](const Entry& entry) {
    return entry.shares_permit && std::ranges::none_of(entry.claims, [&](const Claim& claim) {
             return claim.rank < entry.get_lowest_permit();
           });
  };
  const Duration timeout = outer.selected.peer == nullptr ? kMoveTimeout : kMaxReplacementDelay;
  return outer.installed.peer != nullptr && outer.installed.peer->state != PeerState::kLost &&
         has_longer_route(prefix, is_dependent) &&
         !has_reached(std::min(outer.pending_since, context_.now) + timeout);
}

Instant PermitTable::get_wait_start(const Entry& entry, Target target, const Enclosure& enclosure) {
  // No packet needs a default hop yet, and a leaf does not switch before its permit has arrived. See
  // Waves::is_paused.
  if (entry.is_copy && target.peer != nullptr &&
      (entry.is_optional || !is_interested_(target.peer->neighbor, 0)))
    return kNever;
  if (entry.is_selected()) {
    const bool lacks_route = !entry.is_shortcut && target.peer != nullptr &&
                             (entry.installed.peer == nullptr || entry.is_obsolete) && !entry.is_yielding &&
                             !links_.is_suspect(target.peer->neighbor) &&
                             (!entry.is_suspect || entry.installed.peer != nullptr);
    const Duration timeout =
        entry.installed.action != Action::kNone && !entry.is_copy ? kMaxReplacementDelay : kMaxPermitDelay;
    return lacks_route && !has_reached(entry.pending_since + timeout) ? entry.pending_since : kNever;
  }
  // A draining route would hide a part of the next holder of the enclosing prefix.
  const bool hides_new_route = entry.installed.action != Action::kNone &&
                               entry.installed != enclosure.target && enclosure.is_newer_than(entry);
  if (!hides_new_route) return kNever;
  const Instant start = enclosure.entry->selection_time;
  return has_reached(start + 2 * kDrainTime) ? kNever : start;
}

Duration PermitTable::get_drain_time(const Entry& entry, const Enclosure& enclosure) const {
  const Peer* next_hop = entry.installed.peer;
  if (entry.users.empty()) {
    // The next hop of an inherited enclosing route may be a user that this daemon does not know of.
    if (const Peer* peer = enclosure.installed.peer; has_inherited_routes_ && peer != nullptr &&
                                                     !peer->has_renewed &&
                                                     (peer->has_history || peer->state == PeerState::kLost))
      return kLostPeerLifetime;
    // The enclosing route drops the packets until it has a permit, or may still rely on this one.
    if (next_hop != nullptr && enclosure.installed != enclosure.target)
      return enclosure.installed.peer == nullptr ? kMoveTimeout : kMaxPermitDelay;
    // A neighbor with version 0.3.0 may be a user without a permit.
    return has_legacy_peer_ ? kDrainTime : Duration{};
  }
  if (next_hop != nullptr && enclosure.target.peer == nullptr) return kStaleRouteLifetime;
  if (entry.drain == Drain::kBypassed || (next_hop != nullptr && !is_working(*next_hop))) return {};
  if (entry.is_shortcut && next_hop != nullptr && links_.get_neighbor(next_hop->neighbor).is_late) return {};
  // Only the node at the end of the previous path needs another route. A request from each node would cost
  // far more than the withdrawal itself. A member of the group selects the next holder of its former locator,
  // unless the whole group has moved.
  const bool has_left_group = enclosure.entry != nullptr && enclosure.prefix->length == 120 &&
                              enclosure.entry->is_selected() && !enclosure.entry->is_optional;
  const bool drops_packets = next_hop == nullptr && (entry.drain != Drain::kReleased || has_left_group);
  return drops_packets || has_legacy_peer_ || enclosure.is_newer_than(entry) ? kDrainTime : kMaxDrainTime;
}

PermitTable::Target PermitTable::select_target(Entry& entry, const Enclosure& enclosure) {
  const Peer* next_hop = entry.installed.peer;
  if (entry.is_selected()) {
    // A node that originates a group may still lack some of its longer routes, which the previous one covers.
    const bool keeps_route = entry.selected.action == Action::kDrop && entry.is_optional &&
                             next_hop != nullptr && next_hop->state == PeerState::kConnected &&
                             !has_legacy_peer_ && !entry.blocks_user() &&
                             !has_reached(entry.selection_time + kMaxDrainTime);
    return keeps_route ? entry.installed : entry.selected;
  }
  if (entry.drain != Drain::kReleased && entry.blocks_user()) entry.drain = Drain::kBypassed;
  if ((entry.drain == Drain::kStale && next_hop != nullptr) ||
      (entry.installed.action != Action::kNone &&
       !has_reached(entry.selection_time + get_drain_time(entry, enclosure))))
    return next_hop != nullptr ? entry.installed : Target{Action::kDrop};
  entry.drain = Drain::kBypassed;
  if (entry.users.empty()) return {};
  return enclosure.target.peer != nullptr ? enclosure.target : enclosure.installed;
}

void PermitTable::approach_target(const Ipv6Prefix& prefix, Entry& entry, Target target, bool is_exempt) {
  const Rank limit = entry.get_lowest_permit();
  const bool is_permitted =
      target.peer != nullptr
          ? entry.get_rank(*target.peer) < limit
          : target != Target{Action::kDrop} || entry.installed == target || !awaits_longer_routes(prefix);
  if ((is_permitted || is_exempt) && (entry.installed == target || !awaits_copies(prefix, entry))) {
    install_target(prefix, entry, target);
    entry.is_exempt = !is_permitted;
  } else if (entry.installed.peer == nullptr) {
    if (entry.installed.action == Action::kDeliver) install_target(prefix, entry, {Action::kDrop});
    // The selection of a new route often changes before its first permit has arrived.
    const auto claim = std::ranges::min_element(entry.claims, {}, &Claim::rank);
    if (claim != entry.claims.end() && claim->rank < limit && entry.is_selected() &&
        find_installed_target(prefix).peer == nullptr)
      install_target(prefix, entry, {Action::kForward, claim->peer});
  }
  entry.pending_since = entry.installed != target ? std::min(entry.pending_since, context_.now) : kNever;
  entry.is_obsolete &= entry.is_pending();
  entry.is_copy &= entry.is_pending();
  const bool awaits_copy =
      entry.is_copy && target.peer != nullptr && entry.get_rank(*target.peer) == kInfiniteRank;
  entry.is_yielding &=
      entry.is_pending() && entry.installed.peer == nullptr && (entry.is_optional || !entry.is_selected());
  if (target.peer != nullptr && !is_exempt && entry.get_rank(*target.peer) >= entry.get_bound() &&
      (!(entry.is_yielding || awaits_copy) || has_reached(entry.next_request_time))) {
    if (!awaits_copy) entry.next_request_time = context_.now + kMaxPermitDelay;
    request_permit(prefix, entry, *target.peer);
  }
  if (Peer* peer = entry.installed.peer;
      peer != nullptr && !entry.is_exempt && entry.get_rank(*peer) >= limit)
    request_permit(prefix, entry, *peer);
  release_claims(prefix, entry, target.peer);
}

void PermitTable::install_target(const Ipv6Prefix& prefix, Entry& entry, Target target) {
  if (std::exchange(entry.installed, target) == target) return;
  entry.is_exempt = entry.shares_permit = false;
  changed_routes_.push_back(prefix);
}

void PermitTable::request_permit(const Ipv6Prefix& prefix, Entry& entry, Peer& peer) {
  // The first message of the only neighbor may show that it is a hub.
  if (peer.state != PeerState::kConnected ||
      (neighbors_.size() == 1 && !peer.has_received_batch && entry.users.empty()))
    return;
  Claim& claim = add_record(entry.claims, peer);
  const Rank bound = entry.get_bound();
  if (claim.request_count == kMaxUnansweredRequests || (claim.request_count > 0 && bound >= claim.bound))
    return;
  ++claim.request_count;
  claim.bound = bound;
  const bool is_renewal = entry.installed.peer == &peer && claim.rank >= entry.get_lowest_permit();
  (is_renewal ? peer.renewals : peer.requests)[prefix] = bound;
  request_transmission(peer, bound != kInfiniteRank);
}

void PermitTable::release_claims(const Ipv6Prefix& prefix, Entry& entry, const Peer* next_hop) {
  const bool accepts_any_permit = entry.is_pending() && entry.installed.peer == nullptr;
  std::erase_if(entry.claims, [&](const Claim& claim) {
    Peer& peer = *claim.peer;
    if (&peer == next_hop || &peer == entry.installed.peer ||
        (accepts_any_permit && claim.request_count > 0) || !has_reached(claim.expiry))
      return false;
    --peer.record_count;
    if (peer.state != PeerState::kConnected) return true;
    peer.requests.erase(prefix);
    peer.renewals.erase(prefix);
    peer.releases[prefix] = kInfiniteRank;
    request_transmission(peer, false);
    return true;
  });
}

void PermitTable::yield_to_users(const Ipv6Prefix& prefix, Entry& entry, const Peer& next_hop) {
  // A route that works is given up only if the selected next hop is the user or is lost, since the delay may
  // have another cause.
  const auto is_blocked = [&](const User& user) {
    if (user.bound && next_hop.state == PeerState::kLost && entry.is_pending()) return true;
    return user.rank == kInfiniteRank &&
           ((user.peer == &next_hop && entry.is_selected()) || find_installed_target(prefix).peer == nullptr);
  };
  if ((entry.is_selected() && !entry.is_optional) || std::ranges::none_of(entry.users, is_blocked)) {
    entry.waiting_since = kNever;
    return;
  }
  entry.waiting_since = std::min(entry.waiting_since, context_.now);
  if (!has_reached(entry.waiting_since + kDrainTime) || awaits_longer_routes(prefix) ||
      awaits_copies(prefix, entry) || !has_longer_route(prefix, [](const Entry&) { return true; }))
    return;
  install_target(prefix, entry, {Action::kDrop});
  entry.is_yielding = true;
  entry.waiting_since = kNever;
  entry.pending_since = std::min(entry.pending_since, context_.now);
}

void PermitTable::answer_requests(const Ipv6Prefix& prefix, Entry& entry) {
  for (User& user : entry.users) {
    if (!user.bound) continue;
    const auto rank = entry.select_rank(user);
    if (!rank) continue;
    user.peer->permits[prefix] = user.rank = *rank;
    request_transmission(*user.peer, std::exchange(user.bound, std::nullopt) != kInfiniteRank);
  }
}

void PermitTable::offer_permits(const Ipv6Prefix& prefix, Entry& entry, std::span<Peer* const> peers) {
  // A hub that used a leaf for a whole group would end the exemption of all its routes.
  if (peers.empty() || !entry.is_selected() || entry.is_shortcut ||
      (entry.installed.action == Action::kDrop && neighbors_.size() == 1))
    return;
  const std::optional<Rank> rank = entry.select_rank(kInfiniteRank, kOfferStep);
  if (!rank) return;
  entry.has_offered = true;
  for (Peer* peer : peers) {
    if (peer == entry.selected.peer || find_record(entry.claims, *peer) != nullptr ||
        find_record(entry.users, *peer) != nullptr || !is_interested_(peer->neighbor, entry.scope))
      continue;
    peer->permits[prefix] = add_record(entry.users, *peer).rank = *rank;
    request_transmission(*peer, false);
  }
}

void PermitTable::request_transmission(const Peer& peer, bool is_urgent) {
  if (is_urgent) {
    links_.request_transmission(peer.neighbor);
  } else {
    links_.request_batched_transmission(peer.neighbor);
  }
}

std::vector<PermittedHop> PermitTable::list_hops() const {
  std::vector<PermittedHop> hops;
  for (const auto& [prefix, entry] : entries_) {
    if (const Peer* peer = entry.installed.peer) {
      const Rank rank = entry.get_rank(*peer);
      const bool is_connected = peer->state == PeerState::kConnected;
      hops.push_back({prefix, is_connected ? links_.get_neighbor(peer->neighbor).incarnation : 0, rank,
                      (peer->has_history || !is_connected) && rank >= entry.get_lowest_permit()});
    } else if (entry.installed.action != Action::kNone) {
      hops.push_back({prefix, 0, kLegacyRank});
    }
  }
  return hops;
}

std::vector<KernelRoute> PermitTable::list_routes(const Ipv6Prefix& root) const {
  std::vector<KernelRoute> routes;
  routes.reserve(root.length == 0 ? entries_.size() : kTopLevel + 1);
  Ipv6Prefix outermost{.length = 128};
  const auto append_route = [&](const Ipv6Prefix& prefix, const Entry& entry) {
    if (const Peer* peer = entry.installed.peer) {
      routes.push_back({prefix, peer->address.first, peer->address.second});
    } else if (entry.installed.action == Action::kDrop &&
               (entry.selected.action == Action::kDrop || outermost.contains(prefix))) {
      // Without an enclosing route, the kernel drops the packets anyway.
      routes.push_back({prefix});
    } else {
      return;
    }
    if (kLocatorSpace.contains(prefix) && !outermost.contains(prefix)) outermost = prefix;
  };
  for (const Ipv6Prefix& prefix : list_enclosing_prefixes(root)) {
    if (const auto item = entries_.find(prefix); item != entries_.end()) append_route(prefix, item->second);
  }
  for (auto item = entries_.lower_bound(root); item != entries_.end() && root.contains(item->first); ++item)
    append_route(item->first, item->second);
  return routes;
}

}  // namespace vento
