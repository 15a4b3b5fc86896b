// Carries searches and relayed datagrams from daemon to daemon, over the control channel of each link.
//
// The copies of a search that take one link are one item, which divides where their paths do. Items wait
// here, and the channel gets one batch at a time. So they share packets, a repetition replaces the item that
// still waits, and the link serves the requesters in turn. Datagrams precede searches, since they finish a
// lookup.
#pragma once

#include <deque>
#include <set>

#include "directory/endpoint.hpp"
#include "directory/fair_queue.hpp"
#include "group/kernel_table.hpp"

namespace vento {

class LookupForwarder {
 public:
  /// A datagram from a neighbor, which this node accepts or passes to send_datagram.
  struct Arrival {
    RelayedDatagram datagram;
    Incarnation sender = 0;
  };

  LookupForwarder(DirectoryEndpoint& endpoint, LinkLayer& links, const GroupSet& groups,
                  const KernelTable& kernel_table, Relay& relay);

  /// With an empty `path`, `search` is for this node.
  void send_search(const Path& path, const Search& search);
  /// Passes `datagram` to the next hop for its locator, unless that is `sender`.
  void send_datagram(RelayedDatagram datagram, Incarnation sender = 0);
  /// Returns the next search for this node.
  std::optional<Search> take_search();
  std::vector<Arrival> take_datagrams() { return std::exchange(arrivals_, {}); }
  /// Returns the queries of the searches that have arrived over a slow link.
  std::vector<Query> take_entering_queries() { return std::exchange(entering_queries_, {}); }
  /// Hands a batch to each channel that has sent the previous one.
  void poll();

  /// Returns whether poll has work to do. That changes when the link layer sends or receives.
  [[nodiscard]] bool is_ready() const;

 private:
  struct QueuedSearch {
    RoutedSearch search;
    Instant expiry;
  };

  struct LinkQueue {
    /// By destination and RelayedDatagram::get_subject.
    FairQueue<Ipv6Address, std::uint64_t, RelayedDatagram> datagrams;
    /// By requester and nonce.
    FairQueue<StableId, std::uint64_t, QueuedSearch> searches;

    [[nodiscard]] std::size_t get_item_count() const { return datagrams.size() + searches.size(); }
  };

  struct LinkState {
    RateLimiter first_attempt_limiter = kSlowLinkFirstAttemptRate;
    std::uint32_t background_search_count = 0;
  };

  void handle_batch(NeighborId neighbor, LookupBatch batch);
  void limit_queue(LinkQueue& queue);
  /// Returns whether `search` may cross the link to `neighbor` now.
  bool admit_search(NeighborId neighbor, const RoutedSearch& search, bool has_backlog);
  LookupBatch take_batch(NeighborId neighbor, LinkQueue& queue);
  void send_batch(NeighborId neighbor, const LookupBatch& batch, bool is_urgent);
  [[nodiscard]] bool accepts_batches(NeighborId neighbor) const;
  LinkState& get_link_state(NeighborId neighbor);
  [[nodiscard]] std::optional<NeighborId> find_next_hop(const Ipv6Address& locator) const;

  DirectoryEndpoint& endpoint_;
  Context& context_;
  LinkLayer& links_;
  const GroupSet& groups_;
  const KernelTable& kernel_table_;
  const Relay& relay_;
  /// By neighbor. None is empty after poll.
  std::map<Incarnation, LinkQueue> queues_;
  /// The searches for clones since the last poll, by neighbor and nonce. No user waits for them.
  std::map<std::pair<Incarnation, std::uint64_t>, RoutedSearch> background_searches_;
  /// The searches for this network that have crossed a slow link since the last poll, by sender and nonce. If
  /// the two networks are merging, the requester has itself searched the groups behind that link.
  std::set<std::pair<Incarnation, std::uint64_t>> entering_searches_;
  std::vector<Query> entering_queries_;
  std::map<NeighborId, LinkState> link_states_;
  std::deque<Search> own_searches_;
  std::vector<Arrival> arrivals_;
  /// The only copies that wait for a route, and their expiry. A search can arrive before the route back.
  std::vector<std::pair<Arrival, Instant>> unrouted_;
  RetryFilter attempt_filter_;
  /// The same for each network that a search lists.
  RetryFilter network_filter_;
  RetryFilter copy_filter_;
  std::uint64_t copy_count_ = 0;
};

}  // namespace vento
