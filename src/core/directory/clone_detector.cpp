#include "directory/clone_detector.hpp"

namespace vento {

Query CloneDetector::make_probe(std::uint8_t attempt) {
  const Instant now = endpoint_.context.now;
  std::erase_if(probe_times_, [now](const auto& probe) { return probe.second + kConfirmInterval < now; });
  const std::uint64_t nonce = endpoint_.context.random.draw_id();
  probe_times_[nonce] = now;
  return endpoint_.make_query(endpoint_.signer.get_id(), nonce, attempt);
}

void CloneDetector::handle_hint(const CloneHint& hint) {
  const Instant now = endpoint_.context.now;
  std::erase_if(hint_times_, [now](const auto& entry) { return entry.second + kCloneHintInterval <= now; });
  if (!hint_times_.contains(hint.locator) && probe_limiter_.take_token(now)) {
    hint_times_[hint.locator] = now;
    endpoint_.send_datagram(hint.locator, {.query = make_probe()});
  }
  if (endpoint_.signer.get_uptime(now) >= kMaxRecoveryUptime || suspects_.size() >= kMaxCloneSuspects) return;
  suspects_.try_emplace(hint.locator, now + kMaxConfirmInterval);
  next_repetition_ = std::min(next_repetition_, now + kLookupTimeout);
}

void CloneDetector::repeat_probes(bool has_correspondents) {
  const Instant now = endpoint_.context.now;
  if (now >= next_comparison_) {
    std::erase_if(comparisons_, [now](const auto& entry) {
      return entry.second.answer_time + kCloneComparisonTimeout < now;
    });
    for (const auto& [incarnation, comparison] : comparisons_)
      endpoint_.send_datagram(comparison.locator, {.query = make_probe()});
    next_comparison_ = comparisons_.empty() ? kNever : now + kCloneComparisonInterval;
  }
  if (now < next_repetition_) return;
  std::erase_if(suspects_, [&](const auto& suspect) { return !has_correspondents || suspect.second < now; });
  for (const auto& [locator, end_time] : suspects_) endpoint_.send_datagram(locator, {.query = make_probe()});
  // A partition may have dropped the probe.
  next_repetition_ = suspects_.empty() ? kNever : now + kLookupTimeout;
}

bool CloneDetector::handle_answer(const LocatorRecord& answer) {
  const auto probe = probe_times_.find(answer.nonce);
  if (probe == probe_times_.end() || answer.incarnation == endpoint_.context.self ||
      !endpoint_.verify_record(answer)) {
    return false;
  }
  return endpoint_.signer.get_key_age(endpoint_.context.now) < answer.uptime ||
         add_sample(answer, probe->second);
}

bool CloneDetector::add_sample(const LocatorRecord& answer, Instant probe_time) {
  const Context& context = endpoint_.context;
  const RecordSigner& signer = endpoint_.signer;
  const bool has_started_first = signer.get_key_age(probe_time) > answer.uptime;
  if (has_started_first && !signer.is_address_active()) return false;
  const auto known = comparisons_.find(answer.incarnation);
  // Probes that have waited together for a paused daemon are one sample.
  if (known != comparisons_.end() && probe_time < known->second.answer_time) return false;
  endpoint_.send_datagram(answer.locator, {.clone_hint = CloneHint{signer.get_record().locator}});
  if (known == comparisons_.end() && comparisons_.size() >= kMaxCloneComparisons) return false;

  Comparison& comparison = comparisons_[answer.incarnation];
  comparison.locator = answer.locator;
  comparison.answer_time = context.now;
  next_comparison_ = std::min(next_comparison_, context.now + kCloneComparisonInterval);
  if (const Duration round_trip = context.now - probe_time; round_trip < comparison.min_round_trip) {
    comparison.min_round_trip = round_trip;
    comparison.estimated_lead = answer.uptime - signer.get_key_age(probe_time + round_trip / 2);
  }
  if (has_started_first) return false;
  if (comparison.sample_count < kImmediateCloneSampleCount)
    endpoint_.send_datagram(answer.locator, {.query = make_probe()});
  // The two nodes decide at different samples, so that they do not both replace the key.
  const int decision_index = context.self > answer.incarnation ? kCloneDecisionSampleCount : 0;
  return ++comparison.sample_count % (2 * kCloneDecisionSampleCount) == decision_index &&
         comparison.estimated_lead + comparison.sample_count * kCloneTieMargin > 0s;
}

void CloneDetector::forget_clones() {
  suspects_.clear();
  comparisons_.clear();
}

}  // namespace vento
