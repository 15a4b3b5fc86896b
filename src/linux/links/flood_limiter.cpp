#include "links/flood_limiter.hpp"

#include <bit>

namespace vento {
namespace {

/// Sampling starts at this many useless packets a second.
constexpr int kMinFloodRate = 2048;
/// The most useless packets of a sample in one window. They take 2% of a router's CPU.
constexpr int kMaxSampleCount = 256;
/// The daemon is slow if it reads packets this late. It then decides after fewer of them, but sampling
/// starts only after more than the stations of a sector send at once.
constexpr Duration kSlowReadDelay = 250ms;
constexpr int kMinStartCount = 64;
constexpr int kMinSampleCount = 16;
constexpr Duration kFloodWindow = 1s;
/// Each packet that a slow daemon reads can cost it a whole time slice of the flood's software interrupts, so
/// its sample is spread over this many windows.
constexpr int kSlowWindowCount = 8;
constexpr int kMinUselessPerUseful = 9;
constexpr std::uint32_t kRecoveryStep = 4;
/// Two windows end any sampling of a slow daemon.
constexpr std::uint32_t kSlowRecoveryStep = 256;
constexpr std::uint32_t kMaxRatio = 1U << 16U;
/// Bounds the size of the socket filter.
constexpr std::size_t kMaxSampledClassCount = 64;

}  // namespace

bool FloodLimiter::Meter::is_mostly_useless() const {
  return useless_count > kMinUselessPerUseful * useful_count;
}

int FloodLimiter::Meter::get_max_sample_count() const { return is_slow ? kMinSampleCount : kMaxSampleCount; }

Duration FloodLimiter::Meter::get_window() const { return kFloodWindow * (is_slow ? kSlowWindowCount : 1); }

bool FloodLimiter::record_packet(Instant now, Instant arrival_time, PacketClass packet_class,
                                 bool is_useful) {
  const auto entry =
      is_useful ? meters_.find(packet_class) : meters_.try_emplace(packet_class, Meter{arrival_time}).first;
  if (entry == meters_.end() || arrival_time < entry->second.start_time) return false;
  Meter& meter = entry->second;
  ++(is_useful ? meter.useful_count : meter.useless_count);
  Meter next{.start_time = now, .is_slow = meter.is_slow || now - arrival_time >= kSlowReadDelay};
  if (meter.useless_count < (next.is_slow && meter.ratio == 1 ? kMinStartCount : next.get_max_sample_count()))
    return false;
  const auto get_count = [&](Duration window) {
    return window * meter.useless_count / std::max<Duration>(arrival_time - meter.start_time, 1us);
  };
  const std::int64_t excess = get_count(next.get_window()) / next.get_max_sample_count();
  const bool is_flooded =
      meter.is_mostly_useless() && (meter.ratio == 1 ? get_count(1s) > kMinFloodRate : excess > 0);
  if (!is_flooded || meter.ratio == kMaxRatio ||
      (meter.ratio == 1 && sampled_class_count_ == kMaxSampledClassCount)) {
    meter = {.start_time = arrival_time, .ratio = meter.ratio, .is_slow = meter.is_slow};
    return false;
  }
  sampled_class_count_ += meter.ratio == 1 ? 1 : 0;
  // One step must suffice, since a slow daemon takes seconds to read the packets that precede the next.
  const std::uint64_t step = 2 * std::bit_ceil(static_cast<std::uint64_t>(excess));
  next.ratio = static_cast<std::uint32_t>(std::min<std::uint64_t>(meter.ratio * step, kMaxRatio));
  meter = next;
  return true;
}

bool FloodLimiter::poll(Instant input_time) {
  bool has_changed = false;
  for (auto entry = meters_.begin(); entry != meters_.end();) {
    Meter& meter = entry->second;
    if (input_time >= meter.start_time + meter.get_window()) {
      // The sample is at most half a flood after the step.
      const bool is_small = meter.useless_count * 2 * int{kRecoveryStep} < meter.get_max_sample_count();
      // A flood may only have paused.
      const std::uint32_t end_step = meter.is_slow ? kSlowRecoveryStep : kRecoveryStep * kRecoveryStep;
      const std::uint32_t step = meter.useless_count <= meter.useful_count ? end_step
                                 : is_small                                ? kRecoveryStep
                                                                           : 1;
      const std::uint32_t ratio = std::max(meter.ratio / step, 1U);
      has_changed |= ratio != meter.ratio;
      sampled_class_count_ -= meter.ratio > 1 && ratio == 1 ? 1 : 0;
      meter = {.start_time = input_time, .ratio = ratio, .is_slow = meter.is_slow};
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
