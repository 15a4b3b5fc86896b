// Samples the unicast frames that selected neighbors send to this host, with a packet socket.
#pragma once

#include <map>
#include <set>

#include "link/link_types.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

class FrameSampler {
 public:
  /// Bounds the size of the socket filter.
  static constexpr std::size_t kMaxSenderCount = 64;
  struct Sender {
    /// All zero matches every frame of the interface.
    MacAddress mac_address{};
    /// Selects only the frames with a link-local source, so that others do not fill the buffer.
    bool is_link_local_only = false;

    bool operator==(const Sender&) const = default;
  };
  using SenderMap = std::map<PeerAddress, Sender>;

  /// `senders` has at most kMaxSenderCount entries. Without CAP_NET_RAW or CONFIG_PACKET, nothing is sampled.
  void set_senders(SenderMap senders);
  /// Returns the senders of the frames that have arrived since the last call.
  std::set<std::pair<PeerAddress, TrafficKind>> receive_samples();

 private:
  /// Opened for the first sender. Closing it blocks for an RCU grace period.
  FileDescriptor socket_;
  SenderMap senders_;
};

}  // namespace vento
