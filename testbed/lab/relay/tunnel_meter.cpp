#include "relay/tunnel_meter.hpp"

#include <cmath>

namespace vento::lab {
namespace {

/// A frame that a later one has passed may still arrive within this time and this many frames.
constexpr double kReorderTimeoutS = 1;
constexpr std::uint32_t kReorderWindowSize = 1024;

}  // namespace

TunnelHeader TunnelMeter::create_header(int link, double now_s) {
  return {.sequence_number = tunnels_[link].sent_count++, .send_time_us = std::llround(now_s * 1e6)};
}

double TunnelMeter::receive_header(int link, int sender_host, const TunnelHeader& header, double now_s) {
  const std::uint32_t number = header.sequence_number;
  auto& newest = tunnels_[link].newest_header;
  const std::uint32_t expected_number = newest ? newest->sequence_number + 1 : number;
  // A restarted shard has a lower number and a later time.
  if (!newest || number >= expected_number || header.send_time_us > newest->send_time_us) newest = header;
  // Before the start, the hosts are still setting up.
  if (now_s < 0) return 0;
  missing_frames_.erase({link, number});
  const std::uint32_t gap_size = number - std::min(number, expected_number);
  if (gap_size > kReorderWindowSize) lost_counts_[sender_host] += gap_size - kReorderWindowSize;
  for (std::uint32_t offset = 1; offset <= std::min(gap_size, kReorderWindowSize); ++offset) {
    missing_frames_[{link, number - offset}] = {sender_host, now_s};
  }
  const double delay_s = static_cast<double>(std::llround(now_s * 1e6) - header.send_time_us) / 1e6;
  DelayRange& range = delays_.try_emplace(sender_host, DelayRange{delay_s, delay_s}).first->second;
  range = {std::min(range.min_s, delay_s), std::max(range.max_s, delay_s)};
  const auto previous = previous_delays_.find(sender_host);
  return delay_s -
         std::min(range.min_s, previous == previous_delays_.end() ? delay_s : previous->second.min_s);
}

std::vector<Json> TunnelMeter::take_lines(double now_s) {
  std::erase_if(missing_frames_, [&](const auto& entry) {
    const bool is_lost = now_s >= entry.second.missed_s + kReorderTimeoutS;
    if (is_lost) ++lost_counts_[entry.second.sender_host];
    return is_lost;
  });
  std::vector<Json> lines;
  for (const auto& [host, count] : std::exchange(lost_counts_, {})) {
    lines.push_back(
        {{"type", "counter"}, {"t", now_s}, {"name", "tunnel_drops"}, {"count", count}, {"sender", host}});
  }
  if (now_s < interval_end_s_) return lines;
  previous_delays_ = std::exchange(delays_, {});
  for (const auto& [host, range] : previous_delays_) {
    if (interval_end_s_ == 0) break;
    lines.push_back({{"type", "tunnel"},
                     {"t", interval_end_s_ - kIntervalS / 2},
                     {"sender", host},
                     {"min_delay_s", range.min_s},
                     {"max_delay_s", range.max_s}});
  }
  interval_end_s_ = (std::floor(now_s / kIntervalS) + 1) * kIntervalS;
  return lines;
}

}  // namespace vento::lab
