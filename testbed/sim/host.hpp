// One simulated machine: a clock, a kernel, a disk and at most one daemon process.
//
//   kExited --start--> kRunning --stop--> kStopping --hand-over complete, or timeout--> kExited
//                      kRunning <--pause, resume--> kPaused
//   any state --kill, power_off--> kExited
#pragma once

#include <boost/container/flat_map.hpp>

#include "node/node.hpp"
#include "sim/activation_queue.hpp"
#include "sim/core_guard.hpp"
#include "sim/failed_removals.hpp"
#include "sim/model_clock.hpp"
#include "sim/model_cpu.hpp"
#include "sim/model_disk.hpp"
#include "sim/model_kernel.hpp"
#include "sim/model_network.hpp"
#include "sim/model_sessions.hpp"
#include "sim/settings.hpp"

namespace vento::sim {

enum class ProcessState : std::uint8_t { kExited, kRunning, kPaused, kStopping };

class Host final : public NetworkListener {
 public:
  /// Mean time from an input to the poll, on an unlimited CPU. Inputs that arrive in between share the poll.
  static constexpr Duration kPollLatency = 100us;
  static constexpr Duration kShutdownTimeout = 2s;
  /// Capacity of the socket of a paused daemon.
  static constexpr std::size_t kSocketPacketCount = 1024;
  /// The daemon reads the transmit counters at this interval.
  static constexpr Duration kTrafficReportInterval = 1s;

  Host(NodeIndex index, const RunInput& input, Scheduler& scheduler, const Recorder& recorder,
       ModelNetwork& network);

  /// Applies a node operation. `clone_source` is read only by kCloneState. As with a service manager, `start`
  /// and the state operations wait until a stopping daemon has exited.
  void apply_operation(OperationKind kind, const ModelDisk& clone_source = {});
  /// Returns whether an operation must wait for a stopping daemon, and this host records it when it runs.
  [[nodiscard]] bool defers_entry(OperationKind kind) const {
    return state_ == ProcessState::kStopping && kind != OperationKind::kCloneState;
  }
  void handle_packet(ReceivedPacket packet) override;
  [[nodiscard]] EchoAnswer get_echo_answer() const override;
  void handle_echo_answer(const PeerAddress& peer, EchoAnswer answer) override;
  void handle_carrier_change(InterfaceIndex index) override;
  /// Passes the running node to `command`, as the control socket does, and schedules a poll.
  void run_command(const std::function<void(Node&)>& command);
  /// The next daemon finds them on the disk.
  void store_statements(std::vector<Statement> statements) { disk_.statements = std::move(statements); }
  /// See Settings::has_unlimited_cold_start.
  void limit_cpu(double cpu_mips) { cpu_.set_limit(cpu_mips); }
  /// Notes that the kernel sent a user packet on the interface `index`.
  void count_user_packet(InterfaceIndex index);
  void handle_datagram(const RoutedDatagram& datagram) override;
  /// Passes `packet` to the daemon, because its destination has no route.
  void capture_packet(const StablePacket& packet);
  // The kernel's counters of the packets to and from the Internet.
  void count_internet_request();
  void count_internet_reply(StableId gateway_id) { sessions_.count_received_packet(gateway_id); }
  /// Delivers the ICMPv6 error for an encapsulated packet to the stable `destination`.
  void handle_unreachable_error(const Ipv6Address& destination);

  [[nodiscard]] ProcessState get_state() const { return state_; }
  [[nodiscard]] bool is_running() const { return state_ == ProcessState::kRunning; }
  [[nodiscard]] const ModelKernel& get_kernel() const { return kernel_; }
  [[nodiscard]] ModelKernel& get_kernel() { return kernel_; }
  [[nodiscard]] const ModelTunnel& get_tunnel() const { return tunnel_; }
  [[nodiscard]] const ModelSessions& get_sessions() const { return sessions_; }
  [[nodiscard]] const ModelDisk& get_disk() const { return disk_; }
  [[nodiscard]] Instant get_local_time() const { return clock_.to_local(scheduler_.get_time()); }
  /// Returns null in the state kExited.
  [[nodiscard]] Node* get_node() const { return node_.get(); }

 private:
  void start_daemon();
  void stop_daemon();
  void resume_daemon();
  void exit_daemon();
  void poll_node();
  void add_prober_work();
  /// Queues the parts of `output_` in the order in which a host must apply them.
  void queue_output();
  void queue_session_effects();
  void record_events(std::vector<Event> events);
  void send_stable_packet(const StablePacket& packet);
  void receive_stable_packet(StablePacket packet);
  void apply_kernel_changes(Output& output);
  void finish_output(Output& output);
  void add_send_work(std::size_t byte_count);
  /// Throws RunFailure unless the gateway is on the interface of `route`.
  [[nodiscard]] InterfaceIndex find_route_port(const KernelRoute& route) const;
  void record_identities();
  void activate_locators();
  void handle_activation();
  void expire_locators();
  void schedule_expiry();
  void report_user_traffic();
  void report_station_rates();
  void schedule_false_suspicion();
  void inject_false_suspicion();
  [[nodiscard]] bool is_input_dropped(InterfaceIndex index) const {
    return index == blocked_interface_ && scheduler_.get_time() < blocked_until_;
  }
  void update_interface(InterfaceIndex index);

  [[nodiscard]] bool is_executing() const { return is_running() || state_ == ProcessState::kStopping; }
  /// Runs `call`, which takes CPU time, and converts any exception to a RunFailure that names this node.
  template <typename Call>
  void call_core(const Call& call);
  /// Like call_core, and schedules a poll. With a limited CPU, `call` waits for the daemon's earlier work.
  template <typename Call>
  void deliver_input(Call call, InputQueue queue = InputQueue::kEvents);
  /// The same for an input that is read from `queue`, and dropped if that is full.
  template <typename Call>
  void deliver_packet(InputQueue queue, std::size_t byte_count, Call call);
  void schedule_poll();
  [[noreturn]] void throw_failure(std::string_view failure_class, std::string_view problem) const;

  NodeIndex index_;
  std::int64_t scenario_id_;
  /// The scenario has a gateway. In others, the sessions would have nothing to do.
  bool is_gateway_;
  bool runs_sessions_;
  bool verifies_skipped_polls_;
  const Settings& settings_;
  Scheduler& scheduler_;
  const Recorder& recorder_;
  ModelNetwork& network_;
  Random random_;

  ModelClock clock_;
  ModelCpu cpu_;
  ModelKernel kernel_;
  ModelTunnel tunnel_{index_, kernel_, network_};
  ActivationQueue activation_queue_;
  FailedRemovals failed_removals_;
  Duration expiry_delay_;
  ModelDisk disk_;
  ModelDisk disk_snapshot_;

  ProcessState state_ = ProcessState::kExited;
  bool has_power_ = false;
  /// See Settings::false_suspicion_interval.
  InterfaceIndex blocked_interface_ = 0;
  Duration blocked_until_{};
  std::unique_ptr<Node> node_;
  ModelSessions sessions_;
  /// Of the last poll. It is applied completely before the next.
  Output output_;
  SpinDetector spin_detector_;
  std::vector<std::vector<GroupId>> recorded_identities_;
  std::vector<ReceivedPacket> unread_packets_;
  std::vector<InterfaceIndex> unread_carrier_changes_;
  /// The user packets that each interface has sent since the latest report.
  boost::container::flat_map<InterfaceIndex, std::int64_t> user_packet_counts_;
  std::size_t reported_busy_count_ = 0;
  std::size_t daemon_interface_count_;
  Duration next_prober_time_{};
  /// When the starting daemon has opened its link socket.
  Duration link_socket_time_{};
  Duration station_report_interval_{};
  std::vector<std::pair<OperationKind, ModelDisk>> operations_after_exit_;

  Timer input_timer_{scheduler_, [this] { cpu_.request_poll(); }};
  Timer deadline_timer_{scheduler_, [this] { cpu_.request_poll(); }};
  Timer shutdown_timer_{scheduler_, [this] { exit_daemon(); }};
  Timer traffic_timer_{scheduler_, [this] { report_user_traffic(); }};
  Timer station_timer_{scheduler_, [this] { report_station_rates(); }};
  Timer suspicion_timer_{scheduler_, [this] { inject_false_suspicion(); }};
  Timer activation_timer_{scheduler_, [this] { handle_activation(); }};
  Timer expiry_timer_{scheduler_, [this] { expire_locators(); }};
};

}  // namespace vento::sim
