// Measures what the hosts' own network does to the frames of the links between hosts. No I/O.
//
// Each frame carries a TunnelHeader. Gaps in its sequence numbers prove loss. Its timestamp gives the
// apparent one-way delay, from which the checker derives both the clock offsets and the true delay.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <map>

#include "support/worker.hpp"

namespace vento::lab {

struct TunnelHeader {
  /// Two local unicast addresses and the first local experimental EtherType.
  std::array<std::uint8_t, 14> ethernet_header{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0x88, 0xb5};
  boost::endian::big_uint32_t sequence_number{};
  boost::endian::big_int64_t send_time_us{};
};

class TunnelMeter {
 public:
  /// The interval of one `tunnel` line. All hosts use the same boundaries.
  static constexpr double kIntervalS = 5;

  TunnelHeader create_header(int link, double now_s);
  /// Returns by how much the frame's delay exceeds the least one from `sender_host` in this interval and the
  /// last.
  double receive_header(int link, int sender_host, const TunnelHeader& header, double now_s);
  /// Returns the record lines for the losses so far and for the interval that has ended, if any.
  std::vector<Json> take_lines(double now_s);

 private:
  struct Tunnel {
    std::uint32_t sent_count = 0;
    std::optional<TunnelHeader> newest_header;
  };

  struct MissingFrame {
    int sender_host;
    double missed_s;
  };

  struct DelayRange {
    double min_s;
    double max_s;
  };

  /// By link index.
  std::map<int, Tunnel> tunnels_;
  /// By link index and sequence number.
  std::map<std::pair<int, std::uint32_t>, MissingFrame> missing_frames_;
  /// By sending host.
  std::map<int, std::uint64_t> lost_counts_;
  std::map<int, DelayRange> delays_;
  std::map<int, DelayRange> previous_delays_;
  double interval_end_s_ = 0;
};

}  // namespace vento::lab
