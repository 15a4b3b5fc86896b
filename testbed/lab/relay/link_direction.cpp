#include "relay/link_direction.hpp"

#include <utility>

namespace vento::lab {

void LinkDirection::set_attributes(const LinkAttributes& attributes) {
  attributes_ = attributes;
  medium_.rate_kbit = attributes.rate_kbit;
  medium_.background_percent = attributes.background_percent;
}

Delivery LinkDirection::transmit_frame(const FrameInfo& frame, double now_s, std::mt19937_64& generator) {
  const bool is_limited = attributes_.rate_kbit > 0 && frame.kind != FrameKind::kStableFlow;
  const auto transmission = is_limited ? take_airtime(frame, medium_, queue_, now_s, generator)
                                       : Transmission{.lag_s = frame.lag_s};
  return transmission ? propagate_frame(frame, now_s, *transmission, generator)
                      : Delivery{.has_overflowed = true};
}

std::optional<Transmission> LinkDirection::take_airtime(const FrameInfo& frame, Medium& medium,
                                                        TransmitQueue& queue, double now_s,
                                                        std::mt19937_64& generator) const {
  if (frame.kind == FrameKind::kProbe) return Transmission{};
  const double rate_kbit =
      attributes_.rate_kbit > 0 ? std::min(attributes_.rate_kbit, medium.rate_kbit) : medium.rate_kbit;
  const double max_byte_count =
      frame.kind == FrameKind::kControl ? attributes_.control_queue_byte_count : kQueueByteCount;
  return queue.add_frame(medium, frame, rate_kbit, max_byte_count, now_s, generator);
}

Delivery LinkDirection::propagate_frame(const FrameInfo& frame, double now_s, Transmission transmission,
                                        std::mt19937_64& generator) {
  if (attributes_.rate_kbit > 0 && frame.kind == FrameKind::kControl) {
    if (control_byte_count_ == 0) first_control_frame_s_ = now_s;
    control_byte_count_ += frame.size;
  }
  if (is_blocked_) return {};
  Delivery delivery{.copy_count = 1,
                    .delay_s = transmission.wait_s + attributes_.delay_ms / 1000,
                    .transmission = transmission};
  if (frame.kind != FrameKind::kControl && frame.kind != FrameKind::kOther) return delivery;
  if (frame.kind == FrameKind::kControl) {
    delivery.delay_s += attributes_.control_delay_ms / 1000;
    delivery.delay_s += get_remaining_stall_s(now_s + delivery.delay_s);
  }

  const auto draw_outcome = [&](double percent) {
    return std::bernoulli_distribution(percent / 100)(generator);
  };
  if (draw_outcome(attributes_.loss_percent)) return {};
  if (frame.is_multicast && draw_outcome(attributes_.multicast_loss_percent)) return {};
  if (draw_outcome(attributes_.reorder_percent)) delivery.delay_s += kReorderDelayS;
  if (draw_outcome(attributes_.duplicate_percent)) delivery.copy_count = 2;
  return delivery;
}

double LinkDirection::get_remaining_stall_s(double time_s) const {
  const int interval_index = static_cast<int>(time_s / kStallIntervalS);
  const double remaining_s = interval_index * kStallIntervalS + attributes_.control_stall_s - time_s;
  if (interval_index <= 0 || remaining_s <= 0) return 0;
  std::seed_seq seed{link_index_, interval_index};
  return std::minstd_rand(seed)() % 3 == 0 ? remaining_s : 0;
}

std::size_t LinkDirection::take_control_byte_count(double now_s) {
  constexpr double kMinBatchedRateKbit = 1000;
  constexpr std::size_t kMaxBatchByteCount = 1024;
  constexpr double kMaxBatchAgeS = 2;
  if (attributes_.rate_kbit >= kMinBatchedRateKbit && control_byte_count_ < kMaxBatchByteCount &&
      now_s < first_control_frame_s_ + kMaxBatchAgeS)
    return 0;
  return std::exchange(control_byte_count_, 0);
}

}  // namespace vento::lab
