#include "names/name_resolver.hpp"

#include "base/fair_share.hpp"

namespace vento {
namespace {

using State = NameResolution::State;

/// Below the 5 s after which DNS clients time out.
constexpr Duration kNameLookupTimeout = kNameSearchTimeout + 500ms;
/// The fourth attempt follows the expiry of the routes that were stale at the first.
constexpr Duration kNameRetryInterval = 1400ms;
/// Only a later attempt asks another replica, which has to request the record of every member.
constexpr int kAttemptsPerReplica = 2;
constexpr Duration kFailureLifetime = 2s;
constexpr std::size_t kMaxCachedNames = 256;

}  // namespace

bool NameResolver::admit_lookup(const Ipv6Address& client) {
  std::size_t client_count = 0;
  std::size_t total_count = 0;
  for (const auto& [query, entry] : entries_) {
    if (entry.resolution.state != State::kPending) continue;
    ++total_count;
    if (entry.client == client) ++client_count;
  }
  if (is_within_fair_share(client_count, total_count, kMaxCachedNames)) return true;
  overloads_.record_overload(context_.now, "the table of name lookups is full", client);
  return false;
}

NameResolution NameResolver::resolve_query(const NameQuery& query, const Ipv6Address& client) {
  const auto known = entries_.find(query);
  if (known != entries_.end() &&
      (known->second.resolution.state == State::kPending || context_.now < known->second.deadline))
    return known->second.resolution;
  if (!admit_lookup(client)) return {State::kIncomplete};
  if (known == entries_.end() && entries_.size() >= kMaxCachedNames) {
    const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& item) {
      return std::pair(item.second.resolution.state == State::kPending, item.second.deadline);
    });
    due_queries_.erase(oldest->first);
    entries_.erase(oldest);
  }
  due_queries_.erase(query);
  Entry& entry = entries_[query];
  entry = {.client = client,
           .start_time = context_.now,
           .deadline = context_.now + kNameLookupTimeout,
           .unique_node = entry.unique_node};
  context_.request_pass();
  return entry.resolution;
}

void NameResolver::apply_result(const NameSearch& search, Entry& entry, const NameReply& reply) {
  const NameQuery& query = search.query;
  std::vector<NamedNode> nodes;
  for (const NameRecord& record : reply.records) {
    if (!query.matches_record(record) || !record.has_valid_signature()) return;
    nodes.push_back({record.get_owner(), record.host_name, record.lacks_address});
    if (entry.unique_node && entry.unique_node->id != nodes.back().id) entry.unique_node.reset();
  }
  // Earlier searches do not show that a node has gone which this one has found.
  if (!nodes.empty()) entry.unlisted_prefixes = make_full_prefix_list();
  if (nodes.size() == 1 && !query.host_name.empty() && reply.records[0].conflicting_owner != 0) {
    entry.unique_node.reset();
    if (reply.is_complete && !std::exchange(entry.conflicted_record, reply.records[0]))
      entry.next_attempt = {};
    return;
  }
  if (nodes.size() > 1 && std::ranges::count(reply.records, 0U, &NameRecord::conflicting_owner) != 0) {
    if (!search.confirms_owners) {
      if (!std::exchange(entry.confirms_owners, true)) entry.next_attempt = {};
      return;
    }
    searcher_.send_notice({query.host_name, {nodes[0].id, nodes[1].id}});
  }
  entry.has_match |= !nodes.empty();
  if (reply.is_complete && nodes.empty())
    entry.unlisted_prefixes = intersect_prefix_lists(entry.unlisted_prefixes, reply.unlisted_prefixes);
  if (nodes.size() > 1 || (reply.is_complete && (!nodes.empty() || entry.unlisted_prefixes.empty())))
    finish_lookup(entry, std::move(nodes));
}

void NameResolver::apply_owner_result(Entry& entry, const NameRecord& match, const NameReply& reply) {
  std::vector<NamedNode> nodes{{match.get_owner(), match.host_name, match.lacks_address}};
  const bool is_renamed = std::ranges::any_of(reply.records, [&](const NameRecord& record) {
    return record.get_owner() == match.conflicting_owner && record.host_name != match.host_name &&
           record.has_valid_signature();
  });
  if (is_renamed) {
    searcher_.send_notice({match.host_name, {}, match.conflicting_owner});
  } else {
    nodes.push_back({match.conflicting_owner, match.host_name});
  }
  finish_lookup(entry, std::move(nodes));
}

void NameResolver::finish_lookup(Entry& entry, std::vector<NamedNode> nodes) const {
  entry.deadline = nodes.empty() ? context_.now + kFailureLifetime : entry.start_time + kCacheLifetime;
  entry.unique_node = nodes.size() == 1 ? std::optional(nodes.front()) : std::nullopt;
  entry.conflicted_record.reset();
  const State state = nodes.size() == 1 ? State::kResolved : State::kAmbiguous;
  entry.resolution = {nodes.empty() ? State::kUnknown : state, std::move(nodes)};
}

void NameResolver::poll_lookup(const NameQuery& query, Entry& entry) {
  if (context_.has_reached(entry.deadline)) {
    entry.resolution = {State::kIncomplete};
    entry.deadline = context_.now + kFailureLifetime;
    if (entry.unique_node && entry.has_match) finish_lookup(entry, {*entry.unique_node});
  } else if (context_.has_reached(entry.next_attempt)) {
    // A lookup that has begun precedes the new ones of its client.
    due_queries_.try_push(entry.client, query, {}, entry.attempt_count > 0 ? 0 : 1);
  }
}

void NameResolver::start_searches() {
  while (!due_queries_.empty() && context_.has_reached(search_limiter_.get_next_token_time())) {
    const NameQuery query = due_queries_.pop_next().key;
    Entry& entry = entries_.at(query);
    if (entry.resolution.state != State::kPending) continue;
    if (entry.attempt_count == 0 && context_.now >= entry.start_time + kNameRetryInterval)
      overloads_.record_overload(context_.now, "name searches wait for their rate limit", entry.client);
    search_limiter_.take_token(context_.now);
    entry.next_attempt = context_.schedule_pass(kNameRetryInterval);
    searcher_.start_search(
        entry.conflicted_record ? NameQuery{.owner = entry.conflicted_record->conflicting_owner} : query,
        entry.attempt_count++ / kAttemptsPerReplica, entry.confirms_owners);
    context_.request_pass();
  }
}

void NameResolver::poll() {
  for (const auto& [search, reply] : searcher_.take_results()) {
    const NameQuery& query = search.query;
    if (const auto entry = entries_.find(query); entry != entries_.end())
      apply_result(search, entry->second, reply);
    for (auto& [entry_query, entry] : entries_) {
      if (entry.conflicted_record && entry.conflicted_record->conflicting_owner == query.owner)
        apply_owner_result(entry, *entry.conflicted_record, reply);
    }
  }
  for (auto& [query, entry] : entries_) {
    if (entry.resolution.state == State::kPending) poll_lookup(query, entry);
  }
  start_searches();
}

}  // namespace vento
