#include "link/link_cost.hpp"

#include <utility>

#include "link/link_timers.hpp"
#include "link/rate_filter.hpp"

namespace vento::link_detail {
namespace {

constexpr int kMaxDeferredUpdates = 12;
constexpr Duration kRoundTripPerCostUnit = 4ms;
constexpr std::int64_t kMaxDelayCost = 96;
/// Reached at 128 kbit/s without loss.
constexpr float kMaxAirtimeCost = 1000;
constexpr float kMaxLossFactor = 16;
constexpr float kMaxCleanLossFactor = 1.2F;
constexpr float kMinReportedMulticastLoss = 0.05F;
/// The round-trip losses at which a link becomes marginal and recovers: 43% and 35% in each direction.
constexpr float kMarginalLoss = 0.68F;
constexpr float kRecoveredLoss = 0.58F;
constexpr float kMinMarginalLostCount = 4;
/// A link with 60% loss delivers this many packets in a row once in 250 adjacencies.
constexpr float kMinProvenCount = 6;
/// A shorter queue than this cannot be full.
constexpr std::int64_t kMinQueueSize = 6 * kFullPacketSize;
constexpr Duration kMinQueueDelay = 1ms;
/// About this share of the probes of a link with constant loss is followed by an early one.
constexpr float kMaxRecoveringRunProbability = 0.15F;

bool is_significant_change(std::uint32_t first, std::uint32_t second) {
  return 2 * std::max(first, second) >= 3 * std::min(first, second);
}

}  // namespace

void LinkCost::set_rate(std::int64_t rate, bool is_from_radio) {
  const bool has_new_source =
      std::exchange(is_rate_from_radio_, is_from_radio) != is_from_radio && is_from_radio;
  const bool was_assumed_slow = is_assumed_slow();
  if (std::exchange(rate_, rate) != 0 && !has_new_source) return;
  if (const std::uint32_t target = compute_target_cost();
      !was_assumed_slow || is_significant_change(target, cost_))
    cost_ = target;
}

void LinkCost::record_round_trip(Duration sample, std::int64_t capacity, bool is_loaded) {
  const Duration min_delay =
      std::clamp(kMinQueueSize * Duration(1s) / capacity, kMinQueueDelay, kMinQueueRoundTrip);
  // The minimum of an adjacency that has always had load may itself include the queue.
  const bool is_minimum_known = !is_loaded || quality_.has_round_trip_estimate();
  const Duration minimum = quality_.get_min_round_trip();
  has_queue_ = sample > (is_minimum_known ? minimum : std::min(minimum, kMaxRadioRoundTrip)) + min_delay;
  // The queue may have filled at any time since the previous sample.
  if (has_queue_) std::tie(inbound_loss_, outbound_loss_) = sampled_losses_;
  sampled_losses_ = {inbound_loss_, outbound_loss_};
}

void LinkCost::record_inbound(const WindowChange& change) {
  if (!has_queue_) inbound_loss_.record_change(change);
}

void LinkCost::record_outbound(const WindowChange& change) {
  if (!has_queue_) outbound_loss_.record_change(change);
}

void LinkCost::record_hello(std::uint8_t index) {
  if (has_queue_) inbound_multicast_.skip_gap();
  inbound_multicast_.record_hello(index);
}

void LinkCost::read_multicast_fields(const ChannelFields& fields) {
  if (!fields.segments.empty()) return;
  outbound_multicast_loss_ = static_cast<float>(fields.multicast_loss_percent) / 100;
  if (has_queue_) inbound_multicast_.skip_gap();
  // The latest hello may still be in an access point's buffer.
  if (fields.latest_hello_index) inbound_multicast_.record_gap(*fields.latest_hello_index);
}

void LinkCost::write_multicast_fields(std::uint8_t next_hello_index, ChannelFields& fields) {
  if (!fields.segments.empty()) return;
  if (const float loss = inbound_multicast_.get_loss(); loss >= kMinReportedMulticastLoss)
    fields.multicast_loss_percent = static_cast<std::uint8_t>(100 * loss);
  if (std::exchange(sent_hello_index_, next_hello_index) != next_hello_index)
    fields.latest_hello_index = next_hello_index - 1;
}

void LinkCost::update_marginal_flag() {
  const float loss = 1 - (1 - inbound_loss_.get_ratio()) * (1 - outbound_loss_.get_ratio());
  const float lost_count = inbound_loss_.get_lost_count() + outbound_loss_.get_lost_count();
  is_marginal_ =
      is_marginal_ ? loss > kRecoveredLoss : loss > kMarginalLoss && lost_count >= kMinMarginalLostCount;
  const float sample_count = inbound_loss_.get_sample_count() + outbound_loss_.get_sample_count();
  is_unproven_ &= sample_count < kMinProvenCount * (1 + lost_count / 2) && !quality_.has_loss_estimate();
  if (!is_marginal_) return;
  // A link that has only just recovered still loses half of its round trips.
  loss_factor_ = kMaxLossFactor;
  cost_ = compute_target_cost();
}

bool LinkCost::is_recovering() const {
  return loss_factor_ > 1 && !has_queue_ &&
         std::min(inbound_loss_.get_run_probability(), outbound_loss_.get_run_probability()) <
             kMaxRecoveringRunProbability;
}

void LinkCost::discard_ended_loss() {
  inbound_multicast_.discard_ended_loss();
  for (LossEstimator* estimator : {&inbound_loss_, &outbound_loss_}) {
    if (!estimator->discard_ended_loss()) continue;
    // The hellos of an idle link would take minutes to show the same.
    inbound_multicast_ = {};
    sampled_losses_ = {inbound_loss_, outbound_loss_};
  }
}

// Unicast loss has survived the radio's retries, and TCP slows down by far more than its share.
void LinkCost::update_loss_factor() {
  const float round_trip_delivery =
      (1 - inbound_loss_.get_ratio_lower_bound()) * (1 - outbound_loss_.get_ratio_lower_bound());
  const float multicast_delivery =
      is_rate_from_radio_ ? 1 : 1 - std::max(inbound_multicast_.get_loss(), outbound_multicast_loss_);
  const float delivery = std::min(round_trip_delivery * round_trip_delivery, multicast_delivery);
  const float factor = 1 / std::max(delivery * delivery * delivery, 1 / kMaxLossFactor);
  if (factor <= kMaxCleanLossFactor) {
    loss_factor_ = 1;
  } else if (factor >= 2 * loss_factor_ || 3 * factor <= loss_factor_) {
    loss_factor_ = factor;
  }
}

// It has its own hysteresis, since the least change would multiply the cost of a fast link.
void LinkCost::update_delay_cost() {
  if (!quality_.has_round_trip_estimate()) return;
  const auto target = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      (quality_.get_min_round_trip() - kMaxRadioRoundTrip) / kRoundTripPerCostUnit, 0, kMaxDelayCost));
  if (target == 0 || is_significant_change(kBaseCost + delay_cost_, kBaseCost + target)) delay_cost_ = target;
}

void LinkCost::update_cost(Instant now, Instant routing_time) {
  update_marginal_flag();
  if (now - updated_at_ < kEstimateUpdateInterval) return;
  updated_at_ = now;
  discard_ended_loss();
  update_loss_factor();
  update_delay_cost();
  const std::uint32_t target = compute_target_cost();
  const auto [lower_cost, higher_cost] = std::minmax({target, cost_});
  const bool is_due = is_significant_change(target, cost_);
  // After a mass start all costs change at once, and each change reroutes whole groups.
  const bool is_deferred = is_due && higher_cost < 3 * lower_cost &&
                           routing_time > now - kEstimateUpdateInterval &&
                           deferred_update_count_ < kMaxDeferredUpdates;
  deferred_update_count_ = is_deferred ? deferred_update_count_ + 1 : 0;
  if (is_due && !is_deferred) cost_ = target;
  inbound_loss_.age_history();
  outbound_loss_.age_history();
}

std::uint32_t LinkCost::compute_target_cost() const {
  const std::int64_t assumed_rate = is_assumed_slow() ? kDefaultCapacity : kReferenceRate;
  const float airtime_cost =
      std::min(kBaseCost * compute_relative_airtime(rate_ == 0 ? assumed_rate : rate_), kMaxAirtimeCost);
  // Loss limits TCP however fast the link is.
  const float loss_cost = std::max<float>(airtime_cost, kBaseCost) * (loss_factor_ - 1);
  return static_cast<std::uint32_t>((airtime_cost + loss_cost) * kCostScale) + delay_cost_ * kCostScale;
}

}  // namespace vento::link_detail
