#include "directory/requester_cache.hpp"

namespace vento {

void RequesterCache::record_query(Instant now, const Query& query) {
  if (query.attempt == 0 || query.target == query.requester) return;
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.expiry <= now || (entry.target == query.target && entry.requester.id == query.requester);
  });
  if (entries_.size() >= kMaxCachedRequesters) entries_.pop_front();
  entries_.push_back({query.target, {query.requester, query.requester_locator}, now + kMaxConfirmInterval});
}

std::vector<Correspondent> RequesterCache::list_requesters(Instant now, StableId target) const {
  std::vector<Correspondent> requesters;
  for (const Entry& entry : entries_) {
    if (entry.target == target && now < entry.expiry) requesters.push_back(entry.requester);
  }
  return requesters;
}

}  // namespace vento
