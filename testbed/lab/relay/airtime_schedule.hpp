// The intervals in which a medium would have been busy if no frame had a lag. No I/O.
#pragma once

#include <deque>

namespace vento::lab {

class AirtimeSchedule {
 public:
  /// Returns when a frame ends that takes the first `airtime_s` of idle time from `start_s` on.
  [[nodiscard]] double find_end_s(double start_s, double airtime_s) const;
  /// Marks the whole interval as busy, and forgets what no frame's lag can reach.
  void reserve_interval(double start_s, double end_s);

 private:
  struct Interval {
    double start_s;
    double end_s;
  };

  /// Disjoint and in ascending order.
  std::deque<Interval> intervals_;
};

}  // namespace vento::lab
