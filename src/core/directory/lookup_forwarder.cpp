#include "directory/lookup_forwarder.hpp"

#include "directory/locator_monitor.hpp"

namespace vento {
namespace {

/// A batch takes no further item from this size on. On a saturated link, that is the first.
constexpr std::size_t kTargetBatchSize = 500;
constexpr std::size_t kMaxItemsPerLink = 1024;
/// For all links. The same limit applies to the received items that wait for a poll.
constexpr std::size_t kMaxItemCount = 2048;
constexpr std::size_t kMaxUnroutedCount = 64;
/// Counted from the latest attempt. An answer is still accepted after the timeout of its lookup.
constexpr Duration kMaxSearchAge = 10s;
/// A search that has waited this long competes with others for its link.
constexpr Duration kMinBacklogDelay = 50ms;
/// A further search for clones replaces the oldest that waits in the channel.
constexpr std::uint32_t kMaxBackgroundSearches = 64;
/// The time for the part of a search behind a slow link, and for its answer to return.
constexpr Duration kSlowLinkAnswerTime = 400ms;
/// If searches wait for a link, answers probably wait at its other end.
constexpr Duration kBackloggedAnswerTime = 1s;

void add_branch(RoutedSearch& search, SearchBranch branch) {
  if (search.branches.size() < RoutedSearch::kMaxBranchCount && !contains(search.branches, branch))
    search.branches.push_back(std::move(branch));
}

/// Returns whether `branch` leads to other home groups, which have no record of an owner in this one.
bool is_remote_branch(const SearchBranch& branch) {
  return !branch.networks.empty() || (branch.level >= kHomeLevel && branch.level != Search::kOwner);
}

template <typename Message>
Bytes encode_envelope(const Message& message, Path path, bool is_urgent) {
  return encode_message(
      Envelope{Message::kType, encode_message(message), std::move(path), {}, {.is_urgent = is_urgent}});
}

}  // namespace

LookupForwarder::LookupForwarder(DirectoryEndpoint& endpoint, LinkLayer& links, const GroupSet& groups,
                                 const KernelTable& kernel_table, Relay& relay)
    : endpoint_(endpoint),
      context_(endpoint.context),
      links_(links),
      groups_(groups),
      kernel_table_(kernel_table),
      relay_(relay) {
  relay.set_hop_handler<LookupBatch>([this](NeighborId neighbor, LookupBatch batch, const Path&) {
    handle_batch(neighbor, std::move(batch));
  });
  // Version 0.3.0 sends these two.
  relay.set_hop_handler<Search>(
      [this](NeighborId, const Search& search, const Path& path) { send_search(path, search); });
  relay.set_hop_handler<RelayedDatagram>([this](NeighborId neighbor, RelayedDatagram datagram, const Path&) {
    handle_batch(neighbor, {.datagrams = {std::move(datagram)}});
  });
}

void LookupForwarder::handle_batch(NeighborId neighbor, LookupBatch batch) {
  const Incarnation sender = links_.get_neighbor(neighbor).incarnation;
  for (const RoutedSearch& search : batch.searches) {
    if (links_.has_low_rate(neighbor) && entering_queries_.size() < kMaxItemCount)
      entering_queries_.push_back(search.query);
    for (const SearchBranch& branch : search.branches) {
      if (branch.level == Search::kWholeNetwork && branch.path.empty() && links_.has_low_rate(neighbor) &&
          entering_searches_.size() < kMaxItemCount)
        entering_searches_.emplace(sender, search.query.nonce);
      send_search(branch.path, branch.make_search(search.query));
    }
  }
  const auto queue = queues_.find(sender);
  for (RelayedDatagram& datagram : batch.datagrams) {
    if (queue != queues_.end()) queue->second.searches.erase(datagram.message.get_answered_nonce());
    if (arrivals_.size() < kMaxItemCount) arrivals_.push_back({std::move(datagram), sender});
  }
}

void LookupForwarder::send_search(const Path& path, const Search& search) {
  const Query& query = search.query;
  if (path.empty()) {
    if (own_searches_.size() < kMaxItemCount) own_searches_.push_back(search);
    return;
  }
  if (!relay_.can_send(path)) return;
  SearchBranch branch{
      {path.begin() + 1, path.end()}, search.group, search.level, search.networks, search.hop_limit,
      search.is_for_exporter};
  if (branch.level >= kHomeLevel && branch.level <= kTopLevel &&
      entering_searches_.contains({path.front(), query.nonce}))
    return;
  if (query.target == query.requester) {
    if (background_searches_.size() >= kMaxItemCount) return;
    add_branch(
        background_searches_.try_emplace({path.front(), query.nonce}, RoutedSearch{query}).first->second,
        std::move(branch));
    return;
  }
  LinkQueue& queue = queues_[path.front()];
  QueuedSearch& queued = queue.searches.try_push(query.requester, query.nonce);
  const auto attempt_lead = static_cast<std::int8_t>(query.attempt - queued.search.query.attempt);
  if (queued.search.branches.empty() || attempt_lead > 0) queued = {{query}, context_.now + kMaxSearchAge};
  if (queued.search.query.attempt == query.attempt) add_branch(queued.search, std::move(branch));
  limit_queue(queue);
}

void LookupForwarder::send_datagram(RelayedDatagram datagram, Incarnation sender) {
  const std::uint64_t subject = datagram.get_subject();
  if (sender == 0 && !datagram.is_only_copy &&
      !copy_filter_.admit_attempt(context_.now, 0, {subject, ++copy_count_}, kRelayedCopyInterval))
    return;
  const std::optional<NeighborId> neighbor = find_next_hop(datagram.locator);
  const Incarnation receiver = neighbor ? links_.get_neighbor(*neighbor).incarnation : sender;
  const bool has_next_hop = receiver != sender && datagram.hop_count++ != kMaxPathLength;
  if (datagram.is_only_copy && (!has_next_hop || !accepts_batches(*neighbor))) {
    endpoint_.send_datagram(datagram.locator, datagram.message);
    if (!neighbor && unrouted_.size() < kMaxUnroutedCount)
      unrouted_.emplace_back(Arrival{std::move(datagram), sender}, context_.now + kLookupTimeout);
    return;
  }
  if (!has_next_hop) return;
  if (!datagram.is_only_copy) {
    const float loss = links_.get_round_trip_loss(*neighbor);
    const bool is_lossy = loss >= kMinLossyRoundTripLoss;
    const Duration max_queue_delay = is_lossy ? kLookupTimeout : kMaxRelayedCopyDelay;
    if (links_.is_saturated(*neighbor) ||
        links_.get_queue_delay(*neighbor, Priority::kDirectory) > max_queue_delay)
      return;
    datagram.has_crossed_lossy_link |=
        is_lossy || (datagram.message.is_bare_query() && loss >= kMinLossyQueryRoundTripLoss);
  }
  LinkQueue& queue = queues_[receiver];
  RelayedDatagram& queued = queue.datagrams.try_push(datagram.locator, subject);
  datagram.is_only_copy |= queued.is_only_copy;
  queued = std::move(datagram);
  limit_queue(queue);
}

void LookupForwarder::limit_queue(LinkQueue& queue) {
  // Short queues are exempt from the total, so that a full link takes no room from the others.
  constexpr std::size_t kReservedItemCount = 16;
  if (queue.get_item_count() <= kReservedItemCount) return;
  std::size_t total_count = 0;
  for (const auto& [neighbor, other] : queues_) total_count += other.get_item_count();
  if (queue.get_item_count() <= kMaxItemsPerLink && total_count <= kMaxItemCount) return;
  constexpr std::string_view kDescription = "the queue of lookups for a link is full";
  if (queue.searches.size() >= queue.datagrams.size()) {
    const StableId requester = queue.searches.pop_excess().value.search.query.requester;
    endpoint_.overloads.record_overload(context_.now, kDescription, get_stable_address(requester));
  } else {
    endpoint_.overloads.record_overload(context_.now, kDescription,
                                        queue.datagrams.pop_excess().value.locator);
  }
}

std::optional<Search> LookupForwarder::take_search() {
  if (own_searches_.empty()) return std::nullopt;
  Search search = std::move(own_searches_.front());
  own_searches_.pop_front();
  return search;
}

bool LookupForwarder::admit_search(NeighborId neighbor, const RoutedSearch& search, bool has_backlog) {
  const Query& query = search.query;
  Duration answer_time = links_.get_slow_round_trip(neighbor);
  if (links_.is_saturated(neighbor)) answer_time *= 2;
  if (links_.has_low_rate(neighbor)) {
    // Most owners are on the requester's side. For the others, the next attempt crosses.
    if ((query.attempt == 0 || query.is_confirmation) &&
        std::ranges::all_of(search.branches, is_remote_branch) &&
        (has_backlog || !get_link_state(neighbor).first_attempt_limiter.take_token(context_.now)))
      return false;
    answer_time = std::max(answer_time, has_backlog ? kBackloggedAnswerTime : kSlowLinkAnswerTime);
  }
  if (answer_time == 0s) return true;
  bool is_admitted =
      attempt_filter_.admit_attempt(context_.now, neighbor, {query.nonce, query.attempt}, answer_time);
  // The requester repeats a search at once when it gets a route to a further network.
  for (const SearchBranch& branch : search.branches) {
    for (const NetworkId network : branch.networks) {
      is_admitted |= network_filter_.admit_attempt(context_.now, neighbor,
                                                   {query.nonce ^ network, query.attempt}, answer_time);
    }
  }
  return is_admitted;
}

LookupBatch LookupForwarder::take_batch(NeighborId neighbor, LinkQueue& queue) {
  LookupBatch batch;
  const std::size_t target_size = links_.is_saturated(neighbor) ? 1 : kTargetBatchSize;
  for (std::size_t size = 0; size < target_size && queue.get_item_count() > 0;) {
    if (!queue.datagrams.empty()) {
      size += encode_message(batch.datagrams.emplace_back(queue.datagrams.pop_next().value)).size();
      continue;
    }
    auto [search, expiry] = queue.searches.pop_next().value;
    if (expiry <= context_.now ||
        !admit_search(neighbor, search, expiry - kMaxSearchAge + kMinBacklogDelay < context_.now))
      continue;
    search.query.has_crossed_slow_link |= links_.has_low_rate(neighbor);
    size += encode_message(batch.searches.emplace_back(std::move(search))).size();
  }
  return batch;
}

void LookupForwarder::send_batch(NeighborId neighbor, const LookupBatch& batch, bool is_urgent) {
  const auto send_envelope = [&](Bytes envelope) {
    const std::uint64_t replacement_key =
        is_urgent
            ? 0
            : ~std::uint64_t{get_link_state(neighbor).background_search_count++ % kMaxBackgroundSearches};
    links_.send_message(neighbor, Priority::kDirectory, std::move(envelope), replacement_key, is_urgent);
  };
  if (batch.searches.empty() && batch.datagrams.empty()) return;
  if (accepts_batches(neighbor)) {
    send_envelope(encode_envelope(batch, {}, false));
    return;
  }
  for (const RelayedDatagram& datagram : batch.datagrams) send_envelope(encode_envelope(datagram, {}, false));
  for (const RoutedSearch& search : batch.searches) {
    for (const SearchBranch& branch : search.branches)
      send_envelope(encode_envelope(branch.make_search(search.query), branch.path, is_urgent));
  }
}

void LookupForwarder::poll() {
  entering_searches_.clear();
  for (auto& [arrival, expiry] : std::exchange(unrouted_, {})) {
    if (expiry <= context_.now) continue;
    if (find_next_hop(arrival.datagram.locator)) {
      send_datagram(std::move(arrival.datagram), arrival.sender);
    } else {
      unrouted_.emplace_back(std::move(arrival), expiry);
    }
  }
  for (auto& [key, search] : std::exchange(background_searches_, {})) {
    if (const std::optional<NeighborId> neighbor = relay_.find_neighbor(key.first))
      send_batch(*neighbor, {.searches = {std::move(search)}}, false);
  }
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [receiver, queue] = *entry;
    const std::optional<NeighborId> neighbor = relay_.find_neighbor(receiver);
    if (neighbor && !links_.has_urgent_message(*neighbor, Priority::kDirectory))
      send_batch(*neighbor, take_batch(*neighbor, queue), true);
    entry = neighbor && queue.get_item_count() > 0 ? std::next(entry) : queues_.erase(entry);
  }
}

bool LookupForwarder::is_ready() const {
  return !own_searches_.empty() || !arrivals_.empty() || !background_searches_.empty() ||
         std::ranges::any_of(queues_, [this](const auto& entry) {
           const std::optional<NeighborId> neighbor = relay_.find_neighbor(entry.first);
           return !neighbor || !links_.has_urgent_message(*neighbor, Priority::kDirectory);
         });
}

bool LookupForwarder::accepts_batches(NeighborId neighbor) const {
  const auto summary = groups_.get_summaries().find(neighbor);
  return summary != groups_.get_summaries().end() && summary->second.accepts_lookup_batches;
}

LookupForwarder::LinkState& LookupForwarder::get_link_state(NeighborId neighbor) {
  if (!link_states_.contains(neighbor) && link_states_.size() > groups_.get_summaries().size())
    std::erase_if(link_states_,
                  [this](const auto& entry) { return !groups_.get_summaries().contains(entry.first); });
  return link_states_[neighbor];
}

std::optional<NeighborId> LookupForwarder::find_next_hop(const Ipv6Address& locator) const {
  // A leaf learns of a new prefix later than its neighbor.
  if (groups_.get_summaries().size() == 1) return groups_.get_summaries().begin()->first;
  const KernelRoute* route = find_locator_route(kernel_table_, locator);
  if (route == nullptr) return std::nullopt;
  for (const auto& [neighbor, summary] : groups_.get_summaries()) {
    const NeighborInfo& info = links_.get_neighbor(neighbor);
    if (info.interface_index == route->interface_index && info.address == route->gateway) return neighbor;
  }
  return std::nullopt;
}

}  // namespace vento
