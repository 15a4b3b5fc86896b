// Airtime: a medium that sends one frame at a time, and the queue of one of its senders. No I/O.
#pragma once

#include <deque>
#include <limits>
#include <optional>
#include <random>

#include "relay/airtime_schedule.hpp"
#include "relay/frame.hpp"

namespace vento::lab {

/// One direction of a link, or all links of a half-duplex segment. Frames take it in the order of arrival.
struct Medium {
  double rate_kbit = 0;
  /// The airtime of each frame besides that of its bytes.
  double frame_overhead_s = 0;
  /// The share of the time that full frames take, which arrive at random.
  double background_percent = 0;
  double busy_until_s = std::numeric_limits<double>::lowest();
  double next_background_frame_s = std::numeric_limits<double>::lowest();
  AirtimeSchedule nominal_schedule{};
};

struct Transmission {
  /// The time until the frame has been sent.
  double wait_s = 0;
  /// The frame's lag at that time.
  double lag_s = 0;
  /// The queue had room only at the frame's nominal time.
  bool is_admitted_for_lag = false;
};

class TransmitQueue {
 public:
  /// Returns no value if the queue would hold over `max_byte_count` bytes, both at `now_s` and at the frame's
  /// nominal time, `now_s - frame.lag_s`. The frames of other senders delay it, but take no room in this
  /// queue.
  std::optional<Transmission> add_frame(Medium& medium, const FrameInfo& frame, double rate_kbit,
                                        double max_byte_count, double now_s, std::mt19937_64& generator);

 private:
  struct QueuedFrame {
    double arrival_s;
    double end_s;
    std::size_t size;
  };

  /// In the order of their ends.
  using Frames = std::deque<QueuedFrame>;

  /// Returns the bytes that a queue of `frames` holds together with `frame`, that one included.
  static double count_bytes(const Frames& frames, const QueuedFrame& frame, double bytes_per_s);

  Frames frames_;
  /// The same frames at their nominal times.
  Frames nominal_frames_;
};

}  // namespace vento::lab
