// Decides when one adjacency sends a probe, and when it has failed.
//
// Only a new acknowledgment counts as progress, because it proves both directions. The state is *quiet* while
// no packet awaits one, and *waiting* otherwise. Failure needs both a timeout and a number of unanswered
// probes, so a node that was itself stalled does not drop its neighbors. The timeout outlasts a stall of the
// neighbor or of the link, since Suspicion has moved the routes long before. Probes are frequent while either
// end has user traffic to send, except on a stub link.
//
// A burst of user traffic can put seconds of queue in front of the next link packet. The receiving end then
// gets that traffic but no acknowledgment, and says so in its probes. Both ends wait while that lasts.
//
// Whatever the timeout, the adjacency fails once nothing has arrived for almost 12 s. After a one-way failure
// that holds at one end, whose challenges then tell the other.
//
// On a shared segment, multicast beacons replace the probes of an idle link. They prove one direction; if the
// other fails, the neighbor probes, and its unacknowledged probes make this end do the same.
#pragma once

#include <utility>

#include "link/suspicion.hpp"

namespace vento::link_detail {

inline constexpr Duration kIdleProbeInterval = 3300ms;
/// The interval on a busy link, on one that is known to be fast, and on such a link that leads to no leaf.
inline constexpr Duration kBusyProbeInterval = 250ms;
inline constexpr Duration kFastProbeInterval = 100ms;
inline constexpr Duration kRapidProbeInterval = 36ms;

/// Shared by the adjacencies of one interface.
struct ProbePolicy {
  Duration idle_interval = kIdleProbeInterval;
  /// A lower bound on the interval of busy links.
  Duration busy_interval = kRapidProbeInterval;
  /// Retries may back off to this interval even if that delays a failure: neighbors may share a slow medium.
  Duration shared_retry_interval{};
  /// A lower bound on the retransmission timeout, since other neighbors' bursts queue in front of this one.
  Duration min_retry_interval{};
  Instant busy_until = Instant::min();
  /// The user packets per second and neighbor that the interface sends until `busy_until`.
  std::int64_t user_packet_rate = 0;
  /// The number of adjacencies that lead to no leaf.
  std::int64_t transit_link_count = 0;
  /// By how much the latest round trips of all adjacencies have exceeded their minimum.
  Duration queue_delay{};
};

class Liveness {
 public:
  /// `is_primary` must be true at exactly one end. It keeps the two ends' probes from staying simultaneous.
  Liveness(Instant now, bool is_primary, const ProbePolicy& policy, const LinkQuality& quality)
      : policy_(policy), quality_(quality), progress_at_(now), is_primary_(is_primary) {}

  /// Records a packet that the neighbor must acknowledge, at once if `is_probe`.
  void record_transmission(Instant now, bool is_probe);
  /// Records any fresh packet from the neighbor, before its acknowledgment is applied.
  void record_reception(Instant now, const ChannelFields& fields);
  /// See LinkLayer::report_inbound_traffic.
  void record_inbound_traffic(Instant now, TrafficKind kind);
  /// See LinkConfig::max_stall_time.
  void set_max_stall_time(Duration max_stall_time) { max_stall_time_ = max_stall_time; }
  /// Records a fresh beacon, which announces the next within `interval`.
  void record_beacon(Instant now, Duration interval);
  void record_round_trip(Instant now, Duration sample) { suspicion_.record_round_trip(now, sample); }
  /// `capacity` is in bytes per second, and `share_count` neighbors share it.
  void set_capacity(std::int64_t capacity, std::int64_t share_count);
  /// Sets whether the traffic of this interface explains a queue, so that record_inbound_traffic shows it.
  void set_loaded(bool is_loaded) { is_loaded_ = is_loaded; }
  /// See LinkLayer::set_leaf_link.
  void set_leaf_link(bool is_leaf_link) { is_leaf_link_ = is_leaf_link; }
  /// Sets the shortest probe interval that this node affords the link, at most kBusyProbeInterval.
  void set_budget_interval(Duration interval) { budget_interval_ = interval; }
  /// Sets the least interval between retries while an end is late, or 0.
  void set_retry_pace(Instant now, Duration retry_pace) {
    retry_pace_ = retry_pace;
    if (is_paced()) paced_at_ = now;
  }
  void set_stub_role(StubRole role) { stub_role_ = role; }
  /// Treats the link as busy for a moment, because another node suspects the neighbor. Returns false if an
  /// earlier call is still in effect.
  bool start_verification(Instant now, bool is_suspected_elsewhere);
  void postpone_suspicion(Instant end_time) { suspicion_.postpone_suspicion(end_time); }
  void set_standby(bool is_on_standby) { is_on_standby_ = is_on_standby; }
  /// Records a new acknowledgment. `oldest_sent_at` is that of the oldest packet still in flight, or kNever.
  /// `lost_count` packets of either direction are newly known to be lost.
  void record_progress(Instant now, Instant oldest_sent_at, std::uint64_t lost_count = 0);
  /// See Suspicion::take_interruption.
  bool take_interruption() { return suspicion_.take_interruption(); }
  /// Records that get_deadline has passed and that the caller sends a probe. Returns whether that follows a
  /// timeout.
  bool record_probe(Instant now);
  /// Returns whether the host should probe the neighbor's kernel now.
  bool take_kernel_probe() { return std::exchange(is_kernel_probe_due_, false); }
  /// Postpones the suspicion and the next retry.
  void record_kernel_answer(Instant now);
  /// See LinkLayer::report_echo_support.
  void record_echo_support() { has_kernel_answered_ = true; }
  /// Records that the neighbor has no daemon. That holds until the next progress, and limits the stall to the
  /// time of a restart.
  void record_exit() { has_exited_ = true; }
  /// Records that the neighbor has closed the session.
  void record_remote_close() { is_closed_remotely_ = true; }
  /// Records that the neighbor has probably rebooted. Only a few probes follow, unless one is answered.
  void record_reboot() { has_rebooted_ = true; }

  [[nodiscard]] Instant get_deadline() const;
  [[nodiscard]] bool has_failed(Instant now) const;
  [[nodiscard]] bool is_on_standby() const { return is_on_standby_; }
  [[nodiscard]] bool is_paced() const { return retry_pace_ > 0s; }
  [[nodiscard]] bool is_leaf_link() const { return is_leaf_link_.value_or(false); }
  [[nodiscard]] bool may_be_leaf_link() const { return is_leaf_link_.value_or(true); }
  [[nodiscard]] StubRole get_stub_role() const { return stub_role_; }
  /// Returns until when user traffic calls for frequent probes and measurements.
  [[nodiscard]] Instant get_busy_end() const {
    return stub_role_ == StubRole::kNone && !is_paced() ? policy_.busy_until : Instant::min();
  }
  [[nodiscard]] bool is_closed_remotely() const { return is_closed_remotely_; }
  /// Returns the value of ChannelFields::shared_queue_delay.
  [[nodiscard]] Duration get_shared_queue_delay() const {
    return max_stall_time_ > 0s ? shared_queue_delay_ : 0s;
  }
  /// Returns whether the neighbor's kernel has answered the latest of the probes that its daemon has not.
  [[nodiscard]] bool is_kernel_answering() const;
  /// See LinkLayer::list_unresponsive_neighbors.
  [[nodiscard]] bool is_unresponsive(Instant now) const;
  /// Returns the value of ChannelFields::has_traffic_report.
  [[nodiscard]] bool has_inbound_traffic(Instant now) const { return now < inbound_queue_deadline_; }
  [[nodiscard]] bool is_suspect() const { return suspicion_.is_suspect(); }
  [[nodiscard]] bool is_late() const { return suspicion_.is_late(); }
  /// Returns whether neither end is a leaf, and one has user traffic.
  [[nodiscard]] bool is_transit_link_busy(Instant now) const {
    return !may_be_leaf_link() && now < std::max(policy_.busy_until, remote_busy_until_);
  }
  /// Returns the user packets per second in the busier direction, as far as this end knows them.
  [[nodiscard]] std::int64_t get_user_packet_rate(Instant now) const;
  /// Returns the probe interval while the link is busy.
  [[nodiscard]] Duration get_busy_interval(Instant now) const;
  /// Returns the value of ChannelFields::min_probe_interval.
  [[nodiscard]] Duration get_min_probe_interval(Instant now) const;
  /// Returns whether the neighbor's beacons arrive, apart from random loss.
  [[nodiscard]] bool has_beacons(Instant now) const;
  /// Returns the value of ChannelFields::busy_interval.
  [[nodiscard]] Duration get_advertised_interval(Instant now) const;
  [[nodiscard]] bool is_waiting() const { return waiting_since_ != kNever; }
  [[nodiscard]] std::uint32_t get_retry_count() const { return retry_count_; }
  /// See NeighborInfo::silence.
  [[nodiscard]] Duration get_silence(Instant now) const {
    return retry_count_ > 0 ? now - get_alive_time() : 0s;
  }

 private:
  [[nodiscard]] Duration get_retry_timeout() const;
  [[nodiscard]] Instant get_alive_time() const { return std::max(progress_at_, beacon_at_); }
  /// A hint means that another link of the neighbor has failed, and no daemon there reroutes.
  [[nodiscard]] bool has_outdated_routes() const {
    return has_exited_ && verification_end_ > get_alive_time();
  }
  [[nodiscard]] bool is_urgent(Instant now) const {
    return now < std::max({policy_.busy_until, remote_busy_until_, verification_end_});
  }
  /// Returns whether a missed probe is followed by a burst, after which the link is late.
  [[nodiscard]] bool uses_bursts(Instant now) const;
  void schedule_burst_probe(Instant now);
  [[nodiscard]] Duration get_burst_timeout() const;
  /// Returns the shortest probe interval that the link and the other neighbors of its interface allow.
  [[nodiscard]] Duration get_link_interval() const;
  [[nodiscard]] Duration get_max_first_retry_delay() const;
  /// Returns how much longer an answer can take because of the round trip, a queue and the loss.
  [[nodiscard]] Duration get_timeout_margin() const;
  [[nodiscard]] Duration get_failure_timeout() const;
  /// Returns for how long nothing has arrived from the neighbor. It is 0 behind a long queue of other hosts'
  /// traffic.
  [[nodiscard]] Duration get_total_silence(Instant now) const;
  /// Returns the interval of the retries shortly before the detection limit.
  [[nodiscard]] Duration get_final_retry_interval() const;
  /// Brings the next retry forward, so that enough of them precede the detection limit.
  void schedule_final_retry(Instant now);

  const ProbePolicy& policy_;
  const LinkQuality& quality_;
  Suspicion suspicion_{quality_};
  Duration capacity_interval_ = kBusyProbeInterval;
  /// The neighbor has user traffic to send, and asks for probes at `remote_interval_`.
  Instant remote_busy_until_ = Instant::min();
  Duration remote_interval_{};
  /// The least intervals that the budgets of this node and of the neighbor allow.
  Duration budget_interval_ = kRapidProbeInterval;
  Duration remote_budget_interval_ = kFastProbeInterval;
  Instant verification_end_ = Instant::min();
  /// The latest beacon that arrived while no probe was overdue, and the time until the next is overdue.
  Instant beacon_at_ = Instant::min();
  Duration beacon_timeout_{};
  Instant progress_at_;
  Instant probed_at_{};
  Instant waiting_since_ = kNever;
  Instant retry_at_ = kNever;
  /// Counts from `waiting_since_`.
  std::uint32_t retry_count_ = 0;
  /// The probes of the current burst that are still to be sent. They do not count as retries.
  std::uint32_t burst_probe_count_ = 0;
  /// The value of `retry_count_` at the latest answer of the neighbor's kernel.
  std::uint32_t answered_retry_count_ = 0;
  Duration max_stall_time_{};
  Duration retry_pace_{};
  Instant paced_at_ = Instant::min();
  /// The latest link packet, echo reply or other frame of the neighbor.
  Instant heard_at_ = Instant::min();
  /// The least interval that the capacity allows, and the count, of the retries before the detection limit.
  Duration min_final_retry_interval_ = kFastProbeInterval;
  std::uint32_t final_retry_count_ = 0;
  bool has_sent_burst_ = false;
  bool is_suspected_elsewhere_ = false;
  bool is_loaded_ = false;
  bool is_closed_remotely_ = false;
  bool has_rebooted_ = false;
  /// See ChannelFields::shared_queue_delay.
  Duration shared_queue_delay_{};
  /// Counts from `waiting_since_`.
  std::uint32_t kernel_answer_count_ = 0;
  /// Until these times, a queue towards this end, or towards the neighbor, explains the lack of progress.
  Instant inbound_queue_deadline_ = Instant::min();
  Instant outbound_queue_deadline_ = Instant::min();
  /// The link packets that the host has sampled since the latest reception.
  std::uint32_t unreceived_packet_count_ = 0;
  /// The neighbor's kernel has answered at least once, so no firewall hides a stall or an exit.
  bool has_kernel_answered_ = false;
  bool has_exited_ = false;
  bool is_kernel_probe_due_ = false;
  bool is_on_standby_ = false;
  /// The end that answered the last exchange starts the next, so one exchange per interval serves both.
  bool starts_next_exchange_ = false;
  /// No value until the layer above knows.
  std::optional<bool> is_leaf_link_;
  StubRole stub_role_ = StubRole::kNone;
  bool is_primary_;
};

}  // namespace vento::link_detail
