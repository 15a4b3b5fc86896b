#include "link/interface.hpp"

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

/// The interval grows by the elapsed time over this divisor: 30 hellos in 1 s, 56 in 3 s.
constexpr int kHelloGrowthDivisor = 32;
/// Hellos 20 ms apart take 70% of 64 kbit/s, and would delay the report that ends them.
constexpr int kRoundTripsPerHello = 40;
constexpr Duration kMaxIsolatedHelloInterval = 2s;
/// With a neighbor: the limit of the growth, and the least interval of beacons.
constexpr Duration kNeighborHelloInterval = 4s;
constexpr Duration kSteadyHelloInterval = 12s;
/// With this many neighbors, hellos are beacons. Up to 35 nodes send five a second in total.
constexpr std::uint32_t kMinBeaconNeighborCount = 4;
constexpr Duration kBeaconIntervalPerNeighbor = 200ms;
/// With its jitter, it leaves time for the probes that detect a failure within 12 s.
constexpr Duration kMaxBeaconInterval = 6800ms;
constexpr int kBeaconJitterDivisor = 4;
constexpr Duration kHelloTokenRotation = 1s;
constexpr int kTokenLifetimePerRetry = 4;
/// Retries within this time are not idle traffic, so idle_interval_scale does not apply to them.
constexpr Duration kUnscaledPeriod = 10s;
constexpr Duration kRetryIntervalPerNeighbor = 25ms;
constexpr Duration kBusyDuration = 5s;
/// The kernel sends a few packets of its own, such as multicast listener reports.
constexpr std::uint64_t kMinUserPacketCount = 3;
/// The approximate size of a hello, challenge or probe.
constexpr std::int64_t kSmallPacketBitCount = 1000;
/// Shares of a configured rate.
constexpr std::int64_t kIsolatedDiscoveryPercent = 10;
constexpr std::int64_t kDiscoveryPercent = 1;
constexpr std::int64_t kBusyProbePercent = 5;
constexpr Duration kMaxSharedSegmentInterval = 640ms;
/// Hellos and challenges at this interval take 12% of 64 kbit/s.
constexpr Duration kMinSlowRetryInterval = 250ms;
constexpr Duration kMaxSlowRetryInterval = 1s;

}  // namespace

Interface::Interface(Instant now, const InterfaceConfig& config, std::uint32_t generation,
                     std::uint32_t idle_interval_scale, DeadlineQueue<Interface>& hello_timers)
    : config_(config),
      hello_timer_(hello_timers, *this),
      generation_(generation),
      idle_interval_scale_(std::max(idle_interval_scale, 1U)) {
  update_policy();
  restart_discovery(now);
}

void Interface::set_config(const InterfaceConfig& config) {
  config_ = config;
  update_policy();
}

void Interface::record_retry_interval(Instant now, Duration interval) {
  remote_pace_.record_packet(now, interval);
  if (interval > 0s) postpone_hello(get_paced_hello_interval(remote_pace_.get_interval(now)));
}

// A late hub needs no hellos to keep a neighbor, and a station that has none sends its own.
Duration Interface::get_paced_hello_interval(Duration pace) const {
  return pace > 0s && has_neighbor() ? kSteadyHelloInterval : 2 * pace;
}

void Interface::add_neighbor(Duration handshake_round_trip, Duration pace) {
  const Duration interval = std::min(kRoundTripsPerHello * handshake_round_trip, kNeighborHelloInterval);
  min_hello_interval_ = neighbor_count_ == 0 ? interval : std::min(min_hello_interval_, interval);
  ++neighbor_count_;
  postpone_hello(std::max(min_hello_interval_, get_paced_hello_interval(pace)));
  update_policy();
}

void Interface::remove_neighbor(Instant now) {
  if (--neighbor_count_ == 0) {
    min_hello_interval_ = {};
    restart_discovery(now);
  }
  update_policy();
}

void Interface::record_slow_round_trip(Instant now, Duration round_trip) {
  slow_until_ = now + kDelayMemory;
  slow_retry_interval_ = std::clamp(round_trip / 2, kMinSlowRetryInterval, kMaxSlowRetryInterval);
}

void Interface::update_policy() {
  const std::int64_t share_count = std::max(neighbor_count_, 1U);
  policy_.share_count = share_count;
  policy_.configured_capacity = std::min(std::int64_t{config_.rate_kbit} * 1000 / 8, kMaxCapacity);
  policy_.port_rate =
      config_.port_rate_kbit != 0 ? std::int64_t{config_.port_rate_kbit} * 1000 / 8 : kMaxCostRate;
  policy_.probing.idle_interval = kIdleProbeInterval * idle_interval_scale_;
  policy_.probing.shared_retry_interval =
      std::min(kRetryIntervalPerNeighbor * (share_count - 1), kMaxSharedSegmentInterval);
  policy_.probing.min_retry_interval = policy_.probing.shared_retry_interval / 2;
  // The host does not know which neighbor the traffic is for, so the interface's probes have one budget.
  const Duration min_interval = share_count == 1 ? kRapidProbeInterval : kBusyProbeInterval / 4;
  policy_.probing.busy_interval = std::min(
      std::max(min_interval, get_interval_for_share(kBusyProbePercent)) * share_count, kIdleProbeInterval);
}

Duration Interface::get_interval_for_share(std::int64_t percent) const {
  return config_.rate_kbit == 0 ? Duration::zero()
                                : Duration(1ms) * kSmallPacketBitCount * 100 / (percent * config_.rate_kbit);
}

void Interface::restart_discovery(Instant now) {
  discovery_start_ = now;
  is_multicast_verified_ = false;
  schedule_hello(now);
}

void Interface::schedule_hello(Instant time) {
  next_hello_at_ = time;
  hello_timer_.set_deadline(time);
}

void Interface::postpone_hello(Duration min_interval) {
  schedule_hello(std::max(next_hello_at_, previous_hello_at_ + min_interval));
}

void Interface::request_hello(Instant now) {
  const Duration interval = adjust_interval(now, kLossSampleInterval * (1 + neighbor_count_ / 4), {});
  if (previous_hello_at_ + interval < next_hello_at_)
    schedule_hello(std::max(now, previous_hello_at_ + interval));
}

void Interface::record_hello_report(Instant now, Random& random) {
  if (!is_multicast_verified_) {
    is_multicast_verified_ = true;
    schedule_hello(now + random.add_jitter(get_hello_interval(now)));
  }
}

void Interface::prepare_hello(Instant now, Random& random, Duration min_interval, HandshakeFields& hello) {
  // The echo of the current token may still wait in the socket of a late hub.
  if (now >= hello_token_drawn_at_ + kHelloTokenRotation + kTokenLifetimePerRetry * min_interval) {
    hello_token_ = random.draw_id();
    hello_token_drawn_at_ = now;
  }
  hello_token_expiry_ = std::max(now, hello_token_drawn_at_ + kHelloTokenRotation) + kHelloTokenRotation;
  previous_hello_at_ = now;
  hello.token = hello_token_;
  hello.hello_index = policy_.next_hello_index++;
  hello.requests_hello_report = !is_multicast_verified_;
  const bool is_beacon = neighbor_count_ >= kMinBeaconNeighborCount;
  const Duration interval =
      std::max(get_hello_interval(now),
               get_paced_hello_interval(std::max(min_interval, remote_pace_.get_interval(now))));
  const Duration jittered_part = is_beacon ? interval / kBeaconJitterDivisor : interval;
  schedule_hello(now + interval - jittered_part + random.add_jitter(jittered_part));
  if (is_beacon) {
    hello.beacon_interval = next_hello_at_ - now;
    hello.clock = now;
  }
}

Duration Interface::get_hello_interval(Instant now) const {
  const Duration elapsed = now - discovery_start_;
  if (is_multicast_verified_) {
    const Duration steady_interval = neighbor_count_ < kMinBeaconNeighborCount
                                         ? kSteadyHelloInterval
                                         : std::clamp(kBeaconIntervalPerNeighbor * neighbor_count_,
                                                      kNeighborHelloInterval, kMaxBeaconInterval);
    return adjust_interval(now, std::min(1s + 3 * elapsed, steady_interval), elapsed);
  }
  const Duration limit = neighbor_count_ == 0 ? kMaxIsolatedHelloInterval : kNeighborHelloInterval;
  return adjust_interval(
      now, std::clamp(kMinLinkRetryInterval + elapsed / kHelloGrowthDivisor, min_hello_interval_, limit),
      elapsed);
}

Duration Interface::adjust_interval(Instant now, Duration interval, Duration elapsed) const {
  const Duration rate_interval =
      get_interval_for_share(neighbor_count_ == 0 ? kIsolatedDiscoveryPercent : kDiscoveryPercent);
  const Duration minimum =
      std::max(rate_interval, std::clamp<Duration>(kMinLinkRetryInterval * neighbor_count_,
                                                   kMinLinkRetryInterval, kMaxSharedSegmentInterval));
  return std::max<Duration>({interval, minimum, is_slow(now) ? slow_retry_interval_ : 0s}) *
         (elapsed > kUnscaledPeriod ? idle_interval_scale_ : 1);
}

bool Interface::is_fresh_hello_token(Instant arrived_at, std::uint64_t token, Instant earliest) const {
  return token == hello_token_ && hello_token_drawn_at_ > earliest && arrived_at < hello_token_expiry_;
}

bool Interface::record_user_traffic(Instant now, std::int64_t packet_rate) {
  // A pause within a flow does not lose the link its rank at once.
  const std::int64_t previous_rate = now < policy_.probing.busy_until ? policy_.probing.user_packet_rate : 0;
  policy_.probing.user_packet_rate = std::max(packet_rate / policy_.share_count, previous_rate / 2);
  const bool was_idle = policy_.probing.busy_until <= now + policy_.probing.busy_interval;
  policy_.probing.busy_until = now + kBusyDuration;
  return was_idle;
}

std::int64_t Interface::update_transmit_counter(Instant now, std::uint64_t packet_count) {
  const bool is_comparable = transmit_counter_.has_value() && packet_count >= *transmit_counter_;
  const std::uint64_t increase = is_comparable ? packet_count - *transmit_counter_ : control_packet_count_;
  const std::uint64_t explained_count = std::min(increase, control_packet_count_);
  transmit_counter_ = packet_count;
  // The remaining control packets are either still queued or were dropped, so their count decays.
  control_packet_count_ = (control_packet_count_ - explained_count) * 3 / 4;
  const Duration elapsed = std::max(now - std::exchange(transmit_counter_time_, now), Duration(1ms));
  const std::uint64_t user_packet_count = std::min<std::uint64_t>(increase - explained_count, UINT32_MAX);
  if (user_packet_count < kMinUserPacketCount) return 0;
  return std::max<std::int64_t>(Duration(1s) * static_cast<std::int64_t>(user_packet_count) / elapsed, 1);
}

}  // namespace vento::link_detail
