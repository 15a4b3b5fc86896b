#include "links/mtu_prober.hpp"

#include <fmt/format.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <sodium.h>

#include <algorithm>

#include "link/link_timers.hpp"
#include "os/clock.hpp"

namespace vento {
namespace {

constexpr Duration kStubCheckInterval = 5s;
/// A merge or join across a new link has the capacity first.
constexpr Duration kFirstProbeDelay = 1500ms;
/// A link with user traffic is probed again after this multiple of the probe's delay, within the limits.
constexpr int kRoundTripsPerProbe = 1000;
constexpr Duration kMinProbeInterval = 5s;
/// A hub answers the probes of all its leaves, and sends as many.
constexpr Duration kMinStubProbeInterval = 30s;
constexpr Duration kMaxProbeInterval = 10min;
/// Repeated searches take at most this fraction of the pacing rate.
constexpr int kSearchBudgetDivisor = 10;
/// A search that takes longer limits the routes to its lower bound meanwhile.
constexpr Duration kMaxUnappliedSearchTime = 3s;
/// On a saturated link beyond the next two limits, a probe displaces user packets from the queue.
constexpr Duration kSaturatedFirstProbeDelay = 1min;
constexpr std::uint32_t kSlowPacingRateKbit = 256 / 5;
/// An attempt ends this long after its first reply.
constexpr Duration kReorderingTime = 20ms;
constexpr std::uint32_t kMaxProbeSize = 65535;
/// The small request and its reply, and the Ethernet headers of the large ones.
constexpr std::uint32_t kAttemptOverhead = 152;
constexpr std::uint32_t kMinRequestSize = sizeof(ip6_hdr) + sizeof(icmp6_hdr);

/// `size` includes the IPv6 header, which the kernel adds.
Bytes build_echo_request(std::uint32_t token, std::uint32_t size) {
  icmp6_hdr header{.icmp6_type = ICMP6_ECHO_REQUEST};
  header.icmp6_data32[0] = token;
  Bytes request(size - sizeof(ip6_hdr));
  std::memcpy(request.data(), &header, sizeof(header));
  return request;
}

Duration compute_transmission_time(std::uint32_t byte_count, std::uint32_t rate_kbit) {
  return Duration(8ms) * byte_count / std::max(rate_kbit, 1U);
}

}  // namespace

MtuProber::MtuProber(LinkLayer& link_layer, NeighborTable& table, EchoSocket& socket, Kernel& kernel,
                     EventLoop& event_loop, Logger& logger)
    : link_layer_(link_layer),
      table_(table),
      socket_(socket),
      kernel_(kernel),
      event_loop_(event_loop),
      logger_(logger),
      spacing_percent_(50 + static_cast<int>(randombytes_uniform(100))) {}

void MtuProber::update_neighbor(Instant now, const NeighborStatus& neighbor) {
  const PeerAddress peer = neighbor.get_peer_address();
  refresh_link(now, neighbor, get_link(peer), table_.get_segment(peer.first));
  schedule_check(peer, now);
  expiry_times_.erase(peer);
}

void MtuProber::remove_neighbor(Instant now, const PeerAddress& peer) {
  if (kernel_.get_route_table().get_next_hop_mtu(peer) != 0) expiry_times_[peer] = now + kRedialLifetime;
  if (attempt_ && attempt_->peer == peer) stop_attempt();
}

void MtuProber::poll(Instant now) {
  if (attempt_ && now >= attempt_->deadline) {
    socket_.receive_answers();
    finish_attempt(now, *attempt_);
    schedule_check(attempt_->peer, now);
    stop_attempt();
  }
  while (Segment* segment = attempt_ ? nullptr : table_.get_mtu_timers().find_expired(now))
    poll_segment(now, *segment);
  std::erase_if(expiry_times_, [&](const auto& entry) {
    if (now >= entry.second) kernel_.get_route_table().set_next_hop_mtu(entry.first, 0);
    return now >= entry.second;
  });
}

void MtuProber::schedule_check(const PeerAddress& peer, Instant time) {
  get_link(peer).check_at = time;
  auto& timer = table_.get_segment(peer.first).mtu_timer;
  timer.set_deadline(std::min(timer.get_deadline(), time));
}

void MtuProber::refresh_link(Instant now, const NeighborStatus& neighbor, Link& link, Segment& segment) {
  const PeerAddress peer = neighbor.get_peer_address();
  const MeshInterface* interface = kernel_.get_interface_table().find_interface(peer.first);
  const std::uint32_t interface_mtu =
      std::clamp(interface != nullptr ? interface->link.mtu : 0, kMinIpv6Mtu, kMaxProbeSize);
  if (link.neighbor == neighbor.id && link.interface_mtu == interface_mtu) return;
  link = {neighbor.id, interface_mtu, neighbor.established_at, now};
  link.is_below_minimum = neighbor.has_defect(LinkDefect::kSmallMtu);
  segment.mtu_probed_at = std::max(segment.mtu_probed_at, link.probed_at);
  // A limit from an earlier adjacency or daemon would override a smaller MTU of the interface.
  KernelRouteTable& route_table = kernel_.get_route_table();
  if (route_table.get_next_hop_mtu(peer) >= interface_mtu) route_table.set_next_hop_mtu(peer, 0);
}

Instant MtuProber::compute_due_time(const NeighborStatus& neighbor, const Link& link,
                                    const Segment& segment) const {
  // Probes have no priority.
  if (neighbor.has_defect(LinkDefect::kBestEffortLoss) || neighbor.is_paced) return kNever;
  if (link.is_searching()) return link.probed_at + link.attempt_pacing_time;
  const auto neighbor_count = static_cast<int>(segment.neighbors.size());
  // The idle traffic of a shared segment must not grow with the number of pairs.
  if (!neighbor.is_busy && !neighbor.info.is_suspect && (link.search || neighbor_count > 1)) return kNever;
  const bool has_long_round_trip = neighbor.info.round_trip_time > kMaxFastRoundTrip;
  const bool is_slow = has_long_round_trip && neighbor.pacing_rate_kbit <= kSlowPacingRateKbit;
  if (neighbor.is_saturated && is_slow)
    return link.probed_at + (link.search ? kMaxProbeInterval : kSaturatedFirstProbeDelay);
  // The propagation delay of a fast link says nothing about the airtime of a probe.
  const Duration probe_delay = link.probe_round_trip_time - (is_slow ? 0s : neighbor.info.round_trip_time);
  const Duration repetition_interval = std::clamp(
      std::max(kRoundTripsPerProbe * probe_delay, kSearchBudgetDivisor * link.search_pacing_time),
      neighbor.stub_role == StubRole::kNone ? kMinProbeInterval : kMinStubProbeInterval, kMaxProbeInterval);
  const Duration first_delay = has_long_round_trip ? kSlowLinkMeasurementDelay : kFirstProbeDelay;
  const Duration spacing =
      (neighbor_count - 1) * compute_transmission_time(link.interface_mtu, neighbor.pacing_rate_kbit);
  return std::max(link.probed_at + (link.search ? repetition_interval : first_delay),
                  segment.mtu_probed_at + spacing * spacing_percent_ / 100);
}

void MtuProber::poll_segment(Instant now, Segment& segment) {
  std::optional<NeighborStatus> next_neighbor;
  Instant oldest_probe_time = kNever;
  Instant deadline = kNever;
  for (auto& [peer, entry] : segment.neighbors) {
    Link& link = entry.mtu;
    // A link that was probed later than a due one stays due for the next poll.
    const bool is_candidate = now >= link.check_at && link.probed_at < oldest_probe_time;
    if (auto neighbor = is_candidate ? link_layer_.find_neighbor_status(peer) : std::nullopt) {
      refresh_link(now, *neighbor, link, segment);
      const Instant due_time = compute_due_time(*neighbor, link, segment);
      // A channel that always uses up its budget must not prevent a search.
      if (now >= due_time && (neighbor->has_spare_budget || now >= due_time + kMinProbeInterval)) {
        next_neighbor = std::move(neighbor);
        oldest_probe_time = link.probed_at;
      } else if (link.is_searching()) {
        link.check_at =
            now < due_time ? std::min(due_time, now + kProberPollInterval) : now + kMinEchoTimeout;
      } else {
        // Whole seconds let all links share a wakeup.
        const bool is_stub = neighbor->stub_role != StubRole::kNone;
        const Instant time = std::clamp(due_time, now, is_stub ? now + kStubCheckInterval : now);
        link.check_at = std::chrono::floor<std::chrono::seconds>(time) + kProberPollInterval;
      }
    } else if (is_candidate) {
      link.check_at = now + kProberPollInterval;
    }
    deadline = std::min(deadline, link.check_at);
  }
  // Other segments that are due go first.
  segment.mtu_timer.set_deadline(std::max(deadline, now));
  if (!next_neighbor) return;
  segment.mtu_probed_at = now;
  start_attempt(now, *next_neighbor);
}

void MtuProber::start_attempt(Instant now, const NeighborStatus& neighbor) {
  const PeerAddress peer = neighbor.get_peer_address();
  Link& link = get_link(peer);
  link.probed_at = now;
  if (!link.search || !link.search->is_running()) {
    // A search without a large reply keeps the previous value, or a brief fault would delay the next one.
    if (!link.search) link.probe_round_trip_time = kMinEchoTimeout;
    link.search.emplace(link.interface_mtu);
    link.search_started_at = now;
    link.search_pacing_time = {};
  }
  const std::uint32_t size = link.search->get_probe_size();
  const bool has_queue = neighbor.has_queue || neighbor.is_saturated;
  const Duration timeout = kMinEchoTimeout + 2 * neighbor.info.round_trip_time +
                           compute_transmission_time(size, neighbor.pacing_rate_kbit) +
                           (has_queue ? link_layer_.get_retransmission_timeout(neighbor.id) : 0s);
  attempt_ = {peer, neighbor, size, now + timeout, randombytes_random()};
  // Without CAP_NET_RAW, the search is inconclusive.
  if (!socket_.get_descriptor().is_open()) return;
  // A full queue with a limit in bytes admits only small packets, so their arrival refutes no earlier result.
  const bool is_padded = has_queue && link.has_result && link.search->is_confirming_loss();
  link_layer_.charge_host_packet(now, neighbor.id, size + (is_padded ? 2 * kMinIpv6Mtu : 0));
  event_loop_.set_watch(socket_.get_descriptor().get(), POLLIN, [this] { socket_.receive_answers(); });
  std::array requests{build_echo_request(attempt_->token, size),
                      build_echo_request(~attempt_->token, is_padded ? kMinIpv6Mtu : kMinRequestSize)};
  if (link.is_order_reversed) std::ranges::reverse(requests);
  // A preemption since `now` must not count as a delay of the link.
  link.probed_at = read_clock();
  // A failed send is a lost packet.
  for (const ByteSpan payload : requests) {
    if (socket_.send_request(peer, payload, false)) link_layer_.report_control_packet(peer.first);
  }
}

void MtuProber::handle_reply(Instant now, const KernelAnswer& reply) {
  if (!attempt_) return;
  const bool is_probe_reply = reply.header.icmp6_data32[0] == attempt_->token;
  if (!is_probe_reply && reply.header.icmp6_data32[0] != ~attempt_->token) return;
  Link& link = get_link(attempt_->peer);
  const Duration probe_lag =
      link.is_order_reversed && !is_probe_reply
          ? compute_transmission_time(attempt_->size, attempt_->neighbor.pacing_rate_kbit)
          : 0s;
  attempt_->deadline = std::min(attempt_->deadline, now + kReorderingTime + probe_lag);
  if (is_probe_reply) {
    attempt_->outcome = MtuSearch::Outcome::kDelivered;
    link.probe_round_trip_time = reply.arrival_time - link.probed_at;
  } else if (attempt_->outcome == MtuSearch::Outcome::kBothLost) {
    attempt_->outcome = MtuSearch::Outcome::kOnlyProbeLost;
  }
}

void MtuProber::finish_attempt(Instant now, const Attempt& attempt) {
  Link& link = get_link(attempt.peer);
  if (!link.search) return;
  if (attempt.outcome != MtuSearch::Outcome::kBothLost) link_layer_.report_echo_support(link.neighbor);
  // The reply is charged too. It stands for this kernel's reply to the same probe of the neighbor.
  const bool is_delivered = attempt.outcome == MtuSearch::Outcome::kDelivered;
  const std::uint32_t byte_count = (is_delivered ? 2 : 1) * attempt.size + kAttemptOverhead;
  link_layer_.charge_host_packet(now, link.neighbor, byte_count - attempt.size);
  link.attempt_pacing_time = compute_transmission_time(byte_count, attempt.neighbor.pacing_rate_kbit);
  link.search_pacing_time += link.attempt_pacing_time;
  MtuSearch::Outcome outcome = attempt.outcome;
  // A full queue with a limit in packets admits only the first request, so the two take turns.
  link.is_order_reversed =
      !link.is_order_reversed && outcome == MtuSearch::Outcome::kBothLost && attempt.neighbor.has_queue;
  if (link.is_order_reversed) return;
  if (outcome == MtuSearch::Outcome::kOnlyProbeLost &&
      link.search->get_state() == MtuSearch::State::kTestingMinimum) {
    if (attempt.neighbor.full_packet_sent_at >= link.search_started_at) {
      // A firewall drops only large echo requests.
      outcome = MtuSearch::Outcome::kDelivered;
    } else if (attempt.neighbor.has_queue || attempt.neighbor.is_saturated) {
      // A full queue with a limit in bytes also admits only small packets, and load must not move routes.
      outcome = MtuSearch::Outcome::kBothLost;
    } else {
      link_layer_.send_padded_probe(now, link.neighbor);
    }
  }
  link.search->record_attempt(outcome);
  apply_result(attempt.peer, link, *link.search);
  link_layer_.set_defect(now, link.neighbor, LinkDefect::kSmallMtu, link.is_below_minimum);
}

void MtuProber::apply_result(const PeerAddress& peer, Link& link, const MtuSearch& search) {
  const MeshInterface* interface = kernel_.get_interface_table().find_interface(peer.first);
  if (interface == nullptr) return;
  KernelRouteTable& route_table = kernel_.get_route_table();
  const std::uint32_t mtu = search.get_mtu();
  const MtuSearch::State state = search.get_state();
  if (state == MtuSearch::State::kBisecting &&
      std::max(link.search_pacing_time, link.probed_at - link.search_started_at) > kMaxUnappliedSearchTime &&
      route_table.get_next_hop_mtu(peer) == 0) {
    link.is_mtu_provisional = route_table.set_next_hop_mtu(peer, mtu);
  }
  const bool is_below_minimum = state == MtuSearch::State::kBelowMinimum;
  if (state != MtuSearch::State::kComplete && !is_below_minimum) return;
  link.has_result = true;
  if (is_below_minimum) link.probe_round_trip_time = {};
  bool has_changed = route_table.set_next_hop_mtu(peer, mtu < link.interface_mtu ? mtu : 0);
  has_changed |= std::exchange(link.is_below_minimum, is_below_minimum) != is_below_minimum;
  has_changed |= std::exchange(link.is_mtu_provisional, false);
  if (!has_changed) return;
  logger_.log_event(
      {"link_mtu", fmt::format("the link to {} on {} delivers {}{} bytes", format_address(peer.second),
                               interface->link.name, is_below_minimum ? "less than " : "", mtu)});
}

void MtuProber::stop_attempt() {
  event_loop_.remove_watch(socket_.get_descriptor().get());
  attempt_.reset();
}

}  // namespace vento
