#include "link/pacer.hpp"

#include <algorithm>
#include <utility>

#include "link/link_quality.hpp"

namespace vento::link_detail {
namespace {

/// Limits how long a run of probes or acknowledgments can hold back messages.
constexpr std::int64_t kMaxDebt = kFullPacketSize * 3 / 2;
constexpr std::int64_t kMinFlightLimit = 6 * kFullPacketSize;
constexpr std::int64_t kMaxFlightLimit = 36 * kFullPacketSize;
constexpr std::int64_t kRoutingBurstPercent = 88;
constexpr Duration kSharedBurstTime = 400ms;

}  // namespace

Pacer::Pacer(Instant now, std::int64_t capacity) : full_at_(now), unpaced_packet_time_(now) {
  set_capacity(now, capacity);
}

void Pacer::set_capacity(Instant now, std::int64_t capacity) {
  if (capacity == capacity_) {
    return;
  }
  const std::int64_t used_size = std::max(full_at_ - now, Duration::zero()) * rate_ / 1s;
  // 20% of 5 s is the capacity of 1 s. 5% of that is left for hellos and challenges.
  const std::int64_t budget = capacity * 95 / 100;
  const std::int64_t peak_size = std::min(capacity * 45 / 100, 12'000 + capacity / 10);
  capacity_ = capacity;
  rate_ = std::max((budget - peak_size) / 5, kMinRate);
  // The last packet of a burst may overdraw the bucket.
  burst_size_ = std::max(peak_size - kMaxDebt, kFullPacketSize);
  routing_burst_size_ = burst_size_ * kRoutingBurstPercent / 100;
  if (rate_ == kMinRate) {
    // Otherwise one packet of routes would hold back control messages for seconds.
    burst_size_ += kMaxDebt;
  }
  full_at_ = now + get_refill_time(std::min(used_size, burst_size_));
}

void Pacer::charge_packet(Instant now, std::size_t size) {
  full_at_ = std::min(std::max(full_at_, now) + get_refill_time(static_cast<std::int64_t>(size)),
                      now + get_refill_time(burst_size_ + kMaxDebt));
}

void Pacer::charge_unpaced_packet(Instant now, std::size_t size) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(unpaced_packet_time_, now), 1s);
  const bool is_low = get_release_time(Priority::kDirectory) > now;
  charge_packet(now, is_low ? std::min(size, static_cast<std::size_t>(elapsed * rate_ / 2s)) : size);
}

Instant Pacer::get_release_time(Priority priority) const {
  const std::array usable_sizes{burst_size_, routing_burst_size_, routing_burst_size_ / 2};
  return full_at_ - get_refill_time(usable_sizes[static_cast<std::size_t>(priority)]);
}

std::size_t Pacer::get_flight_limit(Priority priority, Duration round_trip) const {
  const std::int64_t limit =
      std::clamp<std::int64_t>(capacity_ * (round_trip + kAckDelay) / 1s, kMinFlightLimit, kMaxFlightLimit);
  return static_cast<std::size_t>(priority == Priority::kDirectory ? limit / 4 : limit);
}

void SharedBudget::charge_packet(Instant now, std::size_t size, std::int64_t rate) {
  full_at_ = std::clamp(full_at_, now, now + 2 * kSharedBurstTime) +
             Duration(1s) * static_cast<std::int64_t>(size) / rate;
}

Instant SharedBudget::get_release_time(Priority priority) const {
  const std::array release_times{full_at_ - kSharedBurstTime, full_at_, full_at_};
  return release_times[static_cast<std::size_t>(priority)];
}

}  // namespace vento::link_detail
