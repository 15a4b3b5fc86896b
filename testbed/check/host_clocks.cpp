#include "check/host_clocks.hpp"

#include <algorithm>

namespace vento {
namespace {

/// The interval that one `tunnel` line covers.
constexpr Duration kTunnelInterval = 5s;

/// Two clocks are assumed to drift apart by at most 50 parts per million.
Duration get_max_drift(Duration interval) { return abs(interval) / 20'000; }

}  // namespace

void HostClocks::add_tunnel(Duration time, HostIndex receiver, const TunnelEntry& entry) {
  add_host(entry.sender);
  hosts_[receiver].times.push_back(time);
  intervals_[time].push_back({entry.sender, receiver, entry.min_delay, entry.max_delay});
}

HostClocks::Distances HostClocks::find_distances(const std::vector<Measurement>& measurements,
                                                 HostIndex reference, bool is_reversed) const {
  // Bellman-Ford, because an apparent delay can be negative.
  Distances distances{{reference, 0s}};
  for (std::size_t pass = 0; pass <= hosts_.size() && distances[reference] == 0s; ++pass) {
    bool has_changed = false;
    for (const Measurement& measurement : measurements) {
      const auto start = distances.find(is_reversed ? measurement.receiver : measurement.sender);
      if (start == distances.end()) continue;
      const Duration candidate = start->second + measurement.min_delay + get_max_drift(kTunnelInterval);
      const HostIndex end = is_reversed ? measurement.sender : measurement.receiver;
      Duration& distance = distances.try_emplace(end, Duration::max()).first->second;
      has_changed |= candidate < distance;
      distance = std::min(distance, candidate);
    }
    if (!has_changed) return distances;
  }
  return {};
}

// A queue that lasts for a whole interval makes its sample worse than an older or newer one.
void HostClocks::discard_noisy_samples(std::vector<Sample>& samples) {
  const std::vector<Sample> candidates = samples;
  std::erase_if(samples, [&](const Sample& sample) {
    return std::ranges::any_of(candidates, [&](const Sample& other) {
      const Duration other_error = other.error + get_max_drift(other.time - sample.time);
      return other_error < sample.error && abs(other.offset - sample.offset) <= other_error + sample.error;
    });
  });
}

Duration HostClocks::get_error_bound(const Host& host) {
  Duration error = host.samples.front().error;
  for (std::size_t index = 1; index < host.samples.size(); ++index) {
    // A clock may have been stepped anywhere between two samples.
    const Duration change = abs(host.samples[index].offset - host.samples[index - 1].offset);
    error = std::max({error, host.samples[index].error, change});
  }
  Duration max_age{};
  for (const Duration time : host.times) {
    const auto get_age = [&](const Sample& sample) { return abs(sample.time - time); };
    max_age = std::max(max_age, get_age(std::ranges::min(host.samples, {}, get_age)));
  }
  return error + get_max_drift(max_age + kTunnelInterval);
}

std::optional<Duration> HostClocks::estimate_offsets() {
  if (intervals_.empty()) return std::nullopt;
  const HostIndex reference =
      std::ranges::max_element(hosts_, {}, [](const auto& host) { return host.second.times.size(); })->first;
  for (const auto& [time, measurements] : intervals_) {
    const Distances inbound = find_distances(measurements, reference, /*is_reversed=*/true);
    for (const auto& [host, outbound] : find_distances(measurements, reference, /*is_reversed=*/false)) {
      if (!inbound.contains(host)) continue;
      hosts_[host].samples.push_back(
          {time, (outbound - inbound.at(host)) / 2, (outbound + inbound.at(host)) / 2});
    }
  }
  Duration error{};
  for (auto& [index, host] : hosts_) {
    if (host.samples.empty()) return std::nullopt;
    discard_noisy_samples(host.samples);
    error = std::max(error, get_error_bound(host));
    max_initial_offset_ = std::max(max_initial_offset_, host.samples.front().offset);
  }
  return error;
}

Duration HostClocks::get_offset(HostIndex host, Duration time) const {
  const std::vector<Sample>& samples = hosts_.at(host).samples;
  const auto next = std::ranges::lower_bound(samples, time, {}, &Sample::time);
  if (next == samples.begin()) return next->offset;
  const Sample& previous = *std::prev(next);
  if (next == samples.end()) return previous.offset;
  const double fraction = std::chrono::duration<double>(time - previous.time) / (next->time - previous.time);
  return previous.offset + std::chrono::round<Duration>(fraction * (next->offset - previous.offset));
}

Duration HostClocks::correct_time(HostIndex host, Duration time) const {
  return time - get_offset(host, time) + max_initial_offset_;
}

Duration HostClocks::get_max_delay() const {
  Duration delay{};
  for (const auto& [time, measurements] : intervals_) {
    for (const auto& [sender, receiver, min_delay, max_delay] : measurements) {
      delay = std::max(delay, max_delay - get_offset(receiver, time) + get_offset(sender, time));
    }
  }
  return delay;
}

}  // namespace vento
