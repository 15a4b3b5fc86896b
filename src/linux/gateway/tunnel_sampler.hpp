// Reads some of the packets of one IP version that pass the tunnel device in one direction, to or from the
// Internet.
#pragma once

#include "gateway/sampled_packet.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

class TunnelSampler {
 public:
  TunnelSampler(bool is_ipv4, bool is_outgoing) : is_ipv4_(is_ipv4), is_outgoing_(is_outgoing) {}

  /// Returns the first packets since the previous call, and keeps sampling `tunnel_index`. Returns none
  /// without CAP_NET_RAW.
  std::vector<SampledPacket> read_packets(Instant now, InterfaceIndex tunnel_index);
  /// Closes the socket, which slows the tunnel down, if read_packets has not been called for a while.
  void close_idle_socket(Instant now);

 private:
  void open_socket(InterfaceIndex tunnel_index);

  bool is_ipv4_;
  bool is_outgoing_;
  FileDescriptor socket_;
  InterfaceIndex tunnel_index_ = 0;
  Instant last_read_time_{};
};

}  // namespace vento
