// The loss of one neighbor's hellos. A radio retries unicast, so only multicast shows how often a frame
// fails.
#pragma once

#include "link/link_quality.hpp"

namespace vento::link_detail {

class MulticastMeter {
 public:
  /// The hello must be later than all that were recorded before.
  void record_hello(std::uint8_t index) {
    record_gap(index);
    if (index != next_index_) {
      // A unicast packet overtook it, so it was counted as lost.
      loss_.record_change({0, 1});
      return;
    }
    loss_.record_change({1, 1});
    next_index_ = index + 1;
  }
  /// Records that each hello before `index` has either arrived or is lost.
  void record_gap(std::uint8_t index) {
    const auto lost_count = static_cast<std::int8_t>(index - next_index_.value_or(index));
    if (lost_count < 0) return;
    loss_.record_change({static_cast<std::uint64_t>(lost_count), 0});
    next_index_ = index;
  }
  /// Forgets the position in the sequence, so that the next gap does not count.
  void skip_gap() { next_index_.reset(); }
  /// See LossEstimator::discard_ended_loss.
  void discard_ended_loss() { loss_.discard_ended_loss(); }
  [[nodiscard]] float get_loss() const { return loss_.get_ratio_lower_bound(); }

 private:
  LossEstimator loss_{32};
  std::optional<std::uint8_t> next_index_;
};

}  // namespace vento::link_detail
