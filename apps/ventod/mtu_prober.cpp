#include "mtu_prober.hpp"

#include <fmt/format.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <sodium.h>

#include <algorithm>

#include "os/clock.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

constexpr Duration kUpdateInterval = 1s;
/// A merge or join across a new link has the capacity first.
constexpr Duration kFirstProbeDelay = 1500ms;
/// For a link that may be slow. LinkDriver needs two samples, 3 s, to detect user traffic on a new interface.
constexpr Duration kSlowFirstProbeDelay = 5s;
/// A link with user traffic is probed again after this multiple of the probe's round trip, within the limits.
constexpr int kRoundTripsPerProbe = 1000;
constexpr Duration kMinProbeInterval = 5s;
constexpr Duration kMaxProbeInterval = 10min;
/// On a busy link beyond both limits, a probe could displace user packets from the queue.
constexpr Duration kSlowRoundTripTime = 60ms;
constexpr std::uint32_t kSlowPacingRateKbit = 256 / 5;
constexpr Duration kMinReplyTimeout = 100ms;
/// An attempt ends this long after its first reply.
constexpr Duration kReorderingTime = 20ms;
constexpr std::uint32_t kMaxProbeSize = 65535;
constexpr int kMaxRepliesPerDispatch = 64;

Duration compute_transmission_time(std::uint32_t byte_count, std::uint32_t rate_kbit) {
  return Duration(8ms) * byte_count / std::max(rate_kbit, 1U);
}

PeerAddress get_peer_address(const NeighborStatus& neighbor) {
  return {neighbor.info.interface_index, neighbor.info.address};
}

}  // namespace

MtuProber::MtuProber(LinkLayer& link_layer, Kernel& kernel, EventLoop& event_loop, Logger& logger)
    : link_layer_(link_layer),
      kernel_(kernel),
      event_loop_(event_loop),
      logger_(logger),
      spacing_percent_(50 + static_cast<int>(randombytes_uniform(100))) {}

void MtuProber::poll(Instant now) {
  if (probe_ && now >= probe_->deadline) {
    receive_replies();
    probe_->search.record_attempt(probe_->outcome);
    if (probe_->search.is_running()) {
      send_attempt(now, *probe_);
    } else {
      apply_result(*probe_);
      stop_probe();
      update_at_ = now;
    }
  }
  if (now < update_at_) return;
  update_at_ = now + kUpdateInterval;
  const std::vector<NeighborStatus> neighbors = link_layer_.get_neighbors();
  update_links(neighbors);
  if (!probe_) start_next_probe(now, neighbors);
}

void MtuProber::update_links(const std::vector<NeighborStatus>& neighbors) {
  std::map<PeerAddress, Link> previous = std::exchange(links_, {});
  for (const NeighborStatus& neighbor : neighbors) {
    const PeerAddress peer = get_peer_address(neighbor);
    const MeshInterface* interface = kernel_.get_interface_table().find_interface(peer.first);
    if (interface == nullptr) continue;
    Link link{std::min(interface->link.mtu, kMaxProbeSize), neighbor.established_at};
    const auto entry = previous.find(peer);
    if (entry != previous.end() && entry->second.interface_mtu == link.interface_mtu)
      link = previous.extract(entry).mapped();
    links_.emplace(peer, link);
  }
  for (const auto& [peer, link] : previous) {
    kernel_.get_route_table().set_next_hop_mtu(peer, 0);
    if (probe_ && probe_->peer == peer) stop_probe();
  }
}

Instant MtuProber::compute_due_time(const NeighborStatus& neighbor, const Link& link,
                                    const Segment& segment) const {
  // The idle traffic of a shared segment must not grow with the number of pairs.
  if (!neighbor.is_busy && (link.is_probed || segment.neighbor_count > 1)) return kNever;
  const bool has_long_round_trip = neighbor.info.round_trip_time > kSlowRoundTripTime;
  const bool is_slow = has_long_round_trip && neighbor.pacing_rate_kbit <= kSlowPacingRateKbit;
  if (neighbor.is_busy && is_slow) return link.probed_at + kMaxProbeInterval;
  const Duration first_delay = has_long_round_trip ? kSlowFirstProbeDelay : kFirstProbeDelay;
  const Duration interval = link.is_probed ? std::clamp(kRoundTripsPerProbe * link.probe_round_trip_time,
                                                        kMinProbeInterval, kMaxProbeInterval)
                                           : first_delay;
  const Duration spacing =
      (segment.neighbor_count - 1) * compute_transmission_time(link.interface_mtu, neighbor.pacing_rate_kbit);
  return std::max(link.probed_at + interval, segment.probed_at + spacing * spacing_percent_ / 100);
}

void MtuProber::start_next_probe(Instant now, const std::vector<NeighborStatus>& neighbors) {
  std::map<InterfaceIndex, Segment> segments;
  for (const auto& [peer, link] : links_) {
    Segment& segment = segments[peer.first];
    ++segment.neighbor_count;
    segment.probed_at = std::max(segment.probed_at, link.probed_at);
  }
  const NeighborStatus* next_neighbor = nullptr;
  Instant oldest_probe_time = kNever;
  for (const NeighborStatus& neighbor : neighbors) {
    const auto entry = links_.find(get_peer_address(neighbor));
    if (entry == links_.end() || entry->second.probed_at >= oldest_probe_time ||
        now < compute_due_time(neighbor, entry->second, segments.at(entry->first.first)))
      continue;
    next_neighbor = &neighbor;
    oldest_probe_time = entry->second.probed_at;
  }
  if (next_neighbor != nullptr) start_probe(now, *next_neighbor);
}

void MtuProber::start_probe(Instant now, const NeighborStatus& neighbor) {
  const PeerAddress peer = get_peer_address(neighbor);
  Link& link = links_.at(peer);
  link.probed_at = now;
  link.is_probed = true;
  link.probe_round_trip_time = kMinReplyTimeout;
  if (link.interface_mtu <= kMinIpv6Mtu) return;
  socket_ = open_icmp_socket({ICMP6_ECHO_REPLY});
  // Without CAP_NET_RAW, the MTU of the interface applies.
  if (!socket_.is_open()) return;
  event_loop_.set_watch(socket_.get(), POLLIN, [this] { receive_replies(); });
  probe_ = {peer, MtuSearch(link.interface_mtu), neighbor.pacing_rate_kbit, neighbor.info.round_trip_time};
  send_attempt(now, *probe_);
}

void MtuProber::send_attempt(Instant now, Probe& probe) {
  const std::uint32_t size = probe.search.get_probe_size();
  probe.sent_at = now;
  probe.token = randombytes_random();
  probe.outcome = MtuSearch::Outcome::kBothLost;
  probe.deadline = now + kMinReplyTimeout + 2 * probe.round_trip_time +
                   compute_transmission_time(size, probe.pacing_rate_kbit);
  icmp6_hdr header{.icmp6_type = ICMP6_ECHO_REQUEST};
  header.icmp6_data32[0] = probe.token;
  Bytes request(size - sizeof(ip6_hdr));
  std::memcpy(request.data(), &header, sizeof(header));
  // A failed send is a lost packet.
  for (const ByteSpan payload : {ByteSpan(request), ByteSpan(request).first(sizeof(header))}) {
    if (send_datagram(socket_, {probe.peer.first, {}, probe.peer.second, payload}, 0) == 0)
      link_layer_.report_control_packet(probe.peer.first);
  }
}

void MtuProber::receive_replies() {
  for (int count = 0; probe_ && count < kMaxRepliesPerDispatch; ++count) {
    std::array<std::uint8_t, sizeof(icmp6_hdr) + 1> buffer{};
    const std::optional<Datagram> reply = receive_datagram(socket_, buffer);
    if (!reply) return;
    icmp6_hdr header{};
    std::memcpy(&header, buffer.data(), sizeof(header));
    if (header.icmp6_data32[0] != probe_->token) continue;
    link_layer_.report_stall(read_clock(), probe_->peer, true);
    probe_->deadline = std::min(probe_->deadline, read_clock() + kReorderingTime);
    if (reply->payload.size() > sizeof(header)) {
      probe_->outcome = MtuSearch::Outcome::kDelivered;
      links_.at(probe_->peer).probe_round_trip_time = read_clock() - probe_->sent_at;
    } else if (probe_->outcome == MtuSearch::Outcome::kBothLost) {
      probe_->outcome = MtuSearch::Outcome::kOnlyProbeLost;
    }
  }
}

void MtuProber::apply_result(const Probe& probe) {
  const MeshInterface* interface = kernel_.get_interface_table().find_interface(probe.peer.first);
  if (interface == nullptr || probe.search.get_state() != MtuSearch::State::kComplete) return;
  const std::uint32_t mtu = probe.search.get_mtu();
  if (kernel_.get_route_table().set_next_hop_mtu(probe.peer,
                                                 mtu < links_.at(probe.peer).interface_mtu ? mtu : 0)) {
    logger_.log_event(
        {"link_mtu", fmt::format("the link to {} on {} delivers {} bytes", format_address(probe.peer.second),
                                 interface->link.name, mtu)});
  }
}

void MtuProber::stop_probe() {
  event_loop_.remove_watch(socket_.get());
  socket_ = FileDescriptor();
  probe_.reset();
}

}  // namespace vento
