#include "links/flood_limiter.hpp"

#include <bit>

namespace vento {
namespace {

/// Sampling starts at this many useless packets a second.
constexpr int kMinFloodRate = 2048;
/// The daemon is slow if it reads packets this late. It then decides after fewer of them, but sampling
/// starts only after more than the stations of a sector send at once.
constexpr Duration kSlowReadDelay = 250ms;
constexpr int kMinStartCount = 64;
constexpr int kMinSampleCount = 16;
constexpr int kReadCountPerSample = 4;
constexpr Duration kFloodWindow = 1s;
constexpr int kMinUselessPerUseful = 9;
constexpr std::uint32_t kRecoveryStep = 4;
constexpr std::uint32_t kMaxRatio = 1U << 16U;
/// Bounds the size of the socket filter.
constexpr std::size_t kMaxSampledClassCount = 64;

}  // namespace

bool FloodLimiter::Meter::is_mostly_useless() const {
  return useless_count > kMinUselessPerUseful * useful_count;
}

bool FloodLimiter::record_packet(Instant now, Instant arrival_time, PacketClass packet_class,
                                 bool is_useful) {
  const auto entry =
      is_useful ? meters_.find(packet_class) : meters_.try_emplace(packet_class, Meter{arrival_time}).first;
  if (entry == meters_.end() || arrival_time < entry->second.start_time) return false;
  Meter& meter = entry->second;
  ++(is_useful ? meter.useful_count : meter.useless_count);
  const bool is_slow = now - arrival_time >= kSlowReadDelay;
  const int min_count = meter.ratio == 1 ? kMinStartCount : kMinSampleCount;
  if (meter.useless_count < (is_slow ? min_count : meter.max_sample_count)) return false;
  const auto get_rate = [&meter](Instant end_time) {
    return kFloodWindow * meter.useless_count / std::max<Duration>(end_time - meter.start_time, 1us);
  };
  const auto max_sample_count = static_cast<int>(
      std::clamp<std::int64_t>(is_slow ? get_rate(now) / kReadCountPerSample : kMaxSampleCount,
                               kMinSampleCount, meter.max_sample_count));
  const std::int64_t arrival_rate = get_rate(arrival_time);
  const bool is_flooded =
      meter.is_mostly_useless() && arrival_rate > (meter.ratio == 1 ? kMinFloodRate : max_sample_count);
  if (!is_flooded || meter.ratio == kMaxRatio ||
      (meter.ratio == 1 && sampled_class_count_ == kMaxSampledClassCount)) {
    meter = {.start_time = arrival_time, .ratio = meter.ratio, .max_sample_count = meter.max_sample_count};
    return false;
  }
  sampled_class_count_ += meter.ratio == 1 ? 1 : 0;
  // One step must suffice, since a slow daemon takes seconds to read the packets that precede the next.
  const std::uint64_t step = 2 * std::bit_ceil(static_cast<std::uint64_t>(arrival_rate / max_sample_count));
  meter = {.start_time = now,
           .ratio = static_cast<std::uint32_t>(std::min<std::uint64_t>(meter.ratio * step, kMaxRatio)),
           .max_sample_count = max_sample_count};
  return true;
}

bool FloodLimiter::poll(Instant input_time) {
  bool has_changed = false;
  for (auto entry = meters_.begin(); entry != meters_.end();) {
    Meter& meter = entry->second;
    if (input_time >= meter.start_time + kFloodWindow) {
      // The sample is at most half a flood after the step.
      const bool is_small = meter.useless_count * 2 * int{kRecoveryStep} < meter.max_sample_count;
      // A flood may only have paused.
      const std::uint32_t step = meter.useless_count <= meter.useful_count ? kRecoveryStep * kRecoveryStep
                                 : is_small                                ? kRecoveryStep
                                                                           : 1;
      const std::uint32_t ratio = std::max(meter.ratio / step, 1U);
      has_changed |= ratio != meter.ratio;
      sampled_class_count_ -= meter.ratio > 1 && ratio == 1 ? 1 : 0;
      meter = {.start_time = input_time, .ratio = ratio, .max_sample_count = meter.max_sample_count};
      if (ratio == 1) {
        entry = meters_.erase(entry);
        continue;
      }
    }
    ++entry;
  }
  return has_changed;
}

LinkSocket::SamplingRatios FloodLimiter::list_sampling_ratios() const {
  LinkSocket::SamplingRatios ratios;
  for (const auto& [packet_class, meter] : meters_) {
    if (meter.ratio > 1) ratios[packet_class] = meter.ratio;
  }
  return ratios;
}

}  // namespace vento
