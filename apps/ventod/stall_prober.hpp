// Distinguishes a stalled neighbor from a failed link.
//
// A daemon can wait seconds for a CPU or for the RTNL lock, while its kernel forwards as before. That kernel
// still answers an ICMPv6 echo request. If the daemon has exited, it also reports the link port as
// unreachable. Neither message is authenticated, so they can only delay suspicion and failure, up to
// LinkConfig::max_stall_time.
#pragma once

#include <set>

#include "link/link_layer.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

class StallProber {
 public:
  explicit StallProber(LinkLayer& link_layer) : link_layer_(link_layer) {}

  /// Reports the kernels' answers. Call before each poll of the link layer, whose own probes set the pace.
  void receive_answers(Instant now);
  /// Probes the neighbors that the link layer finds silent. Call after sending the packets of its poll.
  void send_probes(Instant now);

 private:
  LinkLayer& link_layer_;
  /// Open only while a neighbor is silent, since it gets a copy of every echo reply to this host.
  FileDescriptor socket_;
  Instant close_at_{};
  /// The probed neighbors that have no daemon.
  std::set<PeerAddress> exited_neighbors_;
};

}  // namespace vento
