// Neighbor discovery, authentication, liveness and one reliable paced channel per neighbor. No I/O.
#pragma once

#include <memory>
#include <string>

#include "base/random.hpp"
#include "link/link_types.hpp"

namespace vento {

class Keyring;
struct Introduction;

/// The layer above. Its callbacks may call send_message, request_transmission, abort_adjacency and
/// get_neighbor.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  virtual void handle_neighbor_up(NeighborId neighbor) = 0;
  /// get_neighbor still answers for `neighbor` during this call; send_message refuses it.
  virtual void handle_neighbor_down(NeighborId neighbor) = 0;
  /// NeighborInfo::get_fine_cost or NeighborInfo::is_suspect has changed.
  virtual void handle_cost_change(NeighborId neighbor) = 0;
  /// NeighborInfo::is_suspect has become true. handle_cost_change follows.
  virtual void handle_suspicion(NeighborId /*neighbor*/) {}
  /// Returns false if `message` is malformed, which the link layer counts.
  virtual bool handle_message(NeighborId neighbor, Priority priority, ByteSpan message) = 0;
  /// Called from poll, after request_transmission, whenever the channel can take another kRouting message.
  /// An empty result ends the request. One of more than kMaxMessageSize bytes ends the adjacency.
  virtual Bytes produce_message(NeighborId neighbor) = 0;
};

class LinkLayer {
 public:
  LinkLayer(const LinkConfig& config, NodeId node_id, Incarnation incarnation, Random& random,
            LinkListener& listener);
  ~LinkLayer();

  /// Adds or updates an interface that has carrier and a usable link-local address.
  void set_interface(Instant now, const InterfaceConfig& interface);
  /// Reports carrier loss or deletion.
  void remove_interface(Instant now, InterfaceIndex index);
  /// `socket_delay` is the time since the kernel received the packet. Without it, packets that are read in
  /// one batch make the link look faster than it is.
  /// Returns false if the packet was invalid, a duplicate, or a repetition in a handshake.
  bool receive_packet(Instant now, InterfaceIndex index, const Ipv6Address& source, ByteSpan payload,
                      Duration socket_delay = {});
  /// Returns whether a key authenticates `payload` from `sender`. It changes no peer and no counter.
  [[nodiscard]] bool is_authentic(const PeerAddress& sender, ByteSpan payload) const;
  /// Runs expired timers and appends the packets to send.
  void poll(Instant now, std::vector<Packet>& packets);
  /// Returns whether packets that were due at an earlier poll are still unsent. The host then polls again
  /// before it reads packets, so that it never reads more than it answers. A late hub has asked its peers to
  /// wait instead, and returns false.
  [[nodiscard]] bool has_send_backlog() const;
  /// Reports that the host has taken `delay` for work during which packets and timers had to wait.
  void report_delay(Instant now, Duration delay);
  /// Returns the retry interval that this node asks for as a late hub, or that its only neighbor does. It is
  /// about the round trip of a message that the hub relays, rounded up to a power of two. 0 unless a hub is
  /// late.
  [[nodiscard]] Duration get_retry_pace(Instant now) const;
  /// Returns a time in the past if poll has work to do at once.
  [[nodiscard]] Instant get_next_deadline() const;
  /// Returns the changes since the last call, at most one per entry. The host calls it after each poll and
  /// applies the result before it sends the packets. A host without a neighbor cache need not call it.
  std::vector<NeighborEntryChange> take_neighbor_entry_changes();

  /// Reports that the interface has sent `packet_rate` user packets a second. Its neighbors are probed
  /// quickly for the next 5 s.
  void report_user_traffic(Instant now, InterfaceIndex index, std::int64_t packet_rate = 100);
  /// Like report_user_traffic, for a host that only has the kernel's total of transmitted packets.
  /// The link layer subtracts its own packets. Call it every 1 to 2 s.
  void report_transmit_counter(Instant now, InterfaceIndex index, std::uint64_t packet_count);
  /// Reports the recent bytes and packets per second of the interface, each in its busier direction.
  void report_load(InterfaceIndex index, std::int64_t byte_rate, std::int64_t packet_rate = 0);
  /// Reports the throughput in bytes per second that the radio expects towards `mac_address`, or 0 if it has
  /// no estimate. It replaces the measured rate in the cost. Call it every 2 to 10 s.
  void report_station_rate(Instant now, InterfaceIndex index, const MacAddress& mac_address,
                           std::int64_t byte_rate);
  /// Reports that a station has associated, so that hellos are sent at once.
  void report_new_station(Instant now, InterfaceIndex index);
  /// Reports that the interface is a radio without any station, until the next report_new_station.
  void report_no_station(InterfaceIndex index);
  /// Reports a packet of the host that the transmit counter includes, and that is not user traffic.
  void report_control_packet(InterfaceIndex index);
  /// Charges `size` bytes that the host itself has sent to `neighbor` to the budget of control traffic.
  void charge_host_packet(Instant now, NeighborId neighbor, std::size_t size);
  /// Reports that the kernel of `neighbor` answers echo requests, so report_stall would show a stall.
  void report_echo_support(NeighborId neighbor);
  /// Sends a link packet of 1,280 bytes. NeighborStatus::full_packet_sent_at shows whether it arrives.
  void send_padded_probe(Instant now, NeighborId neighbor);
  /// Both ends suspect the link while it has any defect.
  void set_defect(Instant now, NeighborId neighbor, LinkDefect defect, bool is_present);
  /// Returns the neighbors that have missed a probe since the last call. The host sends one packet to
  /// the kernel of each.
  std::vector<PeerAddress> take_silent_neighbors();
  /// Reports whether the kernel of a silent neighbor answers and has a daemon. If so, the link does not
  /// become suspect, and retries back off.
  void report_stall(Instant now, const PeerAddress& address, bool is_stalled);
  /// Ends the current flap damping of the peer at `address`, if any.
  void end_damping(Instant now, const PeerAddress& address);
  /// Returns the neighbors whose acknowledgment is overdue, so that the host reports their traffic.
  [[nodiscard]] std::vector<NeighborInfo> list_unresponsive_neighbors(Instant now,
                                                                      std::size_t max_count = SIZE_MAX) const;
  /// Reports that a frame of an unresponsive neighbor has arrived. Its acknowledgment may be queued behind
  /// such frames, so the adjacency stays up at both ends.
  void report_inbound_traffic(Instant now, const PeerAddress& address, TrafficKind kind);
  /// Sets whether an end of the link has no other. Rapid probes would then find no other path. If the other
  /// end is a hub, both agree on a StubRole.
  void set_leaf_link(NeighborId neighbor, bool is_leaf_link);
  /// The clients of a gateway may have another one, so it declines StubRole::kLeaf.
  void set_gateway(bool is_gateway);
  /// Probes `neighbor` at once, and suspects it as quickly as on a busy link, or without a least silence
  /// if `is_suspected_elsewhere`.
  void verify_neighbor(NeighborId neighbor, bool is_suspected_elsewhere = true);
  /// Until `end_time`, no neighbor becomes suspect sooner than on an idle link.
  void postpone_suspicions(Instant end_time);
  /// Replaces LinkConfig::mesh_keys and keeps every adjacency. To rotate without a partition, complete each
  /// step on all nodes: {old, new}, then {new, old}, then {new}.
  void set_mesh_keys(const std::vector<MeshKey>& mesh_keys);
  /// From now on, a neighbor needs a certificate that `keyring` accepts, or one of the mesh keys if there are
  /// any. Ends the adjacencies that have neither. Call it again after each change of the keyring, its store
  /// or the mesh keys.
  void apply_keyring(Instant now, Keyring& keyring);
  /// These two require apply_keyring and a `neighbor` that is up. The layer above carries introductions
  /// between neighbors. They bring the ticket and the hello key, and change an adjacency from the mesh key to
  /// pair keys.
  Introduction make_introduction(NeighborId neighbor);
  /// Returns true if `neighbor` needs a new introduction in return.
  bool receive_introduction(NeighborId neighbor, const Introduction& introduction);
  [[nodiscard]] NeighborCertification get_certification(NeighborId neighbor) const;

  /// Queues `message`. It arrives exactly once, or both ends see the adjacency go down.
  /// Returns false, and drops the message, if the queue is full or the neighbor is unknown.
  /// A wholly unsent message of this priority with the same non-zero `replacement_key` is dropped, and
  /// `message` takes its position in the queue. On a congested link, `message` also waits until a sent one
  /// with that key is acknowledged, and later messages may pass it.
  /// With `is_urgent`, a message that replaces none passes the wholly unsent ones of its priority.
  bool send_message(NeighborId neighbor, Priority priority, Bytes message, std::uint64_t replacement_key = 0,
                    bool is_urgent = false);
  /// Returns the recent round-trip time with a margin. It includes queues and stalls.
  [[nodiscard]] Duration get_retransmission_timeout(NeighborId neighbor) const;
  /// Returns the round trip that a message sent now can expect, with a margin for a growing queue. 0 on a
  /// link whose round trip is short. Stalls of either process do not count.
  [[nodiscard]] Duration get_slow_round_trip(NeighborId neighbor) const;
  /// Returns NeighborInfo::is_suspect, or false if `neighbor` is not up.
  [[nodiscard]] bool is_suspect(NeighborId neighbor) const;
  /// Returns whether the neighbor has left several probes unanswered, although the adjacency is still up.
  [[nodiscard]] bool is_silent(NeighborId neighbor) const;
  /// Returns whether `neighbor` has acknowledged every message that the listener has produced for it.
  [[nodiscard]] bool is_acknowledged(NeighborId neighbor) const;
  /// Returns whether `neighbor` is on a segment of many nodes, and NeighborInfo::beacon_clock is recent.
  [[nodiscard]] bool has_beacons(NeighborId neighbor) const;
  /// Returns whether the link has a short round trip, and `neighbor` is alone on its interface.
  [[nodiscard]] bool is_fast_point_to_point(NeighborId neighbor) const;
  /// Returns the estimated probability that a packet or its reply is lost.
  [[nodiscard]] float get_round_trip_loss(NeighborId neighbor) const;
  /// Returns whether the link has both user traffic and a standing queue.
  [[nodiscard]] bool is_saturated(NeighborId neighbor) const;
  /// Returns whether the link carries at most 1 Mbit/s, or is unmeasured and has the round trip of such a
  /// link.
  [[nodiscard]] bool has_low_rate(NeighborId neighbor) const;
  /// Returns whether an urgent message of `priority` waits for a transmission.
  [[nodiscard]] bool has_urgent_message(NeighborId neighbor, Priority priority) const;
  /// Returns how long the queued messages of `priority` take at the sustained rate.
  [[nodiscard]] Duration get_queue_delay(NeighborId neighbor, Priority priority) const;
  /// Delivers no further message of `neighbor`, and ends the adjacency as a failure in the next poll.
  void abort_adjacency(NeighborId neighbor);
  /// No route uses a link on standby, so it is probed rarely, whatever the traffic of its interface.
  void set_standby(NeighborId neighbor, bool is_on_standby);
  void request_transmission(NeighborId neighbor);
  /// Like request_transmission, for state that changes in bursts. On a quiet channel it acts at once. On a
  /// busy one it waits for the end of a batch interval, so that many changes share one packet.
  void request_batched_transmission(NeighborId neighbor);
  /// Sends the routing message that is being produced twice, unless the link is slow. A hub in a flood would
  /// notice its loss only after it has read the answers of all its neighbors.
  void request_copy(NeighborId neighbor);
  /// Like request_transmission, for state that the neighbor can use late. It leaves with the next routing
  /// message, or after a delay that grows with the number of neighbors.
  void request_deferred_transmission(NeighborId neighbor);
  /// `neighbor` must be up.
  [[nodiscard]] const NeighborInfo& get_neighbor(NeighborId neighbor) const;

  /// Returns the `now` of the call in progress, or else of the latest call.
  [[nodiscard]] Instant get_current_time() const;
  [[nodiscard]] bool has_interface(InterfaceIndex index) const;
  /// Returns whether an interface has carrier and may lead to a node, but no peer has been heard on it.
  [[nodiscard]] bool has_silent_interface() const;
  /// Ordered by ID.
  [[nodiscard]] std::vector<NeighborStatus> get_neighbors() const;
  /// Returns no value unless `address` has an adjacency.
  [[nodiscard]] std::optional<NeighborStatus> find_neighbor_status(const PeerAddress& address) const;
  /// Returns the addresses whose adjacency has begun, ended or changed its StubRole since the last call. The
  /// first call returns all neighbors.
  std::vector<PeerAddress> take_changed_neighbors();
  [[nodiscard]] std::vector<RejectedPeer> get_rejected_peers() const;
  [[nodiscard]] const LinkCounters& get_counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vento
