#include "mtu_search.hpp"

namespace vento {
namespace {

/// Ordinary loss must rarely start a bisection. An error within one only makes the result a little too small.
constexpr int kMaxInterfaceMtuLosses = 8;
constexpr int kMaxBisectionLosses = 2;
constexpr int kMaxConsecutiveTimeouts = 6;

}  // namespace

MtuSearch::MtuSearch(std::uint32_t interface_mtu)
    : state_(interface_mtu > kMinIpv6Mtu ? State::kTestingInterfaceMtu : State::kTestingMinimum),
      upper_bound_(interface_mtu) {}

std::uint32_t MtuSearch::get_probe_size() const {
  return state_ == State::kTestingInterfaceMtu ? upper_bound_ : (lower_bound_ + upper_bound_ + 1) / 2;
}

void MtuSearch::record_attempt(Outcome outcome) {
  if (outcome == Outcome::kBothLost) {
    if (++timeout_count_ == kMaxConsecutiveTimeouts)
      state_ = state_ == State::kTestingMinimum ? State::kComplete : State::kInconclusive;
    return;
  }
  timeout_count_ = 0;
  if (outcome == Outcome::kDelivered) {
    lower_bound_ = get_probe_size();
  } else {
    const int max_loss_count = state_ == State::kBisecting ? kMaxBisectionLosses : kMaxInterfaceMtuLosses;
    if (++probe_loss_count_ < max_loss_count) return;
    upper_bound_ = get_probe_size() - 1;
  }
  probe_loss_count_ = 0;
  if (lower_bound_ != upper_bound_) {
    state_ = lower_bound_ < upper_bound_ ? State::kBisecting : State::kBelowMinimum;
  } else {
    const bool is_tested = lower_bound_ > kMinIpv6Mtu || state_ == State::kTestingMinimum;
    state_ = is_tested ? State::kComplete : State::kTestingMinimum;
  }
}

}  // namespace vento
