#include "directory/replica_store.hpp"

#include <set>

#include "directory/rendezvous.hpp"

namespace vento {
namespace {

/// Appends those of `earlier` whose ID is not in `correspondents`.
void merge_correspondents(std::vector<Correspondent>& correspondents,
                          const std::vector<Correspondent>& earlier) {
  std::set<StableId> ids;
  for (const Correspondent& correspondent : correspondents) ids.insert(correspondent.id);
  std::ranges::copy_if(earlier, std::back_inserter(correspondents),
                       [&](const Correspondent& other) { return !ids.contains(other.id); });
}

}  // namespace

void ReplicaStore::handle_publication(Publication publication) {
  const Membership* group = groups_.find_group(publication.group);
  if (group != nullptr && group->level != 1) return;
  std::vector<const Route*> replicas;
  if (group != nullptr) replicas = select_holders(*group, publication.record.get_owner());
  // If the group is new and still empty, or this node has just left it, the record waits here for a
  // hand-over.
  if (std::exchange(publication.is_for_replica, true) || replicas.empty()) {
    store_record(std::move(publication), replicas);
    return;
  }
  for (const Route* route : replicas) relay_.send_message(route->path, publication);
}

void ReplicaStore::store_record(Publication publication, const std::vector<const Route*>& replicas) {
  const LocatorRecord& record = publication.record;
  const StableId owner = record.get_owner();
  const auto [first, last] = entries_.equal_range(owner);
  const auto has_record = [&](const auto& entry) { return entry.second.publication.record == record; };
  const bool is_new_record = std::none_of(first, last, has_record);
  if (is_new_record && !endpoint_.verify_record(record)) return;
  const Ipv6Address locator = get_current_locator(publication);
  // A record that is handed over may be that of an earlier incarnation.
  if (is_new_record && publication.age == Duration{}) send_correspondents(owner, record.incarnation, locator);
  for (auto entry = first; entry != last; ++entry) {
    const Publication& stored = entry->second.publication;
    if (stored.record.incarnation != record.incarnation) {
      const Ipv6Address other_locator = get_current_locator(stored);
      if (other_locator != locator)
        endpoint_.send_datagram(locator, {.clone_hint = CloneHint{other_locator}});
    } else if (stored.scope == publication.scope && stored.group == publication.group) {
      if (stored.record.sequence > record.sequence) return;
      if (publication.is_incremental) merge_correspondents(publication.correspondents, stored.correspondents);
      entries_.erase(entry);
      break;
    }
  }
  if (entries_.count(owner) >= kMaxRecordsPerOwner) entries_.erase(entries_.lower_bound(owner));
  if (entries_.size() >= kMaxStoredRecords) {
    endpoint_.overloads.record_overload(endpoint_.context.now, "the table of other routers' records is full");
    return;
  }

  // A node outside the group may fail to return the record to it.
  if (const std::uint64_t token = std::exchange(publication.token, 0); token != 0 && !replicas.empty())
    endpoint_.send_datagram(locator, {.publication_token = token});
  publication.is_incremental = false;
  limit_correspondents(publication.correspondents);
  Entry entry{publication, endpoint_.context.now + kRecordLifetime - publication.age};
  for (const Route* route : replicas) entry.holders.push_back(route->value);
  // The sender had other routes, so the replicas that this node sees may not have the record.
  if (!contains(entry.holders, endpoint_.context.self)) entry.holders.clear();
  entries_.emplace(owner, std::move(entry));
}

void ReplicaStore::limit_correspondents(std::vector<Correspondent>& correspondents) const {
  if (correspondents.empty()) return;
  std::size_t free_count = kMaxStoredCorrespondents;
  for (const auto& [owner, entry] : entries_) free_count -= entry.publication.correspondents.size();
  correspondents.resize(std::min({correspondents.size(), kMaxPublishedCorrespondents, free_count}));
}

void ReplicaStore::handle_query(const Query& query) {
  const std::pair attempt(query.nonce, query.attempt);
  if (contains(forwarded_attempts_, attempt)) return;
  const std::size_t datagram_count = endpoint_.output.datagrams.size();
  const bool is_clone_search = query.target == query.requester;
  for (const Ipv6Address& locator : find_locators(query.target)) {
    if (!is_clone_search || locator != query.requester_locator) endpoint_.send_query(locator, query);
  }
  if (is_clone_search && query.timestamp < kMaxRecoveryUptime)
    send_correspondents(query.target, query.requester_incarnation, query.requester_locator);
  requesters_.record_query(endpoint_.context.now, query);
  if (endpoint_.output.datagrams.size() == datagram_count) return;
  std::shift_right(forwarded_attempts_.begin(), forwarded_attempts_.end(), 1);
  forwarded_attempts_.front() = attempt;
}

void ReplicaStore::send_correspondents(StableId owner, Incarnation incarnation, const Ipv6Address& locator) {
  std::vector<Correspondent> correspondents = requesters_.list_requesters(endpoint_.context.now, owner);
  for (auto [entry, last] = entries_.equal_range(owner); entry != last; ++entry) {
    const Publication& stored = entry->second.publication;
    if (stored.record.incarnation != incarnation) merge_correspondents(correspondents, stored.correspondents);
  }
  for (std::span remaining(correspondents);
       !remaining.empty() && datagram_limiter_.take_token(endpoint_.context.now);) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxCorrespondentsPerDatagram));
    endpoint_.send_datagram(locator,
                            {.correspondents = {batch.begin(), batch.end()}, .correspondents_owner = owner});
    remaining = remaining.subspan(batch.size());
  }
}

bool ReplicaStore::hand_over_records() {
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = hand_over_record(entry->first, entry->second) ? std::next(entry) : entries_.erase(entry);
  return std::ranges::none_of(entries_, [](const auto& entry) { return entry.second.holders.empty(); });
}

bool ReplicaStore::hand_over_record(StableId owner, Entry& entry) {
  const Context& context = endpoint_.context;
  if (entry.expiry <= context.now) return false;
  entry.publication.age = kRecordLifetime - (entry.expiry - context.now);
  const Membership* group = groups_.find_group(entry.publication.group);
  if (group == nullptr) {
    return_to_group(entry.publication);
    return false;
  }
  const std::vector<Incarnation> previous_holders = std::exchange(entry.holders, {});
  for (const Route* route : select_holders(*group, owner)) {
    entry.holders.push_back(route->value);
    if (route->value != context.self && !contains(previous_holders, route->value))
      relay_.send_message(route->path, entry.publication);
  }
  return entry.holders.empty() || contains(entry.holders, context.self);
}

// A division can take both holders out of a group at once.
void ReplicaStore::return_to_group(Publication publication) {
  const Membership* home = find_own_group(groups_, kHomeLevel);
  if (home == nullptr) return;
  publication.is_for_replica = false;
  for (const Route* route : home->routes.list_routes(DestinationKind::kChild)) {
    if (route->value == publication.group) relay_.send_message(route->path, publication);
  }
}

std::vector<Ipv6Address> ReplicaStore::find_locators(StableId owner) const {
  std::vector<Ipv6Address> locators;
  for (auto [entry, last] = entries_.equal_range(owner); entry != last; ++entry) {
    const Ipv6Address locator = get_current_locator(entry->second.publication);
    if (entry->second.expiry > endpoint_.context.now && !contains(locators, locator))
      locators.push_back(locator);
  }
  return locators;
}

Ipv6Address ReplicaStore::get_current_locator(const Publication& publication) const {
  Ipv6Address locator = publication.record.locator;
  const Membership* scope = groups_.find_group(publication.scope);
  if (scope != nullptr && !scope->addresses.empty()) {
    const Ipv6Prefix prefix = scope->addresses.front().prefix.to_ipv6();
    std::copy_n(prefix.address.begin(), prefix.length / 8, locator.begin());
  }
  return locator;
}

}  // namespace vento
