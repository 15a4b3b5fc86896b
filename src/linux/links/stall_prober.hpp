// Distinguishes a stalled neighbor, and a long queue, from a failed link.
//
// A daemon can wait seconds for a CPU or for the RTNL lock, while its kernel forwards as before. That kernel
// still answers an ICMPv6 echo request. If the daemon has exited, it also reports the link port as
// unreachable. Behind a long queue no answer arrives, but the frames in front of it do. None of this is
// authenticated, so it can only delay suspicion and failure, by a bounded time.
#pragma once

#include "link/link_layer.hpp"
#include "links/echo_socket.hpp"
#include "os/frame_sampler.hpp"

namespace vento {

class StallProber {
 public:
  StallProber(LinkLayer& link_layer, EchoSocket& socket) : link_layer_(link_layer), socket_(socket) {}

  /// Reports the kernels' answers and traffic. Call before each poll of the link layer, whose own probes set
  /// the pace.
  void receive_answers(Instant now);
  /// Probes the neighbors that the link layer finds silent. Call after sending the packets of its poll.
  void send_probes(Instant now);
  void handle_answer(Instant now, const KernelAnswer& answer);

 private:
  void sample_traffic(Instant now);

  LinkLayer& link_layer_;
  EchoSocket& socket_;
  FrameSampler frame_sampler_;
  /// The recent samples of user traffic.
  std::map<PeerAddress, Instant> traffic_times_;
  /// When a neighbor was last silent or unresponsive.
  Instant active_at_{};
  Instant sample_at_{};
  /// Answers count only shortly after `active_at_`.
  bool is_active_ = false;
};

}  // namespace vento
