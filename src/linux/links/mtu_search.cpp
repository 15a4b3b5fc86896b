#include "links/mtu_search.hpp"

namespace vento {
namespace {

/// Ordinary loss must rarely start a bisection. An error within one only makes the result a little too small.
constexpr int kMaxInterfaceMtuLosses = 8;
constexpr int kMaxBisectionLosses = 2;
constexpr int kMaxConsecutiveTimeouts = 6;
/// An inconclusive search discards its evidence, so each probe loss allows this many more.
constexpr int kTimeoutsPerProbeLoss = 3;

}  // namespace

MtuSearch::MtuSearch(std::uint32_t interface_mtu)
    : state_(interface_mtu > kMinIpv6Mtu ? State::kTestingInterfaceMtu : State::kTestingMinimum),
      upper_bound_(interface_mtu) {}

std::uint32_t MtuSearch::get_probe_size() const {
  if (state_ == State::kTestingMinimum) return kMinIpv6Mtu;
  return state_ == State::kTestingInterfaceMtu ? upper_bound_ : (lower_bound_ + upper_bound_ + 1) / 2;
}

void MtuSearch::record_attempt(Outcome outcome) {
  if (outcome == Outcome::kBothLost) {
    if (++timeout_count_ < kMaxConsecutiveTimeouts + kTimeoutsPerProbeLoss * probe_loss_count_) return;
    if (state_ != State::kTestingMinimum) {
      state_ = State::kInconclusive;
      return;
    }
    // Without evidence, the link is assumed to deliver the minimum.
    outcome = Outcome::kDelivered;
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
  if (state_ == State::kTestingInterfaceMtu && outcome != Outcome::kDelivered) {
    state_ = State::kTestingMinimum;
  } else if (upper_bound_ < lower_bound_) {
    state_ = State::kBelowMinimum;
  } else {
    state_ = lower_bound_ == upper_bound_ ? State::kComplete : State::kBisecting;
  }
}

}  // namespace vento
