#include "links/tunnel_guard.hpp"

#include <fmt/format.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <sodium.h>

#include "link/link_timers.hpp"

namespace vento {
namespace {

/// No tunnel takes longer to encapsulate or decapsulate a packet.
constexpr Duration kMaxTunnelDelay = 3s;
/// For the handshake of an admitted peer, and between the hellos of any other.
constexpr Duration kPeerLifetime = 30s;
constexpr std::size_t kMaxGuardedPeerCount = 4096;
/// After this many failed attempts, user traffic is an unlikely cause.
constexpr std::size_t kConclusiveAttemptCount = 8;
constexpr int kMaxGuardRepliesPerDispatch = 64;

}  // namespace

void TunnelGuard::update_interfaces(Instant now) {
  if (std::exchange(link_version_, kernel_.get_link_version()) == kernel_.get_link_version()) return;
  indexes_.clear();
  for (const auto& [index, link] : kernel_.get_links()) {
    if (link.is_encapsulating) indexes_.insert(index);
  }
  indexes_ = kernel_.list_mesh_interfaces_above(indexes_);
  std::erase_if(peers_, [this](const auto& entry) { return !indexes_.contains(entry.first.first); });
  if (!indexes_.empty()) next_poll_ = now;
}

bool TunnelGuard::admit_packet(Instant now, const Datagram& packet) {
  update_interfaces(now);
  if (!indexes_.contains(packet.interface_index)) return true;
  // The loss of a neighbor may mean that the route of its tunnel has changed.
  const std::uint64_t down_count = link_layer_.get_counters().neighbor_down_count;
  if (std::exchange(neighbor_down_count_, down_count) != down_count) observe_neighbors(now, {});
  const PeerAddress address{packet.interface_index, packet.source};
  // The link layer counts and drops an unauthenticated packet, which must not create or change an entry.
  if (!link_layer_.is_authentic(address, packet.payload)) return true;
  if (peers_.size() >= kMaxGuardedPeerCount && !peers_.contains(address)) return false;
  Peer& peer = peers_[address];
  peer.arrival_time = packet.arrival_time;
  if (peer.is_admitted) return true;
  peer.packet.assign(packet.payload.begin(), packet.payload.end());
  next_poll_ = std::min(next_poll_, peer.due_time);
  return false;
}

void TunnelGuard::observe_neighbors(Instant now, Duration admission_lifetime) {
  std::set<PeerAddress> neighbors;
  for (const NeighborStatus& neighbor : link_layer_.get_neighbors()) {
    const auto peer = peers_.find({neighbor.info.interface_index, neighbor.info.address});
    if (peer == peers_.end()) continue;
    neighbors.insert(peer->first);
    if (neighbor.info.is_suspect && peer->second.state == Peer::State::kVerified)
      peer->second.state = Peer::State::kWaiting;
  }
  std::erase_if(peers_, [&](const auto& entry) {
    const Duration lifetime = entry.second.is_admitted ? admission_lifetime : kPeerLifetime;
    return !neighbors.contains(entry.first) && now >= entry.second.arrival_time + lifetime;
  });
}

bool TunnelGuard::sample_meter(Instant now) {
  try {
    if (meter_) {
      counts_ = meter_->read_output_counts();
      const std::uint64_t input_count = meter_->read_input_count();
      if (std::exchange(input_count_, input_count) != input_count) last_traffic_time_ = now;
      if (meter_->is_installed()) return true;
    }
    meter_.emplace();
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    return false;
  }
  counts_ = {};
  input_count_ = 0;
  last_traffic_time_ = now;
  for (auto& [address, peer] : peers_) {
    if (peer.state == Peer::State::kProbing) peer.state = Peer::State::kWaiting;
  }
  return true;
}

void TunnelGuard::poll(Instant now) {
  update_interfaces(now);
  if (now < next_poll_) return;
  next_poll_ = indexes_.empty() ? kNever : now + kProberPollInterval;
  const bool has_meter = !indexes_.empty() && sample_meter(now);
  observe_neighbors(now, kPeerLifetime);
  bool is_probing = false;
  for (auto& [address, peer] : peers_) {
    if (peer.state == Peer::State::kVerified) continue;
    if (has_meter && peer.arrival_time < last_traffic_time_ + kMaxTunnelDelay) {
      poll_peer(now, address, peer);
    } else {
      admit_peer(now, address, peer);
    }
    is_probing |= peer.state == Peer::State::kProbing;
  }
  if (is_probing || !socket_.is_open()) return;
  event_loop_.remove_watch(socket_.get());
  socket_ = FileDescriptor();
}

void TunnelGuard::poll_peer(Instant now, const PeerAddress& address, Peer& peer) {
  if (peer.state == Peer::State::kWaiting) {
    if (now > peer.arrival_time + kMaxTunnelDelay) return;
    if (now >= peer.due_time) start_attempt(now, address, peer);
  } else if (counts_.at(peer.get_bucket()) != peer.initial_count) {
    peer.state = Peer::State::kWaiting;
    peer.due_time = now + peer.attempt_backoff.take_interval();
    if (peer.attempt_count == kConclusiveAttemptCount) {
      peer.is_admitted = false;
      logger_.log_warning(fmt::format("the peer {} on {} is ignored while its tunnel crosses the mesh",
                                      format_address(address.second),
                                      kernel_.get_links().at(address.first).name));
    }
  } else if (peer.has_reply || now >= peer.start_time + kMaxTunnelDelay) {
    admit_peer(now, address, peer);
  } else if (now >= peer.due_time) {
    send_request(now, address, peer);
  }
  if (peer.state != Peer::State::kVerified) next_poll_ = std::min(next_poll_, peer.due_time);
}

void TunnelGuard::start_attempt(Instant now, const PeerAddress& address, Peer& peer) {
  if (!socket_.is_open()) {
    socket_ = open_icmp_socket({ICMP6_ECHO_REPLY});
    if (!socket_.is_open()) {
      logger_.log_warning("cannot detect tunnels that cross the mesh (needs CAP_NET_RAW)");
      admit_peer(now, address, peer);
      return;
    }
    event_loop_.set_watch(socket_.get(), POLLIN, [this] { receive_replies(); });
  }
  ++peer.attempt_count;
  peer.state = Peer::State::kProbing;
  peer.start_time = now;
  peer.initial_count = counts_.at(peer.get_bucket());
  peer.token = randombytes_random();
  peer.has_reply = false;
  send_request(now, address, peer);
}

void TunnelGuard::send_request(Instant now, const PeerAddress& address, Peer& peer) {
  peer.due_time = now + std::max(kMinEchoTimeout, (now - peer.start_time) / 2);
  icmp6_hdr header{.icmp6_type = ICMP6_ECHO_REQUEST};
  header.icmp6_data32[0] = peer.token;
  // A tunnel cannot compress random bytes.
  Bytes request(LocalTrafficMeter::get_min_size(peer.get_bucket()) - sizeof(ip6_hdr));
  randombytes_buf(request.data(), request.size());
  std::memcpy(request.data(), &header, sizeof(header));
  if (send_datagram(socket_, {address.first, {}, address.second, request}, 0) == 0)
    link_layer_.report_control_packet(address.first);
}

void TunnelGuard::admit_peer(Instant now, const PeerAddress& address, Peer& peer) {
  peer.state = Peer::State::kVerified;
  peer.is_admitted = true;
  peer.attempt_count = 0;
  peer.attempt_backoff.reset();
  if (peer.packet.empty()) return;
  link_layer_.receive_packet(now, address.first, address.second, std::exchange(peer.packet, {}),
                             now - peer.arrival_time);
}

void TunnelGuard::receive_replies() {
  for (int count = 0; count < kMaxGuardRepliesPerDispatch; ++count) {
    std::array<std::uint8_t, sizeof(icmp6_hdr)> header{};
    const std::optional<Datagram> reply = receive_datagram(socket_, header);
    if (!reply) return;
    const auto peer = peers_.find({reply->interface_index, reply->source});
    if (peer == peers_.end() || peer->second.token != std::bit_cast<icmp6_hdr>(header).icmp6_data32[0])
      continue;
    peer->second.has_reply = true;
    next_poll_ = {};
  }
}

}  // namespace vento
