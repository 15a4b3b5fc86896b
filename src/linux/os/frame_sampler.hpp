// Samples the unicast frames that selected neighbors send to this host, with a packet socket.
#pragma once

#include <map>

#include "link/link_types.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

class FrameSampler {
 public:
  /// Bounds the size of the socket filter.
  static constexpr std::size_t kMaxSenderCount = 64;
  /// An all-zero MAC address matches every frame of its interface.
  using SenderMap = std::map<PeerAddress, MacAddress>;

  /// `senders` has at most kMaxSenderCount entries. Without CAP_NET_RAW or CONFIG_PACKET, nothing is sampled.
  void set_senders(SenderMap senders);
  /// Returns the senders of the frames that have arrived since the last call.
  std::vector<std::pair<PeerAddress, TrafficKind>> receive_samples();

 private:
  /// Opened for the first sender. Closing it blocks for an RCU grace period.
  FileDescriptor socket_;
  SenderMap senders_;
};

}  // namespace vento
