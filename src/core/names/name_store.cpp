#include "names/name_store.hpp"

#include "names/name_publisher.hpp"

namespace vento {
namespace {

/// These bound the effect of a lost publication. Any other replica than the first gets none.
constexpr Duration kPublishedNameLifetime = 30min;
constexpr Duration kRequestedNameLifetime = 30s;
/// A member that is silent for longer is paused.
constexpr Duration kNameRequestTimeout = 2s;
/// Twice the largest group, since a node that moves can be a replica in two.
constexpr std::size_t kMaxStoredNames = 512;

}  // namespace

NameStore::NameStore(Context& context, Relay& relay) : context_(context), relay_(relay) {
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

void NameStore::store_record(const NameRecord& record) {
  if (!record.has_valid_signature()) return;
  Entry& entry = find_or_add_entry(record.incarnation);
  if (!entry.record || entry.record->sequence <= record.sequence)
    entry = {.record = record, .stored_at = context_.now, .used_at = context_.now};
}

bool NameStore::refresh_records(const Membership& group) {
  const Route* replica = select_name_replica(group);
  const Duration lifetime =
      replica != nullptr && replica->path.empty() ? kPublishedNameLifetime : kRequestedNameLifetime;
  bool is_complete = true;
  for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
    Entry& entry = find_or_add_entry(route->value);
    if (context_.now < entry.stored_at + lifetime) continue;
    if (context_.now >= entry.last_request + kNameRequestTimeout) {
      entry.last_request = context_.now;
      entry.first_request = std::min(entry.first_request, context_.now);
      relay_.send_message(route->path, NameRequest{reverse_path(context_.self, route->path)},
                          {.is_urgent = true});
    }
    is_complete &=
        context_.has_reached(entry.first_request + kNameRequestTimeout) && entry.record.has_value();
  }
  return is_complete;
}

void NameStore::forward_notice(const Membership& group, const ConflictNotice& notice) {
  for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
    const std::optional<NameRecord>& record = find_or_add_entry(route->value).record;
    if (!record || notice.select_conflicting_owner(*record) != record->conflicting_owner)
      relay_.send_message(route->path, NameRequest{reverse_path(context_.self, route->path), notice});
  }
}

void NameStore::collect_records(const Membership& group, const NameQuery& query, NameReply& reply) const {
  for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
    const auto entry = entries_.find(route->value);
    if (entry == entries_.end()) continue;
    const std::optional<NameRecord>& record = entry->second.record;
    if (record && query.matches_record(*record)) reply.add_record(*record);
  }
}

}  // namespace vento
