// The Ethernet frames that cross a relayed link: their classification and checksums.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>

namespace vento::lab {

/// veth leaves checksums to the receiver. This virtio_net_hdr before each frame carries that state across.
struct OffloadHeader {
  std::uint8_t flags = 0;
  std::array<std::uint8_t, 5> segmentation{};
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

enum class FrameKind : std::uint8_t {
  /// IPv6 multicast, or IPv6 to a link-local address: routing protocols and neighbor discovery.
  kControl,
  /// A packet of a scenario flow. It is exempt from configured loss, so every missing packet counts.
  kFlow,
  /// The copy of a flow to a stable address. It is also exempt from a link's rate, but not from a segment's.
  kStableFlow,
  /// A probe, or the ICMPv6 error for one. It is exempt from all rates, so probing is no load.
  kProbe,
  kOther,
};

struct FrameInfo {
  FrameKind kind = FrameKind::kOther;
  bool is_multicast = false;
  std::size_t size = 0;
  /// See support/lag.hpp.
  double lag_s = 0;

  [[nodiscard]] bool is_flow() const { return kind == FrameKind::kFlow || kind == FrameKind::kStableFlow; }
};

/// Removes a `Header` from the front of `bytes`. Returns a default one if `bytes` is too short.
template <typename Header>
Header take_header(std::span<const std::uint8_t>& bytes) {
  Header header{};
  if (bytes.size() < sizeof header) return header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  return header;
}

FrameInfo classify_frame(std::span<const std::uint8_t> frame);

/// Fills in the checksum that `offload` leaves to the receiver, if any.
void complete_checksum(const OffloadHeader& offload, std::span<std::uint8_t> frame);

}  // namespace vento::lab
