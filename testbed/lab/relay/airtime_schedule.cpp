#include "relay/airtime_schedule.hpp"

#include <algorithm>

#include "support/lag.hpp"

namespace vento::lab {

double AirtimeSchedule::find_end_s(double start_s, double airtime_s) const {
  double end_s = start_s + airtime_s;
  for (auto interval = std::ranges::lower_bound(intervals_, start_s, {}, &Interval::end_s);
       interval != intervals_.end() && interval->start_s < end_s; ++interval)
    end_s += interval->end_s - std::max(start_s, interval->start_s);
  return end_s;
}

void AirtimeSchedule::reserve_interval(double start_s, double end_s) {
  while (!intervals_.empty() && intervals_.front().end_s < start_s - kMaxLagS) intervals_.pop_front();
  const auto first = std::ranges::lower_bound(intervals_, start_s, {}, &Interval::end_s);
  auto last = first;
  for (; last != intervals_.end() && last->start_s <= end_s; ++last) {
    start_s = std::min(start_s, last->start_s);
    end_s = std::max(end_s, last->end_s);
  }
  intervals_.insert(intervals_.erase(first, last), {start_s, end_s});
}

}  // namespace vento::lab
