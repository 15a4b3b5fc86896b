// The lag of a packet is the time by which the test bed has delayed it: in sockets, in tunnels and in stalls
// of a host. The relay needs it to tell such a burst from an overload. See journal/relay-lag.md.
#pragma once

#include <sys/socket.h>

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <span>

namespace vento::lab {

inline constexpr double kLagResolutionS = 50e-6;
inline constexpr double kMaxLagS = UINT16_MAX * kLagResolutionS;

/// The last bytes of a flow packet. Its two halves have a constant sum, so a change keeps all checksums
/// valid.
struct LagField {
  boost::endian::big_uint16_t tick_count = 0;
  boost::endian::big_uint16_t complement = UINT16_MAX;
};

/// `packet` ends with a LagField. Otherwise its lag is 0 and cannot be changed.
double read_lag_s(std::span<const std::uint8_t> packet);
void write_lag_s(std::span<std::uint8_t> packet, double lag_s);
LagField create_lag_field(double lag_s);

void enable_arrival_timestamps(int socket);

struct Reception {
  /// Empty if nothing was waiting.
  std::span<std::uint8_t> bytes;
  sockaddr_storage source{};
  socklen_t source_size = 0;
  /// The time that the packet spent in the socket.
  double wait_s = 0;
};

/// Does not block. `socket` needs enable_arrival_timestamps.
Reception receive_packet(int socket, std::span<std::uint8_t> buffer);

}  // namespace vento::lab
