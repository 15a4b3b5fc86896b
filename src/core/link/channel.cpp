#include "link/channel.hpp"

#include <cmath>
#include <utility>

#include "link/link_timers.hpp"

namespace vento::link_detail {
namespace {

constexpr std::array kPriorities{Priority::kControl, Priority::kRouting, Priority::kDirectory};
/// Below PacketWindow::kSize, so that one acknowledgment covers the whole flight.
constexpr std::size_t kMaxFlightPacketCount = 48;
/// Small packets have to cover a round trip of seconds. They are spaced, so each gets several
/// acknowledgments.
constexpr std::size_t kSmallPacketFlightFactor = 3;
constexpr int kPacketsPerAcknowledgment = 4;
constexpr int kMaxTrainLength = 9;
constexpr PacketNumber kMaxUnheardAcknowledgmentCount = 3;
constexpr int kMaxClockDriftPercent = 1;
constexpr Duration kMinSlowRoundTrip = 10ms;
/// 2 Mbit/s, and the time of one full packet at 256 kbit/s.
constexpr std::int64_t kMarginalCapacity = 8 * kDefaultCapacity;
/// Above this congestion delay the queue may be full, so each segment must fit in a small packet.
constexpr Duration kLongQueueDelay = 2s;
/// A route change has about 15 bytes, and its packet and acknowledgment have 160 bytes of headers.
constexpr Duration kMaxSaturatedBatchInterval = 1s;
constexpr Duration kMinSaturatedQueueingDelay = 200ms;
/// The first probes repeat a tail of at most this size, which saves a round trip. A larger tail may just be
/// slow to serialize, so it is repeated only after an acknowledgment shows the loss.
constexpr std::size_t kMaxRepeatedTailSize = 400;
constexpr std::uint32_t kMaxTailRepeatCount = 4;
/// Behind a larger flight, a requested copy would only add to the queue.
constexpr std::size_t kMaxCopySize = 2 * kMaxPacketSize;
/// Below the acknowledgment delay of a fast link, so that a batch acknowledges the neighbor's batch.
constexpr Duration kBatchInterval = 10ms;
constexpr Duration kUnbatchedBacklog = 3 * kBatchInterval;
/// The hellos and challenges of one handshake. The budget has room for only one in 5 s.
constexpr std::size_t kHandshakeSize = 400;
/// This many channels of a segment each send one small frame in the time that its queue takes. With their
/// acknowledgments, that keeps the queue at about 50 frames.
constexpr std::int64_t kChannelsPerQueueDelay = 24;
/// A radio may deliver only this fraction of the rate that a train has measured.
constexpr int kLoadedRateDivisor = 2;
/// Limits the compression histories of one segment to 1.5 MiB.
constexpr std::int64_t kMaxCompressingNeighborCount = 64;
/// Fewer frames a second do not fill a radio by their overhead.
constexpr std::int64_t kMinLoadedPacketRate = 200;
/// Below this share of its configured rate, the load of a crowded slow segment may be only control traffic.
constexpr int kFullLoadPercent = 80;
/// TCP senders pause for many seconds behind a long queue. A delay that lasts longer is that of the link.
constexpr Duration kMaxDequeueTime = 1min;

}  // namespace

Channel::Channel(Instant now, Duration round_trip_time, NeighborId neighbor, bool is_primary,
                 ChannelPolicy& policy, LinkListener& listener, LinkCounters& counters)
    : policy_(policy),
      listener_(listener),
      counters_(counters),
      quality_(now, round_trip_time),
      cost_(now, quality_),
      rate_meter_(now),
      liveness_(now, is_primary, policy.probing, quality_),
      capacity_estimator_(policy.trials),
      pacer_(now, kDefaultCapacity),
      directory_throttle_(now, quality_),
      largest_received_at_(now),
      flush_at_(now),
      backlog_end_(now),
      neighbor_(neighbor) {}

bool Channel::enqueue_message(Priority priority, Bytes message, std::uint64_t replacement_key,
                              bool is_urgent) {
  const bool is_accepted = get_sender(priority).enqueue_message(
      std::move(message), replacement_key, quality_.get_congestion_delay() > 0s, is_urgent);
  counters_.refused_message_count += is_accepted ? 0 : 1;
  return is_accepted;
}

std::size_t Channel::get_queue_size() const {
  std::size_t size = 0;
  for (const StreamSender& sender : senders_) {
    size += sender.get_memory_size();
  }
  return size;
}

bool Channel::may_be_fast() const {
  return policy_.configured_capacity == 0 && policy_.share_count == 1 &&
         capacity_estimator_.may_be_fast(quality_.get_min_round_trip());
}

Duration Channel::get_queue_delay(Priority priority) {
  // A long queue forms a train, which measures the link within one short round trip.
  if (may_be_fast() && get_sender(priority).get_queued_byte_count() <= kMaxMessageSize) return {};
  const std::int64_t rate = size_limiter_.is_limited(largest_received_at_)
                                ? std::min(size_limiter_.get_data_rate(), pacer_.get_rate())
                                : pacer_.get_rate();
  return Duration(1s) * static_cast<std::int64_t>(get_sender(priority).get_queued_byte_count()) / rate;
}

bool Channel::request_transmission(Instant time) {
  return time < std::exchange(produce_at_, std::min(produce_at_, time));
}

bool Channel::request_batched_transmission(Instant now) {
  if (is_slow() && is_saturated(now)) {
    return request_transmission(now +
                                std::min(2 * quality_.get_queueing_delay(), kMaxSaturatedBatchInterval));
  }
  // Intervals end at the same instants on all channels, so that one poll serves them all.
  const Instant interval_end = now + kBatchInterval - now.time_since_epoch() % kBatchInterval;
  return backlog_end_ > now + kUnbatchedBacklog ? request_transmission(interval_end)
                                                : request_immediate_transmission(now);
}

void Channel::request_probe(Instant now) {
  if (!liveness_.is_waiting()) {
    is_probe_due_ = true;
    flush_at_ = now;
  }
}

void Channel::request_padded_probe(Instant now) {
  trial_packet_count_ = std::max(trial_packet_count_, 1);
  flush_at_ = now;
}

void Channel::request_hello_report(Instant now) {
  is_hello_report_due_ = true;
  flush_at_ = std::min(flush_at_, now + quality_.get_ack_delay());
}

bool Channel::receive_packet(Instant now, Instant arrived_at, const ChannelFields& fields) {
  if (!received_.is_fresh(fields.number)) {
    ++counters_.replayed_packet_count;
    return false;
  }
  if (fields.largest_received >= next_number_ || has_stream_error_) {
    ++counters_.malformed_packet_count;
    return false;
  }
  const WindowChange change = received_.insert(fields.number);
  if (change.sent_count > 0) {
    largest_received_at_ = arrived_at;
  }
  train_meter_.record_packet(arrived_at, fields.packet_size, fields.continues_train && change.sent_count > 0,
                             change.sent_count > 1);
  update_load(now);
  quality_.record_inbound(change, liveness_.get_silence(now) >= kMinBusySilence);
  liveness_.record_reception(now, fields);
  schedule_acknowledgment(now, fields, change.sent_count > 1);
  apply_acknowledgment(now, arrived_at, fields, change);
  cost_.record_inbound(change);
  capacity_estimator_.record_train(now, fields.train, quality_.get_min_round_trip(), policy_.share_count > 1);
  liveness_.set_capacity(get_capacity(), policy_.share_count);
  update_pacer(now);
  // An empty bucket would delay the transmission that starts a trial. A further padded packet replaces it.
  if (flight_.empty() && may_be_fast() && pacer_.get_release_time(Priority::kRouting) > now &&
      trial_packet_count_ == 0 && try_start_trial(now))
    ++trial_packet_count_;
  quality_.age_estimates(now);
  rate_meter_.record_train(now, fields.train, std::countr_one(acknowledged_.arrived_mask) < kMaxTrainLength,
                           policy_.load);
  if (is_saturated(now)) rate_meter_.record_saturation();
  if (!has_been_slow_) cost_.read_multicast_fields(fields);
  cost_.update_cost(now, backlog_end_);
  if (fields.is_probe || !fields.segments.empty())
    repeat_timer_.record_acknowledgment_request(!fields.segments.empty() || !liveness_.is_on_standby());
  has_been_slow_ |= is_slow() && !liveness_.is_paced();
  is_compact_ |= has_been_slow_ || is_segment_backlogged(now);

  const StreamReceiver::MessageHandler handle_message = [this](Priority priority, ByteSpan message) {
    if (has_stream_error_) return;
    counters_.malformed_message_count += listener_.handle_message(neighbor_, priority, message) ? 0 : 1;
  };
  const bool is_malformed =
      !std::all_of(fields.segments.begin(), fields.segments.end(), [&](const Segment& segment) {
        return receivers_[static_cast<std::size_t>(segment.priority)].receive_segment(segment,
                                                                                      handle_message);
      });
  if (is_malformed) {
    has_stream_error_ = true;
    ++counters_.malformed_packet_count;
    flush_at_ = now;
  }
  return !has_stream_error_;
}

void Channel::record_station_rate(Instant now, std::int64_t rate) {
  if (rate <= 0) {
    station_rate_ = {};
  } else {
    station_rate_.record_sample(now, rate);
  }
  update_cost_rate();
  cost_.update_cost(now, backlog_end_);
}

std::int64_t Channel::get_inherited_rate() const {
  if (!is_shared()) return 0;
  const Duration round_trip = quality_.get_min_round_trip();
  // On a short segment the measured neighbor may be one slow station, and on a long one this may be a bridge.
  const bool is_inherited = round_trip < kMaxRadioRoundTrip
                                ? policy_.highest_rate > kReferenceRate
                                : is_similar_round_trip(round_trip, policy_.highest_rate_round_trip);
  return is_inherited ? policy_.highest_rate : 0;
}

void Channel::update_cost_rate() {
  const std::int64_t measured_rate = std::min(rate_meter_.get_cost_rate(), policy_.port_rate);
  if (measured_rate > policy_.highest_rate && !is_similar_rate(measured_rate, policy_.highest_rate)) {
    policy_.highest_rate = measured_rate;
    policy_.highest_rate_round_trip = quality_.get_min_round_trip();
  }
  const std::array rates{policy_.configured_capacity, station_rate_.get_rate(), measured_rate,
                         get_inherited_rate()};
  const auto* const rate = std::ranges::find_if(rates, [](std::int64_t value) { return value != 0; });
  if (rate != rates.end()) {
    cost_.set_rate(*rate, rate == &rates[1]);
  } else if (is_fast() || policy_.load > 2 * kDefaultCapacity) {
    cost_.end_slow_assumption();
  }
}

void Channel::schedule_acknowledgment(Instant now, const ChannelFields& fields, bool follows_gap) {
  if (fields.is_probe || !fields.segments.empty()) {
    const bool is_urgent =
        ++unacknowledged_packet_count_ >= kPacketsPerAcknowledgment || fields.is_probe || follows_gap;
    // A neighbor that sends beacons is on a crowded segment too, and waits as long before a retry.
    const Duration segment_delay =
        liveness_.has_beacons(now)
            ? std::min(get_small_frame_interval(), policy_.probing.min_retry_interval / 2)
            : 0s;
    flush_at_ =
        std::min(flush_at_, is_urgent ? now : now + std::max(quality_.get_ack_delay(), segment_delay));
  }
}

void Channel::apply_acknowledgment(Instant now, Instant arrived_at, const ChannelFields& fields,
                                   const WindowChange& inbound_change) {
  detect_stall(now);
  const WindowChange change = acknowledged_.merge({fields.largest_received, ~fields.missing_mask});
  quality_.record_outbound(change, liveness_.get_silence(now) >= kMinBusySilence);
  const PacketNumber unheard_count = next_number_ - 1 - acknowledged_.largest;
  if (change.sent_count == 0 && unheard_count > 0) {
    cost_.record_outbound(change);
    if (fields.is_probe && fields.segments.empty() && unheard_count >= kMaxUnheardAcknowledgmentCount &&
        !liveness_.is_on_standby()) {
      // The neighbor keeps probing and hears no answer, so the outbound direction is suspect.
      request_probe(now);
    }
    return;
  }
  retire_packets(now, arrived_at, fields);
  cost_.record_outbound(change);
  for (StreamSender& sender : senders_) {
    sender.apply_acknowledgment(acknowledged_);
  }
  liveness_.record_progress(now, flight_.empty() ? kNever : flight_.front().sent_at,
                            change.get_lost_count() + inbound_change.get_lost_count());
}

void Channel::retire_packets(Instant now, Instant arrived_at, const ChannelFields& fields) {
  auto packet = flight_.begin();
  for (; packet != flight_.end() && packet->number <= acknowledged_.largest; ++packet) {
    flight_size_ -= packet->size;
    if (packet->number == acknowledged_.largest && fields.ack_delay < kMaxEncodedAckDelay) {
      const Duration min_ack_delay = fields.ack_delay * (100 - kMaxClockDriftPercent) / 100;
      const Duration round_trip = std::max(arrived_at - packet->sent_at - min_ack_delay, Duration::zero());
      quality_.record_round_trip(now, round_trip, is_loaded_);
      cost_.record_round_trip(round_trip, get_capacity(), is_loaded_);
      if (packet->sent_at >= stall_end_ && !liveness_.is_paced()) {
        quality_.record_congestion_sample(round_trip);
        policy_.probing.queue_delay =
            (policy_.probing.queue_delay + round_trip - quality_.get_min_round_trip()) / 2;
        liveness_.record_round_trip(now, round_trip);
        capacity_estimator_.record_excess_delay(now, round_trip - quality_.get_min_round_trip());
      }
      capacity_estimator_.record_packet(packet->size, round_trip, quality_.get_min_round_trip());
      // A long ack_delay is a stall of the neighbor, unless an earlier acknowledgment was lost.
      const Duration excluded_delay = received_.contains(fields.number - 1)
                                          ? std::min(fields.ack_delay, quality_.get_ack_delay())
                                          : fields.ack_delay;
      quality_.record_response_time(std::max(now - packet->sent_at - excluded_delay, Duration::zero()));
    }
    if (packet->size >= kFullPacketSize && acknowledged_.contains(packet->number))
      full_packet_sent_at_ = packet->sent_at;
    size_limiter_.record_outcome(now, packet->is_large, acknowledged_.contains(packet->number));
  }
  flight_.erase(flight_.begin(), packet);
  if (flight_.empty() && flight_.capacity() > kPacketsPerAcknowledgment) {
    flight_.shrink_to_fit();
  }
}

std::int64_t Channel::get_capacity() const {
  if (policy_.configured_capacity != 0) return policy_.configured_capacity;
  // No train crosses a marginal link. A slow one has a longer round trip, at the latest when a queue forms.
  const bool is_short = quality_.get_retransmission_timeout() <= kMinSlowBridgeRoundTrip;
  return std::max(capacity_estimator_.get_capacity(),
                  cost_.is_marginal() && is_short ? kMarginalCapacity : 0);
}

std::int64_t Channel::get_link_rate() const {
  return policy_.configured_capacity != 0 ? policy_.configured_capacity : rate_meter_.get_unlimited_rate();
}

void Channel::update_load(Instant now) {
  const std::int64_t rate = get_link_rate();
  const bool has_byte_load = policy_.load * kLoadedRateDivisor >= rate;
  // On a radio, a small frame can take nearly the airtime of a full one.
  const bool has_packet_load = policy_.packet_rate >= std::max(rate / kFullPacketSize, kMinLoadedPacketRate);
  if (rate != 0 && (has_byte_load || has_packet_load)) {
    rate_meter_.record_load();
    loaded_at_ = now;
    dequeue_rate_ = has_byte_load ? std::min(policy_.load, rate) : 0;
    is_loaded_ = true;
  } else if (!cost_.has_queue() || now >= loaded_at_ + kMaxDequeueTime) {
    is_loaded_ = false;
  }
  liveness_.set_loaded(is_loaded_);
}

Instant Channel::get_recovery_probe_time() const {
  return !liveness_.is_waiting() && cost_.is_recovering()
             ? largest_received_at_ + kLossSampleInterval * policy_.share_count
             : kNever;
}

bool Channel::is_slow() const {
  return quality_.get_queue_margin() > 0s && get_capacity() <= kDefaultCapacity &&
         (quality_.get_min_round_trip() >= kMinSlowRoundTrip || has_had_user_traffic());
}

bool Channel::is_segment_backlogged(Instant now) const {
  const bool is_rate_known = policy_.configured_capacity != 0 || policy_.trials.capacity != 0;
  return is_shared() && policy_.share_count <= kMaxCompressingNeighborCount && is_rate_known &&
         get_capacity() <= kDefaultCapacity && pacer_.get_rate() == kMinRate &&
         pacer_.get_release_time(Priority::kDirectory) > now;
}

void Channel::update_pacer(Instant now) {
  constexpr Duration kBacklogTime = 2s;
  constexpr int kBacklogFactor = 3;
  // A standing backlog makes the upper layers time out, which adds to it. Unless the operator has set the
  // rate or the interface is shared or has user traffic, the backlog then gets about half of the estimated
  // capacity.
  const bool has_backlog =
      get_data_time(Priority::kControl) <= now && pacer_.get_release_time(Priority::kRouting) > now;
  if (has_backlog) {
    if (now - exhaustion_end_ > kBacklogTime) exhaustion_start_ = now;
    exhaustion_end_ = now;
  }
  const bool is_overloaded =
      now - exhaustion_end_ <= kBacklogTime && exhaustion_end_ - exhaustion_start_ >= kBacklogTime;
  // A link that is known to be fast need not wait for the backlog.
  const bool has_spare_capacity = (is_overloaded || is_fast()) && policy_.configured_capacity == 0 &&
                                  policy_.share_count == 1 && now >= policy_.probing.busy_until;
  const std::int64_t capacity = get_capacity() * (has_spare_capacity ? kBacklogFactor : 1);
  pacer_.set_capacity(now, std::max<std::int64_t>(capacity / policy_.share_count, 1));
}

void Channel::resume_pacer(Instant now, Instant full_time) {
  if (full_time <= now) return;
  update_pacer(now);
  pacer_.restore_full_time(full_time);
  pacer_.charge_packet(now, kHandshakeSize);
}

void Channel::detect_stall(Instant now) {
  if (now - liveness_.get_deadline() > kMinProcessDelay) {
    stall_end_ = now;
  }
}

void Channel::run_probe_timer(Instant now) {
  if (now < liveness_.get_deadline()) {
    return;
  }
  detect_stall(now);
  const bool is_retry = liveness_.record_probe(now);
  is_probe_due_ = true;
  if (is_retry && liveness_.get_retry_count() <= kMaxTailRepeatCount && !flight_.empty()) {
    // On a slow link, the packets after the oldest are probably still in transit.
    const PacketNumber last_number =
        (quality_.get_queue_margin() > 0s ? flight_.front() : flight_.back()).number;
    for (StreamSender& sender : senders_) sender.retransmit_tail(kMaxRepeatedTailSize, last_number);
  }
}

bool Channel::build_packet(Instant now, std::size_t segment_capacity, ChannelFields& fields) {
  update_pacer(now);
  run_probe_timer(now);
  if (repeat_timer_.take_retransmission(now)) {
    for (StreamSender& sender : senders_) sender.retransmit_tail(SIZE_MAX, next_number_);
  }
  // The first packet of a train only marks its start.
  const bool starts_train = try_start_measurement(now);
  is_probe_due_ |= starts_train || now >= get_recovery_probe_time();
  fields.is_padded = trial_packet_count_ > 0 && !starts_train;
  if (fields.is_padded) {
    --trial_packet_count_;
    is_probe_due_ = true;
  }
  if (is_probe_due_ || now >= flush_at_) {
    partial_packet_time_ = Instant::min();
  }
  if (produce_at_ != kNever && is_saturated(now) &&
      (is_probe_due_ || now >= std::min(flush_at_, get_send_time(Priority::kControl)))) {
    // The batch shares a packet that is sent anyway.
    produce_at_ = Instant::min();
  }
  const bool is_limited = size_limiter_.is_limited(now);
  SegmentBatch batch{next_number_,
                     is_limited
                         ? get_small_data_size() + (is_compact_ ? kMaxSegmentOverhead : kMaxFragmentOverhead)
                         : segment_capacity,
                     fields.segments, counters_.retransmission_count, is_limited};
  // Without user traffic, a long round trip more likely comes from a host that has no processor time to
  // spare.
  batch.compresses_messages =
      is_compact_ && ((is_slow() && has_had_user_traffic()) || is_segment_backlogged(now));
  if (is_limited || (is_compact_ && quality_.get_congestion_delay() > kLongQueueDelay)) {
    batch.max_segment_size = get_small_data_size();
  }
  select_segments(now, fields.is_padded, batch);
  if (fields.segments.empty() && !fields.is_padded && !is_probe_due_ && now < flush_at_) {
    return false;
  }
  fields.number = next_number_++;
  fields.largest_received = received_.largest;
  fields.missing_mask = ~received_.arrived_mask;
  if (is_compact_) {
    trimmer_.trim_mask(fields, acknowledged_.largest);
  }
  fields.ack_delay = now - largest_received_at_;
  fields.busy_interval = fields.segments.empty() ? liveness_.get_advertised_interval(now) : 0s;
  fields.min_probe_interval = fields.segments.empty() ? liveness_.get_min_probe_interval(now) : 0s;
  fields.has_traffic_report = fields.segments.empty() && liveness_.has_inbound_traffic(now);
  fields.shared_queue_delay = fields.segments.empty() ? liveness_.get_shared_queue_delay() : 0s;
  fields.train = train_meter_.take_report();
  if (!has_been_slow_ && !is_slow())
    cost_.write_multicast_fields(static_cast<std::uint8_t>(policy_.next_hello_index), fields);
  fields.continues_train = !flight_.empty() && flight_.back().sent_at == now;
  fields.is_probe = std::exchange(is_probe_due_, false);
  fields.has_hello_report = std::exchange(is_hello_report_due_, false);
  flush_at_ = repeat_timer_.record_transmission(now, !fields.segments.empty());
  if (trial_packet_count_ > 0) flush_at_ = now;
  unacknowledged_packet_count_ = 0;
  return true;
}

void Channel::select_segments(Instant now, bool is_trial, SegmentBatch& batch) {
  bool is_higher_priority_due = false;
  for (const Priority priority : kPriorities) {
    if (is_higher_priority_due && credits_.is_starved(priority)) {
      fill_batch(now, priority, batch);
    }
    is_higher_priority_due |= get_send_time(priority) <= now;
  }
  for (const Priority priority : kPriorities) {
    if (is_trial || get_send_time(priority) <= now) {
      fill_batch(now, priority, batch);
      // A sender that is about to stop for an acknowledgment must not also wait for kAckDelay.
      is_probe_due_ |=
          get_sender(priority).has_sendable_segment() && get_data_time(priority) <= now &&
          flight_size_ + kFullPacketSize >= pacer_.get_flight_limit(priority, quality_.get_min_round_trip());
    }
  }
}

void Channel::fill_batch(Instant now, Priority priority, SegmentBatch& batch) {
  StreamSender& sender = get_sender(priority);
  const std::size_t initial_free_size = batch.free_size;
  const bool is_throttled =
      priority == Priority::kDirectory && directory_throttle_.is_active(now, policy_.probing.busy_until);
  const bool is_unpaced = is_lookup_waiting(priority) && !is_shared();
  const std::size_t target_size = is_unpaced ? kMaxPacketSize - 1 : kMaxPacketSize;
  sender.fill_batch(batch, is_throttled ? DirectoryThrottle::kBurstSize : target_size);
  while (priority == Priority::kRouting && can_produce_message() && produce_at_ <= now) {
    produce_at_ = kNever;
    Bytes message = listener_.produce_message(neighbor_);
    if (message.empty()) {
      break;
    }
    produce_at_ = Instant::min();
    // A quiet channel sends two messages at once. One message per interval keeps it busy.
    backlog_end_ = std::clamp(backlog_end_, now, now + kUnbatchedBacklog) + 2 * kBatchInterval;
    // The listener considers the message sent. Only a new adjacency makes it send that state again.
    has_stream_error_ |= !enqueue_message(priority, std::move(message));
    sender.fill_batch(batch);
  }
  const std::size_t size = initial_free_size - batch.free_size;
  credits_.spend_credit(priority, size);
  if (is_unpaced) lookup_size_ += size;
  if (is_throttled && size > 0) {
    directory_throttle_.record_transmission(now, size);
  }
  for (const Priority other : kPriorities) {
    if (other > priority && get_data_time(other) <= now) {
      credits_.add_credit(other, size);
    }
  }
}

void Channel::record_transmission(Instant now, const ChannelFields& fields, std::size_t size) {
  if (fields.segments.empty() && !fields.is_padded) {
    pacer_.charge_unpaced_packet(now, size);
  } else {
    // The schedule limits the trials of a shared interface, where one would empty a neighbor's bucket for
    // seconds.
    const bool has_only_lookups =
        lookup_size_ > 0 && std::ranges::all_of(fields.segments, [](const Segment& segment) {
          return segment.priority == Priority::kDirectory;
        });
    const bool is_free = fields.is_padded ? policy_.share_count > 1 : has_only_lookups;
    pacer_.charge_packet(now, is_free ? 0 : size - std::min(size, lookup_size_));
  }
  lookup_size_ = 0;
  if (uses_shared_budget()) {
    const std::int64_t minimum_sum = std::min(kMinRate * policy_.share_count, get_capacity() / 2);
    policy_.shared_budget.charge_packet(now, size, std::max(minimum_sum, is_fast() ? get_capacity() / 6 : 0));
  }
  if (fields.segments.empty() && !fields.is_probe && !fields.is_padded) {
    return;
  }
  std::size_t data_size = 0;
  for (const Segment& segment : fields.segments) {
    data_size += segment.data.size();
  }
  flight_.push_back(
      {fields.number, now, static_cast<std::uint32_t>(size), data_size > get_small_data_size()});
  flight_size_ += size;
  liveness_.record_transmission(now, fields.is_probe);
  if (!fields.segments.empty()) {
    size_limiter_.record_transmission(now, fields.number);
    const bool is_partial = size < kMaxPacketSize / 2 && !size_limiter_.is_limited(now);
    partial_packet_time_ = is_partial ? now : Instant::min();
    if (fields.segments.back().priority != Priority::kControl) small_frame_time_ = partial_packet_time_;
  }
  if (size_limiter_.is_limited(now)) {
    repeat_segments();
    return;
  }
  if (StreamSender& sender = get_sender(Priority::kRouting);
      !sender.has_sendable_segment() && std::exchange(is_copy_due_, false))
    sender.retransmit_tail(kMaxCopySize, next_number_);
  if (!fields.segments.empty() && !fields.is_padded && trial_packet_count_ == 0) try_start_trial(now);
}

bool Channel::try_start_trial(Instant now) {
  const bool is_budget_low = pacer_.get_release_time(Priority::kDirectory) > now;
  // A large flight is a train already, and its acknowledgments will tell as much as a trial.
  const bool is_flight_small = flight_size_ < 4 * kMaxPacketSize;
  if (policy_.configured_capacity != 0 || !is_budget_low || !is_flight_small ||
      capacity_estimator_.is_exact(now))
    return false;
  const Duration retry_timeout = 3 * quality_.get_retransmission_timeout() * policy_.share_count;
  trial_packet_count_ = capacity_estimator_.start_trial(now, retry_timeout);
  if (trial_packet_count_ > 0) flush_at_ = now;
  return trial_packet_count_ > 0;
}

Instant Channel::get_measurement_time() const {
  if (policy_.configured_capacity != 0 || !has_received_packet() || cost_.is_marginal() || !flight_.empty())
    return kNever;
  const Duration round_trip = quality_.get_min_round_trip();
  // A share of the default capacity is too little for a start, so a segment without a queue cannot wait.
  const bool is_clear_segment =
      is_shared() && std::max(round_trip, quality_.get_latest_round_trip()) < kMinQueueRoundTrip;
  const bool is_first = policy_.trials.capacity == 0 && (round_trip < kMaxRadioRoundTrip || is_clear_segment);
  const bool is_first_on_segment = is_first && is_shared();
  if (liveness_.is_paced() && !is_first_on_segment) return kNever;
  const bool is_stub_link = liveness_.get_stub_role() != StubRole::kNone;
  const Instant time = rate_meter_.get_deadline(is_first ? 0s : round_trip, policy_.probing,
                                                policy_.share_count, is_stub_link);
  // On an idle segment, a trial for each pair of nodes would cost more than it gains. The rate of a
  // stub link matters only for telling a queue from a defect.
  return (!is_shared() && !is_stub_link) || is_first_on_segment || time < policy_.probing.busy_until ? time
                                                                                                     : kNever;
}

bool Channel::try_start_measurement(Instant now) {
  if (now < get_measurement_time() || trial_packet_count_ > 0) return false;
  rate_meter_.record_attempt(now);
  const Duration retry_timeout = quality_.get_retransmission_timeout() * policy_.share_count;
  trial_packet_count_ = rate_meter_.needs_full_trial()
                            ? capacity_estimator_.start_trial(now, retry_timeout)
                            : capacity_estimator_.start_short_trial(now, retry_timeout);
  return trial_packet_count_ > 0;
}

bool Channel::needs_hellos(Instant now) const {
  return now < liveness_.get_busy_end() && !has_been_slow_ && is_fast() && !cost_.is_marginal();
}

// A loss shows only after a round trip of seconds, so spare packets repeat the segments in flight.
void Channel::repeat_segments() {
  get_sender(Priority::kControl).repeat_retransmissions(size_limiter_.get_copy_count());
  get_sender(Priority::kRouting).repeat_retransmissions(size_limiter_.get_copy_count());
  const auto has_sendable_segment = [this] {
    return get_sender(Priority::kControl).has_sendable_segment() ||
           get_sender(Priority::kRouting).has_sendable_segment();
  };
  for (std::size_t copy_count = 2; copy_count <= size_limiter_.get_copy_count() && !has_sendable_segment();
       ++copy_count) {
    get_sender(Priority::kControl).repeat_segment(copy_count);
    get_sender(Priority::kRouting).repeat_segment(copy_count);
  }
}

Instant Channel::get_data_time(Priority priority) const {
  const StreamSender& sender = senders_[static_cast<std::size_t>(priority)];
  if (sender.has_sendable_segment()) {
    return priority == Priority::kDirectory
               ? directory_throttle_.get_release_time(sender.has_urgent_segment())
               : Instant::min();
  }
  return priority == Priority::kRouting && can_produce_message() ? produce_at_ : kNever;
}

// All pairs of a segment exchange routes, and a frame takes airtime however small it is.
Duration Channel::get_small_frame_interval() const {
  const std::int64_t count = policy_.probing.transit_link_count;
  if (count <= 1 || liveness_.may_be_leaf_link()) return {};
  return std::min(
      std::max(policy_.probing.queue_delay, kAckDelay) * (count * (count + 1)) / kChannelsPerQueueDelay,
      policy_.probing.shared_retry_interval);
}

Instant Channel::get_send_time(Priority priority) const {
  const Instant data_time = get_data_time(priority);
  const std::size_t factor = size_limiter_.is_limited(largest_received_at_) ? kSmallPacketFlightFactor : 1;
  if (data_time == kNever || flight_.size() >= factor * kMaxFlightPacketCount ||
      flight_size_ >= factor * pacer_.get_flight_limit(priority, quality_.get_min_round_trip())) {
    return kNever;
  }
  // While routes borrow, the neighbor's own bucket stays empty, so a lookup has to borrow too.
  const Priority borrow_priority = is_lookup_waiting(priority) ? Priority::kControl : priority;
  const Instant borrow_time =
      uses_shared_budget() ? policy_.shared_budget.get_release_time(borrow_priority) : kNever;
  Instant release_time = pacer_.get_release_time(priority);
  if (is_lookup_waiting(priority))
    release_time = is_shared() ? pacer_.get_release_time(Priority::kRouting) : Instant::min();
  const bool is_spaced = priority != Priority::kControl && !is_lookup_waiting(priority);
  return std::max({data_time, partial_packet_time_ + quality_.get_coalescing_delay(),
                   is_spaced ? small_frame_time_ + get_small_frame_interval() : Instant::min(),
                   size_limiter_.get_release_time(priority), std::min(release_time, borrow_time)});
}

Instant Channel::get_deadline() const {
  Instant deadline = std::min({flush_at_, liveness_.get_deadline(), repeat_timer_.get_deadline(),
                               get_measurement_time(), get_recovery_probe_time()});
  for (const Priority priority : kPriorities) {
    deadline = std::min(deadline, get_send_time(priority));
  }
  return deadline;
}

bool Channel::has_low_rate() const {
  constexpr std::int64_t kMaxLowRate = 4 * kDefaultCapacity;
  const std::int64_t rate = get_link_rate();
  return rate != 0 ? rate <= kMaxLowRate
                   : !is_fast() && quality_.get_min_round_trip() >= kMinSlowBridgeRoundTrip;
}

bool Channel::is_saturated(Instant now) const {
  return quality_.get_queueing_delay() > kMinSaturatedQueueingDelay &&
         directory_throttle_.is_active(now, policy_.probing.busy_until);
}

void Channel::fill_status(Instant now, NeighborStatus& status) const {
  status.loss_percent = static_cast<std::uint32_t>(std::lrint(100 * quality_.get_round_trip_loss()));
  status.pacing_rate_kbit = static_cast<std::uint32_t>(pacer_.get_rate() * 8 / 1000);
  status.has_queue = cost_.has_queue() && is_loaded_;
  status.has_missed_probes = liveness_.is_suspect();
  // Only a packet from the neighbor updates `is_loaded_`, and an idle segment has none.
  const std::int64_t max_control_load =
      is_shared() && pacer_.get_rate() == kMinRate ? policy_.configured_capacity * kFullLoadPercent / 100 : 0;
  const std::int64_t min_load = std::max(dequeue_rate_ / kLoadedRateDivisor, max_control_load);
  const bool is_dequeuing = is_loaded_ && (status.has_queue || policy_.load >= min_load);
  status.rate = get_link_rate();
  status.load = policy_.load;
  status.cost_rate = cost_.get_rate();
  status.dequeue_rate = is_dequeuing ? dequeue_rate_ : 0;
  status.full_packet_sent_at = full_packet_sent_at_;
  status.is_saturated = is_saturated(now);
  status.has_spare_budget = pacer_.get_full_time() <= now + kBusyProbeInterval;
  status.is_paced = liveness_.is_paced();
  status.stub_role = liveness_.get_stub_role();
  status.is_busy = now < policy_.probing.busy_until;
  for (const StreamSender& sender : senders_) {
    status.queued_byte_count += sender.get_queued_byte_count();
  }
}

}  // namespace vento::link_detail
