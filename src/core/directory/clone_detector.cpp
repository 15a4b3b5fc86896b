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
  if (probe_limiter_.take_token(now)) endpoint_.send_datagram(hint.locator, {.query = make_probe()});
  if (endpoint_.signer.get_uptime(now) >= kMaxRecoveryUptime || suspects_.size() >= kMaxCloneSuspects) return;
  suspects_.try_emplace(hint.locator, now + kCloneProbePeriod);
  next_repetition_ = std::min(next_repetition_, now + kCloneProbeInterval);
}

void CloneDetector::repeat_probes(bool has_correspondents) {
  const Instant now = endpoint_.context.now;
  std::erase_if(suspects_, [&](const auto& suspect) { return !has_correspondents || suspect.second < now; });
  for (const auto& [locator, end_time] : suspects_) endpoint_.send_datagram(locator, {.query = make_probe()});
  next_repetition_ = suspects_.empty() ? kNever : now + kCloneProbeInterval;
}

bool CloneDetector::handle_answer(const LocatorRecord& answer) {
  const auto probe = probe_times_.find(answer.nonce);
  if (probe == probe_times_.end() || answer.incarnation == endpoint_.context.self ||
      !endpoint_.verify_record(answer)) {
    return false;
  }
  // The other uptime was read after the probe was sent, so the node that started later always yields.
  if (endpoint_.signer.get_uptime(probe->second) <= answer.uptime) return true;
  endpoint_.send_datagram(answer.locator, {.clone_hint = CloneHint{endpoint_.signer.get_record().locator}});
  return false;
}

}  // namespace vento
