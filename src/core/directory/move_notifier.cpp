#include "directory/move_notifier.hpp"

namespace vento {
namespace {

/// Updates are sent in batches, so that neither they nor their acknowledgments overflow a queue.
constexpr int kBatchSize = 32;
constexpr Duration kBatchInterval = 5ms;

}  // namespace

void MoveNotifier::start_updates(bool has_changed_network) {
  max_first_timeout_ = has_changed_network ? kMaxFirstMergeUpdateTimeout : kMaxFirstUpdateTimeout;
  move_uptime_ = endpoint_.signer.get_uptime(context_.now);
  pending_.clear();
  for (const StableId id : resolver_.list_correspondents()) add_correspondent(id, context_.now);
  next_id_ = 0;
  if (!pending_.empty()) drain_hold_end_ = context_.now + kMaxDrainHold;
}

void MoveNotifier::add_correspondent(StableId id, Instant start_time) {
  if (is_full()) return;
  next_batch_ = std::min(get_next_deadline(), start_time);
  pending_.try_emplace(id, PendingUpdate{start_time, start_time});
}

void MoveNotifier::handle_answer(StableId id, Duration timestamp) {
  if (timestamp != Duration{} && timestamp < move_uptime_ && resolver_.find_locator(id))
    add_correspondent(id, context_.now);
}

void MoveNotifier::handle_acknowledgment(const UpdateAcknowledgment& acknowledgment) {
  const LocatorRecord& record = endpoint_.signer.get_record();
  if (acknowledgment.incarnation != record.incarnation || acknowledgment.sequence != record.sequence) return;
  if (pending_.erase(acknowledgment.sender) == 0 || !pending_.empty()) return;
  drain_hold_end_ = {};
  context_.request_pass();
}

void MoveNotifier::send_update(StableId id, const Ipv6Address& locator, PendingUpdate& update) {
  endpoint_.send_datagram(locator, {.update = endpoint_.signer.get_record()});
  const Duration timeout = resolver_.get_retry_timeout(id);
  Duration interval = std::max(timeout, update.backoff.take_interval());
  if (++update.sent_count == 1) {
    interval = std::min(interval, max_first_timeout_);
  } else if (context_.now < update.start_time + max_first_timeout_ + kUpdateBurstDuration &&
             resolver_.get_round_trip(id) < max_first_timeout_) {
    interval = std::min(interval, max_first_timeout_ / kUpdateBurstDivisor);
  }
  update.send_time = context_.now + interval;
  // After a split, the correspondent may have lost its locator too. On a fast path, the search for it ends
  // before the drain does.
  if (update.sent_count >= kUpdateCountBeforeLookup || context_.now >= update.start_time + kUpdateLookupDelay)
    resolver_.confirm_locator(id);
}

void MoveNotifier::poll() {
  if (context_.now < get_next_deadline()) return;
  auto entry = pending_.lower_bound(next_id_);
  for (int sent_count = 0; sent_count < kBatchSize && entry != pending_.end();) {
    if (context_.now < entry->second.send_time) {
      ++entry;
    } else if (const std::optional<Ipv6Address> locator = resolver_.find_locator(entry->first)) {
      send_update(entry->first, *locator, entry->second);
      ++sent_count;
      ++entry;
    } else {
      entry = pending_.erase(entry);
    }
  }
  next_id_ = entry != pending_.end() ? entry->first : 0;
  Instant send_time = kNever;
  for (const auto& [id, update] : pending_) send_time = std::min(send_time, update.send_time);
  next_batch_ = std::max(send_time, context_.now + kBatchInterval);
}

}  // namespace vento
