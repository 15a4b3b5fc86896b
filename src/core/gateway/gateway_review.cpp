#include "gateway/gateway_review.hpp"

#include "directory/limits.hpp"

namespace vento {
namespace {

constexpr Duration kReviewInterval = 15s;
/// An offer must have lasted this long. It is also the first backoff after a failure.
constexpr Duration kMinOfferAge = 30s;
/// No check shows that such a line works again, so each return risks an outage.
constexpr Duration kDeadLineBackoff = 30min;
/// A gateway that has served for this long has no record of failures.
constexpr Duration kMaxBackoff = 4h;
/// A voluntary change lasts at least as long as the report that it is based on.
constexpr Duration kReportLifetime = 5min;
/// A short call can end in this time. A VPN never does, and would keep the drain from ending.
constexpr Duration kFlowDrainTimeout = 5min;
constexpr std::size_t kMaxCandidateCount = 4 * kOfferDestinationCount;
/// A clean link of 128 Mbit/s has the cost 1.
constexpr std::uint64_t kMicrosecondsPerCost = 1'000'000 / 128;

/// Returns the microseconds that a megabit takes on an uplink with `other_count` further clients.
std::uint64_t compute_uplink_time(std::uint32_t rate_kbit, std::uint64_t other_count) {
  return (kClientsPerTransfer + other_count) * (1'000'000'000 / kClientsPerTransfer) /
         (rate_kbit == 0 ? kDefaultUplinkRateKbit : rate_kbit);
}

std::uint64_t compute_transfer_time(std::uint32_t cost, const GatewayReport& report, bool is_selected) {
  const std::uint32_t other_count = report.client_count - (is_selected && report.client_count != 0 ? 1 : 0);
  return cost * kMicrosecondsPerCost + compute_uplink_time(report.rate_kbit, other_count);
}

}  // namespace

std::optional<GatewayId> GatewayReview::poll(Instant now, const Input& input) {
  set_gateway(now, input.gateway);
  former_gateway_ = input.former_gateway;
  update_candidates(now, input);
  if (gateway_ == 0) return std::nullopt;
  candidates_[gateway_].has_delivered |= input.has_received;
  if (input.has_former_traffic) former_traffic_time_ = now;
  has_sent_ |= input.has_sent;
  if (asked_gateway_ != 0 && now >= request_deadline_) {
    candidates_[std::exchange(asked_gateway_, 0)].backoff_end = now + kReportLifetime / 5;
    next_review_ = now;
  }
  if (asked_gateway_ != 0) return asked_gateway_;
  if (now < next_review_ && !is_draining(gateway_)) return std::nullopt;
  // Each client that asks a new gateway costs it a key agreement, so many clients take longer.
  const Duration extension =
      candidates_[gateway_].report.value_or(GatewayReport{}).get_renewal_interval() - kMinRenewalInterval;
  next_review_ = now + kReviewInterval + 2 * extension * static_cast<int>(seed_ % 1024) / 1024;
  const GatewayId id =
      std::exchange(has_sent_, false) || is_draining(gateway_) ? find_better_gateway(now) : 0;
  // The cost of a path can be high for a moment.
  if ((!std::exchange(was_better_, id != 0) && !is_draining(gateway_)) || id == 0) return std::nullopt;
  request_deadline_ = now + kLookupTimeout;
  return asked_gateway_ = id;
}

void GatewayReview::update_candidates(Instant now, const Input& input) {
  for (auto& [id, candidate] : candidates_) {
    if (!input.costs.contains(id)) candidate.cost.reset();
  }
  if (candidates_.size() > kMaxCandidateCount)
    std::erase_if(candidates_,
                  [&](const auto& entry) { return !entry.second.cost && entry.first != gateway_; });
  for (const auto& [id, cost] : input.costs) {
    Candidate& candidate = candidates_[id];
    const auto details = input.details.find(id);
    candidate.announced_report = details == input.details.end()
                                     ? GatewayReport{.rate_kbit = UINT32_MAX}
                                     : GatewayReport{details->second.rate_kbit, details->second.client_count};
    if (std::exchange(candidate.cost, cost)) continue;
    candidate.stable_time = now + kMinOfferAge;
    candidate.drain_start = kNever;
    if (id != gateway_) candidate.report_time = {};
  }
}

void GatewayReview::record_change(Instant now, GatewayId gateway) {
  if (next_reason_.empty() && gateway_ != 0) {
    Candidate& failed = candidates_[gateway_];
    if (now > selection_time_ + kMaxBackoff) failed.failure_backoff = {};
    failed.failure_backoff = std::clamp(2 * failed.failure_backoff, kMinOfferAge, kMaxBackoff);
    failed.backoff_end = now + failed.failure_backoff;
    next_reason_ = "failover";
  }
  const bool is_voluntary = next_reason_ == "better_rate";
  // A refusal ends a session shortly before the next one begins, and an idle timeout long before.
  if (gateway_ == 0 && now > selection_time_ + kReportLifetime) next_reason_ = {};
  if (gateway != 0) reason_ = next_reason_.empty() ? "nearest" : std::exchange(next_reason_, {});
  gateway_ = gateway;
  if (gateway != 0) candidates_.try_emplace(gateway);
  selection_time_ = former_traffic_time_ = now;
  next_review_ = now + (is_voluntary ? kReportLifetime : Duration{}) +
                 kReviewInterval * static_cast<int>(seed_ % 1024) / 1024;
  asked_gateway_ = 0;
  was_better_ = false;
}

void GatewayReview::record_dead_line(Instant now, GatewayId id) {
  Candidate& failed = candidates_[id];
  failed.failure_backoff = std::clamp(2 * failed.failure_backoff, kDeadLineBackoff, kMaxBackoff);
  failed.backoff_end = now + failed.failure_backoff;
  failed.has_delivered = false;
  next_reason_ = "dead_line";
}

bool GatewayReview::is_draining(GatewayId id) const {
  const auto found = candidates_.find(id);
  return found != candidates_.end() && found->second.report.value_or(GatewayReport{}).is_draining;
}

GatewayId GatewayReview::find_better_gateway(Instant now) const {
  const Candidate& present = candidates_.at(gateway_);
  const bool must_leave = is_draining(gateway_);
  // A change to a third gateway ends the connections of the former one.
  const bool may_displace =
      must_leave || former_gateway_ == 0 || now > former_traffic_time_ + kConnectionLifetime;
  if (!present.cost && !must_leave) return 0;
  GatewayId best_id = 0;
  std::uint64_t best_time = UINT64_MAX;
  for (const auto& [id, candidate] : candidates_) {
    const bool is_recent =
        candidate.report_time != Instant{} && now < candidate.report_time + kReportLifetime;
    if (id == gateway_ || !candidate.cost ||
        (id != former_gateway_ && !may_displace &&
         (uses_former_gateway(now) || !is_distant(*present.cost, *candidate.cost))) ||
        (is_recent && is_draining(id)) || now < candidate.backoff_end ||
        (!must_leave && (now < candidate.stable_time || (is_recent && !candidate.is_proven()))))
      continue;
    // If either gateway reports no load, only the paths differ.
    const bool has_reports = present.report && (candidate.report || !is_recent);
    GatewayReport report;
    if (has_reports) report = is_recent ? *candidate.report : candidate.announced_report;
    const std::uint64_t time = compute_transfer_time(*candidate.cost, report, false);
    const bool is_better =
        must_leave ||
        4 * time < 3 * compute_transfer_time(*present.cost, has_reports ? *present.report : report, true);
    if (is_better && time < best_time) std::tie(best_id, best_time) = std::pair(id, time);
  }
  return best_id;
}

bool GatewayReview::handle_acceptance(Instant now, GatewayId sender, const SessionMessage& acceptance) {
  if (!candidates_.contains(sender)) return false;
  Candidate& candidate = candidates_.at(sender);
  candidate.report = acceptance.report;
  candidate.report_time = now;
  candidate.drain_start = is_draining(sender) ? std::min(candidate.drain_start, now) : kNever;
  candidate.has_evidence =
      acceptance.echo_address ||
      (sender != gateway_ && acceptance.report.value_or(GatewayReport{}).client_count != 0);
  if (sender != asked_gateway_) return false;
  asked_gateway_ = find_better_gateway(now);
  request_deadline_ = now + kLookupTimeout;
  if (asked_gateway_ != sender) return false;
  next_reason_ = is_draining(gateway_) ? "drained" : "better_rate";
  record_change(now, sender);
  return true;
}

std::optional<std::uint32_t> GatewayReview::estimate_rate_kbit(GatewayId id) const {
  const Candidate& candidate = candidates_.at(id);
  if (!candidate.cost) return std::nullopt;
  const std::uint64_t time =
      compute_transfer_time(*candidate.cost, candidate.report.value_or(GatewayReport{}), id == gateway_);
  return static_cast<std::uint32_t>(1'000'000'000 / std::max<std::uint64_t>(time, 1));
}

bool GatewayReview::is_former_drain_overdue(Instant now) const {
  const auto found = candidates_.find(former_gateway_);
  return found != candidates_.end() && found->second.drain_start <= now - kFlowDrainTimeout;
}

bool GatewayReview::uses_former_gateway(Instant now) const {
  return now < former_traffic_time_ + kFormerGatewayProbeInterval;
}

}  // namespace vento
