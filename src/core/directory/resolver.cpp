#include "directory/resolver.hpp"

#include "base/fair_share.hpp"
#include "directory/user_packet.hpp"

namespace vento {
namespace {

/// Bounds a claimed uptime, so that subtracting it cannot overflow.
constexpr Duration kMaxUptime = 100 * 365 * 24h;

std::uint8_t clamp_interval_factor(std::uint8_t factor) {
  return std::clamp<std::uint8_t>(factor, 1, kMaxIntervalFactor);
}

/// A factor of 2 stretches only the confirmations, which still fit the lifetime of an entry.
int to_lifetime_factor(std::uint8_t interval_factor) { return interval_factor > 2 ? interval_factor : 1; }

Duration to_retry_timeout(Duration round_trip) {
  const Duration margin = std::clamp(kQueueMarginFactor * (round_trip - kMaxUnqueuedRoundTrip),
                                     Duration::zero(), kMaxQueueMargin);
  return std::min(kRetryRoundTripCount * round_trip + margin, kMaxRetryTimeout);
}

}  // namespace

bool Resolver::adopt_route(StableId id, const Ipv6Address& locator) {
  Entry* entry = find_or_add_entry(id);
  if (entry == nullptr) return false;
  if (entry->locator) {
    install_route(id, *entry);
    return true;
  }
  unresolved_ids_.erase(id);
  entry->locator = locator;
  entry->route_expiry = context_.now + kCorrespondentLifetime;
  entry->expiry = context_.now + kCorrespondentLifetime;
  start_lookup(*entry, locator);
  return true;
}

bool Resolver::adopt_correspondent(StableId id, const Ipv6Address& locator) {
  Entry* entry = find_or_add_entry(id);
  if (entry == nullptr) return false;
  if (std::exchange(entry->stored_locator, locator) || find_locator(id)) return true;
  entry->claimed_locator = locator;
  entry->expiry = entry->claim_expiry = context_.now + kCorrespondentLifetime;
  schedule_poll(*entry, entry->expiry);
  return true;
}

void Resolver::store_correspondent(StableId id) {
  Entry& entry = entries_.at(id);
  entry.stored_locator = find_locator(id);
  unresolved_ids_.erase(id);
  endpoint_.output.correspondents[get_stable_prefix(id)] = entry.stored_locator;
}

void Resolver::handle_user_packet(ByteSpan packet, Duration age) {
  const std::optional<StableId> id = parse_destination(packet);
  if (!id) return;
  ++endpoint_.counters.captured_packet_count;
  Entry* entry = request_entry(*id, parse_source(packet));
  if (entry == nullptr || (!entry->locator && !entry->lookup)) {
    reject_packet(packet);
  } else if (entry->locator) {
    // Only a packet that has arrived after the route shows that another program has removed it.
    if (entry->route_expiry == kNever || context_.now - age >= entry->route_time) install_route(*id, *entry);
    endpoint_.output.packets.emplace_back(packet.begin(), packet.end());
  } else {
    // A reply from the Internet is for a router that is about to open its session, and to query this node.
    const Ipv6Address source = parse_source(packet);
    if (is_gateway_ && entry->query_count == 0 && !entry->lookup->hint && !parse_stable_id(source) &&
        !is_locator_address(source) && unresolved_ids_.size() > kMaxEagerReplyLookupCount)
      entry->lookup->next_attempt = entry->lookup->start_time + kLookupTimeout / 3;
    buffer_packet(*entry, packet, age);
  }
}

void Resolver::buffer_packet(Entry& entry, ByteSpan packet, Duration age) {
  const Ipv6Address source = parse_source(packet);
  const auto exceeds_share = [&] {
    const auto share = buffered_sizes_.find(source);
    return !is_within_fair_share(share == buffered_sizes_.end() ? 0 : share->second,
                                 buffered_size_ + packet.size(), kMaxBufferedBytes);
  };
  const auto is_full = [&] {
    return entry.packets.size() >= kMaxBufferedPacketsPerLookup || exceeds_share();
  };
  if (exceeds_share())
    endpoint_.overloads.record_overload(context_.now, "the buffer of first packets is full", source);
  while (is_full() && !entry.packets.empty() &&
         entry.packets.front().expiry - kLookupTimeout + kMinBufferTime <= context_.now) {
    release_buffer(entry.packets.front().content);
    entry.packets.erase(entry.packets.begin());
    ++endpoint_.counters.dropped_packet_count;
  }
  if (is_full()) {
    ++endpoint_.counters.dropped_packet_count;
    return;
  }
  entry.packets.push_back({{packet.begin(), packet.end()}, context_.now - age + kLookupTimeout});
  buffered_size_ += packet.size();
  buffered_sizes_[source] += packet.size();
}

void Resolver::release_buffer(ByteSpan packet) {
  buffered_size_ -= packet.size();
  const auto share = buffered_sizes_.find(parse_source(packet));
  share->second -= packet.size();
  if (share->second == 0) buffered_sizes_.erase(share);
}

bool Resolver::is_answered(const Entry& entry, const Query& query) const {
  const bool is_later_attempt = static_cast<std::int8_t>(query.attempt - entry.answered_attempt) > 0;
  // The attempt left before the previous answer could arrive.
  const bool is_early = context_.now < entry.answer_time + std::max(entry.round_trip, kMinAnswerInterval);
  return query.nonce == entry.answered_nonce && (!is_later_attempt || is_early);
}

bool Resolver::is_proven_confirmation(const Entry& entry, const Query& query) const {
  const Duration age = context_.now - entry.incarnation_start_time - query.timestamp;
  return query.tag && std::chrono::abs(age) < kMaxRetryTimeout &&
         endpoint_.keys.verify_query(entry.id, entry.incarnation, query.requester_locator, query.timestamp,
                                     query.interval_factor, *query.tag);
}

std::uint8_t Resolver::get_own_interval_factor() const {
  const std::size_t factor = 1 + get_correspondent_count() / kCorrespondentsPerIntervalFactor;
  return factor == 1
             ? 0
             : std::min<std::size_t>(
                   factor, get_correspondent_count() > kMaxShortLivedCorrespondents ? kMaxIntervalFactor : 2);
}

void Resolver::extend_entry(Entry& entry) {
  entry.expiry = std::max(entry.expiry,
                          context_.now + kCorrespondentLifetime * to_lifetime_factor(entry.interval_factor));
}

void Resolver::record_contested_claim(const Claim& claim) {
  std::erase_if(contested_claims_,
                [&](const Claim& other) { return other.incarnation == claim.incarnation; });
  contested_claims_.insert(contested_claims_.begin(), claim);
  if (contested_claims_.size() > kMaxCloneComparisons) contested_claims_.pop_back();
}

std::vector<Ipv6Address> Resolver::list_displaced_requesters() const {
  std::vector<Ipv6Address> locators;
  for (const Claim& claim : contested_claims_) {
    if (context_.now < claim.expiry && claim.incarnation != find_incarnation(claim.id) &&
        claim.locator != find_locator(claim.id))
      locators.push_back(claim.locator);
  }
  return locators;
}

std::optional<Query> Resolver::record_requester(Entry& entry, const Query& query, bool is_second_copy) {
  entry.is_silent = false;
  if (std::exchange(entry.answered_nonce, query.nonce) != query.nonce) entry.answer_count = 0;
  entry.answered_attempt = query.attempt;
  entry.answer_time = context_.now;
  entry.is_behind_slow_link |= query.has_crossed_slow_link;
  const std::optional<Ipv6Address> previous_locator = find_unproven_locator(query.requester);
  const Incarnation incarnation = query.requester_incarnation;
  if (entry.claimed_incarnation != 0 && entry.claimed_incarnation != incarnation)
    record_contested_claim({entry.id, entry.claimed_incarnation, entry.claimed_locator, entry.claim_expiry});
  if (entry.incarnation != 0 && entry.incarnation != incarnation)
    record_contested_claim(
        {entry.id, incarnation, query.requester_locator, context_.now + kMaxConfirmInterval});
  entry.claimed_incarnation = incarnation;
  entry.claimed_locator = query.requester_locator;
  entry.has_claimed_move =
      entry.incarnation == query.requester_incarnation && entry.locator != query.requester_locator;
  if (entry.has_claimed_move && previous_locator != query.requester_locator)
    endpoint_.relocated_ids.push_back(query.requester);
  // Version 0.3.0 sends no key, and keeps its intervals.
  const bool has_key = query.requester_key || query.has_pairwise_key;
  const bool is_current = entry.incarnation == incarnation && entry.locator == query.requester_locator;
  const bool is_proven = is_current && is_proven_confirmation(entry, query);
  const std::uint8_t requested_factor = is_proven ? query.interval_factor : entry.interval_factor;
  entry.interval_factor =
      clamp_interval_factor(has_key ? std::max(requested_factor, get_own_interval_factor()) : 0);
  entry.claim_expiry = context_.now + kMaxConfirmInterval * to_lifetime_factor(entry.interval_factor);
  if (!entry.stored_locator) store_correspondent(query.requester);
  if (is_current) {
    // One end's confirmations serve both.
    if (is_proven) entry.next_confirmation = context_.now + get_confirm_interval(entry, false) * 3 / 2;
    // Any member can forge another query, so it keeps no locator that has failed a confirmation.
    if (is_proven || entry.failure_backoff.get_interval() <= kLookupTimeout) extend_entry(entry);
    return std::nullopt;
  }
  // The round trip was that of another incarnation, at another locator.
  if (entry.incarnation != query.requester_incarnation) entry.round_trip = {};
  start_lookup(entry, query.requester_locator, entry.locator ? Urgency::kUrgent : Urgency::kBackground);
  if (context_.now >= entry.lookup->next_attempt) return start_attempt(query.requester, entry);
  if (!is_second_copy || entry.query_count == 0) return std::nullopt;
  return make_query(query.requester, entry, entry.query_count - 1);
}

// A clone that has yielded queries its correspondents under its new key until they answer, whereas its record
// of the original is a single datagram.
void Resolver::observe_key_change(const Query& query) {
  handle_key_change(query.former_requester, query.requester_incarnation);
  for (auto& [incarnation, id] : possible_clones_) {
    if (incarnation == query.requester_incarnation && id != query.requester)
      handle_key_change(id, std::exchange(incarnation, 0));
  }
}

void Resolver::handle_key_change(StableId former_id, Incarnation incarnation) {
  const auto found = entries_.find(former_id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (entry.lookup && entry.lookup->successor && entry.lookup->successor->record.incarnation == incarnation)
    entry.lookup->successor.reset();
  if (entry.incarnation != incarnation) return;
  handle_yield(entry);
  confirm_locator(former_id);
}

void Resolver::handle_query(const Query& query) {
  observe_key_change(query);
  if (!query.requester_key || endpoint_.keys.has_key(query.requester) ||
      contact_queue_.try_admit_query(query)) {
    answer_query(query);
    return;
  }
  if (contact_queue_.is_full())
    endpoint_.overloads.record_overload(context_.now, "the queue of first contacts is full");
  const Duration delay = contact_queue_.push_query(query);
  if (delay > kLookupRetryInterval / 2)
    endpoint_.send_datagram(query.requester_locator,
                            {.queue_notice = QueueNotice{query.target, query.nonce, delay}});
}

void Resolver::handle_queue_notice(const QueueNotice& notice) {
  const auto found = entries_.find(notice.owner);
  if (found == entries_.end() || !found->second.lookup || found->second.nonce != notice.nonce) return;
  Entry& entry = found->second;
  // The notice has no tag, so it cannot prolong a lookup without end.
  const Instant limit = entry.lookup->start_time + kNonceLifetime;
  if (context_.now >= limit) return;
  entry.lookup->is_queued = true;
  postpone_lookup(entry, std::min(context_.now + notice.delay * 5 / 4 + kLookupRetryInterval, limit));
}

void Resolver::handle_reboot(const RebootNotice& notice) {
  const auto found = entries_.find(notice.owner);
  if (found == entries_.end() || found->second.incarnation == notice.incarnation ||
      !is_locator_address(notice.locator))
    return;
  Entry& entry = found->second;
  start_lookup(entry, notice.locator);
  entry.lookup->is_hint_current = true;
  if (!entry.packets.empty()) return;
  const auto count = std::clamp<std::uint32_t>(notice.correspondent_count, 1, kMaxCorrespondents);
  entry.lookup->attempt_count = 0;
  entry.lookup->answer_delay = kRecoverySpacing * count / 3;
  postpone_lookup(entry,
                  context_.now + kRecoverySpacing * static_cast<int>(context_.random.draw_below(count)));
}

void Resolver::postpone_lookup(Entry& entry, Instant time) {
  cancel_attempt(entry);
  entry.lookup->next_attempt = time;
  entry.lookup->deadline = std::max(entry.lookup->deadline, time + kLookupTimeout);
  schedule_poll(entry, time);
}

void Resolver::answer_query(const Query& query) {
  PairwiseKeys& keys = endpoint_.keys;
  std::optional<Query> reverse_query;
  int answer_count = 0;
  Entry* entry = find_or_add_entry(query.requester);
  if (entry != nullptr) {
    // A search arrives through several replicas. A second answer costs less than the retry after a loss.
    const bool is_second_copy = is_answered(*entry, query);
    if (is_second_copy && (entry->answer_count > 1 || !query.requester_key || query.has_crossed_slow_link))
      return;
    reverse_query = record_requester(*entry, query, is_second_copy);
    answer_count = entry->answer_count++;
  }
  DirectMessage message{.echoed_timestamp = query.timestamp,
                        .is_tentative = context_.now < endpoint_.tentative_end};
  const bool is_tagged =
      entry != nullptr &&
      (query.requester_key ? keys.add_key(query.requester, *query.requester_key, query.ticket)
                           : query.has_pairwise_key && keys.has_key(query.requester));
  if (is_tagged) {
    message.tagged_answer = tag_answer(*entry, query.nonce, !query.has_pairwise_key);
    if (!query.has_ticket && !query.has_crossed_slow_link)
      message.issued_ticket = keys.issue_ticket(query.requester);
    if (!query.has_pairwise_key) message.returned_ticket = keys.find_ticket(query.requester);
  }
  if (!is_tagged || (answer_count >= kMaxTaggedAnswerCount && signature_limiter_.take_token(context_.now))) {
    message.answer = endpoint_.signer.sign_answer(context_.now, query.nonce);
    message.query = reverse_query;
    if (reverse_query) message.query->has_crossed_slow_link = query.has_crossed_slow_link;
  } else if (reverse_query) {
    message.reverse_query = {reverse_query->nonce, reverse_query->attempt, reverse_query->timestamp,
                             reverse_query->has_ticket};
  }
  Transport transport = Transport::kDatagram;
  if (query.needs_relayed_copy() || (reverse_query && reverse_query->needs_relayed_copy()))
    transport = Transport::kBoth;
  if (query.has_crossed_slow_link && answer_count == 0) transport = Transport::kRelayed;
  endpoint_.send_datagram(query.requester_locator, message, transport);
}

TaggedRecord Resolver::tag_answer(const Entry& entry, std::uint64_t nonce, bool includes_public_key) const {
  LocatorRecord answer = endpoint_.signer.make_answer(context_.now, nonce);
  if (entry.interval_factor > 1) answer.interval_factor = entry.interval_factor;
  return endpoint_.keys.tag_record(entry.id, answer, includes_public_key);
}

std::optional<LocatorRecord> Resolver::open_answer(const DirectMessage& message) {
  PairwiseKeys& keys = endpoint_.keys;
  if (!message.tagged_answer) return std::nullopt;
  const TaggedRecord& tagged = *message.tagged_answer;
  const StableId id = tagged.get_owner();
  if (!entries_.contains(id)) return std::nullopt;
  if (tagged.public_key) keys.add_key(id, *tagged.public_key, message.returned_ticket);
  const std::optional<LocatorRecord> answer = keys.open_record(id, tagged);
  if (!answer) ++endpoint_.counters.refused_message_count;
  if (answer && message.issued_ticket) keys.store_ticket(id, *message.issued_ticket);
  return answer;
}

void Resolver::expand_tagged_fields(DirectMessage& message, Transport transport) {
  if (message.tagged_update) {
    const TaggedRecord& tagged = *message.tagged_update;
    if (const auto update = endpoint_.keys.open_record(tagged.get_owner(), tagged)) message.update = update;
  }
  const std::optional<LocatorRecord> answer = open_answer(message);
  if (!answer) return;
  message.answer = answer;
  if (!message.reverse_query) return;
  message.query = {.target = endpoint_.signer.get_id(),
                   .nonce = message.reverse_query->nonce,
                   .attempt = message.reverse_query->attempt,
                   .requester = answer->get_owner(),
                   .requester_incarnation = answer->incarnation,
                   .requester_locator = answer->locator,
                   .timestamp = message.reverse_query->timestamp,
                   .has_crossed_slow_link = transport == Transport::kRelayed,
                   .requester_key = answer->public_key,
                   .has_pairwise_key = true,
                   .has_ticket = message.reverse_query->has_ticket};
}

Query Resolver::make_query(StableId id, const Entry& entry, std::uint8_t attempt) const {
  Query query = endpoint_.make_query(id, entry.nonce, attempt);
  const std::optional<Ticket> ticket = endpoint_.keys.find_ticket(id);
  query.is_confirmation = entry.locator && entry.lookup->hint == entry.locator &&
                          entry.lookup->urgency == Urgency::kBackground && is_routed(id) &&
                          attempt < kConfirmationAttemptCount;
  query.has_pairwise_key = endpoint_.keys.has_key(id);
  query.has_ticket = ticket.has_value();
  if (query.is_confirmation && query.has_pairwise_key && attempt == 0) {
    query.interval_factor = get_own_interval_factor();
    query.tag = endpoint_.keys.tag_query(id, query.timestamp, query.interval_factor);
    return query;
  }
  query.requester_key = endpoint_.signer.get_record().public_key;
  query.ticket = ticket;
  if (!query.has_pairwise_key) query.former_requester = endpoint_.former_id;
  return query;
}

void Resolver::repeat_answer(StableId id, DirectMessage& message) {
  const Entry& entry = entries_.at(id);
  if (entry.answered_attempt == 0 || context_.now >= entry.answer_time + kLookupTimeout) return;
  if (endpoint_.keys.has_key(id)) {
    message.tagged_answer = tag_answer(entry, entry.answered_nonce, true);
    message.returned_ticket = endpoint_.keys.find_ticket(id);
  }
  if (!message.tagged_answer || signature_limiter_.take_token(context_.now))
    message.answer = endpoint_.signer.sign_answer(context_.now, entry.answered_nonce);
  message.is_tentative = context_.now < endpoint_.tentative_end;
}

void Resolver::handle_answer(const LocatorRecord& answer, Duration echoed_timestamp, bool is_tentative,
                             bool is_predecessor_routed) {
  const auto found = entries_.find(answer.get_owner());
  if (found == entries_.end()) return;
  auto& [id, entry] = *found;
  const bool is_duplicate = !entry.lookup && answer.incarnation == entry.incarnation;
  if (answer.nonce != entry.nonce || is_duplicate) {
    // A late answer proves a move as well as an update does.
    if (answer.incarnation == entry.incarnation && answer.sequence > entry.sequence &&
        endpoint_.verify_record(answer))
      accept_record(id, entry, answer);
    return;
  }
  if (!endpoint_.verify_record(answer)) return;
  Answer verified{answer, context_.now - std::clamp(answer.uptime, Duration::zero(), kMaxUptime)};
  if (echoed_timestamp > 0s) {
    const Duration round_trip = endpoint_.signer.get_uptime(context_.now) - echoed_timestamp;
    verified.round_trip = std::clamp(round_trip, Duration::zero(), kMaxRetryTimeout / kRetryRoundTripCount);
    verified.query_time = context_.now - *verified.round_trip;
  }
  const bool may_be_clone =
      entry.locator && entry.locator != answer.locator && answer.incarnation != entry.incarnation;
  if (may_be_clone) {
    if (!entry.lookup || !entry.lookup->is_hint_current || entry.nonce % kCloneHintSampleSize == 0)
      endpoint_.send_datagram(answer.locator, {.clone_hint = CloneHint{*entry.locator}});
    std::shift_right(possible_clones_.begin(), possible_clones_.end(), 1);
    possible_clones_.front() = {answer.incarnation, id};
  }
  const bool is_original = may_be_clone && verified.start_time < entry.incarnation_start_time;
  if (entry.incarnation == 0) {
    handle_first_answer(id, entry, verified, is_tentative);
  } else if (is_original || (entry.lookup && !may_be_clone)) {
    accept_answer(id, entry, verified);
  } else if (entry.lookup &&
             (!entry.lookup->successor || verified.start_time < entry.lookup->successor->start_time)) {
    const Instant query_time = context_.now - verified.round_trip.value_or(Duration{});
    entry.lookup->successor = std::make_unique<Answer>(verified);
    const bool is_clone = verified.start_time < entry.proof_time || is_predecessor_routed;
    entry.lookup->succession_time = query_time + (is_clone ? kLookupTimeout : entry.succession_delay);
    schedule_poll(entry, entry.lookup->succession_time);
  }
}

void Resolver::handle_first_answer(StableId id, Entry& entry, const Answer& answer, bool is_tentative) {
  const Answer* waiting = entry.lookup ? entry.lookup->successor.get() : nullptr;
  if (waiting != nullptr && waiting->record.incarnation != answer.record.incarnation) {
    endpoint_.send_datagram(waiting->record.locator, {.clone_hint = CloneHint{answer.record.locator}});
    if (waiting->start_time < answer.start_time) return;
  }
  // A session is with the node that announces itself, and all its clients would search at once.
  const bool is_announced = entry.lookup && entry.lookup->is_hint_current &&
                            entry.lookup->hint == answer.record.locator && entry.packets.empty();
  if (!is_tentative || !entry.lookup || entry.locator == answer.record.locator || is_announced) {
    accept_answer(id, entry, answer);
    return;
  }
  Lookup& lookup = *entry.lookup;
  if (waiting == nullptr) {
    const Duration round_trip = answer.round_trip.value_or(Duration{});
    lookup.succession_time =
        context_.now +
        std::min(kTentativeAnswerDelay + kTentativeRoundTripCount * round_trip, kLookupTimeout / 2);
    // The first attempt may have gone only to the sender of `answer`.
    lookup.next_attempt = context_.now;
    schedule_poll(entry, context_.now);
  } else if (waiting->record.incarnation == answer.record.incarnation &&
             waiting->record.sequence > answer.record.sequence) {
    return;
  }
  lookup.successor = std::make_unique<Answer>(answer);
}

Duration Resolver::get_confirm_interval(const Entry& entry, bool is_first) {
  const Duration min_interval = entry.is_behind_slow_link ? kMaxConfirmInterval : kConfirmInterval;
  const Duration interval = std::clamp(kConfirmTimeoutCount * to_retry_timeout(entry.round_trip),
                                       is_first ? kFirstConfirmInterval : min_interval, kMaxConfirmInterval);
  return std::min(interval * entry.interval_factor,
                  kMaxConfirmInterval * to_lifetime_factor(entry.interval_factor));
}

void Resolver::accept_answer(StableId id, Entry& entry, const Answer& answer) {
  end_lookup(entry);
  entry.failure_backoff.reset();
  entry.interval_factor = clamp_interval_factor(answer.record.interval_factor);
  entry.round_trip = answer.round_trip.value_or(entry.round_trip);
  entry.incarnation_start_time = answer.start_time;
  entry.proof_time = answer.query_time;
  entry.succession_delay = std::min(entry.round_trip * 3 / 2 + kSuccessionMargin, kMaxOrdinaryRoundTrip);
  entry.next_confirmation = context_.now + context_.random.add_jitter(get_confirm_interval(
                                               entry, answer.record.incarnation != entry.incarnation));
  extend_entry(entry);
  const auto& [translation_time, move] = last_translation_;
  // The owner's own word overrides a translation, since a fault may have cut it off from its block.
  if (entry.is_translated && answer.query_time >= translation_time) entry.sequence = 0;
  accept_record(id, entry, answer.record);
  if (answer.query_time < translation_time && context_.now < translation_time + kLookupTimeout)
    translate_entry(id, move);
  if (std::exchange(entry.updating_incarnation, 0) == entry.incarnation)
    send_acknowledgment(answer.record,
                        entry.is_behind_slow_link ? Transport::kRelayed : Transport::kDatagram);
}

void Resolver::handle_update(const LocatorRecord& update, Transport transport) {
  // An overloaded node gets many repetitions, so it verifies only a record that is more than a hint.
  if (const auto found = entries_.find(update.get_owner()); found != entries_.end()) {
    auto& [id, entry] = *found;
    const bool is_hint = update.incarnation != entry.incarnation && update.nonce == 0;
    const bool is_repetition = update.incarnation == entry.incarnation && update.sequence == entry.sequence &&
                               update.locator == entry.locator && !entry.lookup && !entry.is_silent;
    if (!is_hint && !is_repetition && !endpoint_.verify_record(update)) return;
    // This may be a replay. A running sender repeats the update until its incarnation is proven.
    if (update.incarnation != entry.incarnation) {
      // Only the original's record, which a clone sends when it yields, has a nonce.
      if (update.nonce != 0) handle_yield(entry);
      entry.updating_incarnation = update.incarnation;
      start_lookup(entry, update.locator, entry.locator ? Urgency::kUrgent : Urgency::kBackground);
      return;
    }
    // A clone sends the original's record when it yields. A true successor answers the next attempt again.
    if (entry.lookup) entry.lookup->successor.reset();
    accept_record(id, entry, update);
  } else if (Entry* entry = find_or_add_entry(update.get_owner())) {
    // The sender may have a route that a previous daemon of this node answered for.
    start_lookup(*entry, update.locator, Urgency::kBackground);
  }
  send_acknowledgment(update, transport);
}

void Resolver::send_acknowledgment(const LocatorRecord& record, Transport transport) {
  const UpdateAcknowledgment acknowledgment{endpoint_.signer.get_id(), record.incarnation, record.sequence};
  endpoint_.send_datagram(record.locator, {.acknowledgment = acknowledgment}, transport);
}

void Resolver::handle_yield(Entry& entry) {
  // The known incarnation may be the one that has yielded, and then it answers no further query.
  entry.proof_time = Instant::min();
  if (!entry.lookup || !entry.lookup->successor) return;
  if (entry.incarnation == 0) {
    entry.lookup->successor.reset();
  } else {
    Instant& succession_time = entry.lookup->succession_time;
    succession_time = std::min(succession_time, context_.now + entry.succession_delay);
    schedule_poll(entry, succession_time);
  }
}

void Resolver::accept_record(StableId id, Entry& entry, const LocatorRecord& record) {
  entry.is_silent = false;
  entry.unrouted_end = {};
  if (record.incarnation == entry.incarnation && record.sequence <= entry.sequence) return;
  if (entry.locator != record.locator) endpoint_.relocated_ids.push_back(id);
  entry.is_translated = false;
  entry.incarnation = record.incarnation;
  entry.sequence = record.sequence;
  set_locator(entry, record.locator);
  for (BufferedPacket& packet : take_packets(entry)) {
    if (context_.now > packet.expiry) {
      ++endpoint_.counters.dropped_packet_count;
    } else {
      endpoint_.output.packets.push_back(std::move(packet.content));
    }
  }
}

void Resolver::set_locator(Entry& entry, const Ipv6Address& locator) {
  if (std::exchange(entry.locator, locator) != locator) endpoint_.output.moved_ids.push_back(entry.id);
  entry.has_claimed_move = false;
  if (entry.stored_locator != locator) store_correspondent(entry.id);
  endpoint_.proven_correspondents.push_back({entry.id, locator});
  if (entry.lookup) entry.lookup->hint = locator;
  if (entry.route_expiry != kNever || !entry.packets.empty()) install_route(entry.id, entry);
}

void Resolver::translate_entry(StableId id, const BlockMove& move) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.claimed_locator = move.translate_locator(entry.claimed_locator);
  if (entry.lookup && entry.lookup->hint) entry.lookup->hint = move.translate_locator(*entry.lookup->hint);
  if (!entry.locator || !move.contains(*entry.locator)) return;
  entry.is_translated = true;
  set_locator(entry, move.translate_locator(*entry.locator));
}

bool Resolver::has_exchanged_records(StableId id) const {
  const Entry& entry = entries_.at(id);
  return !entry.lookup || !entry.lookup->is_hint_current || entry.locator || entry.stored_locator;
}

bool Resolver::is_in_block(StableId id, const BlockMove& move) const {
  const Entry& entry = entries_.at(id);
  return entry.locator && move.contains(*entry.locator) &&
         (!entry.has_claimed_move || entry.claimed_locator == move.translate_locator(*entry.locator));
}

void Resolver::install_route(StableId id, Entry& entry) {
  endpoint_.output.routes[get_stable_prefix(id)] = entry.locator;
  entry.route_time = context_.now;
  if (entry.route_expiry != kNever) return;
  entry.route_expiry = context_.now + kCorrespondentLifetime * to_lifetime_factor(entry.interval_factor);
  schedule_poll(entry, entry.next_confirmation);
}

Resolution Resolver::resolve_id(StableId id) {
  using State = Resolution::State;
  if (id == endpoint_.signer.get_id() && endpoint_.signer.has_locator())
    return {State::kResolved, endpoint_.signer.get_record().locator};
  const Entry* entry = request_entry(id, {});
  if (entry != nullptr && entry->locator) return {State::kResolved, *entry->locator};
  return {entry != nullptr && entry->lookup ? State::kPending : State::kUnknown};
}

Resolution Resolver::route_id(StableId id, const std::optional<Ipv6Address>& hint) {
  Entry* entry = request_entry(id, {});
  if (entry != nullptr && hint && is_locator_address(*hint) && hint != entry->locator &&
      (entry->locator ? is_unreachable(*entry) : entry->lookup.has_value())) {
    start_lookup(*entry, hint);
    entry->lookup->is_hint_current = true;
  }
  if (entry == nullptr || !entry->locator) return resolve_id(id);
  if (entry->route_expiry == kNever) install_route(id, *entry);
  entry->route_expiry = context_.now + kCorrespondentLifetime * to_lifetime_factor(entry->interval_factor);
  return {Resolution::State::kResolved, *entry->locator};
}

void Resolver::confirm_locator(StableId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  start_lookup(entry, entry.lookup ? entry.lookup->hint : find_locator(id));
}

void Resolver::handle_unreachable_locator(StableId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.unrouted_end = context_.now + kLookupTimeout;
  if (entry.route_expiry == kNever) return;
  Instant& due_time = entry.lookup ? entry.lookup->next_attempt : entry.next_confirmation;
  due_time =
      std::min(due_time, entry.query_time + std::max(kLookupTimeout, to_retry_timeout(entry.round_trip)));
  schedule_poll(entry, due_time);
}

bool Resolver::contact_correspondent(const Correspondent& correspondent, Instant start_time) {
  Entry* entry = find_or_add_entry(correspondent.id);
  if (entry == nullptr || entry->locator || is_unreachable(*entry)) return false;
  // A requester that is not proven yet may have lost the answer, and its reverse lookup is slow.
  const std::optional<Ipv6Address> claimed_locator = find_locator(correspondent.id);
  start_lookup(*entry, claimed_locator.value_or(correspondent.locator));
  entry->lookup->next_attempt = start_time;
  entry->is_silent |= !claimed_locator;
  return true;
}

bool Resolver::is_unreachable(const Entry& entry) {
  if (!entry.locator) return entry.lookup && entry.lookup->urgency == Urgency::kUrgent;
  return entry.failure_backoff.get_interval() > kLookupTimeout || (entry.lookup && entry.query_count > 1);
}

bool Resolver::restart_lookups(bool has_moved) {
  bool has_restarted = false;
  for (auto& [id, entry] : entries_) {
    if (!entry.lookup && !entry.locator) entry.next_confirmation = context_.now;
    if (!is_unreachable(entry) || (!has_moved && entry.lookup && entry.lookup->is_queued)) continue;
    start_lookup(entry, entry.lookup ? entry.lookup->hint : entry.locator);
    // Attempt 0 would go only to the hint.
    entry.query_count = std::max<std::uint8_t>(entry.query_count, 1);
    entry.lookup->attempt_count = 0;
    entry.lookup->next_attempt = context_.now;
    schedule_poll(entry, context_.now);
    has_restarted = true;
  }
  return has_restarted;
}

void Resolver::set_network_count(std::int64_t count) {
  const Duration interval = std::min(count * kSearchIntervalPerNetwork, kLookupTimeout / 2);
  search_interval_ = interval > kLookupRetryInterval ? interval : Duration{};
}

Resolver::Entry* Resolver::find_or_add_entry(StableId id) {
  if (id == endpoint_.signer.get_id()) return nullptr;
  if (const auto found = entries_.find(id); found != entries_.end()) return &found->second;
  if (entries_.size() >= kMaxCorrespondents) {
    endpoint_.overloads.record_overload(context_.now, "the table of correspondents is full");
    // Unproven entries go first, so that a scan of the stable space cannot displace correspondents.
    const auto victim = std::ranges::min_element(entries_, {}, [](const auto& item) {
      return std::tuple(item.second.route_expiry != kNever, item.second.locator.has_value(),
                        item.second.expiry);
    });
    if (victim->second.route_expiry != kNever) return nullptr;
    erase_entry(victim->second);
  }
  endpoint_.keys.retain_key(id);
  Entry& entry = entries_[id];
  entry.id = id;
  entry.expiry = context_.now;
  return &entry;
}

void Resolver::erase_entry(Entry& entry) {
  const StableId id = entry.id;
  endpoint_.counters.dropped_packet_count += take_packets(entry).size();
  if (entry.stored_locator) endpoint_.output.correspondents[get_stable_prefix(id)] = std::nullopt;
  endpoint_.keys.release_key(id);
  timers_.erase({entry.poll_time, id});
  unresolved_ids_.erase(id);
  cancel_attempt(entry);
  entries_.erase(id);
}

Resolver::Entry* Resolver::request_entry(StableId id, const Ipv6Address& client) {
  const auto found = entries_.find(id);
  const bool is_new = found == entries_.end();
  if (!is_new && found->second.locator) return &found->second;
  if (is_new && unresolved_ids_.size() >= kMaxUnresolvedAddresses) {
    Entry& victim = entries_.at(unresolved_ids_.pop_excess().key);
    endpoint_.overloads.record_overload(context_.now, "the table of unresolved addresses is full",
                                        victim.client);
    erase_entry(victim);
  }
  Entry* entry = find_or_add_entry(id);
  if (entry == nullptr || (!entry->lookup && context_.now < entry->next_confirmation)) return entry;
  if (is_new) unresolved_ids_.try_push(client, id);
  if (!entry->lookup) entry->client = client;
  start_lookup(*entry, entry->lookup ? entry->lookup->hint : std::nullopt);
  return entry;
}

void Resolver::start_lookup(Entry& entry, std::optional<Ipv6Address> hint, Urgency urgency) {
  // Over a long path, each answer arrives after its lookup has failed.
  const bool may_await_answer = !entry.locator || is_unreachable(entry);
  if (!entry.lookup && (!may_await_answer || context_.now >= entry.nonce_expiry)) {
    entry.nonce = context_.random.draw_id();
    entry.nonce_expiry = context_.now + kNonceLifetime;
    // Attempt 0 goes only to the hint, where a failed confirmation has had no answer.
    entry.query_count = hint && hint == entry.locator && is_unreachable(entry) ? 1 : 0;
  }
  if (!entry.lookup) entry.lookup = Lookup{.start_time = context_.now, .next_attempt = context_.now};
  Lookup& lookup = *entry.lookup;
  lookup.urgency = std::max(lookup.urgency, urgency);
  const Duration background_interval = entry.locator ? kConfirmRetryInterval : kReverseRetryInterval;
  const Duration retry_interval =
      std::max(urgency == Urgency::kUrgent ? kLookupRetryInterval : background_interval,
               to_retry_timeout(entry.round_trip));
  const bool has_new_hint = std::exchange(lookup.hint, hint) != hint;
  if (has_new_hint) lookup.attempt_count = 0;
  if (has_new_hint || retry_interval < lookup.retry_interval) {
    lookup.retry_interval = std::min(lookup.retry_interval, retry_interval);
    lookup.deadline = context_.now + lookup.retry_interval * (kLookupTimeout / kLookupRetryInterval);
    lookup.next_attempt =
        has_new_hint ? context_.now : std::min(lookup.next_attempt, context_.now + retry_interval);
  }
  schedule_poll(entry, lookup.next_attempt);
}

std::optional<Query> Resolver::start_attempt(StableId id, Entry& entry) {
  Lookup& lookup = *entry.lookup;
  pending_repetitions_.erase(id);
  std::optional<Query> query;
  if (endpoint_.signer.has_locator()) {
    query = make_query(id, entry, entry.query_count++);
    entry.query_time = context_.now;
    ++lookup.attempt_count;
    if (entry.locator && entry.locator != lookup.hint) endpoint_.send_query(*entry.locator, *query);
    // A requester that has left its hint reports its new locator itself.
    const bool is_reverse_lookup = !entry.locator && lookup.urgency == Urgency::kBackground;
    const bool awaits_owner =
        lookup.is_hint_current
            ? context_.now + lookup.retry_interval * (lookup.attempt_count - 1) < lookup.deadline
            : contact_queue_.contains(id);
    if (!awaits_owner && (!lookup.hint || (query->attempt > 0 && !is_reverse_lookup))) {
      entry.postponed_search = std::make_unique<Query>(*query);
      queue_search(entry);
    }
  }
  lookup.next_attempt = context_.now + lookup.answer_delay +
                        lookup.retry_interval *
                            std::max(lookup.attempt_count - (lookup.urgency == Urgency::kUrgent ? 1 : 0), 1);
  schedule_poll(entry, lookup.next_attempt);
  return query;
}

void Resolver::send_query(StableId id, Entry& entry) {
  const std::optional<Query> query = start_attempt(id, entry);
  if (query && entry.lookup->hint) endpoint_.send_query(*entry.lookup->hint, *query);
}

// Owners that are known to be silent share the tokens that the other lookups of their client leave.
void Resolver::queue_search(Entry& entry) {
  if (entry.postponed_search->attempt > 1 && !pending_searches_.contains(entry.id) &&
      !has_reached(entry, entry.search_time + search_interval_))
    return;
  pending_searches_.try_push(entry.client, entry.id, {}, entry.is_silent ? 1 : 0) =
      *std::exchange(entry.postponed_search, nullptr);
}

void Resolver::send_searches() {
  while (!pending_searches_.empty() && context_.now >= search_limiter_.get_next_token_time()) {
    auto [id, query] = pending_searches_.pop_next();
    Entry& entry = entries_.at(id);
    search_limiter_.take_token(context_.now);
    entry.search_time = context_.now;
    endpoint_.searches.push_back(query);
    if (pending_searches_.count_items(entry.client) > kMaxOrdinaryLookupCount &&
        context_.now < search_limiter_.get_next_token_time())
      endpoint_.overloads.record_overload(context_.now, "searches wait for their rate limit", entry.client);
  }
}

void Resolver::end_lookup(Entry& entry) {
  entry.lookup.reset();
  cancel_attempt(entry);
}

void Resolver::cancel_attempt(Entry& entry) {
  entry.postponed_search.reset();
  pending_searches_.erase(entry.id);
  pending_repetitions_.erase(entry.id);
}

void Resolver::send_final_confirmation(StableId id, Entry& entry) {
  const Duration interval = std::max(kLookupRetryInterval, to_retry_timeout(entry.round_trip));
  const Instant due_time = std::max({entry.expiry - kConfirmInterval, entry.query_time + interval,
                                     confirmation_limiter_.get_next_token_time()});
  if (!entry.locator || !is_routed(id) || !has_reached(entry, due_time)) return;
  confirmation_limiter_.take_token(context_.now);
  if (!entry.lookup) start_lookup(entry, entry.locator, Urgency::kBackground);
  entry.query_time = context_.now;
  endpoint_.send_query(*entry.locator, make_query(id, entry, entry.query_count++));
  schedule_poll(entry, context_.now + interval);
}

// A proven locator outlives a failed confirmation: the kernel of a stopped daemon still delivers packets.
void Resolver::fail_lookup(Entry& entry) {
  ++endpoint_.counters.failed_lookup_count;
  entry.is_silent = true;
  end_lookup(entry);
  entry.next_confirmation = context_.now + entry.failure_backoff.take_interval();
  if (!entry.locator) {
    entry.next_confirmation = context_.now + kLookupRetryInterval;
    entry.expiry = std::max(context_.now + kNonceLifetime, entry.claim_expiry);
  }
  for (const BufferedPacket& packet : take_packets(entry)) reject_packet(packet.content);
}

std::vector<Resolver::BufferedPacket> Resolver::take_packets(Entry& entry) {
  for (const BufferedPacket& packet : entry.packets) release_buffer(packet.content);
  return std::exchange(entry.packets, {});
}

void Resolver::reject_packet(ByteSpan packet) {
  ++endpoint_.counters.dropped_packet_count;
  const bool is_overloading = unresolved_ids_.count_items(parse_source(packet)) > kMaxOrdinaryLookupCount;
  if (!(is_overloading ? overload_error_limiter_ : error_limiter_).take_token(context_.now)) return;
  Bytes error = make_unreachable_error(get_stable_address(endpoint_.signer.get_id()), packet);
  if (!error.empty()) endpoint_.output.packets.push_back(std::move(error));
}

void Resolver::poll() {
  for (const Query& query : contact_queue_.take_queries(context_.now)) {
    if (query.target == endpoint_.signer.get_id()) answer_query(query);
  }
  std::vector<StableId> due_ids;
  while (!timers_.empty() && timers_.begin()->first <= context_.now)
    due_ids.push_back(timers_.extract(timers_.begin()).value().second);
  for (const StableId id : due_ids) {
    Entry& entry = entries_.at(id);
    entry.poll_time = kNever;
    if (!poll_entry(id, entry)) erase_entry(entry);
  }
  while (!pending_repetitions_.empty() && repetition_limiter_.take_token(context_.now)) {
    const StableId id = pending_repetitions_.pop_next().key;
    send_query(id, entries_.at(id));
  }
  send_searches();
}

bool Resolver::poll_entry(StableId id, Entry& entry) {
  if (entry.lookup && entry.lookup->successor &&
      has_reached(entry, std::min(entry.lookup->succession_time, entry.lookup->deadline)))
    accept_answer(id, entry, *std::exchange(entry.lookup->successor, nullptr));
  if (entry.lookup && has_reached(entry, entry.lookup->deadline)) fail_lookup(entry);
  const bool has_expired = !entry.lookup && has_reached(entry, entry.expiry);
  if (entry.route_expiry != kNever && (has_expired || has_reached(entry, entry.route_expiry))) {
    entry.route_expiry = kNever;
    endpoint_.output.routes[get_stable_prefix(id)] = std::nullopt;
  }
  if (entry.route_expiry != kNever && !entry.lookup && has_reached(entry, entry.next_confirmation))
    start_lookup(entry, entry.locator, Urgency::kBackground);
  if (entry.lookup && has_reached(entry, entry.lookup->next_attempt)) {
    if (entry.lookup->hint && entry.query_count > 0) {
      pending_repetitions_.try_push(entry.client, id, {}, entry.is_silent ? 1 : 0);
    } else {
      send_query(id, entry);
    }
  }
  if (entry.postponed_search) queue_search(entry);
  if (entry.route_expiry != kNever && endpoint_.signer.has_locator()) send_final_confirmation(id, entry);
  return !has_expired;
}

void Resolver::schedule_poll(Entry& entry, Instant time) {
  if (time >= entry.poll_time) return;
  timers_.erase({std::exchange(entry.poll_time, time), entry.id});
  timers_.emplace(time, entry.id);
}

bool Resolver::has_reached(Entry& entry, Instant deadline) {
  if (deadline > context_.now) schedule_poll(entry, deadline);
  return deadline <= context_.now;
}

Instant Resolver::get_next_deadline() const {
  if (!contact_queue_.is_empty()) return context_.now;
  return std::min({timers_.empty() ? kNever : timers_.begin()->first,
                   pending_repetitions_.empty() ? kNever : repetition_limiter_.get_next_token_time(),
                   pending_searches_.empty() ? kNever : search_limiter_.get_next_token_time()});
}

std::optional<Ipv6Address> Resolver::find_locator(StableId id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return std::nullopt;
  const Entry& entry = found->second;
  if (entry.locator) return entry.locator;
  if (entry.lookup && entry.lookup->hint) return entry.lookup->hint;
  return context_.now < entry.claim_expiry ? std::optional(entry.claimed_locator) : std::nullopt;
}

std::optional<Ipv6Address> Resolver::find_unproven_locator(StableId id) const {
  const Entry& entry = entries_.at(id);
  return entry.has_claimed_move ? std::optional(entry.claimed_locator) : std::nullopt;
}

Incarnation Resolver::find_incarnation(StableId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? 0 : found->second.incarnation;
}

bool Resolver::has_answered(const Query& query) const {
  const auto found = entries_.find(query.requester);
  return found != entries_.end() && is_answered(found->second, query);
}

std::vector<StableId> Resolver::list_correspondents() const {
  std::vector<StableId> ids;
  for (const auto& [id, entry] : entries_) {
    if (find_locator(id)) ids.push_back(id);
  }
  return ids;
}

bool Resolver::is_requesting(StableId id) const {
  const Entry& entry = entries_.at(id);
  return entry.answered_nonce != 0 && context_.now < entry.answer_time + kRequesterActivityPeriod;
}

bool Resolver::is_responsive(StableId id) const { return !entries_.at(id).is_silent || is_requesting(id); }

bool Resolver::is_routed(StableId id) const { return context_.now >= entries_.at(id).unrouted_end; }

Duration Resolver::get_round_trip(StableId id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return kDefaultRoundTrip;
  const Entry& entry = found->second;
  if (entry.locator || !entry.lookup) return entry.round_trip;
  const Duration lookup_age = context_.now - entry.lookup->start_time;
  return lookup_age < kMaxRetryTimeout ? kLookupAgeFactor * lookup_age : kDefaultRoundTrip;
}

Duration Resolver::get_retry_timeout(StableId id) const { return to_retry_timeout(get_round_trip(id)); }

}  // namespace vento
