#include "flood_limiter.hpp"

#include <bit>

namespace vento {
namespace {

/// Sampling starts with this many useless packets within kFloodStartWindow, and reduces them to this many
/// within kFloodWindow, which takes 2% of a router's CPU.
constexpr int kFloodPacketCount = 256;
constexpr Duration kFloodStartWindow = 125ms;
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
  if (meter.useless_count < kFloodPacketCount) return false;
  const Duration window = meter.ratio == 1 ? kFloodStartWindow : kFloodWindow;
  const bool is_flooded = meter.is_mostly_useless() && arrival_time < meter.start_time + window;
  if (!is_flooded || meter.ratio == kMaxRatio ||
      (meter.ratio == 1 && sampled_class_count_ == kMaxSampledClassCount)) {
    meter = {.start_time = arrival_time, .ratio = meter.ratio};
    return false;
  }
  sampled_class_count_ += meter.ratio == 1 ? 1 : 0;
  // One step must suffice, since a slow daemon takes seconds to read the packets that precede the next.
  const std::int64_t excess = kFloodWindow / std::max<Duration>(arrival_time - meter.start_time, 1ms);
  const std::uint32_t step = 2 * std::bit_ceil(static_cast<std::uint32_t>(excess));
  meter = {.start_time = now, .ratio = std::min(meter.ratio * step, kMaxRatio)};
  return true;
}

bool FloodLimiter::poll(Instant input_time) {
  bool has_changed = false;
  for (auto entry = meters_.begin(); entry != meters_.end();) {
    Meter& meter = entry->second;
    if (input_time >= meter.start_time + kFloodWindow) {
      // The sample is at most half a flood after the step.
      const bool is_small = meter.useless_count * 2 * int{kRecoveryStep} < kFloodPacketCount;
      // A flood may only have paused.
      const std::uint32_t step = !meter.is_mostly_useless() ? kRecoveryStep * kRecoveryStep
                                 : is_small                 ? kRecoveryStep
                                                            : 1;
      const std::uint32_t ratio = std::max(meter.ratio / step, 1U);
      has_changed |= ratio != meter.ratio;
      sampled_class_count_ -= meter.ratio > 1 && ratio == 1 ? 1 : 0;
      meter = {.start_time = input_time, .ratio = ratio};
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
