// The attributes of one direction of a link. No I/O: frames and the time go in, delays come out.
#pragma once

#include <random>

#include "relay/frame.hpp"
#include "relay/transmit_queue.hpp"

namespace vento::lab {

/// The transmit queue of a rate-limited link, as in the simulator. Further frames are dropped.
inline constexpr double kQueueByteCount = 16384;
/// The additional delay of a reordered frame.
inline constexpr double kReorderDelayS = 0.01;
/// The interval of LinkAttributes::control_stall_s, as in the simulator.
inline constexpr double kStallIntervalS = 10;

struct LinkAttributes {
  /// 0 for an unlimited rate.
  double rate_kbit = 0;
  double delay_ms = 0;
  double loss_percent = 0;
  double multicast_loss_percent = 0;
  double reorder_percent = 0;
  double duplicate_percent = 0;
  /// See Medium.
  double background_percent = 0;
  /// Control frames enter the queue until it holds this many bytes.
  double control_queue_byte_count = kQueueByteCount;
  /// Added to `delay_ms` for control frames.
  double control_delay_ms = 0;
  /// In one of three stall intervals, control frames are held for this long from the start of the interval.
  double control_stall_s = 0;
};

struct Delivery {
  /// 0 if the frame is dropped.
  int copy_count = 0;
  double delay_s = 0;
  Transmission transmission{};
  bool has_overflowed = false;
};

class LinkDirection {
 public:
  /// Directions with the same `link_index` stall in the same intervals.
  explicit LinkDirection(const LinkAttributes& attributes, int link_index = 0) : link_index_(link_index) {
    set_attributes(attributes);
  }

  void set_attributes(const LinkAttributes& attributes);
  void set_blocked(bool is_blocked) { is_blocked_ = is_blocked; }
  /// Sends a frame on a link that shares no airtime.
  Delivery transmit_frame(const FrameInfo& frame, double now_s, std::mt19937_64& generator);
  /// Sends a frame for this link on `medium`. Returns no value if `queue` is full.
  std::optional<Transmission> take_airtime(const FrameInfo& frame, Medium& medium, TransmitQueue& queue,
                                           double now_s, std::mt19937_64& generator) const;
  /// Applies all other attributes to a frame whose `transmission` was requested at `now_s`.
  Delivery propagate_frame(const FrameInfo& frame, double now_s, Transmission transmission,
                           std::mt19937_64& generator);
  /// Returns the control bytes that used the limited rate since the previous call, lost frames included.
  /// To keep the record small, a link of 1 Mbit/s or more returns 0 until it has 1 KiB or a frame of 2 s ago.
  std::size_t take_control_byte_count(double now_s);

 private:
  [[nodiscard]] double get_remaining_stall_s(double time_s) const;

  LinkAttributes attributes_;
  int link_index_;
  bool is_blocked_ = false;
  Medium medium_;
  TransmitQueue queue_;
  std::size_t control_byte_count_ = 0;
  double first_control_frame_s_ = 0;
};

}  // namespace vento::lab
