#include "link/peer.hpp"

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

/// The lifetime of an attempt: beside a session, for a peer that was heard, and for a lost neighbor.
constexpr Duration kReplacementLifetime = 500ms;
constexpr Duration kAttemptLifetime = 20s;
/// A peer that is heard for this long without answering a challenge is reported as one-way.
constexpr Duration kOneWayTimeout = 3s;
/// Long enough for a restarted neighbor to find a defect again.
constexpr Duration kDefectReportLifetime = 30s;
constexpr std::uint32_t kReportedHelloCount = 3;
/// The cost of 16 hops at 8 Mbit/s, which is less than that of a slow link.
constexpr std::uint32_t kUnstableLinkPenalty = 256;

Duration get_challenge_interval(Duration elapsed) {
  return std::min<Duration>({40ms + elapsed / 4, 400ms + elapsed / 128, 5s});
}

std::uint64_t derive_session_id(std::uint64_t sender_token, std::uint64_t receiver_token) {
  return (std::rotl(sender_token, 1) ^ receiver_token) | 1U;
}

}  // namespace

void Peer::Tokens::record_remote(Instant arrived_at, const HandshakeFields& handshake) {
  remote = handshake.token;
  timestamp_offset = handshake.timestamp - get_timestamp(arrived_at);
}

std::uint64_t Peer::Tokens::get_outbound_session_id() const { return derive_session_id(local, remote); }

std::uint64_t Peer::Tokens::get_inbound_session_id() const { return derive_session_id(remote, local); }

Peer::Session::Session(Instant now, NeighborId neighbor, const Tokens& session_tokens,
                       const NeighborInfo& neighbor_info, ChannelPolicy& policy, PeerContext& context)
    : id(neighbor),
      tokens(session_tokens),
      info(neighbor_info),
      established_at(now),
      hello_filter(now, get_timestamp(now) + tokens.timestamp_offset),
      channel(now, info.round_trip_time, id, tokens.local > tokens.remote, policy, context.listener,
              context.local.counters) {}

Peer::Peer(PeerKey key, Interface& interface, PeerContext& context)
    : key_(std::move(key)), interface_(&interface), context_(context), timer_(context.timers, *this) {}

void Peer::attach_interface(Instant now, Interface& interface) {
  interface_ = &interface;
  // The expiry stays, so that carrier changes do not keep a departed peer forever.
  attempt_->started_at = now;
  attempt_->challenge_at = now;
  set_neighbor_entry(proven_mac_address_);
  update_deadline(now);
}

void Peer::detach_interface(Instant now, bool is_failure) {
  if (session_) {
    if (is_failure) record_interruption(now);
    close_session(now, is_failure);
    start_attempt(now, kRedialLifetime);
  }
  interface_ = nullptr;
  set_neighbor_entry({});
  update_deadline(now);
}

bool Peer::receive_packet(Instant now, Instant arrived_at, const PacketFields& fields,
                          const Provenance& provenance) {
  // A restart is no fault of the link. The new daemon already forwards over it by its inherited routes.
  if (has_handshake_fields(fields.type) && fields.handshake.incarnation != closed_incarnation_) {
    damper_.release_peer();
  }
  if (now < damper_.get_release_time()) return false;
  // A rebooted hub can prove nothing yet. A forged interval only delays retries, as a replayed one does.
  remote_pace_.record_packet(now, fields.retry_interval);
  interface_->record_retry_interval(now, fields.retry_interval);
  // Two ends that refuse each other must not answer each challenge with another.
  const bool is_refused_again = provenance.credentials && provenance.proof == Proof::kNone && attempt_ &&
                                credentials_.get_rejection_reason() &&
                                provenance.credentials->get_rejection_reason();
  const Instant challenge_at = is_refused_again ? attempt_->challenge_at : Instant{};
  if (provenance.credentials) {
    credentials_.admission = provenance.credentials->admission;
    if (fields.type != PacketType::kHello || provenance.credentials->refusal != CertificateFault::kNone)
      credentials_.refusal = provenance.credentials->refusal;
  }
  const bool is_new =
      fields.type == PacketType::kHello ? receive_hello(now, arrived_at, fields.handshake, provenance.proof)
      : fields.type == PacketType::kChallenge ? receive_challenge(now, arrived_at, fields, provenance.proof)
                                              : receive_channel_packet(now, arrived_at, fields, provenance);
  if (is_refused_again) attempt_->challenge_at = challenge_at;
  refresh_state(now);
  return is_new;
}

void Peer::review_credentials(Instant now) {
  const Keyring& keyring = *context_.local.keyring;
  const auto review_admission = [&](Admission& admission) {
    if (!admission.keys || keyring.check_keys(*admission.keys) != CertificateFault::kNone)
      admission = keyring.find_admission(admission.key_id);
  };
  if (session_) {
    SessionKeys& keys = session_->keys;
    const auto reason =
        keys.check_keys(keyring, context_.local.authenticator.has_mesh_key(), session_->info.node_id);
    if (reason) {
      close_session(now, false);
      start_attempt(now, kAttemptLifetime);
      context_.rejections.add_peer({key_.first, key_.second, *reason, now});
      if (credentials_.admission.key_id == 0) credentials_.admission.key_id = closed_node_id_;
    } else if (keys.state == SessionKeys::State::kMeshKey && keys.credentials.admission.keys) {
      review_admission(keys.credentials.admission);
    }
  }
  review_admission(credentials_.admission);
  credentials_.refusal = CertificateFault::kNone;
  if (attempt_) attempt_->challenge_at = std::min(attempt_->challenge_at, now);
  set_neighbor_entry(neighbor_entry_.value_or(MacAddress{}));
  update_deadline(now);
}

bool Peer::receive_hello(Instant now, Instant arrived_at, const HandshakeFields& hello, Proof proof) {
  const bool matches_session = session_ && hello.incarnation == session_->info.incarnation &&
                               hello.interface_generation == session_->interface_generation;
  if (proof == Proof::kNone) return !matches_session && challenge_sender(now, arrived_at, hello);
  if (matches_session && !session_->hello_filter.accept_hello(now, hello)) return false;
  const auto index = static_cast<std::uint8_t>(hello.hello_index);
  consecutive_hello_count_ = index == next_hello_index_ ? consecutive_hello_count_ + 1 : 1;
  next_hello_index_ = index + 1;
  if (!matches_session) return challenge_sender(now, arrived_at, hello);
  session_->channel.get_link_cost().record_hello(index);
  receive_beacon(now, hello);
  if (hello.requests_hello_report && consecutive_hello_count_ >= kReportedHelloCount) {
    consecutive_hello_count_ = 0;
    session_->channel.request_hello_report(now);
  }
  return true;
}

void Peer::receive_beacon(Instant now, const HandshakeFields& hello) {
  // A replayed beacon has an earlier clock, and any other hello has none.
  if (hello.clock <= session_->info.beacon_clock) return;
  session_->info.beacon_clock = hello.clock;
  session_->info.beacon_time = now;
  session_->channel.get_liveness().record_beacon(now, hello.beacon_interval);
}

bool Peer::receive_challenge(Instant now, Instant arrived_at, const PacketFields& fields, Proof proof) {
  // Either the challenge that opened this session, or the answer to a replay by a peer that has the session.
  if (session_ && (fields.handshake.token == session_->tokens.remote ||
                   fields.session_id == session_->tokens.get_inbound_session_id())) {
    return false;
  }
  if (proof == Proof::kNone) return challenge_sender(now, arrived_at, fields.handshake);
  if (session_ && fields.handshake.closed_session_id == session_->tokens.get_inbound_session_id())
    session_->channel.get_liveness().record_remote_close();
  if (!is_fresh_echo(arrived_at, fields.handshake.echoed_token))
    return challenge_sender(now, arrived_at, fields.handshake);
  open_session(now, arrived_at, fields.handshake, proof);
  return true;
}

bool Peer::receive_channel_packet(Instant now, Instant arrived_at, const PacketFields& fields,
                                  const Provenance& provenance) {
  const HandshakeFields& handshake = fields.handshake;
  const bool is_accept = fields.type == PacketType::kAccept;
  const std::uint64_t session_id =
      is_accept ? derive_session_id(handshake.token, handshake.echoed_token) : fields.session_id;
  const bool opens_session = is_accept && provenance.proof != Proof::kNone && attempt_ &&
                             handshake.echoed_token == attempt_->tokens.local;
  if (opens_session) open_session(now, arrived_at, handshake, provenance.proof);
  if (!session_ || !(opens_session || provenance.fits_session) ||
      session_id != session_->tokens.get_inbound_session_id()) {
    // Either a replay, or the peer still has a session that this end lost.
    ++context_.local.counters.replayed_packet_count;
    start_attempt(now, session_ ? kReplacementLifetime : kAttemptLifetime);
    return false;
  }
  update_retry_pace(now);
  // The proof precedes the messages, one of which could otherwise replace the keys that it proves.
  if (provenance.proof == Proof::kCertifiedKey) session_->keys.state = SessionKeys::State::kCertified;
  if (!session_->channel.receive_packet(now, arrived_at, fields.channel)) return false;
  session_->has_defect_report = fields.channel.has_defect_report;
  session_->remote_stub_role = fields.channel.stub_role;
  if (fields.channel.has_hello_report) interface_->record_hello_report(now, context_.random);
  if (session_->channel.needs_hellos(now)) interface_->request_hello(now);
  return true;
}

bool Peer::challenge_sender(Instant now, Instant arrived_at, const HandshakeFields& handshake) {
  if (!session_) {
    set_neighbor_entry(handshake.mac_address);
  } else if (!attempt_) {
    session_->channel.request_probe(now);
  }
  start_attempt(now, session_ ? kReplacementLifetime : kAttemptLifetime);
  const bool is_first = attempt_->tokens.remote == 0;
  if (is_first) {
    // Earlier challenges had nothing to echo, so they do not delay this one.
    attempt_->challenge_at = now;
    interface_->record_new_peer();
  }
  // Only challenges have a node ID. Behind a long queue, the token of a hello expires before its echo
  // arrives.
  if (is_first || handshake.node_id != 0 || !interface_->is_slow(now)) {
    attempt_->tokens.record_remote(arrived_at, handshake);
  }
  attempt_->uses_multicast = session_ && handshake.mac_address != proven_mac_address_;
  if (now > attempt_->last_heard_at + kAttemptLifetime) {
    attempt_->first_heard_at = now;
    attempt_->started_at = now;
  }
  attempt_->last_heard_at = now;
  const std::optional<RejectionReason> reason = credentials_.get_rejection_reason();
  if (!session_ && (reason || now - attempt_->first_heard_at >= kOneWayTimeout)) {
    context_.rejections.add_peer({key_.first, key_.second, reason.value_or(RejectionReason::kOneWay), now});
  }
  return is_first;
}

Duration Peer::report_slow_round_trip(Instant now) {
  if (!session_ || !session_->channel.is_slow()) {
    return {};
  }
  const Duration round_trip = session_->channel.get_quality().get_slow_round_trip();
  interface_->record_slow_round_trip(now, round_trip);
  return round_trip;
}

void Peer::start_attempt(Instant now, Duration lifetime) {
  lifetime += 2 * report_slow_round_trip(now) + (remote_pace_.get_interval(now) > 0s ? kAttemptLifetime : 0s);
  if (!attempt_) {
    attempt_ = std::make_unique<Attempt>(Attempt{.tokens = {.local = context_.random.draw_id()},
                                                 .token_drawn_at = now,
                                                 .started_at = now,
                                                 .expires_at = now,
                                                 .challenge_at = now});
  }
  attempt_->expires_at = std::max(attempt_->expires_at, now + lifetime);
  const Duration min_interval = std::max(
      interface_->adjust_interval(now, std::min((now - attempt_->started_at) / 2, kLinkRetryInterval), {}),
      context_.get_retry_interval(now));
  attempt_->challenge_at =
      std::min(attempt_->challenge_at, std::max(now, attempt_->challenged_at + min_interval));
}

bool Peer::is_fresh_echo(Instant arrived_at, std::uint64_t echoed_token) const {
  // All peers share a hello token, so it proves freshness only if this peer has had no session since.
  return (attempt_ && echoed_token == attempt_->tokens.local) ||
         (!session_ && interface_->is_fresh_hello_token(arrived_at, echoed_token, session_closed_at_));
}

void Peer::open_session(Instant now, Instant arrived_at, const HandshakeFields& handshake, Proof proof) {
  const SessionKeys keys{credentials_, proof == Proof::kCertifiedKey ? SessionKeys::State::kCertified
                                                                     : SessionKeys::State::kMeshKey};
  Tokens tokens{.local = attempt_ ? attempt_->tokens.local : context_.random.draw_id()};
  tokens.record_remote(arrived_at, handshake);
  attempt_.reset();
  const Duration round_trip =
      std::clamp(Duration(static_cast<std::int32_t>(get_timestamp(arrived_at) - handshake.echoed_timestamp)),
                 Duration::zero(), kMaxLinkRoundTrip);
  interface_->add_neighbor(round_trip,
                           std::max(context_.get_retry_interval(now), remote_pace_.get_interval(now)));
  const bool is_restarting =
      session_ && session_->info.incarnation != handshake.incarnation && !session_->info.is_suspect;
  const NeighborId neighbor = is_restarting ? session_->id : ++context_.last_neighbor_id;
  if (session_) {
    session_->info.is_restarting = is_restarting;
    close_session(now, false);
  }
  // Any other neighbor remembers its defects. Its report may be a repetition of this end's.
  if (had_defect_report_ && handshake.incarnation != closed_incarnation_)
    defect_report_end_ = session_closed_at_ + kDefectReportLifetime;
  const NeighborInfo info{.node_id = handshake.node_id,
                          .incarnation = handshake.incarnation,
                          .interface_index = key_.first,
                          .address = key_.second,
                          .round_trip_time = round_trip,
                          .mac_address = handshake.mac_address};
  session_ = std::make_unique<Session>(now, neighbor, tokens, info, interface_->get_policy(), context_);
  session_->keys = keys;
  credentials_ = keys.credentials;
  session_->channel.get_liveness().set_max_stall_time(context_.max_stall_time);
  update_retry_pace(now);
  session_->channel.resume_pacer(now, pacer_full_time_);
  session_->interface_generation = handshake.interface_generation;
  session_->info.is_unproven = session_->channel.get_link_cost().is_unproven();
  update_cost(now);
  proven_mac_address_ = handshake.mac_address;
  set_neighbor_entry(proven_mac_address_);
  context_.rejections.remove_peer(key_.first, key_.second);
  probe_former_sessions(now);
  context_.neighbors.emplace(session_->id, this);
  context_.neighbors_by_mac_address.emplace(std::pair(key_.first, info.mac_address), this);
  record_neighbor_change();
  ++context_.local.counters.neighbor_up_count;
  context_.listener.handle_neighbor_up(session_->id);
}

// Clones that share a MAC address look the same, so the former session ends only if it does not answer.
void Peer::probe_former_sessions(Instant now) {
  const NeighborInfo& info = session_->info;
  std::vector<Peer*> former_peers;
  for (const auto& [address, peer] : list_peers_with_same_mac_address()) {
    const NeighborInfo& other = peer->get_info();
    if (other.node_id == info.node_id && other.incarnation != info.incarnation) former_peers.push_back(peer);
  }
  for (Peer* peer : former_peers) {
    peer->get_channel().get_liveness().record_reboot();
    peer->get_channel().request_probe(now);
    // A leaf must not have two neighbors meanwhile.
    peer->close_failed_session(now);
    peer->update_deadline(now);
  }
}

void Peer::close_session(Instant now, bool is_failure) {
  report_slow_round_trip(now);
  session_->is_closing = true;
  session_->info.silence = session_->channel.get_liveness().get_silence(now);

  ++context_.local.counters.neighbor_down_count;
  context_.listener.handle_neighbor_down(session_->id);
  context_.neighbors.erase(session_->id);
  context_.neighbors_by_mac_address.erase(std::ranges::find_if(
      list_peers_with_same_mac_address(), [this](const auto& entry) { return entry.second == this; }));
  context_.retrying_peers.erase(key_);
  record_neighbor_change();
  had_defect_report_ = session_->has_defect_report;
  pacer_full_time_ = session_->channel.get_pacer_full_time();
  closed_keys_ = session_->keys;
  credentials_ = closed_keys_.credentials;
  closed_node_id_ = session_->info.node_id;
  closed_incarnation_ = session_->info.incarnation;
  closed_session_id_ = session_->tokens.get_outbound_session_id();
  context_.total_queue_size -= session_->queue_size;
  session_.reset();
  attempt_.reset();
  session_closed_at_ = now;
  interface_->remove_neighbor(now);
  if (is_failure && damper_.record_failure(now)) {
    ++context_.local.counters.damped_flap_count;
  }
}

// Each challenge to the old address would draw ICMPv6 errors, which together take 5% of 64 kbit/s.
bool Peer::has_returned_elsewhere() const {
  if (session_ || attempt_->tokens.remote != 0 || interface_ == nullptr || !interface_->has_neighbor()) {
    return false;
  }
  return std::ranges::any_of(context_.neighbors, [this](const auto& entry) {
    const NeighborInfo& info = entry.second->get_info();
    return info.interface_index == key_.first && info.incarnation != closed_incarnation_ &&
           (info.node_id == closed_node_id_ ||
            (info.mac_address != MacAddress{} && info.mac_address == proven_mac_address_)) &&
           entry.second->get_channel().is_slow();
  });
}

void Peer::close_failed_session(Instant now) {
  if (!session_ || !session_->channel.has_failed(now)) return;
  // Behind a queue or a backlog, the peer may have opened a session with the token of the attempt already.
  const Liveness& liveness = session_->channel.get_liveness();
  auto attempt =
      session_->channel.is_slow() || liveness.is_closed_remotely() || remote_pace_.get_interval(now) > 0s
          ? std::move(attempt_)
          : nullptr;
  // A stall is no fault of the link, which carries traffic until the withdrawn routes expire. A peer
  // that closed first has counted the failure.
  close_session(now, !liveness.is_kernel_answering() && !liveness.is_closed_remotely());
  attempt_ = std::move(attempt);
  start_attempt(now, kRedialLifetime);
}

bool Peer::poll(Instant now, std::vector<Packet>& packets) {
  close_failed_session(now);
  if (attempt_ && (now >= attempt_->expires_at || has_returned_elsewhere())) {
    attempt_.reset();
  }
  if (!session_ && !attempt_) {
    set_neighbor_entry({});
    return false;
  }
  if (attempt_ && interface_ != nullptr &&
      now >= std::max(attempt_->challenge_at, damper_.get_release_time())) {
    send_challenge(now, packets);
  }
  if (session_) {
    update_retry_pace(now);
    send_channel_packets(now, packets);
    if (context_.max_stall_time > Duration{} && session_->channel.get_liveness().take_kernel_probe()) {
      context_.silent_neighbors.push_back(key_);
      interface_->record_control_packet();
    }
  }
  refresh_state(now);
  return true;
}

void Peer::send_challenge(Instant now, std::vector<Packet>& packets) {
  if (now - attempt_->token_drawn_at > kAttemptLifetime) {
    attempt_->tokens.local = context_.random.draw_id();
    attempt_->token_drawn_at = now;
  }
  PacketFields fields{.type = PacketType::kChallenge,
                      .session_id = session_ ? session_->tokens.get_outbound_session_id() : 0,
                      .handshake = make_handshake(now, attempt_->tokens),
                      .retry_interval = context_.get_retry_interval(now)};
  // A peer that is heard also gets an echo, which replaces its session.
  if (!session_ && attempt_->tokens.remote == 0) fields.handshake.closed_session_id = closed_session_id_;
  const Admission& admission = credentials_.admission;
  // With the mesh key, an echo would open a session at the revoked end.
  if (admission.fault == CertificateFault::kRevoked || credentials_.refusal == CertificateFault::kRevoked)
    fields.handshake.echoed_token = 0;
  const Ipv6Address& destination = attempt_->uses_multicast ? kLinkMulticastGroup : key_.second;
  if (context_.local.has_certificate()) {
    context_.local.send_introduction(
        *interface_, destination, fields, packets,
        context_.local.keyring->introduce_in_challenge(admission, fields.handshake.echoed_token != 0),
        admission.keys ? &admission.keys->send_key : nullptr);
  } else {
    context_.local.send_packet(*interface_, destination, fields, packets);
  }
  const Duration elapsed = now - attempt_->started_at;
  attempt_->challenged_at = now;
  attempt_->challenge_at =
      now + context_.random.add_jitter(
                std::max(interface_->adjust_interval(now, get_challenge_interval(elapsed), elapsed),
                         std::max(context_.get_retry_interval(now), remote_pace_.get_interval(now))));
}

void Peer::send_channel_packets(Instant now, std::vector<Packet>& packets) {
  Channel& channel = session_->channel;
  while (channel.get_deadline() <= now) {
    PacketFields fields{.retry_interval = context_.get_retry_interval(now)};
    if (channel.has_received_packet()) {
      fields.type = channel.is_compact() ? PacketType::kCompact : PacketType::kData;
      fields.session_id = session_->tokens.get_outbound_session_id();
    } else {
      fields.type = PacketType::kAccept;
      fields.handshake = make_handshake(now, session_->tokens);
    }
    fields.channel.has_defect_report = reports_defect(now);
    fields.channel.stub_role = get_advertised_stub_role();
    if (channel.build_packet(now, get_segment_capacity(fields.type), fields.channel)) {
      // A restarted peer cannot authenticate a compact packet, and so would not challenge this end.
      if (fields.type == PacketType::kCompact && fields.channel.segments.empty() &&
          !fields.channel.is_padded && channel.get_liveness().get_retry_count() % 4 == 2) {
        fields.type = PacketType::kData;
      }
      const std::size_t size = context_.local.send_packet(*interface_, key_.second, fields, packets,
                                                          session_->keys.get_send_key());
      channel.record_transmission(now, fields.channel, size);
    }
  }
}

HandshakeFields Peer::make_handshake(Instant now, const Tokens& tokens) const {
  HandshakeFields handshake = context_.local.make_handshake(now, *interface_);
  handshake.node_id = context_.local.node_id;
  handshake.accepts_standby = true;
  handshake.token = tokens.local;
  handshake.echoed_token = tokens.remote;
  handshake.echoed_timestamp = handshake.timestamp + tokens.timestamp_offset;
  return handshake;
}

void Peer::record_interruption(Instant now) {
  if (session_->channel.get_liveness().is_transit_link_busy(now) || damper_.is_unstable(now))
    damper_.record_interruption(now);
}

bool Peer::update_cost(Instant now) {
  session_->channel.update_cost_rate();
  const std::uint32_t configured_cost = interface_->get_config().cost;
  const std::uint64_t fine_cost = (configured_cost != 0 ? to_fine_cost(configured_cost, 0)
                                                        : session_->channel.get_link_cost().get_fine_cost()) +
                                  to_fine_cost(damper_.is_unstable(now) ? kUnstableLinkPenalty : 0, 0);
  NeighborInfo& info = session_->info;
  if (fine_cost == info.get_fine_cost()) return false;
  std::tie(info.cost, info.cost_discount) = split_fine_cost(fine_cost);
  return true;
}

StubRole Peer::get_advertised_stub_role() const {
  if (!session_->channel.get_liveness().is_leaf_link()) return StubRole::kNone;
  if (context_.neighbors.size() >= PeerContext::kMinHubLinkCount) return StubRole::kHub;
  return session_->remote_stub_role == StubRole::kHub && !context_.is_gateway ? StubRole::kLeaf
                                                                              : StubRole::kNone;
}

void Peer::update_stub_role() {
  const StubRole advertised_role = get_advertised_stub_role();
  const bool is_declined = advertised_role == StubRole::kHub && session_->remote_stub_role != StubRole::kLeaf;
  const StubRole role = is_declined ? StubRole::kNone : advertised_role;
  Liveness& liveness = session_->channel.get_liveness();
  if (role == liveness.get_stub_role()) return;
  liveness.set_stub_role(role);
  record_neighbor_change();
}

// The other links of a hub are few, and have to detect failures quickly.
void Peer::update_retry_pace(Instant now) {
  Liveness& liveness = session_->channel.get_liveness();
  const Duration pace = std::max(context_.get_retry_interval(now), remote_pace_.get_session_interval(now));
  liveness.set_retry_pace(now, liveness.may_be_leaf_link() ? pace : 0s);
}

void Peer::record_neighbor_change() {
  if (context_.changed_neighbors) context_.changed_neighbors->insert(key_);
}

void Peer::refresh_state(Instant now) {
  if (session_) {
    session_->info.round_trip_time = session_->channel.get_quality().get_min_round_trip();
    if (session_->channel.get_liveness().take_interruption()) record_interruption(now);
    const bool is_marginal = session_->channel.get_link_cost().is_marginal();
    const bool is_suspect =
        session_->channel.get_liveness().is_suspect() || reports_defect(now) || session_->has_defect_report;
    const bool has_suspicion_changed = std::exchange(session_->info.is_suspect, is_suspect) != is_suspect;
    if (has_suspicion_changed && is_suspect) {
      ++context_.local.counters.suspicion_count;
      context_.listener.handle_suspicion(session_->id);
    }
    const bool is_unproven = session_->channel.get_link_cost().is_unproven();
    const bool is_newly_proven = std::exchange(session_->info.is_unproven, is_unproven) != is_unproven;
    const bool is_late = session_->channel.get_liveness().is_late() && !is_suspect;
    const bool has_lateness_changed = std::exchange(session_->info.is_late, is_late) != is_late;
    context_.local.counters.late_link_count += has_lateness_changed && is_late ? 1 : 0;
    const bool has_cost_changed = update_cost(now) || has_lateness_changed;
    if (std::exchange(session_->info.is_marginal, is_marginal) != is_marginal || is_newly_proven ||
        has_cost_changed || has_suspicion_changed)
      context_.listener.handle_cost_change(session_->id);
  }
  update_deadline(now);
}

void Peer::set_defect(Instant now, LinkDefect defect, bool is_present) {
  const bool was_present = std::erase(defects_, defect) > 0;
  if (is_present) defects_.push_back(defect);
  if (is_present != was_present) refresh_state(now);
}

void Peer::update_deadline(Instant now) {
  if (session_) {
    update_stub_role();
    const bool is_retrying = session_->channel.get_liveness().get_retry_count() > 0;
    if (std::exchange(session_->is_retrying, is_retrying) != is_retrying) {
      context_.retrying_peers.erase(key_);
      if (is_retrying) context_.retrying_peers.emplace(key_, this);
    }
    context_.total_queue_size -= std::exchange(session_->queue_size, session_->channel.get_queue_size());
    context_.total_queue_size += session_->queue_size;
  }
  Instant deadline = session_ ? session_->channel.get_deadline() : kNever;
  if (session_ && session_->channel.has_stream_error()) {
    deadline = now;
  }
  if (attempt_) {
    const Instant challenge_at =
        interface_ != nullptr ? std::max(attempt_->challenge_at, damper_.get_release_time()) : kNever;
    deadline = std::min({deadline, challenge_at, attempt_->expires_at});
  }
  // A peer that is due keeps its position, or each packet that it sends would postpone the answer.
  timer_.set_deadline(deadline > now ? deadline : std::min(timer_.get_deadline(), now));
}

EntryTrust Peer::get_entry_trust(const MacAddress& mac_address) const {
  const Keyring* keyring = context_.local.keyring;
  if (keyring == nullptr || session_) return EntryTrust::kTrusted;
  if (credentials_.admission.fault == CertificateFault::kRevoked) return EntryTrust::kExcluded;
  if (is_stranger() || mac_address != proven_mac_address_) return EntryTrust::kUnproven;
  return closed_keys_.check_keys(*keyring, context_.local.authenticator.has_mesh_key(), closed_node_id_)
             ? EntryTrust::kExcluded
             : EntryTrust::kTrusted;
}

void Peer::set_neighbor_entry(const MacAddress& mac_address) {
  const auto entry = mac_address != MacAddress{} ? std::optional(mac_address) : std::nullopt;
  const EntryTrust trust = get_entry_trust(mac_address);
  const bool is_changed = entry != neighbor_entry_ || (entry && trust != entry_trust_);
  neighbor_entry_ = entry;
  entry_trust_ = trust;
  if (is_changed && context_.entry_changes) (*context_.entry_changes)[key_] = get_neighbor_entry();
}

NeighborStatus Peer::get_status(Instant now) const {
  NeighborStatus status{.id = session_->id,
                        .info = session_->info,
                        .established_at = session_->established_at,
                        .defects = defects_};
  session_->channel.fill_status(now, status);
  return status;
}

}  // namespace vento::link_detail
