// One local interface that has carrier: its hello schedule, and the policy that its channels share.
#pragma once

#include "link/channel.hpp"
#include "link/deadline_queue.hpp"
#include "link/link_timers.hpp"
#include "link/retry_pace.hpp"

namespace vento::link_detail {

class Interface {
 public:
  Interface(Instant now, const InterfaceConfig& config, std::uint32_t generation,
            std::uint32_t idle_interval_scale, DeadlineQueue<Interface>& hello_timers);

  /// `config` must have the same index and addresses as before.
  void set_config(const InterfaceConfig& config);
  /// Leaves the link to the handshake with a peer that was just heard.
  void record_new_peer() { postpone_hello(kLinkRetryInterval); }
  /// Spaces the hellos as the sender of a packet asks.
  void record_retry_interval(Instant now, Duration interval);
  /// `pace` is the retry interval that either end asks for, or 0.
  void add_neighbor(Duration handshake_round_trip, Duration pace);
  void remove_neighbor(Instant now);
  /// Spaces hellos and challenges for a while, since the queue of a slow adjacency outlives it.
  void record_slow_round_trip(Instant now, Duration round_trip);
  [[nodiscard]] bool has_neighbor() const { return neighbor_count_ > 0; }
  void set_has_no_station(bool has_no_station) { has_no_station_ = has_no_station; }
  [[nodiscard]] bool has_no_station() const { return has_no_station_; }
  [[nodiscard]] bool is_slow(Instant now) const { return now < slow_until_; }

  /// Sends hellos at a short, growing interval, until a neighbor reports that they arrive.
  void restart_discovery(Instant now);
  /// Keeps hellos frequent enough for the neighbors to measure their loss within seconds.
  void request_hello(Instant now);
  void record_hello_report(Instant now, Random& random);
  /// Sets the fields that are specific to a hello, and schedules the next one after at least `min_interval`.
  void prepare_hello(Instant now, Random& random, Duration min_interval, HandshakeFields& hello);
  /// Whether `token` is that of a recent hello, and was drawn after `earliest`.
  [[nodiscard]] bool is_fresh_hello_token(Instant arrived_at, std::uint64_t token, Instant earliest) const;
  /// Applies the configured rate, the neighbor count and LinkConfig::idle_interval_scale to the `interval`
  /// between hellos or challenges that have been repeated for the time `elapsed`.
  [[nodiscard]] Duration adjust_interval(Instant now, Duration interval, Duration elapsed) const;

  /// Returns true if the probe deadlines of the interface's channels may have become earlier.
  bool record_user_traffic(Instant now, std::int64_t packet_rate);
  void record_control_packet() { ++control_packet_count_; }
  /// Returns the packets per second by which the kernel's `packet_count` has grown beyond what control
  /// traffic explains, or 0.
  std::int64_t update_transmit_counter(Instant now, std::uint64_t packet_count);

  [[nodiscard]] const InterfaceConfig& get_config() const { return config_; }
  [[nodiscard]] ChannelPolicy& get_policy() { return policy_; }
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }

 private:
  void update_policy();
  /// Sends the next hello no earlier than `min_interval` after the previous one.
  void postpone_hello(Duration min_interval);
  void schedule_hello(Instant time);
  [[nodiscard]] Duration get_paced_hello_interval(Duration pace) const;
  [[nodiscard]] Duration get_hello_interval(Instant now) const;
  /// Returns the interval at which packets without messages use `percent` of the configured rate, or zero.
  [[nodiscard]] Duration get_interval_for_share(std::int64_t percent) const;

  InterfaceConfig config_;
  ChannelPolicy policy_;
  DeadlineQueue<Interface>::Timer hello_timer_;
  Instant discovery_start_;
  Instant previous_hello_at_ = Instant::min();
  Instant next_hello_at_;
  /// Follows the shortest handshake since the interface last had no neighbor; 0 while it has none.
  Duration min_hello_interval_{};
  RemotePace remote_pace_;
  Instant slow_until_ = Instant::min();
  Duration slow_retry_interval_{};
  Instant hello_token_drawn_at_ = Instant::min();
  Instant hello_token_expiry_ = Instant::min();
  std::uint64_t hello_token_ = 0;
  std::optional<std::uint64_t> transmit_counter_;
  Instant transmit_counter_time_{};
  /// Sent packets that `transmit_counter_` does not include yet.
  std::uint64_t control_packet_count_ = 0;
  std::uint32_t generation_;
  std::uint32_t idle_interval_scale_;
  std::uint32_t neighbor_count_ = 0;
  bool is_multicast_verified_ = false;
  bool has_no_station_ = false;
};

}  // namespace vento::link_detail
