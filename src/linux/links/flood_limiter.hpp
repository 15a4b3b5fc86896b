// Keeps a flood on one interface, such as that of a layer 2 loop, from filling the socket of all interfaces.
//
// A class of packets is flooded if it delivers many that are useless to the link layer, and few others. The
// kernel then delivers only a sample of it, which shows when the flood ends. Rates follow the arrival times,
// so a slow daemon finds a flood too. Its sample is at most two packets a second.
#pragma once

#include "os/link_socket.hpp"

namespace vento {

class FloodLimiter {
 public:
  /// Both return whether list_sampling_ratios has changed.
  bool record_packet(Instant now, Instant arrival_time, PacketClass packet_class, bool is_useful);
  /// Call about once a second. All packets that arrived before `input_time` are recorded.
  bool poll(Instant input_time);

  [[nodiscard]] LinkSocket::SamplingRatios list_sampling_ratios() const;

 private:
  struct Meter {
    /// The counts start here. Earlier packets have passed another filter.
    Instant start_time;
    int useless_count = 0;
    int useful_count = 0;
    std::uint32_t ratio = 1;
    bool is_slow = false;

    /// The sample may have this many useless packets in one window.
    [[nodiscard]] int get_max_sample_count() const;
    [[nodiscard]] Duration get_window() const;
    [[nodiscard]] bool is_mostly_useless() const;
  };

  /// Only classes with a recent useless packet have an entry.
  std::map<PacketClass, Meter> meters_;
  std::size_t sampled_class_count_ = 0;
};

}  // namespace vento
