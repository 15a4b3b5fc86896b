// The reliable, paced channel of one adjacency: it numbers and acknowledges packets and decides what the next
// one carries. Every packet acknowledges the latest 64 of the other direction.
#pragma once

#include "link/acknowledgment_trimmer.hpp"
#include "link/capacity_estimator.hpp"
#include "link/directory_throttle.hpp"
#include "link/link_layer.hpp"
#include "link/liveness.hpp"
#include "link/message_stream.hpp"
#include "link/pacer.hpp"
#include "link/priority_credits.hpp"
#include "link/rate_meter.hpp"
#include "link/repeat_timer.hpp"
#include "link/size_limiter.hpp"

namespace vento::link_detail {

/// Shared by the channels of one interface.
struct ChannelPolicy {
  ProbePolicy probing;
  TrialSchedule trials;
  SharedBudget shared_budget;
  /// In bytes per second; 0 if no rate is configured.
  std::int64_t configured_capacity = 0;
  /// See InterfaceConfig::port_rate_kbit. In bytes per second.
  std::int64_t port_rate = kMaxCostRate;
  /// The first rate that a channel has measured, or a later one that is clearly higher, and the minimum round
  /// trip of that channel. It stands for the unmeasured neighbors.
  std::int64_t highest_rate = 0;
  Duration highest_rate_round_trip{};
  /// Each channel is paced for the capacity divided by this count.
  std::int64_t share_count = 1;
  /// The bytes per second of the interface, in its busier direction; 0 if the host does not report them.
  std::int64_t load = 0;
  /// The same in packets per second.
  std::int64_t packet_rate = 0;
  std::uint32_t next_hello_index = 0;
};

class Channel {
 public:
  Channel(Instant now, Duration round_trip_time, NeighborId neighbor, bool is_primary, ChannelPolicy& policy,
          LinkListener& listener, LinkCounters& counters);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  [[nodiscard]] bool enqueue_message(Priority priority, Bytes message, std::uint64_t replacement_key = 0,
                                     bool is_urgent = false);
  /// Returns StreamSender::get_memory_size of `priority`, or the sum of all priorities.
  [[nodiscard]] std::size_t get_queue_size(Priority priority) {
    return get_sender(priority).get_memory_size();
  }
  [[nodiscard]] std::size_t get_queue_size() const;
  [[nodiscard]] bool is_acknowledged(Priority priority) { return get_sender(priority).is_acknowledged(); }
  /// Stops the delivery and production of messages, and makes the channel fail.
  void abort_streams() { has_stream_error_ = true; }
  [[nodiscard]] Duration get_queue_delay(Priority priority);
  /// Both return whether the time at which the listener is asked for a message became earlier.
  bool request_transmission(Instant time);
  /// In a flood, leaves get their packets last, since no other node waits behind them.
  bool request_immediate_transmission(Instant now) {
    return request_transmission(liveness_.get_stub_role() == StubRole::kHub ? now : Instant::min());
  }
  bool request_batched_transmission(Instant now);
  /// See LinkLayer::request_copy.
  void request_copy() { is_copy_due_ = is_fast(); }
  /// Checks at once that the neighbor still has this adjacency.
  void request_probe(Instant now);
  void request_padded_probe(Instant now);
  void request_hello_report(Instant now);
  /// `full_time` is the get_pacer_full_time of the previous adjacency with this peer.
  void resume_pacer(Instant now, Instant full_time);
  [[nodiscard]] Instant get_pacer_full_time() const { return pacer_.get_full_time(); }
  void charge_host_packet(Instant now, std::size_t size) { pacer_.charge_packet(now, size); }
  /// See LinkLayer::report_station_rate.
  void record_station_rate(Instant now, std::int64_t rate);
  /// Passes the configured, reported, measured or inherited rate to the LinkCost.
  void update_cost_rate();
  /// Whether packets with segments must be of type kCompact. It never becomes false again.
  [[nodiscard]] bool is_compact() const { return is_compact_; }

  /// Delivers the messages that `fields` completes. Returns false if the packet was counted and dropped.
  bool receive_packet(Instant now, Instant arrived_at, const ChannelFields& fields);
  /// Fills the empty `fields`, with at most `segment_capacity` bytes of segments. Returns false if no packet
  /// is due. Otherwise the caller sends the packet and calls record_transmission.
  bool build_packet(Instant now, std::size_t segment_capacity, ChannelFields& fields);
  void record_transmission(Instant now, const ChannelFields& fields, std::size_t size);

  [[nodiscard]] Instant get_deadline() const;
  /// Whether the neighbor violated the protocol, a produced message was refused, or abort_streams was called.
  [[nodiscard]] bool has_stream_error() const { return has_stream_error_; }
  /// Whether the neighbor stopped answering or a stream has an error.
  [[nodiscard]] bool has_failed(Instant now) const { return has_stream_error_ || liveness_.has_failed(now); }
  /// Whether the round trip is long, and the capacity is not known to exceed kDefaultCapacity.
  [[nodiscard]] bool is_slow() const;
  [[nodiscard]] bool is_shared() const { return policy_.share_count > 1; }
  /// See LinkLayer::has_low_rate.
  [[nodiscard]] bool has_low_rate() const;
  [[nodiscard]] bool has_urgent_message(Priority priority) const {
    return senders_[static_cast<std::size_t>(priority)].has_urgent_message();
  }
  [[nodiscard]] bool is_saturated(Instant now) const;
  [[nodiscard]] bool has_received_packet() const { return received_.largest != 0; }
  /// Whether the link is in use and fast enough for frequent hellos, which measure its multicast loss.
  [[nodiscard]] bool needs_hellos(Instant now) const;
  LinkCost& get_link_cost() { return cost_; }
  Liveness& get_liveness() { return liveness_; }
  [[nodiscard]] const LinkQuality& get_quality() const { return quality_; }
  /// Sets the fields of `status` that describe the channel.
  void fill_status(Instant now, NeighborStatus& status) const;

 private:
  /// A packet that the neighbor must acknowledge.
  struct SentPacket {
    PacketNumber number = 0;
    Instant sent_at;
    std::uint32_t size = 0;
    /// See SizeLimiter.
    bool is_large = false;
  };

  void apply_acknowledgment(Instant now, Instant arrived_at, const ChannelFields& fields,
                            const WindowChange& inbound_change);
  /// Removes the packets that `fields` covers from the flight, and feeds their timing to the estimators.
  void retire_packets(Instant now, Instant arrived_at, const ChannelFields& fields);
  void schedule_acknowledgment(Instant now, const ChannelFields& fields, bool follows_gap);
  void run_probe_timer(Instant now);
  void repeat_segments();
  bool try_start_trial(Instant now);
  /// Starts a trial if the RateMeter needs one. Returns whether it did.
  bool try_start_measurement(Instant now);
  [[nodiscard]] Instant get_measurement_time() const;
  /// Returns when LinkCost::is_recovering calls for the next probe.
  [[nodiscard]] Instant get_recovery_probe_time() const;
  /// See NeighborStatus::rate.
  [[nodiscard]] std::int64_t get_link_rate() const;
  /// Returns the rate for the cost of an unmeasured link, or 0.
  [[nodiscard]] std::int64_t get_inherited_rate() const;
  void update_load(Instant now);
  [[nodiscard]] bool may_be_fast() const;
  /// Returns whether this channel has used up its minimum share of a slow segment.
  [[nodiscard]] bool is_segment_backlogged(Instant now) const;
  void detect_stall(Instant now);
  void update_pacer(Instant now);
  [[nodiscard]] std::int64_t get_capacity() const;
  [[nodiscard]] bool has_had_user_traffic() const { return policy_.probing.busy_until != Instant::min(); }
  /// Returns the most segment data in a packet that SizeLimiter does not count as large.
  [[nodiscard]] std::size_t get_small_data_size() const {
    return is_compact_ ? SizeLimiter::kMaxDataSize : kFragmentSize;
  }
  [[nodiscard]] bool is_fast() const { return get_capacity() > 2 * kDefaultCapacity; }
  [[nodiscard]] bool uses_shared_budget() const {
    return policy_.share_count > 1 && (pacer_.get_rate() == kMinRate || is_fast());
  }
  /// Returns whether a user waits for the next segments of `priority`. On a link of their own, those need no
  /// tokens: the flight limit and the DirectoryThrottle confine them to capacity that is idle.
  [[nodiscard]] bool is_lookup_waiting(Priority priority) const {
    return priority == Priority::kDirectory && has_urgent_message(priority);
  }
  /// Adds the segments of every priority that may send. `is_trial` overrides the pacer.
  void select_segments(Instant now, bool is_trial, SegmentBatch& batch);
  void fill_batch(Instant now, Priority priority, SegmentBatch& batch);
  [[nodiscard]] bool can_produce_message() const {
    return !has_stream_error_ && senders_[static_cast<std::size_t>(Priority::kRouting)].is_flushed();
  }
  /// Returns from when `priority` has something to send.
  [[nodiscard]] Instant get_data_time(Priority priority) const;
  /// Returns how long routing and directory messages wait after `small_frame_time_`.
  [[nodiscard]] Duration get_small_frame_interval() const;
  /// Returns when `priority` may send its next segment; kNever if it has none or awaits an acknowledgment.
  [[nodiscard]] Instant get_send_time(Priority priority) const;
  StreamSender& get_sender(Priority priority) { return senders_[static_cast<std::size_t>(priority)]; }

  ChannelPolicy& policy_;
  LinkListener& listener_;
  LinkCounters& counters_;
  LinkQuality quality_;
  LinkCost cost_;
  RateMeter rate_meter_;
  RateFilter station_rate_;
  Liveness liveness_;
  CapacityEstimator capacity_estimator_;
  TrainMeter train_meter_;
  Pacer pacer_;
  /// When this process last found the probe timer long overdue.
  Instant stall_end_ = Instant::min();
  /// When the latest packet with segments was sent, if it had free space.
  Instant partial_packet_time_ = Instant::min();
  /// The same for routing and directory segments. An acknowledgment that is due does not reset it.
  Instant small_frame_time_ = Instant::min();
  Instant loaded_at_{};
  /// See NeighborStatus::dequeue_rate. It is the value at `loaded_at_`.
  std::int64_t dequeue_rate_ = 0;
  /// See NeighborStatus::full_packet_sent_at.
  Instant full_packet_sent_at_ = Instant::min();
  Instant exhaustion_start_{};
  Instant exhaustion_end_{};
  PriorityCredits credits_;
  SizeLimiter size_limiter_{quality_};
  RepeatTimer repeat_timer_{quality_, cost_};
  DirectoryThrottle directory_throttle_;
  /// The bytes of the packet under construction that need no tokens.
  std::size_t lookup_size_ = 0;
  std::array<StreamSender, kPriorityCount> senders_{
      StreamSender(Priority::kControl), StreamSender(Priority::kRouting), StreamSender(Priority::kDirectory)};
  std::array<StreamReceiver, kPriorityCount> receivers_;
  PacketWindow received_;
  PacketWindow acknowledged_;
  AcknowledgmentTrimmer trimmer_;
  /// Ordered by number.
  std::vector<SentPacket> flight_;
  std::size_t flight_size_ = 0;
  PacketNumber next_number_ = 1;
  Instant largest_received_at_;
  /// When a packet is due even if it has no segment.
  Instant flush_at_;
  /// From this time on, the listener is asked for kRouting messages.
  Instant produce_at_ = kNever;
  /// When a leaky bucket that counts the produced messages will be empty.
  Instant backlog_end_;
  NeighborId neighbor_;
  int unacknowledged_packet_count_ = 0;
  int trial_packet_count_ = 0;
  /// The first packet is a probe, which completes the neighbor's handshake.
  bool is_probe_due_ = true;
  bool is_copy_due_ = false;
  bool is_hello_report_due_ = false;
  bool has_stream_error_ = false;
  bool is_compact_ = false;
  /// Such an adjacency does not measure its multicast loss.
  bool has_been_slow_ = false;
  /// The interface had enough traffic at `loaded_at_` to keep a queue on the link, and that may still stand.
  bool is_loaded_ = false;
};

}  // namespace vento::link_detail
