#include "sim/model_interface.hpp"

#include <cmath>

#include "generate/sampling.hpp"

namespace vento::sim {

Duration ModelInterface::get_latency(const ScenarioLink& link) {
  return kBaseLatency + Duration(std::llround(link.delay_ms * 1000));
}

void ModelInterface::apply_operation(OperationKind kind) {
  if (kind == OperationKind::kLinkDown && link_.segment != 0) kind = OperationKind::kLinkCut;
  if (kind != OperationKind::kLinkCut) has_carrier_ = kind == OperationKind::kLinkUp;
  if (kind != OperationKind::kLinkDown) is_cut_ = kind == OperationKind::kLinkCut;
}

double ModelInterface::get_rate_kbit() const {
  return is_shared() ? get_shared_rate_kbit(link_, segment_->get_rate_kbit()) : link_.rate_kbit;
}

std::optional<Duration> ModelInterface::enqueue_frame(Duration now, std::size_t byte_count) {
  return (is_shared() ? *segment_ : medium_).enqueue_frame(now, byte_count, get_rate_kbit());
}

ModelInterface::ArrivalTimes ModelInterface::transmit_frame(Duration now, std::size_t byte_count,
                                                            bool is_multicast) {
  const std::optional<Duration> sent_at = enqueue_frame(now, byte_count);
  return sent_at ? draw_arrivals(*sent_at, is_multicast) : ArrivalTimes{};
}

ModelInterface::ArrivalTimes ModelInterface::draw_arrivals(Duration sent_at, bool is_multicast) {
  if (!is_delivering() || draw_chance(random_, link_.loss_percent) ||
      (is_multicast && draw_chance(random_, link_.multicast_loss_percent))) {
    return {};
  }
  const Duration delay = get_latency(link_);
  const Duration arrival = sent_at + delay;
  const auto draw_late_arrival = [&] {
    return arrival + Duration(random_.draw_below((kMaxReorderDelay + delay).count()));
  };
  ArrivalTimes arrivals{draw_chance(random_, link_.reorder_percent) ? draw_late_arrival() : arrival};
  if (draw_chance(random_, link_.duplicate_percent)) arrivals.push_back(draw_late_arrival());
  return arrivals;
}

}  // namespace vento::sim
