// Classification of the Ethernet frames that cross a relayed link.
#pragma once

#include <cstdint>
#include <span>

namespace vento::lab {

enum class FrameKind : std::uint8_t {
  /// IPv6 multicast, or IPv6 to a link-local address: routing protocols and neighbor discovery.
  kControl,
  /// A packet of a scenario flow. It is exempt from configured loss, so every missing packet counts.
  kFlow,
  /// A probe or the ICMPv6 error for one. It is also exempt from the rate limit, so probing is no load.
  kProbe,
  kOther,
};

struct FrameInfo {
  FrameKind kind = FrameKind::kOther;
  bool is_multicast = false;
  std::size_t size = 0;
};

FrameInfo classify_frame(std::span<const std::uint8_t> frame);

}  // namespace vento::lab
