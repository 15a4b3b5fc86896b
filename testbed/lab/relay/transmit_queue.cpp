#include "relay/transmit_queue.hpp"

#include <algorithm>
#include <ranges>

#include "support/lag.hpp"

namespace vento::lab {
namespace {

constexpr double kBackgroundFrameSize = 1500;
/// After a longer pause, only this many frame times of background traffic are replayed.
constexpr double kMaxReplayedFrameCount = 200;

double get_bytes_per_s(double rate_kbit) { return rate_kbit * 1000 / 8; }

void add_background_frames(Medium& medium, double now_s, std::mt19937_64& generator) {
  if (medium.background_percent <= 0) return;
  const double airtime_s = medium.frame_overhead_s + kBackgroundFrameSize / get_bytes_per_s(medium.rate_kbit);
  std::exponential_distribution draw_interval(medium.background_percent / 100 / airtime_s);
  double& arrival_s = medium.next_background_frame_s;
  arrival_s = std::max(arrival_s, now_s - kMaxReplayedFrameCount * airtime_s);
  while (arrival_s <= now_s) {
    // The background traffic has a bounded queue too.
    if (medium.busy_until_s < arrival_s + kMaxReplayedFrameCount * airtime_s) {
      medium.busy_until_s = std::max(medium.busy_until_s, arrival_s) + airtime_s;
      AirtimeSchedule& schedule = medium.nominal_schedule;
      schedule.reserve_interval(arrival_s, schedule.find_end_s(arrival_s, airtime_s));
    }
    arrival_s += draw_interval(generator);
  }
}

}  // namespace

double TransmitQueue::count_bytes(const Frames& frames, const QueuedFrame& frame, double bytes_per_s) {
  std::size_t byte_count = frame.size;
  for (const QueuedFrame& other : frames | std::views::reverse) {
    if (other.end_s <= frame.arrival_s) break;
    if (other.arrival_s < frame.end_s) byte_count += other.size;
  }
  // The second term leaves out what has been sent of the first frame.
  return std::min(static_cast<double>(byte_count), (frame.end_s - frame.arrival_s) * bytes_per_s);
}

std::optional<Transmission> TransmitQueue::add_frame(Medium& medium, const FrameInfo& frame, double rate_kbit,
                                                     double max_byte_count, double now_s,
                                                     std::mt19937_64& generator) {
  add_background_frames(medium, now_s, generator);
  while (!frames_.empty() && frames_.front().end_s <= now_s) frames_.pop_front();
  while (!nominal_frames_.empty() && nominal_frames_.front().end_s < now_s - kMaxLagS)
    nominal_frames_.pop_front();
  const double bytes_per_s = get_bytes_per_s(rate_kbit);
  const double airtime_s = medium.frame_overhead_s + static_cast<double>(frame.size) / bytes_per_s;
  const QueuedFrame actual{now_s, std::max(now_s, medium.busy_until_s) + airtime_s, frame.size};
  const double nominal_s = now_s - std::min(frame.lag_s, kMaxLagS);
  const QueuedFrame nominal{nominal_s, medium.nominal_schedule.find_end_s(nominal_s, airtime_s), frame.size};
  const bool is_full = count_bytes(frames_, actual, bytes_per_s) > max_byte_count;
  if (is_full && count_bytes(nominal_frames_, nominal, bytes_per_s) > max_byte_count) return std::nullopt;
  medium.busy_until_s = actual.end_s;
  frames_.push_back(actual);
  medium.nominal_schedule.reserve_interval(nominal.arrival_s, nominal.end_s);
  nominal_frames_.insert(std::ranges::upper_bound(nominal_frames_, nominal.end_s, {}, &QueuedFrame::end_s),
                         nominal);
  return Transmission{.wait_s = actual.end_s - now_s,
                      .lag_s = std::max(0.0, actual.end_s - nominal.end_s),
                      .is_admitted_for_lag = is_full};
}

}  // namespace vento::lab
