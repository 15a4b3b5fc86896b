// Removes from an acknowledgment the packets that the neighbor is known to have seen acknowledged. On a quiet
// link that shortens the mask of a compact packet from ten bytes to one.
#pragma once

#include "link/packet_window.hpp"

namespace vento::link_detail {

class AcknowledgmentTrimmer {
 public:
  /// Sets the redundant bits of `fields.missing_mask`. The neighbor has received the packet of this end with
  /// the number `largest_acknowledged`.
  void trim_mask(ChannelFields& fields, PacketNumber largest_acknowledged) {
    if (largest_acknowledged >= sample_number_) {
      reported_largest_ = sample_largest_received_;
      sample_number_ = fields.number;
      sample_largest_received_ = fields.largest_received;
    }
    const PacketNumber bit_count = std::max(fields.largest_received - reported_largest_, kMinBitCount);
    if (bit_count < PacketWindow::kSize) {
      fields.missing_mask |= ~std::uint64_t{0} << bit_count;
    }
  }

 private:
  /// These fit in one byte, and cover packets that arrive out of order.
  static constexpr PacketNumber kMinBitCount = 7;

  /// The neighbor has received an acknowledgment up to this number.
  PacketNumber reported_largest_ = 0;
  /// One packet of this end per round trip.
  PacketNumber sample_number_ = 0;
  PacketNumber sample_largest_received_ = 0;
};

}  // namespace vento::link_detail
