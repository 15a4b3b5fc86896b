#include "sim/failed_removals.hpp"

#include <algorithm>
#include <utility>

#include "generate/sampling.hpp"

namespace vento::sim {
namespace {

constexpr double kRemovalFailurePercent = 25;

}  // namespace

std::vector<Locator> FailedRemovals::attempt_removals(Duration now, const std::vector<Locator>& installed,
                                                      std::vector<Locator> desired, const Settings& settings,
                                                      Random& random) {
  if (settings.max_removal_delay == Duration{}) return desired;
  const auto previous_retries = std::exchange(retries_, {});
  for (const Locator& locator : installed) {
    if (std::ranges::count(desired, locator.address, &Locator::address) > 0) continue;
    const auto previous = std::ranges::find_if(
        previous_retries, [&](const auto& retry) { return retry.second == locator.address; });
    Duration removal_time = now;
    if (previous != previous_retries.end()) {
      removal_time = previous->first;
    } else if (draw_chance(random, kRemovalFailurePercent)) {
      removal_time += draw_duration(random, 0s, settings.max_removal_delay);
    }
    if (removal_time <= now) continue;
    retries_.emplace_back(removal_time, locator.address);
    desired.push_back(locator);
    desired.back().group_ids = {};
  }
  return desired;
}

std::set<Ipv6Address> FailedRemovals::list_addresses() const {
  std::set<Ipv6Address> addresses;
  for (const auto& [time, address] : retries_) addresses.insert(address);
  return addresses;
}

Duration FailedRemovals::get_next_retry() const {
  return retries_.empty() ? Duration::max() : std::ranges::min(retries_).first;
}

}  // namespace vento::sim
