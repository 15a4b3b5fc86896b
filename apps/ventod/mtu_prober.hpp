// Detects links that deliver less than the MTU of their interface, such as one through a bridge with a
// smaller MTU. They drop packets without an ICMPv6 error, so the routes through them get an MTU of their own.
//
// Probes are ICMPv6 echo requests, which the kernel of any neighbor answers. One neighbor is probed at a
// time.
#pragma once

#include <map>

#include "kernel/kernel.hpp"
#include "link/link_layer.hpp"
#include "logger.hpp"
#include "mtu_search.hpp"
#include "os/event_loop.hpp"

namespace vento {

class MtuProber {
 public:
  MtuProber(LinkLayer& link_layer, Kernel& kernel, EventLoop& event_loop, Logger& logger);

  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return probe_ ? probe_->deadline : kNever; }

 private:
  struct Link {
    std::uint32_t interface_mtu = 0;
    /// At first, the start of the adjacency.
    Instant probed_at;
    bool is_probed = false;
    Duration probe_round_trip_time{};
  };

  /// The links of one interface.
  struct Segment {
    int neighbor_count = 0;
    Instant probed_at;
  };

  /// The search on one link.
  struct Probe {
    PeerAddress peer;
    MtuSearch search;
    std::uint32_t pacing_rate_kbit = 0;
    Duration round_trip_time{};
    /// The start and end of the current attempt.
    Instant sent_at;
    Instant deadline;
    /// Random. It identifies the replies to the current attempt.
    std::uint32_t token = 0;
    MtuSearch::Outcome outcome = MtuSearch::Outcome::kBothLost;
  };

  void update_links(const std::vector<NeighborStatus>& neighbors);
  [[nodiscard]] Instant compute_due_time(const NeighborStatus& neighbor, const Link& link,
                                         const Segment& segment) const;
  void start_next_probe(Instant now, const std::vector<NeighborStatus>& neighbors);
  void start_probe(Instant now, const NeighborStatus& neighbor);
  void send_attempt(Instant now, Probe& probe);
  void receive_replies();
  void apply_result(const Probe& probe);
  void stop_probe();

  LinkLayer& link_layer_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  /// Random, so that the nodes of a shared segment do not probe together.
  int spacing_percent_;
  std::map<PeerAddress, Link> links_;
  std::optional<Probe> probe_;
  /// Open only during a search, since it gets a copy of every echo reply to this host.
  FileDescriptor socket_;
  Instant update_at_;
};

}  // namespace vento
