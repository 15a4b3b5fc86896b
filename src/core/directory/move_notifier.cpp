#include "directory/move_notifier.hpp"

namespace vento {
namespace {

/// A round is sent in batches, so that neither the updates nor their acknowledgments overflow a queue.
constexpr int kBatchSize = 32;
constexpr Duration kBatchInterval = 5ms;

}  // namespace

void MoveNotifier::start_updates(bool has_changed_network) {
  max_first_timeout_ = has_changed_network ? kMaxFirstMergeUpdateTimeout : kMaxFirstUpdateTimeout;
  move_uptime_ = endpoint_.signer.get_uptime(context_.now);
  pending_.clear();
  for (const StableId id : resolver_.list_correspondents()) pending_.try_emplace(id);
  next_id_ = 0;
  next_batch_ = context_.now;
  retry_backoff_.reset();
  if (!pending_.empty()) drain_hold_end_ = context_.now + kMaxDrainHold;
}

void MoveNotifier::handle_answer(StableId id, Duration timestamp) {
  if (timestamp == Duration{} || timestamp >= move_uptime_ || !resolver_.find_locator(id)) return;
  if (pending_.empty()) {
    next_batch_ = context_.now;
    retry_backoff_.reset();
  }
  pending_.try_emplace(id);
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
  const Duration max_timeout = std::exchange(update.was_sent, true) ? kMaxRetryTimeout : max_first_timeout_;
  const Duration timeout = resolver_.get_retry_timeout(id);
  update.retry_time = context_.now + std::min(timeout, max_timeout);
  // After a split, the correspondent may have lost its locator too. On a fast path, the search for it ends
  // before the drain does.
  if (retry_backoff_.get_interval() > (timeout < kLookupRetryInterval ? kLookupRetryInterval : kMaxDrainHold))
    resolver_.confirm_locator(id);
}

void MoveNotifier::poll() {
  if (context_.now < get_next_deadline()) return;
  auto entry = pending_.lower_bound(next_id_);
  for (int count = 0; count < kBatchSize && entry != pending_.end(); ++count) {
    const std::optional<Ipv6Address> locator = resolver_.find_locator(entry->first);
    if (!locator) {
      entry = pending_.erase(entry);
      continue;
    }
    if (context_.now >= entry->second.retry_time) send_update(entry->first, *locator, entry->second);
    ++entry;
  }
  if (entry != pending_.end()) {
    next_id_ = entry->first;
    next_batch_ = context_.now + kBatchInterval;
  } else {
    next_id_ = 0;
    next_batch_ = context_.now + retry_backoff_.take_interval();
  }
}

}  // namespace vento
