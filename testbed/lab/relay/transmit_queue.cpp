#include "relay/transmit_queue.hpp"

#include <algorithm>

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
    if (medium.busy_until_s < arrival_s + kMaxReplayedFrameCount * airtime_s)
      medium.busy_until_s = std::max(medium.busy_until_s, arrival_s) + airtime_s;
    arrival_s += draw_interval(generator);
  }
}

}  // namespace

std::optional<double> TransmitQueue::add_frame(Medium& medium, std::size_t size, double rate_kbit,
                                               double max_byte_count, double now_s,
                                               std::mt19937_64& generator) {
  add_background_frames(medium, now_s, generator);
  for (; !frames_.empty() && frames_.front().end_s <= now_s; frames_.pop_front())
    byte_count_ -= frames_.front().size;
  const double bytes_per_s = get_bytes_per_s(rate_kbit);
  const double end_s = std::max(now_s, medium.busy_until_s) + medium.frame_overhead_s +
                       static_cast<double>(size) / bytes_per_s;
  // The second term leaves out what has been sent of the first frame.
  if (std::min(static_cast<double>(byte_count_ + size), (end_s - now_s) * bytes_per_s) > max_byte_count)
    return std::nullopt;
  medium.busy_until_s = end_s;
  frames_.push_back({end_s, size});
  byte_count_ += size;
  return end_s - now_s;
}

}  // namespace vento::lab
