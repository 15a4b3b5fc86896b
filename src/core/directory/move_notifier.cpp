#include "directory/move_notifier.hpp"

namespace vento {
namespace {

/// Updates are sent in batches, so that neither they nor their acknowledgments overflow a socket buffer.
constexpr int kBatchSize = 32;
constexpr Duration kBatchInterval = 5ms;

}  // namespace

void MoveNotifier::start_updates(bool has_changed_network, std::uint32_t mover_count,
                                 const std::optional<BlockMove>& block_move) {
  // One repetition leaves within kMinDrainExtension. After a change of network, the old locator drains for
  // longer.
  max_first_timeout_ = has_changed_network ? 2 * kMaxOrdinaryRoundTrip : kMaxOrdinaryRoundTrip;
  max_extension_ = has_changed_network ? kMaxMergeDrainExtension : kMaxDrainExtension;
  move_uptime_ = endpoint_.signer.get_uptime(context_.now);
  const Updates unacknowledged = std::exchange(pending_, {});
  send_times_.clear();
  flight_ends_.clear();
  skipped_ids_.clear();
  // A translation applies to the locators that the previous move has left.
  const bool is_translatable = block_move && !block_move_;
  if (is_translatable) block_move_ = block_move;
  for (const StableId id : resolver_.list_correspondents()) {
    if (is_translatable && resolver_.is_in_block(id, *block_move) && endpoint_.keys.has_key(id) &&
        !unacknowledged.contains(id)) {
      skipped_ids_.insert(id);
    } else if (resolver_.has_exchanged_records(id)) {
      add_correspondent(id, context_.now);
    }
  }
  // An answer has no acknowledgment, which would pass for that of the other incarnation.
  for (const Ipv6Address& locator : resolver_.list_displaced_requesters())
    endpoint_.send_datagram(locator, {.answer = endpoint_.signer.get_record()}, Transport::kBoth);
  pacer_ = {context_.now, mover_count, std::ssize(pending_)};
  expiry_ = kNever;
  window_size_ = kInitialUpdateWindow;
  update_drain_extension();
}

void MoveNotifier::start_translation() {
  untranslated_ids_ = resolver_.list_correspondents();
  resolver_.translate_late_answers(*block_move_);
  next_translation_ = context_.now;
}

// The host installs the routes of a batch before the next poll, so an empty batch ends the extension.
void MoveNotifier::translate_batch() {
  if (untranslated_ids_.empty()) {
    block_move_.reset();
    next_translation_ = kNever;
    context_.request_pass();
    return;
  }
  for (int count = 0; count < kBatchSize && !untranslated_ids_.empty(); ++count) {
    resolver_.translate_entry(untranslated_ids_.back(), *block_move_);
    untranslated_ids_.pop_back();
  }
  next_translation_ = context_.now;
}

void MoveNotifier::handle_update(StableId id) {
  if (skipped_ids_.erase(id) != 0 && resolver_.find_locator(id)) add_correspondent(id, context_.now);
}

void MoveNotifier::add_correspondent(StableId id, Instant start_time) {
  if (is_full()) return;
  next_batch_ = pending_.empty() ? start_time : std::min(next_batch_, start_time);
  if (pending_
          .try_emplace(id,
                       PendingUpdate{.send_time = start_time, .is_responsive = resolver_.is_responsive(id)})
          .second)
    send_times_.emplace(start_time, id);
}

MoveNotifier::Updates::iterator MoveNotifier::erase_update(Updates::iterator update) {
  send_times_.erase({update->second.send_time, update->first});
  flight_ends_.erase({update->second.flight_end, update->first});
  return pending_.erase(update);
}

void MoveNotifier::handle_answer(StableId id, Duration timestamp) {
  if (timestamp != Duration{} && timestamp < move_uptime_ && resolver_.find_locator(id))
    add_correspondent(id, context_.now);
}

void MoveNotifier::handle_acknowledgment(const UpdateAcknowledgment& acknowledgment) {
  const LocatorRecord& record = endpoint_.signer.get_record();
  if (acknowledgment.incarnation != record.incarnation || acknowledgment.sequence != record.sequence) return;
  const auto found = pending_.find(acknowledgment.sender);
  if (found == pending_.end()) return;
  const PendingUpdate update = found->second;
  erase_update(found);
  const Instant unqueued_start = context_.now - resolver_.get_round_trip(acknowledgment.sender);
  if (update.sent_count > 0) {
    pacer_.record_acknowledgment(context_.now, unqueued_start - update.last_send_time,
                                 unqueued_start - update.start_time);
  }
  const Instant earliest_start = unqueued_start - kMaxUpdateQueueDelay;
  window_size_ =
      update.start_time >= earliest_start ? window_size_ + 1 : std::max(window_size_ - 1, kMinUpdateWindow);
  next_batch_ = std::min(next_batch_, context_.now + kBatchInterval);
  if (pending_.empty()) update_drain_extension();
}

void MoveNotifier::observe_locator_deadline(Instant deadline) {
  if (pending_.empty() || !context_.has_reached(deadline - kUnspacedUpdatePeriod)) return;
  expiry_ = std::min(expiry_, deadline);
  if (!pacer_.is_enabled()) return;
  pacer_ = {};
  next_batch_ = context_.now;
}

Instant MoveNotifier::get_extension_end(StableId id, const PendingUpdate& update) const {
  const Instant move_time = context_.start_time + move_uptime_;
  // A requester that has lost its own locator still reaches this one, and is about to show another.
  if (!update.is_responsive || !(resolver_.is_routed(id) || resolver_.is_requesting(id)))
    return move_time + kMinDrainExtension;
  const Instant limit = move_time + kMaxTotalDrainExtension;
  if (update.sent_count < kMinExtensionUpdateCount) return limit;
  // A correspondent that keeps querying is alive, and only behind a lossy path.
  return std::min(std::max(update.start_time, resolver_.get_answer_time(id)) + max_extension_, limit);
}

void MoveNotifier::update_drain_extension() {
  const Instant previous_end = std::exchange(drain_extension_end_, {});
  const Instant limit = context_.start_time + move_uptime_ + kMaxTotalDrainExtension;
  // Usually the first update already extends the drain until the limit.
  for (auto entry = pending_.begin();
       entry != pending_.end() && context_.now < limit && drain_extension_end_ < limit;) {
    auto& [id, update] = *entry;
    if (!resolver_.find_locator(id)) {
      entry = erase_update(entry);
      continue;
    }
    update.is_responsive |= resolver_.is_responsive(id);
    drain_extension_end_ = std::max(drain_extension_end_, get_extension_end(id, update));
    ++entry;
  }
  if (previous_end > std::max(drain_extension_end_, context_.now)) context_.request_pass();
}

void MoveNotifier::send_update(StableId id, const Ipv6Address& locator, PendingUpdate& update) {
  update.is_responsive |= resolver_.is_responsive(id);
  DirectMessage message;
  // The receiver may have lost the pairwise key in a restart, so repetitions are signed. It may also be
  // overloaded, so they keep the tag, unless a slow link limits their rate.
  const bool has_key = endpoint_.keys.has_key(id);
  if (has_key && (update.sent_count == 0 || !resolver_.is_behind_slow_link(id)))
    message.tagged_update = endpoint_.keys.tag_record(id, endpoint_.signer.get_record(), false);
  if (!has_key || update.sent_count > 0) message.update = endpoint_.signer.get_record();
  // A requester that has lost the answer cannot accept any update.
  if (update.sent_count > 1) resolver_.repeat_answer(id, message);
  Transport transport = update.sent_count >= kFirstRelayedAttempt ? Transport::kBoth : Transport::kDatagram;
  if (update.sent_count == 0 && resolver_.is_behind_slow_link(id)) transport = Transport::kRelayed;
  endpoint_.send_datagram(locator, message, transport);
  if (const std::optional<Ipv6Address> unproven_locator = resolver_.find_unproven_locator(id))
    endpoint_.send_datagram(*unproven_locator, {.update = endpoint_.signer.get_record()}, transport);
  update.start_time = std::min(update.start_time, context_.now);
  update.last_send_time = context_.now;
  const Duration timeout = resolver_.get_retry_timeout(id);
  const bool is_extending = context_.now < get_extension_end(id, update);
  const bool is_correspondent_waiting = resolver_.is_responsive(id) && resolver_.is_routed(id) &&
                                        context_.now < update.start_time + kMaxTotalDrainExtension;
  // An update to a silent correspondent does not block the others for the whole flight time.
  const bool expects_reply = update.is_responsive && resolver_.is_routed(id);
  if (expects_reply) pacer_.record_transmission(context_.now);
  update.flight_end =
      context_.now + (expects_reply ? std::max(timeout, kMaxOrdinaryRoundTrip) : kUpdateRetryInterval);
  update.send_time = context_.now + std::max(timeout, update.backoff.take_interval());
  if (++update.sent_count == 1) {
    update.send_time = std::min(update.send_time, context_.now + max_first_timeout_);
  } else if (is_extending || is_correspondent_waiting || context_.now < update.relocation_end) {
    // A long estimate of the round trip may be due to a loss, so it applies to a part of the extension only.
    const bool is_slow = resolver_.get_round_trip(id) >= max_first_timeout_;
    const Instant overdue_time = update.start_time + (is_slow ? std::min(timeout, max_extension_ / 2) : 0s);
    update.send_time = std::min(
        update.send_time, std::max(overdue_time, context_.now + max_first_timeout_ / kUpdateBurstDivisor));
  }
  // No extension outlasts the lease, so a lost update has to be repeated before that ends.
  if (expects_reply && expiry_ != kNever && context_.now < expiry_) {
    const Duration interval = std::max((expiry_ - context_.now) / 3, 2 * kUpdateRetryInterval);
    update.send_time = std::min(update.send_time, context_.now + interval);
  }
  // After a split, the correspondent may have lost its locator too. On a fast path, the search for it ends
  // before the drain does.
  if (update.sent_count >= kUpdateCountBeforeLookup || context_.now >= update.start_time + kUpdateLookupDelay)
    resolver_.confirm_locator(id);
}

void MoveNotifier::send_batch() {
  flight_ends_.erase(flight_ends_.begin(), flight_ends_.upper_bound({context_.now, ~StableId{}}));
  const auto get_send_time = [this] {
    const bool can_send = !send_times_.empty() && flight_ends_.size() < window_size_;
    return can_send ? std::max(send_times_.begin()->first, pacer_.get_release_time()) : kNever;
  };
  for (int count = 0; count < kBatchSize && get_send_time() <= context_.now; ++count) {
    const auto entry = pending_.find(send_times_.begin()->second);
    auto& [id, update] = *entry;
    const std::optional<Ipv6Address> locator = resolver_.find_locator(id);
    if (!locator) {
      erase_update(entry);
      continue;
    }
    send_times_.erase(send_times_.begin());
    flight_ends_.erase({update.flight_end, id});
    send_update(id, *locator, update);
    send_times_.emplace(update.send_time, id);
    flight_ends_.emplace(update.flight_end, id);
  }
  const Instant due_time =
      std::min(get_send_time(), flight_ends_.empty() ? kNever : flight_ends_.begin()->first);
  next_batch_ = std::max(due_time, context_.now + kBatchInterval);
}

// If both ends have lost their locators, one query that arrives has to suffice, since searches are costly.
void MoveNotifier::handle_relocation(StableId id) {
  const auto found = pending_.find(id);
  if (found == pending_.end() || found->second.sent_count <= 1) return;
  found->second.relocation_end = context_.now + kMaxDrainExtension;
  send_times_.erase({found->second.send_time, id});
  next_batch_ = found->second.send_time = context_.now;
  send_times_.emplace(context_.now, id);
}

void MoveNotifier::poll() {
  for (const StableId id : std::exchange(endpoint_.relocated_ids, {})) handle_relocation(id);
  if (context_.now >= next_translation_) translate_batch();
  if (pending_.empty() || context_.now < next_batch_) return;
  send_batch();
  update_drain_extension();
}

}  // namespace vento
