// Airtime: a medium that sends one frame at a time, and the queue of one of its senders. No I/O.
#pragma once

#include <deque>
#include <limits>
#include <optional>
#include <random>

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
};

class TransmitQueue {
 public:
  /// Returns the time from `now_s` until the frame has been sent, or no value if the queue would then hold
  /// over `max_byte_count` bytes. The frames of other senders delay it, but take no room in this queue.
  std::optional<double> add_frame(Medium& medium, std::size_t size, double rate_kbit, double max_byte_count,
                                  double now_s, std::mt19937_64& generator);

 private:
  struct QueuedFrame {
    double end_s;
    std::size_t size;
  };

  std::deque<QueuedFrame> frames_;
  std::size_t byte_count_ = 0;
};

}  // namespace vento::lab
