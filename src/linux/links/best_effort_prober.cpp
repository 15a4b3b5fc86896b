#include "links/best_effort_prober.hpp"

#include <netinet/icmp6.h>
#include <sodium.h>

#include <bit>

#include "link/link_timers.hpp"

namespace vento {
namespace {

/// Between the requests on one interface. A stopped queue makes the interface look idle.
constexpr Duration kBusyEchoInterval = 2s;
constexpr Duration kIdleEchoInterval = 5s;
/// Between the requests of all idle nodes of a segment, which then watch their queues for user traffic.
constexpr Duration kSegmentEchoInterval = 800ms;
/// No route can avoid a stub link, so its defect is only reported to the operator.
constexpr Duration kStubEchoInterval = 20s;
/// On an idle link, a request of the neighbor postpones this end's by this time.
constexpr Duration kRemoteEchoTimeout = kIdleEchoInterval + 1500ms;
/// Between the requests to one neighbor of a busy shared interface, if its pacing rate allows that.
constexpr Duration kMaxBusyNeighborEchoInterval = 6s;
/// The bytes of a request and its reply.
constexpr int kEchoExchangeSize = 124;
/// First requests, and retries, are at least these multiples of compute_exchange_time apart. One link may use
/// the pacing rates of the interface's other links.
constexpr int kEchoSpacingFactor = 16;
constexpr int kEchoRetrySpacingFactor = 4;
/// Random loss of half of all round trips has this result once in 40 million retried requests.
constexpr int kDefectReplyCount = 16;
/// Behind a queue, most requests without priority may be dropped.
constexpr int kQueuedDefectReplyCount = 40;
constexpr int kLoadedDefectReplyCount = 24;
constexpr Duration kMinEchoQueueDelay = 50ms;
/// A link that runs at its rate may queue a request behind 1,000 full packets and a margin, in bytes. The
/// longest wait leaves time to reroute within 30 s.
constexpr std::int64_t kMaxEchoQueueSize = 1'800'000;
constexpr Duration kMaxEchoQueueDelay = 26s;
/// A radio may deliver only this fraction of its known rate.
constexpr int kDequeueRateDivisor = 2;
/// A poll sees the bytes of the interface this late, so they may have been sent at an earlier rate.
constexpr Duration kMaxCounterDelay = 3s;
/// An interface has inbound load if it receives this many bytes per second, and this multiple of what it
/// sends. The neighbor's retries alone can be twice the replies.
constexpr std::int64_t kMinInboundLoad = 8000;
constexpr int kInboundLoadFactor = 4;
/// With this many replies, a link counts those of all links of its interface, if no request was answered
/// there.
constexpr int kPooledReplyCount = 2;
/// Retries end once they exceed four for each reply by this count.
constexpr int kMaxUnansweredEchoCount = 8;
/// The neighbor's replies may be in the stopped queue, where a few hundred of them block all its ICMPv6
/// messages. The interval on a defective link is therefore this fraction of the age of the defect.
constexpr int kDefectAgeDivisor = 8;
constexpr Duration kMaxDefectEchoInterval = 5min;
/// The unit of the send time in the sequence number, which wraps after 131 s.
constexpr Duration kEchoTimeUnit = 2ms;

using EchoHeader = std::array<std::uint8_t, sizeof(icmp6_hdr)>;

std::uint16_t encode_send_time(Instant time) {
  return static_cast<std::uint16_t>(time.time_since_epoch() / kEchoTimeUnit);
}

/// Returns the time of `size` bytes at `rate` bytes per second, or 0 if the rate is 0.
Duration compute_transfer_time(std::int64_t size, std::int64_t rate) {
  return rate > 0 ? Duration(1s) * size / rate : 0s;
}

/// Returns how long a request and its reply take at the pacing rate.
Duration compute_exchange_time(const NeighborStatus& neighbor) {
  return Duration(8ms) * kEchoExchangeSize / std::max(neighbor.pacing_rate_kbit, 1U);
}

/// Returns whether the link layer's probes have found a failure, a queue or a late hub, which requests would
/// only load.
bool is_link_layer_affected(const NeighborStatus& neighbor) {
  return neighbor.is_saturated || neighbor.has_missed_probes || neighbor.is_paced;
}

}  // namespace

BestEffortProber::BestEffortProber(LinkLayer& link_layer, LinkDriver& link_driver, NeighborTable& table,
                                   EchoSocket& socket)
    : link_layer_(link_layer),
      link_driver_(link_driver),
      table_(table),
      socket_(socket),
      identifier_(static_cast<std::uint16_t>(1 + randombytes_uniform(UINT16_MAX - 1))) {}

void BestEffortProber::poll(Instant now) {
  if (now < poll_at_) return;
  std::vector<NeighborStatus> neighbors;
  for (const auto& [index, segment] : table_.get_segments()) {
    for (const auto& [peer, entry] : segment.neighbors) {
      if (auto neighbor = entry.best_effort ? link_layer_.find_neighbor_status(peer) : std::nullopt)
        neighbors.push_back(std::move(*neighbor));
    }
  }
  socket_.receive_answers();
  update_traffic(now, neighbors);
  const SegmentMap segments = summarize_segments(neighbors);
  is_awaiting_reply_ = false;
  for (const NeighborStatus& neighbor : neighbors)
    poll_link(now, neighbor, get_link(neighbor), segments.at(neighbor.info.interface_index));
  poll_interfaces(now, neighbors, segments);
  poll_at_ = now + (is_awaiting_reply_ ? kLinkRetryInterval : kProberPollInterval);
}

void BestEffortProber::update_neighbor(const NeighborStatus& neighbor) {
  std::unique_ptr<Link>& link = table_.get_neighbor(neighbor.get_peer_address()).best_effort;
  const bool is_defective = neighbor.has_defect(LinkDefect::kBestEffortLoss);
  // Only a reply ends a defect that this end has found.
  if (neighbor.stub_role == StubRole::kHub && !is_defective) {
    link.reset();
  } else if (!link || link->established_at != neighbor.established_at) {
    link = std::make_unique<Link>(Link{.established_at = neighbor.established_at,
                                       .answered_at = neighbor.established_at,
                                       .is_defective = is_defective});
  }
}

void BestEffortProber::update_traffic(Instant now, const std::vector<NeighborStatus>& neighbors) {
  const Duration elapsed = std::min(now - std::exchange(polled_at_, now), kMaxEchoQueueDelay);
  for (const NeighborStatus& neighbor : neighbors) {
    const LinkDriver::ActiveInterface* interface = link_driver_.find_interface(neighbor.info.interface_index);
    if (interface == nullptr || !interface->counters) continue;
    Link& link = get_link(neighbor);
    const InterfaceCounters& current = *interface->counters;
    const InterfaceCounters previous = std::exchange(link.counters, current).value_or(current);
    const auto transmitted_size =
        static_cast<std::int64_t>(current.transmitted_byte_count - previous.transmitted_byte_count);
    link.transmitted_size += transmitted_size;
    link.received_size +=
        static_cast<std::int64_t>(current.received_byte_count - previous.received_byte_count);
    if (std::exchange(link.rate, neighbor.rate) > kDequeueRateDivisor * neighbor.rate)
      link.rate_reduced_at = now;
    const bool has_earlier_rate =
        now < std::max(link.established_at, link.rate_reduced_at) + kMaxCounterDelay;
    const Duration transfer_time = has_earlier_rate ? 0s : compute_transfer_time(transmitted_size, link.rate);
    link.backlog = std::clamp<Duration>(link.backlog + transfer_time - elapsed, 0s, kMaxEchoQueueDelay);
    // Later traffic is behind the first request.
    if (now < link.unanswered_since + kMaxCounterDelay)
      link.max_backlog = std::max(link.max_backlog, link.backlog);
  }
}

void BestEffortProber::handle_reply(Instant now, const KernelAnswer& reply) {
  const NeighborTable::Neighbor* neighbor = table_.find_neighbor(reply.peer);
  if (neighbor == nullptr || !neighbor->best_effort) return;
  Link& link = *neighbor->best_effort;
  if (reply.header.icmp6_id == identifier_ + 1 && link.request_count > 0) ++link.priority_reply_count;
  if (reply.header.icmp6_id != identifier_) return;
  link.answered_at = now;
  link.round_trip_time = kEchoTimeUnit * static_cast<std::int16_t>(encode_send_time(reply.arrival_time) -
                                                                   reply.header.icmp6_seq);
  link.request_count = link.priority_reply_count = 0;
  link.is_defective = false;
}

BestEffortProber::SegmentMap BestEffortProber::summarize_segments(
    const std::vector<NeighborStatus>& neighbors) {
  SegmentMap segments;
  for (const NeighborStatus& neighbor : neighbors) {
    const Link& link = get_link(neighbor);
    Segment& segment = segments[neighbor.info.interface_index];
    ++segment.neighbor_count;
    segment.retrying_count += link.request_count > 0 && !link.is_defective ? 1 : 0;
    segment.is_suspect |= link.priority_reply_count >= kDefectReplyCount / 4 && !link.is_defective;
    segment.answered_at = std::max(segment.answered_at, link.answered_at);
    segment.priority_reply_count += link.priority_reply_count;
  }
  return segments;
}

Duration BestEffortProber::compute_dequeue_time(Instant now, const NeighborStatus& neighbor,
                                                const Link& link) {
  // This end knows the rate only of its own direction. The sender of inbound load knows the other, and
  // reports a defect.
  const std::int64_t received_rate =
      link.received_size * 1000 / std::max<std::int64_t>((now - link.unanswered_since) / 1ms, 1);
  const bool has_inbound_load =
      received_rate >= kMinInboundLoad && link.received_size >= kInboundLoadFactor * link.transmitted_size;
  return std::min(kMaxEchoQueueDelay,
                  std::max({compute_transfer_time(kMaxEchoQueueSize, neighbor.dequeue_rate),
                            kDequeueRateDivisor * link.max_backlog,
                            compute_transfer_time(kMaxEchoQueueSize, has_inbound_load ? received_rate : 0)}));
}

bool BestEffortProber::has_defect(Instant now, const NeighborStatus& neighbor, const Link& link,
                                  const Segment& segment) {
  const Duration queue_delay = link.round_trip_time - neighbor.info.round_trip_time;
  const bool is_loaded = neighbor.dequeue_rate > 0;
  const Duration timeout = std::max(2 * queue_delay, compute_dequeue_time(now, neighbor, link));
  const int unqueued_reply_count = is_loaded ? kLoadedDefectReplyCount : kDefectReplyCount;
  const bool has_own_evidence =
      link.priority_reply_count >=
      (queue_delay > kMinEchoQueueDelay ? kQueuedDefectReplyCount : unqueued_reply_count);
  const bool has_pooled_evidence = link.priority_reply_count >= kPooledReplyCount &&
                                   segment.priority_reply_count >= kQueuedDefectReplyCount &&
                                   segment.answered_at < link.unanswered_since;
  return (has_own_evidence || has_pooled_evidence) && now - link.unanswered_since > timeout;
}

void BestEffortProber::poll_link(Instant now, const NeighborStatus& neighbor, Link& link,
                                 const Segment& segment) {
  if (link.answered_at != link.established_at) link_layer_.report_echo_support(neighbor.id);
  link.is_defective |= has_defect(now, neighbor, link, segment);
  link_layer_.set_defect(now, neighbor.id, LinkDefect::kBestEffortLoss, link.is_defective);
  if (link.is_defective) {
    const Duration interval =
        std::clamp((now - link.answered_at) / kDefectAgeDivisor, kBusyEchoInterval, kMaxDefectEchoInterval);
    if (now >= link.probed_at + interval) send_requests(now, neighbor, link);
  } else if (link.request_count > 0 &&
             link.request_count <= kMaxUnansweredEchoCount + 4 * link.priority_reply_count &&
             !is_link_layer_affected(neighbor)) {
    is_awaiting_reply_ = true;
    const Duration reply_timeout =
        link.request_count == 1 ? link_layer_.get_retransmission_timeout(neighbor.id) : 0s;
    const Duration spacing = kEchoRetrySpacingFactor * compute_exchange_time(neighbor) *
                             segment.retrying_count / segment.neighbor_count;
    if (now >= link.probed_at + std::max(spacing, reply_timeout)) send_requests(now, neighbor, link);
  }
}

void BestEffortProber::poll_interfaces(Instant now, const std::vector<NeighborStatus>& neighbors,
                                       const SegmentMap& segments) {
  std::map<InterfaceIndex, const NeighborStatus*> next_neighbors;
  for (const NeighborStatus& neighbor : neighbors) {
    const InterfaceIndex index = neighbor.info.interface_index;
    Link& link = get_link(neighbor);
    if (link.is_defective || neighbor.info.is_marginal || is_link_layer_affected(neighbor) ||
        now < std::max(link.established_at, link.probed_at) + kBusyEchoInterval)
      continue;
    const bool is_stub = neighbor.stub_role != StubRole::kNone;
    const bool is_busy = neighbor.is_busy && !is_stub;
    const Duration min_interval = kEchoSpacingFactor * compute_exchange_time(neighbor);
    const Segment& segment = segments.at(index);
    Duration idle_interval = is_stub ? kStubEchoInterval : kIdleEchoInterval;
    if (const Duration shared_interval = kSegmentEchoInterval * segment.neighbor_count;
        shared_interval > idle_interval && link_layer_.has_beacons(neighbor.id) &&
        link_driver_.watch_queue(index))
      idle_interval = shared_interval;
    const bool is_overdue =
        is_busy && now >= link.probed_at + std::max(kMaxBusyNeighborEchoInterval, min_interval);
    // The first sign of a defect on an interface has all its neighbors probed, since they may share the
    // queue.
    if (is_overdue || segment.is_suspect) {
      send_requests(now, neighbor, link);
      continue;
    }
    const bool is_tested_remotely = !is_busy && segment.neighbor_count == 1 &&
                                    link.answered_at != link.established_at &&
                                    link_driver_.has_echo_request(index, now - kRemoteEchoTimeout);
    if (is_tested_remotely) continue;
    const Duration interval =
        std::max(is_busy ? kBusyEchoInterval : idle_interval, min_interval / segment.neighbor_count);
    if (now < table_.get_segment(index).best_effort_probed_at + interval) continue;
    const NeighborStatus*& next = next_neighbors[index];
    if (next == nullptr || link.probed_at < get_link(*next).probed_at) next = &neighbor;
  }
  for (const auto& [index, neighbor] : next_neighbors) {
    table_.get_segment(index).best_effort_probed_at = now;
    send_requests(now, *neighbor, get_link(*neighbor));
  }
}

void BestEffortProber::send_requests(Instant now, const NeighborStatus& neighbor, Link& link) {
  const auto send_request = [&](bool has_priority) {
    icmp6_hdr header{.icmp6_type = ICMP6_ECHO_REQUEST};
    header.icmp6_id = static_cast<std::uint16_t>(identifier_ + (has_priority ? 1 : 0));
    header.icmp6_seq = encode_send_time(now);
    const auto request = std::bit_cast<EchoHeader>(header);
    // A failed send is a lost packet.
    if (!socket_.send_request(neighbor.get_peer_address(), request, has_priority)) return;
    link_layer_.report_control_packet(neighbor.info.interface_index);
    link_layer_.charge_host_packet(now, neighbor.id, kEchoExchangeSize);
  };
  send_request(false);
  if (link.request_count == 0) {
    link.unanswered_since = now;
    link.received_size = link.transmitted_size = 0;
    link.max_backlog = link.backlog;
  }
  if (++link.request_count > 1 && !link.is_defective) send_request(true);
  link.probed_at = now;
  is_awaiting_reply_ = true;
}

}  // namespace vento
