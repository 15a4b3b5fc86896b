// Repeats searches, judges their results and caches them.
//
// One match resolves a name only if the search was complete, or if the last complete search found the same
// node. A match that names a conflicting owner resolves it only if that node is found under another name. A
// name is unknown only if each node that packets may reach was covered by one of the lookup's searches.
#pragma once

#include "directory/fair_queue.hpp"
#include "names/name_searcher.hpp"

namespace vento {

struct NamedNode {
  StableId id = 0;
  /// Empty if the node has none, or if its unique name was resolved.
  std::string host_name;
  /// See NameRecord::lacks_address.
  bool lacks_address = false;
};

struct NameResolution {
  enum class State : std::uint8_t {
    kPending,
    kResolved,
    kAmbiguous,
    kUnknown,     ///< No reachable node matches.
    kIncomplete,  ///< A part of the mesh did not reply.
  };

  State state = State::kPending;
  /// One in the state kResolved, and several in kAmbiguous.
  std::vector<NamedNode> nodes;
};

class NameResolver {
 public:
  static constexpr Duration kCacheLifetime = 10s;

  NameResolver(Context& context, NameSearcher& searcher, OverloadLog& overloads)
      : context_(context), searcher_(searcher), overloads_(overloads) {}

  /// Starts a lookup unless one is running or its result is cached. No lookup is pending for more than 4.5 s.
  /// The clients of the lookups share the cache and the searches.
  NameResolution resolve_query(const NameQuery& query, const Ipv6Address& client);
  void poll();

 private:
  struct Entry {
    NameResolution resolution;
    Ipv6Address client{};
    /// Of the lookup. Its matches may be this old, so their lifetime counts from here.
    Instant start_time{};
    /// The end of the lookup while it is pending, and afterwards that of the result's lifetime.
    Instant deadline{};
    Instant next_attempt{};
    std::uint8_t attempt_count = 0;
    /// The only match of the latest complete search, unless another has been seen since.
    std::optional<NamedNode> unique_node;
    /// A search of this lookup has found `unique_node` under the name.
    bool has_match = false;
    /// This lookup has found owners that do not know of their conflict. See NameSearch::confirms_owners.
    bool confirms_owners = false;
    /// The only match, while the lookup searches for its conflicting owner.
    std::optional<NameRecord> conflicted_record;
    /// What no complete search of this lookup has covered.
    PrefixList unlisted_prefixes = make_full_prefix_list();
  };

  void apply_result(const NameSearch& search, Entry& entry, const NameReply& reply);
  void apply_owner_result(Entry& entry, const NameRecord& match, const NameReply& reply);
  void finish_lookup(Entry& entry, std::vector<NamedNode> nodes) const;
  /// Returns false if `client` has its share of the pending lookups.
  bool admit_lookup(const Ipv6Address& client);
  void poll_lookup(const NameQuery& query, Entry& entry);
  void start_searches();

  Context& context_;
  NameSearcher& searcher_;
  OverloadLog& overloads_;
  std::map<NameQuery, Entry> entries_;
  /// The pending lookups whose next attempt waits for `search_limiter_`.
  FairQueue<Ipv6Address, NameQuery> due_queries_;
  RateLimiter search_limiter_{200ms, 32};
};

}  // namespace vento
