// Keeps a tunnel whose outer packets cross the mesh from becoming a mesh link, since the routes through it
// would lead into itself. It needs to know neither the tunnel's protocol nor its endpoints.
//
// A peer behind a tunnel is admitted once an echo request has crossed the tunnel while this host sent no
// packet of a matching size into the mesh. A host that receives no outer packets at all needs no request.
//
//   kWaiting --packet, after the backoff--> kProbing --reply or timeout--> kVerified
//      ^                                       |                              |
//      +------a matching packet is counted-----+----the link is suspect-------+
#pragma once

#include "kernel/kernel.hpp"
#include "link/link_layer.hpp"
#include "log/logger.hpp"
#include "os/event_loop.hpp"
#include "os/sockets.hpp"
#include "tunnel/local_traffic_meter.hpp"

namespace vento {

class TunnelGuard {
 public:
  TunnelGuard(LinkLayer& link_layer, Kernel& kernel, EventLoop& event_loop, Logger& logger)
      : link_layer_(link_layer), kernel_(kernel), event_loop_(event_loop), logger_(logger) {}

  /// If it returns false, the link layer gets the sender's latest packet at its admission.
  bool admit_packet(Instant now, const Datagram& packet);
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return next_poll_; }

 private:
  struct Peer {
    enum class State : std::uint8_t { kWaiting, kProbing, kVerified };

    State state = State::kWaiting;
    /// Stays set during a repeated verification, until that has failed.
    bool is_admitted = false;
    Bytes packet;
    Instant arrival_time;
    /// The time of the next attempt, or of the next request of the current one.
    Instant due_time{};
    Backoff attempt_backoff{10ms, 16s};
    std::size_t attempt_count = 0;
    /// The start of the current attempt, the count of its bucket then, and the identifier of its requests.
    Instant start_time;
    std::uint64_t initial_count = 0;
    std::uint32_t token = 0;
    bool has_reply = false;

    [[nodiscard]] std::size_t get_bucket() const { return attempt_count % LocalTrafficMeter::kBucketCount; }
  };

  void update_interfaces(Instant now);
  /// Installs the meter if necessary, and reads it. Returns false if the kernel refuses it.
  bool sample_meter(Instant now);
  /// Removes the peers that are no neighbors, and are either admitted or silent. Verifies suspects again,
  /// since a tunnel whose route has moved into the mesh recovers whenever the routes avoid it.
  void observe_neighbors(Instant now, Duration admission_lifetime);
  void poll_peer(Instant now, const PeerAddress& address, Peer& peer);
  void start_attempt(Instant now, const PeerAddress& address, Peer& peer);
  void send_request(Instant now, const PeerAddress& address, Peer& peer);
  void admit_peer(Instant now, const PeerAddress& address, Peer& peer);
  void receive_replies();

  LinkLayer& link_layer_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  /// The mesh interfaces that are tunnels or are stacked on one.
  std::set<InterfaceIndex> indexes_;
  std::uint64_t link_version_ = 0;
  std::uint64_t neighbor_down_count_ = 0;
  std::map<PeerAddress, Peer> peers_;
  std::optional<LocalTrafficMeter> meter_;
  LocalTrafficMeter::Counts counts_{};
  std::uint64_t input_count_ = 0;
  /// When `input_count_` last changed.
  Instant last_traffic_time_;
  /// Open only during attempts, since it gets a copy of every echo reply to this host.
  FileDescriptor socket_;
  Instant next_poll_ = kNever;
};

}  // namespace vento
