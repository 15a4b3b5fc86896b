// Owns the interfaces and peers, authenticates incoming packets and passes each to its peer.
#include "link/link_layer.hpp"

#include <bit>

#include "link/peer.hpp"
#include "link/probe_budget.hpp"

namespace vento {

using link_detail::Interface;
using link_detail::PacketFields;
using link_detail::PacketType;
using link_detail::Peer;
using link_detail::PeerKey;
using link_detail::Proof;
using link_detail::Provenance;

/// The packets of one poll. The maximum bounds the time and memory of a hub's burst, and the rest stays due.
constexpr std::size_t kMinBatchSize = 8;
constexpr std::size_t kMaxBatchSize = 64;
/// A late hub sends one packet on each link in this many polls.
constexpr std::size_t kLateBatchCount = 8;

struct LinkLayer::State {
  link_detail::PeerContext context;
  std::uint32_t idle_interval_scale = 1;
  std::uint32_t interface_generation = 0;
  /// The time of the latest input, for the calls that have no time parameter.
  Instant now;
  /// The time of the poll that left due packets unsent, if any of those are still due.
  Instant backlog_time = kNever;
  Instant budget_allocated_at = Instant::min();
  link_detail::DeadlineQueue<Interface> hello_timers;
  std::map<InterfaceIndex, Interface> interfaces;
  /// Every peer has a session or an attempt.
  std::map<PeerKey, Peer> peers;
  /// Those that a late hub has a control message for. They precede the others that are due.
  std::vector<NeighborId> control_neighbors;

  Interface* find_interface(InterfaceIndex index) {
    const auto entry = interfaces.find(index);
    return entry != interfaces.end() ? &entry->second : nullptr;
  }

  Peer* find_neighbor(NeighborId neighbor) {
    const auto entry = context.neighbors.find(neighbor);
    return entry != context.neighbors.end() && entry->second->is_up() ? entry->second : nullptr;
  }

  template <typename Visitor>
  void visit_peers(InterfaceIndex index, Visitor visit) {
    for (auto entry = peers.lower_bound({index, {}}); entry != peers.end() && entry->first.first == index;
         ++entry) {
      visit(entry->second);
    }
  }

  void refresh_peers(InterfaceIndex index) {
    visit_peers(index, [this](Peer& peer) { peer.refresh_state(now); });
  }

  void reject_peer(const PeerKey& key, RejectionReason reason) {
    const auto entry = peers.find(key);
    if (entry == peers.end() || !entry->second.has_session()) {
      context.rejections.add_peer({key.first, key.second, reason, now});
    }
  }

  /// Returns the fields of an authentic packet from a compatible other node, and accounts for any other.
  std::optional<PacketFields> validate_packet(const PeerKey& key, ByteSpan payload) {
    link_detail::LocalEndpoint& local = context.local;
    std::optional<PacketFields> fields = link_detail::decode_packet(payload);
    if (fields && fields->type == PacketType::kCompact) {
      const auto peer = peers.find(key);
      fields->session_id = peer != peers.end() ? peer->second.get_inbound_session_id() : 0;
      if (fields->session_id != 0 &&
          local.authenticator.verify_packet(key.second, payload, fields->session_id)) {
        return fields;
      }
      // The packet probably belongs to an earlier session, so it is no evidence of another key.
      ++local.counters.replayed_packet_count;
      return std::nullopt;
    }
    const bool is_authentic = local.authenticator.verify_packet(key.second, payload);
    if (!fields) {
      ++local.counters.malformed_packet_count;
      if (is_authentic && link_detail::has_other_version(payload)) {
        reject_peer(key, RejectionReason::kOtherVersion);
      }
    } else if (!is_authentic) {
      ++local.counters.bad_mac_count;
      reject_peer(key, fields->introduction.empty() ? RejectionReason::kOtherKey
                                                    : RejectionReason::kOwnCertificateMissing);
    } else if (is_compatible(key, *fields)) {
      return fields;
    }
    return std::nullopt;
  }

  bool is_compatible(const PeerKey& key, const PacketFields& fields) {
    if (fields.handshake.is_obsolete_version) {
      reject_peer(key, RejectionReason::kOtherVersion);
      return false;
    }
    if (has_handshake_fields(fields.type) && fields.handshake.group_sizes != context.local.group_sizes) {
      reject_peer(key, RejectionReason::kOtherGroupSizes);
      return false;
    }
    return fields.handshake.incarnation != context.local.incarnation;
  }

  /// Requires a keyring. Sets the session ID of a compact packet.
  Provenance check_provenance(const PeerKey& key, ByteSpan payload, PacketFields& fields) {
    const auto peer = peers.find(key);
    if (fields.type == PacketType::kCompact) {
      fields.session_id = peer != peers.end() ? peer->second.get_inbound_session_id() : 0;
      if (fields.session_id == 0) return {.proof = Proof::kNone};
    }
    return link_detail::check_provenance(
        now, *context.local.keyring, context.local.authenticator, key,
        peer != peers.end() ? peer->second.get_known_sender() : link_detail::KnownSender{}, payload, fields);
  }

  /// Like validate_packet, with a keyring. It also returns the packets without a proof that can lead to one.
  std::optional<PacketFields> validate_certified_packet(const PeerKey& key, ByteSpan payload,
                                                        Provenance& provenance) {
    std::optional<PacketFields> fields = link_detail::decode_packet(payload);
    if (!fields) {
      ++context.local.counters.malformed_packet_count;
      return std::nullopt;
    }
    provenance = check_provenance(key, payload, *fields);
    if (provenance.proof == Proof::kNone) {
      if (provenance.rejection || fields->type > PacketType::kChallenge)
        ++context.local.counters.bad_mac_count;
      if (provenance.rejection) reject_peer(key, *provenance.rejection);
      if (provenance.rejection || (!context.local.has_certificate() && !provenance.credentials) ||
          !can_add_stranger(key))
        return std::nullopt;
    }
    return is_compatible(key, *fields) ? fields : std::nullopt;
  }

  /// Bounds the state that unauthenticated packets create, so that one interface cannot exclude the others.
  bool can_add_stranger(const PeerKey& key) {
    constexpr std::size_t kMaxStrangersPerInterface = 64;
    if (peers.contains(key)) return true;
    std::size_t count = 0;
    visit_peers(key.first, [&](const Peer& peer) { count += peer.is_stranger() ? 1 : 0; });
    return count < kMaxStrangersPerInterface;
  }

  void record_link_start() {
    context.link_count = std::max(interfaces.size(), peers.size());
    context.load_meter.record_link_start(now);
  }

  void update_probe_budget() {
    if (now < budget_allocated_at + 1s) return;
    budget_allocated_at = now;
    std::vector<link_detail::Liveness*> links;
    for (auto& [index, interface] : interfaces) interface.get_policy().probing.transit_link_count = 0;
    for (auto& [key, peer] : peers) {
      if (!peer.has_session() || peer.get_channel().get_liveness().may_be_leaf_link()) continue;
      links.push_back(&peer.get_channel().get_liveness());
      ++interfaces.at(key.first).get_policy().probing.transit_link_count;
    }
    if (links.size() == 1 && context.neighbors.size() > 1 && !context.is_gateway) {
      // All other neighbors are leaves, so no path avoids this link.
      links.front()->set_budget_interval(link_detail::kBusyProbeInterval);
    } else {
      link_detail::allocate_probe_budget(now, links);
    }
  }

  void send_hello(Interface& interface, std::vector<Packet>& packets) {
    PacketFields hello{.type = PacketType::kHello,
                       .handshake = context.local.make_handshake(now, interface),
                       .retry_interval = context.get_retry_interval(now)};
    interface.prepare_hello(now, context.random, hello.retry_interval, hello.handshake);
    link_detail::LocalEndpoint& local = context.local;
    if (local.has_certificate()) {
      local.send_introduction(interface, kLinkMulticastGroup, hello, packets,
                              local.keyring->introduce_in_hello(), &local.keyring->get_hello_key());
    } else {
      local.send_packet(interface, kLinkMulticastGroup, hello, packets);
    }
  }

  void erase_interface(InterfaceIndex index, bool is_failure) {
    visit_peers(index, [&](Peer& peer) { peer.detach_interface(now, is_failure); });
    interfaces.erase(index);
  }
};

std::string_view get_reason_name(RejectionReason reason) {
  constexpr std::array kNames{"other_key",
                              "other_group_sizes",
                              "other_version",
                              "one_way",
                              "no_certificate",
                              "bad_certificate",
                              "foreign_certificate",
                              "revoked",
                              "own_certificate_missing",
                              "own_certificate_bad",
                              "own_certificate_foreign",
                              "own_key_revoked"};
  return kNames.at(static_cast<std::size_t>(reason));
}

LinkLayer::LinkLayer(const LinkConfig& config, NodeId node_id, Incarnation incarnation, Random& random,
                     LinkListener& listener)
    : state_(new State{.context = {.local = {node_id, incarnation, config.group_sizes,
                                             link_detail::Authenticator(config.mesh_keys)},
                                   .random = random,
                                   .listener = listener,
                                   .max_stall_time = config.max_stall_time},
                       .idle_interval_scale = config.idle_interval_scale}) {}

LinkLayer::~LinkLayer() = default;

void LinkLayer::set_interface(Instant now, const InterfaceConfig& interface) {
  state_->now = now;
  if (Interface* existing = state_->find_interface(interface.index)) {
    const InterfaceConfig& old_config = existing->get_config();
    if (old_config.link_local_address == interface.link_local_address &&
        old_config.mac_address == interface.mac_address) {
      existing->set_config(interface);
      state_->refresh_peers(interface.index);
      return;
    }
    state_->erase_interface(interface.index, false);
  }
  Interface& added = state_->interfaces
                         .try_emplace(interface.index, now, interface, ++state_->interface_generation,
                                      state_->idle_interval_scale, state_->hello_timers)
                         .first->second;
  state_->visit_peers(interface.index, [&](Peer& peer) { peer.attach_interface(now, added); });
  state_->record_link_start();
}

void LinkLayer::remove_interface(Instant now, InterfaceIndex index) {
  state_->now = now;
  state_->erase_interface(index, true);
}

bool LinkLayer::receive_packet(Instant now, InterfaceIndex index, const Ipv6Address& source, ByteSpan payload,
                               Duration socket_delay) {
  state_->now = now;
  Interface* interface = state_->find_interface(index);
  if (interface == nullptr) return false;
  LinkCounters& counters = state_->context.local.counters;
  ++counters.received_packet_count;
  counters.received_byte_count += payload.size() + kPacketOverhead;
  const PeerKey key{index, source};
  Provenance provenance;
  const std::optional<PacketFields> fields = state_->context.local.keyring != nullptr
                                                 ? state_->validate_certified_packet(key, payload, provenance)
                                                 : state_->validate_packet(key, payload);
  if (!fields || (state_->peers.size() >= kMaxPeerCount && !state_->peers.contains(key))) return false;
  const auto [peer, is_new] = state_->peers.try_emplace(key, key, *interface, state_->context);
  if (is_new) state_->record_link_start();
  socket_delay = std::max(socket_delay, Duration::zero());
  state_->context.load_meter.record_delay(now, socket_delay);
  const std::int64_t highest_rate = interface->get_policy().highest_rate;
  const bool is_useful = peer->second.receive_packet(now, now - socket_delay, *fields, provenance);
  // Otherwise a relay through the measured neighbor would be cheaper than the link to an unmeasured one.
  if (interface->get_policy().highest_rate != highest_rate) state_->refresh_peers(index);
  return is_useful;
}

bool LinkLayer::is_authentic(const PeerAddress& sender, ByteSpan payload) const {
  if (state_->context.local.keyring != nullptr) {
    std::optional<PacketFields> fields = link_detail::decode_packet(payload);
    return fields && state_->check_provenance(sender, payload, *fields).proof != Proof::kNone;
  }
  const link_detail::Authenticator& authenticator = state_->context.local.authenticator;
  if (authenticator.verify_packet(sender.second, payload)) return true;
  // The tag of a compact packet also covers the session ID.
  const auto peer = state_->peers.find(sender);
  return peer != state_->peers.end() &&
         authenticator.verify_packet(sender.second, payload, peer->second.get_inbound_session_id());
}

void LinkLayer::poll(Instant now, std::vector<Packet>& packets) {
  state_->now = now;
  link_detail::PeerContext& context = state_->context;
  if (const Instant deadline = get_next_deadline(); deadline < now)
    context.load_meter.record_delay(now, now - deadline);
  state_->update_probe_budget();
  // A late hub reads between small batches, so that an election or a quorum round does not wait for a message
  // to every leaf in each step. Its hellos go out together, since they end the retries that it would read.
  const bool is_interleaved =
      context.get_retry_interval(now) > 0s && state_->hello_timers.get_next_deadline() > now;
  const std::size_t packet_limit =
      packets.size() + (is_interleaved
                            ? std::clamp(context.link_count / kLateBatchCount, kMinBatchSize, kMaxBatchSize)
                            : kMaxBatchSize);
  for (NeighborId neighbor : std::exchange(state_->control_neighbors, {})) {
    if (packets.size() >= packet_limit) {
      state_->control_neighbors.push_back(neighbor);
    } else if (Peer* peer = state_->find_neighbor(neighbor)) {
      peer->poll(now, packets);
    }
  }
  while (packets.size() < packet_limit && get_next_deadline() <= now) {
    if (state_->hello_timers.get_next_deadline() < context.timers.get_next_deadline()) {
      state_->send_hello(*state_->hello_timers.find_expired(now), packets);
    } else if (Peer* peer = context.timers.find_expired(now); !peer->poll(now, packets)) {
      state_->peers.erase(state_->peers.find(peer->get_key()));
    }
  }
  // Packets that became due later wait for the input, which may acknowledge what they would repeat.
  state_->backlog_time = std::min(state_->backlog_time, now);
  if (is_interleaved || get_next_deadline() > state_->backlog_time) state_->backlog_time = kNever;
}

bool LinkLayer::has_send_backlog() const { return state_->backlog_time != kNever; }

void LinkLayer::report_delay(Instant now, Duration delay) {
  state_->now = now;
  state_->context.load_meter.record_delay(now, delay);
}

Duration LinkLayer::get_retry_pace(Instant now) const {
  const auto& neighbors = state_->context.neighbors;
  const Duration pace = neighbors.size() == 1
                            ? neighbors.begin()->second->get_remote_pace().get_advertised_interval(now)
                            : state_->context.get_retry_interval(now);
  // The exact value changes in every poll, and each change reschedules the timers that depend on it.
  return pace > 0s ? Duration(std::bit_ceil(static_cast<std::uint64_t>(pace.count()))) : pace;
}

Instant LinkLayer::get_next_deadline() const {
  return std::min(state_->context.timers.get_next_deadline(), state_->hello_timers.get_next_deadline());
}

std::vector<NeighborEntryChange> LinkLayer::take_neighbor_entry_changes() {
  auto& pending_changes = state_->context.entry_changes;
  std::vector<NeighborEntryChange> changes;
  if (pending_changes) {
    for (const auto& [key, change] : *pending_changes) changes.push_back(change);
  } else {
    for (const auto& [key, peer] : state_->peers) {
      if (const NeighborEntryChange entry = peer.get_neighbor_entry(); entry.mac_address)
        changes.push_back(entry);
    }
  }
  pending_changes.emplace();
  return changes;
}

void LinkLayer::report_user_traffic(Instant now, InterfaceIndex index, std::int64_t packet_rate) {
  state_->now = now;
  Interface* interface = state_->find_interface(index);
  if (interface != nullptr && interface->record_user_traffic(now, packet_rate)) {
    state_->visit_peers(index, [now](Peer& peer) { peer.update_deadline(now); });
  }
}

void LinkLayer::report_transmit_counter(Instant now, InterfaceIndex index, std::uint64_t packet_count) {
  Interface* interface = state_->find_interface(index);
  const std::int64_t packet_rate =
      interface != nullptr ? interface->update_transmit_counter(now, packet_count) : 0;
  if (packet_rate > 0) report_user_traffic(now, index, packet_rate);
}

void LinkLayer::report_control_packet(InterfaceIndex index) {
  if (Interface* interface = state_->find_interface(index)) interface->record_control_packet();
}

void LinkLayer::report_load(InterfaceIndex index, std::int64_t byte_rate, std::int64_t packet_rate) {
  if (Interface* interface = state_->find_interface(index)) {
    interface->get_policy().load = byte_rate;
    interface->get_policy().packet_rate = packet_rate;
  }
}

void LinkLayer::report_station_rate(Instant now, InterfaceIndex index, const MacAddress& mac_address,
                                    std::int64_t byte_rate) {
  state_->now = now;
  const auto [first, last] = state_->context.neighbors_by_mac_address.equal_range({index, mac_address});
  for (const auto& [key, peer] : std::ranges::subrange(first, last)) {
    peer->get_channel().record_station_rate(now, byte_rate);
    peer->refresh_state(now);
  }
}

void LinkLayer::report_new_station(Instant now, InterfaceIndex index) {
  state_->now = now;
  if (Interface* interface = state_->find_interface(index)) {
    interface->set_has_no_station(false);
    interface->restart_discovery(now);
  }
}

void LinkLayer::report_no_station(InterfaceIndex index) {
  if (Interface* interface = state_->find_interface(index)) interface->set_has_no_station(true);
}

void LinkLayer::charge_host_packet(Instant now, NeighborId neighbor, std::size_t size) {
  if (Peer* peer = state_->find_neighbor(neighbor)) peer->get_channel().charge_host_packet(now, size);
}

void LinkLayer::report_echo_support(NeighborId neighbor) {
  if (Peer* peer = state_->find_neighbor(neighbor)) peer->get_channel().get_liveness().record_echo_support();
}

void LinkLayer::send_padded_probe(Instant now, NeighborId neighbor) {
  if (Peer* peer = state_->find_neighbor(neighbor)) {
    peer->get_channel().request_padded_probe(now);
    peer->update_deadline(now);
  }
}

void LinkLayer::set_defect(Instant now, NeighborId neighbor, LinkDefect defect, bool is_present) {
  state_->now = now;
  if (Peer* peer = state_->find_neighbor(neighbor)) peer->set_defect(now, defect, is_present);
}

std::vector<PeerAddress> LinkLayer::take_silent_neighbors() {
  return std::exchange(state_->context.silent_neighbors, {});
}

void LinkLayer::report_stall(Instant now, const PeerAddress& address, bool is_stalled) {
  state_->now = now;
  const auto peer = state_->peers.find(address);
  if (peer == state_->peers.end() || !peer->second.has_session()) return;
  link_detail::Liveness& liveness = peer->second.get_channel().get_liveness();
  if (!is_stalled) liveness.record_exit();
  liveness.record_kernel_answer(now);
  peer->second.refresh_state(now);
}

void LinkLayer::end_damping(Instant now, const PeerAddress& address) {
  const auto peer = state_->peers.find(address);
  if (peer == state_->peers.end()) return;
  peer->second.end_damping();
  peer->second.update_deadline(now);
}

std::vector<NeighborInfo> LinkLayer::list_unresponsive_neighbors(Instant now, std::size_t max_count) const {
  std::vector<NeighborInfo> neighbors;
  for (const auto& [key, peer] : state_->context.retrying_peers) {
    if (neighbors.size() == max_count) break;
    // After a reboot, the frames with this MAC address belong to an adjacency with another address.
    if (std::ranges::all_of(peer->list_peers_with_same_mac_address(), [now](const auto& entry) {
          return entry.second->get_channel().get_liveness().is_unresponsive(now);
        }))
      neighbors.push_back(peer->get_info());
  }
  return neighbors;
}

void LinkLayer::report_inbound_traffic(Instant now, const PeerAddress& address, TrafficKind kind) {
  state_->now = now;
  const auto peer = state_->peers.find(address);
  if (peer != state_->peers.end() && peer->second.has_session())
    peer->second.get_channel().get_liveness().record_inbound_traffic(now, kind);
}

void LinkLayer::set_leaf_link(NeighborId neighbor, bool is_leaf_link) {
  if (Peer* peer = state_->find_neighbor(neighbor)) {
    peer->get_channel().get_liveness().set_leaf_link(is_leaf_link);
    peer->update_retry_pace(state_->now);
    peer->update_deadline(state_->now);
  }
}

void LinkLayer::set_gateway(bool is_gateway) {
  if (std::exchange(state_->context.is_gateway, is_gateway) == is_gateway) return;
  for (auto& [key, peer] : state_->peers) peer.update_deadline(state_->now);
}

void LinkLayer::verify_neighbor(NeighborId neighbor, bool is_suspected_elsewhere) {
  Peer* peer = state_->find_neighbor(neighbor);
  if (peer == nullptr) return;
  if (peer->get_channel().get_liveness().start_verification(state_->now, is_suspected_elsewhere))
    peer->get_channel().request_probe(state_->now);
  peer->update_deadline(state_->now);
}

void LinkLayer::postpone_suspicions(Instant end_time) {
  for (const auto& [id, peer] : state_->context.neighbors) {
    if (peer->is_up()) peer->get_channel().get_liveness().postpone_suspicion(end_time);
  }
}

void LinkLayer::set_mesh_keys(const std::vector<MeshKey>& mesh_keys) {
  state_->context.local.authenticator = link_detail::Authenticator(mesh_keys);
}

void LinkLayer::apply_keyring(Instant now, Keyring& keyring) {
  state_->now = now;
  state_->context.local.keyring = &keyring;
  for (auto& [key, peer] : state_->peers) peer.review_credentials(now);
}

Introduction LinkLayer::make_introduction(NeighborId neighbor) {
  return state_->context.local.keyring->introduce_to_neighbor(
      state_->context.neighbors.at(neighbor)->get_session_keys().credentials.admission);
}

bool LinkLayer::receive_introduction(NeighborId neighbor, const Introduction& introduction) {
  return state_->context.neighbors.at(neighbor)->get_session_keys().receive_introduction(
      state_->now, *state_->context.local.keyring, introduction);
}

NeighborCertification LinkLayer::get_certification(NeighborId neighbor) const {
  const link_detail::SessionKeys& session = state_->context.neighbors.at(neighbor)->get_session_keys();
  NeighborCertification certification{.fault = session.credentials.get_rejection_reason()};
  if (session.state == link_detail::SessionKeys::State::kCertified) {
    certification.public_key = session.credentials.admission.keys->public_key;
    certification.authority = session.credentials.admission.keys->authority;
  }
  return certification;
}

Duration LinkLayer::get_retransmission_timeout(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr ? peer->get_channel().get_quality().get_retransmission_timeout() : Duration{};
}

bool LinkLayer::is_suspect(NeighborId neighbor) const {
  const Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_info().is_suspect;
}

bool LinkLayer::is_acknowledged(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().is_acknowledged(Priority::kRouting);
}

bool LinkLayer::is_silent(NeighborId neighbor) const {
  constexpr std::uint32_t kMinRetryCount = 6;
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().get_liveness().get_retry_count() >= kMinRetryCount;
}

Duration LinkLayer::get_slow_round_trip(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr ? peer->get_channel().get_quality().get_slow_round_trip() : Duration{};
}

bool LinkLayer::has_beacons(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().get_liveness().has_beacons(state_->now);
}

bool LinkLayer::is_fast_point_to_point(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && !peer->get_channel().is_shared() && get_slow_round_trip(neighbor) == 0s;
}

float LinkLayer::get_round_trip_loss(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr ? peer->get_channel().get_quality().get_round_trip_loss() : 1;
}

bool LinkLayer::is_saturated(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().is_saturated(state_->now);
}

bool LinkLayer::has_low_rate(NeighborId neighbor) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().has_low_rate();
}

bool LinkLayer::has_urgent_message(NeighborId neighbor, Priority priority) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr && peer->get_channel().has_urgent_message(priority);
}

Duration LinkLayer::get_queue_delay(NeighborId neighbor, Priority priority) const {
  Peer* peer = state_->find_neighbor(neighbor);
  return peer != nullptr ? peer->get_channel().get_queue_delay(priority) : Duration{};
}

bool LinkLayer::send_message(NeighborId neighbor, Priority priority, Bytes message,
                             std::uint64_t replacement_key, bool is_urgent) {
  Peer* peer = state_->find_neighbor(neighbor);
  if (peer == nullptr) {
    return false;
  }
  if (!link_detail::kSendQueueBudget.can_add(message.size(), peer->get_channel().get_queue_size(priority),
                                             state_->context.total_queue_size)) {
    ++state_->context.local.counters.refused_message_count;
    return false;
  }
  if (!peer->get_channel().enqueue_message(priority, std::move(message), replacement_key, is_urgent)) {
    return false;
  }
  if (priority == Priority::kControl && state_->context.get_retry_interval(state_->now) > 0s)
    state_->control_neighbors.push_back(neighbor);
  peer->update_deadline(state_->now);
  return true;
}

void LinkLayer::abort_adjacency(NeighborId neighbor) {
  if (Peer* peer = state_->find_neighbor(neighbor)) {
    peer->get_channel().abort_streams();
    peer->update_deadline(state_->now);
  }
}

void LinkLayer::set_standby(NeighborId neighbor, bool is_on_standby) {
  if (Peer* peer = state_->find_neighbor(neighbor)) {
    peer->get_channel().get_liveness().set_standby(is_on_standby);
    peer->update_deadline(state_->now);
  }
}

void LinkLayer::request_transmission(NeighborId neighbor) {
  Peer* peer = state_->find_neighbor(neighbor);
  if (peer != nullptr && peer->get_channel().request_immediate_transmission(state_->now))
    peer->update_deadline(state_->now);
}

void LinkLayer::request_batched_transmission(NeighborId neighbor) {
  Peer* peer = state_->find_neighbor(neighbor);
  if (peer != nullptr && peer->get_channel().request_batched_transmission(state_->now)) {
    peer->update_deadline(state_->now);
  }
}

void LinkLayer::request_copy(NeighborId neighbor) {
  if (Peer* peer = state_->find_neighbor(neighbor)) peer->get_channel().request_copy();
}

void LinkLayer::request_deferred_transmission(NeighborId neighbor) {
  constexpr Duration kMinDelay = 1s;
  constexpr Duration kDelayPerNeighbor = 5ms;
  const auto neighbor_count = static_cast<int>(state_->context.neighbors.size());
  const Instant time = state_->now + std::max(kMinDelay, kDelayPerNeighbor * neighbor_count);
  Peer* peer = state_->find_neighbor(neighbor);
  if (peer != nullptr && peer->get_channel().request_transmission(time)) peer->update_deadline(state_->now);
}

const NeighborInfo& LinkLayer::get_neighbor(NeighborId neighbor) const {
  return state_->context.neighbors.at(neighbor)->get_info();
}

std::vector<NeighborStatus> LinkLayer::get_neighbors() const {
  std::vector<NeighborStatus> neighbors;
  neighbors.reserve(state_->context.neighbors.size());
  for (const auto& [id, peer] : state_->context.neighbors) {
    neighbors.push_back(peer->get_status(state_->now));
  }
  std::sort(neighbors.begin(), neighbors.end(),
            [](const auto& left, const auto& right) { return left.id < right.id; });
  return neighbors;
}

std::optional<NeighborStatus> LinkLayer::find_neighbor_status(const PeerAddress& address) const {
  const auto peer = state_->peers.find(address);
  if (peer == state_->peers.end() || !peer->second.has_session()) return std::nullopt;
  return peer->second.get_status(state_->now);
}

std::vector<PeerAddress> LinkLayer::take_changed_neighbors() {
  auto& changed_neighbors = state_->context.changed_neighbors;
  if (!changed_neighbors) {
    changed_neighbors.emplace();
    for (const auto& [id, peer] : state_->context.neighbors) changed_neighbors->insert(peer->get_key());
  }
  std::vector<PeerAddress> addresses(changed_neighbors->begin(), changed_neighbors->end());
  changed_neighbors->clear();
  return addresses;
}

std::vector<RejectedPeer> LinkLayer::get_rejected_peers() const {
  return state_->context.rejections.get_peers(state_->now);
}

bool LinkLayer::has_interface(InterfaceIndex index) const { return state_->interfaces.contains(index); }

bool LinkLayer::has_silent_interface() const {
  return std::ranges::any_of(state_->interfaces, [this](const auto& interface) {
    if (interface.second.has_no_station()) return false;
    const auto peer = state_->peers.lower_bound({interface.first, {}});
    return peer == state_->peers.end() || peer->first.first != interface.first;
  });
}

Instant LinkLayer::get_current_time() const { return state_->now; }

const LinkCounters& LinkLayer::get_counters() const { return state_->context.local.counters; }

}  // namespace vento
