#include "directory/correspondent_recovery.hpp"

namespace vento {

void CorrespondentRecovery::start_searches(Duration delay) {
  end_time_ = std::min(end_time_, context_.now + kRecoveryPeriod);
  if (context_.now >= end_time_) return;
  next_search_ = start_time_ = context_.now + delay;
  attempt_count_ = 0;
}

void CorrespondentRecovery::handle_correspondents(const std::vector<Correspondent>& correspondents) {
  if (end_time_ == kNever || is_waiting() || context_.now >= end_time_) return;
  next_contact_ = std::max(next_contact_, context_.now);
  for (const Correspondent& correspondent : correspondents) {
    if (move_notifier_.is_full()) return;
    if (!resolver_.contact_correspondent(correspondent, next_contact_)) continue;
    move_notifier_.add_correspondent(correspondent.id, next_contact_ + kMaxOrdinaryRoundTrip);
    next_contact_ += kRecoverySpacing;
  }
}

// A replica answers a node's search for its own address with the correspondents of its other incarnations.
void CorrespondentRecovery::poll() {
  if (context_.now < next_search_) return;
  // The correspondents in the queue need no query, and further ones would only lengthen it.
  if (attempt_count_ == 0 && resolver_.has_queued_contacts() && context_.now < end_time_) {
    next_search_ = start_time_ = context_.now + kMaxOrdinaryRoundTrip;
    return;
  }
  clone_detector_.start_search(attempt_count_);
  // Successive attempts reach different replicas.
  next_search_ = ++attempt_count_ < kReplicaCount ? context_.now + kLookupRetryInterval : kNever;
}

}  // namespace vento
