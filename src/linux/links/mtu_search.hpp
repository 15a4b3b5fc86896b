// Finds the largest packet that a link delivers.
//
// An attempt is a probe followed by a small packet. A reply to the small one alone is evidence against the
// probe's size. Without any reply, the link may be lossy, full or filtered, which says nothing about its MTU.
#pragma once

#include <cstdint>

namespace vento {

inline constexpr std::uint32_t kMinIpv6Mtu = 1280;

class MtuSearch {
 public:
  enum class State : std::uint8_t {
    kTestingInterfaceMtu,
    kBisecting,
    kTestingMinimum,
    kComplete,
    kBelowMinimum,
    kInconclusive
  };
  enum class Outcome : std::uint8_t { kDelivered, kOnlyProbeLost, kBothLost };

  /// `interface_mtu` is at least kMinIpv6Mtu.
  explicit MtuSearch(std::uint32_t interface_mtu);

  void record_attempt(Outcome outcome);

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_running() const { return state_ < State::kComplete; }
  /// Returns whether a probe of the interface's MTU was lost, and further attempts have to confirm that.
  [[nodiscard]] bool is_confirming_loss() const {
    return state_ == State::kTestingInterfaceMtu && probe_loss_count_ > 0;
  }
  [[nodiscard]] std::uint32_t get_probe_size() const;
  /// Final in the states kComplete and kBelowMinimum. It is never below kMinIpv6Mtu.
  [[nodiscard]] std::uint32_t get_mtu() const { return lower_bound_; }

 private:
  State state_;
  std::uint32_t lower_bound_ = kMinIpv6Mtu;
  std::uint32_t upper_bound_;
  int probe_loss_count_ = 0;
  int timeout_count_ = 0;
};

}  // namespace vento
