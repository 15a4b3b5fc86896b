// The handshake state machine for one link-local address on one interface.
//
// A peer has at most one *session* (the adjacency, named by one random token from each end) and at most one
// *attempt* (a token that awaits its echo). A packet that may be a replay can only start an attempt. Only the
// echo of a fresh token creates or replaces a session, and each token names at most one session.
#pragma once

#include <ranges>
#include <set>
#include <unordered_map>

#include "link/flap_damper.hpp"
#include "link/hello_filter.hpp"
#include "link/local_endpoint.hpp"
#include "link/provenance.hpp"
#include "link/rejection_list.hpp"

namespace vento::link_detail {

class Peer;
using PeerKey = PeerAddress;

/// What the peers of one node share.
struct PeerContext {
  /// With fewer links, frequent probes of the leaves take under 1% of a router's CPU.
  static constexpr std::size_t kMinHubLinkCount = 8;

  /// Returns the value of PacketFields::retry_interval.
  [[nodiscard]] Duration get_retry_interval(Instant now) const {
    return link_count >= kMinHubLinkCount ? load_meter.get_interval(now) : 0s;
  }

  LocalEndpoint local;
  Random& random;
  LinkListener& listener;
  DeadlineQueue<Peer> timers;
  RejectionList rejections;
  /// The peers that have a session.
  std::unordered_map<NeighborId, Peer*> neighbors;
  NeighborId last_neighbor_id = 0;
  /// Unset until the host first asks for neighbor entries.
  std::optional<std::map<PeerKey, NeighborEntryChange>> entry_changes;
  /// See LinkLayer::take_changed_neighbors. Unset until its first call.
  std::optional<std::set<PeerKey>> changed_neighbors;
  LoadMeter load_meter;
  /// The number of interfaces or of peers, whichever is higher.
  std::size_t link_count = 0;
  /// See LinkLayer::set_gateway.
  bool is_gateway = false;
  Duration max_stall_time{};
  std::vector<PeerAddress> silent_neighbors;
  /// The sessions with an unanswered retry.
  std::map<PeerKey, Peer*> retrying_peers;
  /// The sessions by interface and MAC address. A rebooted neighbor has two for a moment.
  std::multimap<std::pair<InterfaceIndex, MacAddress>, Peer*> neighbors_by_mac_address;
  /// The sum of Session::queue_size.
  std::size_t total_queue_size = 0;
};

class Peer {
 public:
  Peer(PeerKey key, Interface& interface, PeerContext& context);

  /// Resumes after carrier-up, and challenges the peer without waiting for its hello.
  void attach_interface(Instant now, Interface& interface);
  /// Ends the session before the interface is destroyed. `is_failure` counts it for flap damping.
  void detach_interface(Instant now, bool is_failure);
  /// The interface is attached. See LinkLayer::receive_packet for the result.
  bool receive_packet(Instant now, Instant arrived_at, const PacketFields& fields,
                      const Provenance& provenance);
  /// See LinkLayer::apply_keyring.
  void review_credentials(Instant now);
  /// Appends the packets that are due. Returns false if the peer has expired and must be destroyed.
  bool poll(Instant now, std::vector<Packet>& packets);
  /// Reports a changed cost and recomputes the deadline, after a change to the channel or the interface.
  void refresh_state(Instant now);
  void update_deadline(Instant now);
  /// Requires a session.
  void update_retry_pace(Instant now);
  [[nodiscard]] const RemotePace& get_remote_pace() const { return remote_pace_; }
  /// Requires a call of update_deadline.
  void end_damping() { damper_.release_peer(); }
  void set_defect(Instant now, LinkDefect defect, bool is_present);

  [[nodiscard]] const PeerKey& get_key() const { return key_; }
  [[nodiscard]] NeighborEntryChange get_neighbor_entry() const {
    return {key_.first, key_.second, neighbor_entry_, entry_trust_};
  }
  [[nodiscard]] KnownSender get_known_sender() const {
    return {session_ ? &session_->keys : nullptr, credentials_.admission.keys.get()};
  }
  /// Returns whether the address has never had a session.
  [[nodiscard]] bool is_stranger() const { return !session_ && closed_incarnation_ == 0; }
  /// Returns 0 if there is no session.
  [[nodiscard]] std::uint64_t get_inbound_session_id() const {
    return session_ ? session_->tokens.get_inbound_session_id() : 0;
  }
  [[nodiscard]] bool has_session() const { return session_ != nullptr; }
  /// These four require a session.
  SessionKeys& get_session_keys() { return session_->keys; }
  Channel& get_channel() { return session_->channel; }
  [[nodiscard]] const NeighborInfo& get_info() const { return session_->info; }
  [[nodiscard]] NeighborStatus get_status(Instant now) const;
  /// Returns the peers whose session has the interface and MAC address of this session.
  [[nodiscard]] auto list_peers_with_same_mac_address() const {
    const auto [first, last] =
        context_.neighbors_by_mac_address.equal_range({key_.first, session_->info.mac_address});
    return std::ranges::subrange(first, last);
  }
  /// False while the listener is told that the session ends.
  [[nodiscard]] bool is_up() const { return session_ && !session_->is_closing; }

 private:
  struct Tokens {
    std::uint64_t local = 0;
    std::uint64_t remote = 0;
    /// The timestamp that came with `remote`, minus the local timestamp at its arrival.
    std::uint32_t timestamp_offset = 0;

    void record_remote(Instant arrived_at, const HandshakeFields& handshake);
    [[nodiscard]] std::uint64_t get_outbound_session_id() const;
    [[nodiscard]] std::uint64_t get_inbound_session_id() const;
  };

  struct Attempt {
    Tokens tokens;
    Instant token_drawn_at;
    Instant started_at;
    Instant expires_at;
    Instant challenge_at;
    Instant challenged_at = Instant::min();
    /// The start of the current run of hellos and challenges from the peer, and the latest of them.
    Instant first_heard_at;
    Instant last_heard_at = Instant::min();
    /// The peer claims another MAC address than its session has, so unicast may not reach it.
    bool uses_multicast = false;
  };

  struct Session {
    Session(Instant now, NeighborId neighbor, const Tokens& session_tokens, const NeighborInfo& neighbor_info,
            ChannelPolicy& policy, PeerContext& context);

    NeighborId id;
    std::uint32_t interface_generation = 0;
    Tokens tokens;
    SessionKeys keys;
    NeighborInfo info;
    Instant established_at;
    HelloFilter hello_filter;
    Channel channel;
    /// Channel::get_queue_size at the latest update_deadline, which follows every change.
    std::size_t queue_size = 0;
    /// That of the latest packet from the neighbor.
    bool has_defect_report = false;
    StubRole remote_stub_role = StubRole::kNone;
    /// It is in PeerContext::retrying_peers.
    bool is_retrying = false;
    bool is_closing = false;
  };

  bool receive_hello(Instant now, Instant arrived_at, const HandshakeFields& hello, Proof proof);
  void receive_beacon(Instant now, const HandshakeFields& hello);
  bool receive_challenge(Instant now, Instant arrived_at, const PacketFields& fields, Proof proof);
  bool receive_channel_packet(Instant now, Instant arrived_at, const PacketFields& fields,
                              const Provenance& provenance);
  /// Answers a packet that does not prove its freshness. Returns true if it is the first of the attempt.
  bool challenge_sender(Instant now, Instant arrived_at, const HandshakeFields& handshake);
  /// Whether the attempt is unanswered, and the node has restarted with another address on the same slow
  /// link.
  [[nodiscard]] bool has_returned_elsewhere() const;
  /// Passes the round trip of a slow session to the interface, and returns it. Otherwise returns 0.
  Duration report_slow_round_trip(Instant now);
  /// Starts or extends the attempt, and schedules a challenge as early as the rate limit allows.
  void start_attempt(Instant now, Duration lifetime);
  [[nodiscard]] bool is_fresh_echo(Instant arrived_at, std::uint64_t echoed_token) const;
  void open_session(Instant now, Instant arrived_at, const HandshakeFields& handshake, Proof proof);
  /// Checks the sessions that this neighbor had at another address before a reboot.
  void probe_former_sessions(Instant now);
  void close_session(Instant now, bool is_failure);
  /// Does nothing unless the session has failed.
  void close_failed_session(Instant now);
  void send_challenge(Instant now, std::vector<Packet>& packets);
  void send_channel_packets(Instant now, std::vector<Packet>& packets);
  [[nodiscard]] HandshakeFields make_handshake(Instant now, const Tokens& tokens) const;
  /// Returns whether the cost in Session::info has changed.
  bool update_cost(Instant now);
  void record_interruption(Instant now);
  /// Returns the value of ChannelFields::stub_role.
  [[nodiscard]] StubRole get_advertised_stub_role() const;
  void update_stub_role();
  void record_neighbor_change();
  [[nodiscard]] bool reports_defect(Instant now) const {
    return !defects_.empty() || now < defect_report_end_;
  }
  [[nodiscard]] EntryTrust get_entry_trust(const MacAddress& mac_address) const;
  /// An all-zero `mac_address` removes the entry.
  void set_neighbor_entry(const MacAddress& mac_address);

  PeerKey key_;
  /// Null while the interface has no carrier.
  Interface* interface_;
  PeerContext& context_;
  DeadlineQueue<Peer>::Timer timer_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<Attempt> attempt_;
  /// What the latest handshake packet has said, which may be forged. Challenges follow it.
  Credentials credentials_;
  /// Those of the latest session that has ended.
  SessionKeys closed_keys_;
  FlapDamper damper_;
  RemotePace remote_pace_;
  /// They outlast a session, so that a restarted neighbor learns of them with its first routes.
  std::vector<LinkDefect> defects_;
  /// Until then, this end repeats the defect report that the neighbor sent before its restart.
  Instant defect_report_end_ = Instant::min();
  /// Session::has_defect_report of the latest session that has ended.
  bool had_defect_report_ = false;
  /// The peer's IDs in the latest session that has ended.
  NodeId closed_node_id_ = 0;
  Incarnation closed_incarnation_ = 0;
  std::uint64_t closed_session_id_ = 0;
  Instant session_closed_at_ = Instant::min();
  Instant pacer_full_time_ = Instant::min();
  std::optional<MacAddress> neighbor_entry_;
  EntryTrust entry_trust_ = EntryTrust::kTrusted;
  /// That of the latest session.
  MacAddress proven_mac_address_{};
  std::uint8_t next_hello_index_ = 0;
  std::uint32_t consecutive_hello_count_ = 0;
};

}  // namespace vento::link_detail
