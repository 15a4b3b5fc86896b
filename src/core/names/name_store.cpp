#include "names/name_store.hpp"

#include "directory/rendezvous.hpp"
#include "names/name_publisher.hpp"

namespace vento {
namespace {

/// Of a record whose changes this node does not get. Concurrent searches share one request.
constexpr Duration kRequestedNameLifetime = 2s;
/// A member that is silent for longer is paused.
constexpr Duration kNameRequestTimeout = 2s;
/// Twice the largest group, since a node that moves can be a replica in two.
constexpr std::size_t kMaxStoredNames = 512;
/// Bounds the requests for a name that a whole group has. One of these owners may be silent.
constexpr std::size_t kMaxConfirmedOwners = ConflictNotice::kMaxOwnerCount + 1;

}  // namespace

NameStore::NameStore(Context& context, const GroupSet& groups, Relay& relay)
    : context_(context), groups_(groups), relay_(relay) {
  relay.set_handler<NameRecord>([this](const NameRecord& record, const Path&) { store_record(record); });
}

NameStore::Entry& NameStore::find_or_add_entry(Incarnation member) {
  if (entries_.size() >= kMaxStoredNames && !entries_.contains(member))
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& item) { return item.second.used_at; }));
  Entry& entry = entries_[member];
  entry.used_at = context_.now;
  return entry;
}

std::vector<const Route*> NameStore::list_publishers() const {
  const Membership* group = find_own_group(groups_, 1);
  const Route* replica = group == nullptr ? nullptr : select_name_replica(*group);
  if (replica == nullptr || !replica->path.empty()) return {};
  return group->routes.list_routes(DestinationKind::kChild);
}

void NameStore::store_record(const NameRecord& record) {
  const auto stored = entries_.find(record.incarnation);
  if ((stored == entries_.end() || stored->second.record != record) && !record.has_valid_signature()) return;
  Entry& entry = find_or_add_entry(record.incarnation);
  if (entry.record && entry.record->sequence > record.sequence) return;
  const std::vector<const Route*> publishers = list_publishers();
  const auto publisher = std::ranges::find(publishers, record.incarnation, &Route::value);
  entry = {.record = record,
           .stored_at = context_.now,
           .is_published = publisher != publishers.end(),
           .used_at = context_.now};
  if (entry.is_published && record.needs_acknowledgment())
    relay_.send_message((*publisher)->path, NameAcknowledgment{context_.self, record.sequence});
}

bool NameStore::request_record(const Path& path, Entry& entry) {
  if (context_.has_reached(entry.last_request + kNameRequestTimeout)) {
    entry.last_request = context_.now;
    entry.first_request = std::min(entry.first_request, context_.now);
    relay_.send_message(path, NameRequest{reverse_path(context_.self, path)}, {.is_urgent = true});
  }
  return context_.has_reached(entry.first_request + kNameRequestTimeout);
}

void NameStore::forward_notice(const Membership& group, const ConflictNotice& notice) {
  for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
    const std::optional<NameRecord>& record = find_or_add_entry(route->value).record;
    if (!record || notice.select_conflicting_owner(*record) != record->conflicting_owner)
      relay_.send_message(route->path, NameRequest{reverse_path(context_.self, route->path), notice});
  }
}

void NameStore::collect_records(const Membership& group, const NameSearch& search, Instant start_time,
                                NameReply& reply) {
  reply.records.clear();
  reply.is_complete = true;
  std::size_t match_count = 0;
  for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
    Entry& entry = find_or_add_entry(route->value);
    const bool is_match = entry.record && search.query.matches_record(*entry.record);
    const bool needs_answer = is_match && search.confirms_owners;
    // The origin repeats a notice until each member has applied it.
    if (entry.record && search.notice)
      reply.is_complete &=
          search.notice->select_conflicting_owner(*entry.record) == entry.record->conflicting_owner;
    if (needs_answer && ++match_count > kMaxConfirmedOwners) continue;
    const Duration lifetime = entry.is_published ? kPublishedNameLifetime : kRequestedNameLifetime;
    bool is_current = entry.stored_at + (needs_answer ? Duration{} : lifetime) >= start_time;
    if (!is_current) is_current = request_record(route->path, entry) && entry.is_published && !needs_answer;
    reply.is_complete &= is_current;
    if (entry.record && is_current && is_match) reply.add_record(*entry.record);
  }
}

void NameStore::handle_stall() {
  for (auto& [member, entry] : entries_) entry.is_published = false;
}

void NameStore::poll() {
  const Membership* group = entries_.empty() ? nullptr : find_own_group(groups_, 1);
  decltype(group_version_) version;
  if (group != nullptr) version = {group->handle, group->routes.get_forwarding_version()};
  if (std::exchange(group_version_, version) == version) return;
  const std::vector<const Route*> publishers = list_publishers();
  for (auto& [member, entry] : entries_)
    entry.is_published = entry.is_published && std::ranges::count(publishers, member, &Route::value) != 0;
}

}  // namespace vento
