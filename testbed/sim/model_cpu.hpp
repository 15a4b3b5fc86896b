// The processor of one machine, and the event loop of its daemon.
//
// An iteration reads the waiting inputs one by one, polls the core, and applies the outputs one by one. Each
// step takes as long as its instructions, and inputs wait in bounded queues meanwhile. With an unlimited
// CPU, every step runs at once and takes no time.
#pragma once

#include <array>
#include <deque>

#include "sim/recorder.hpp"
#include "sim/work_counter.hpp"

namespace vento::sim {

enum class Activity : std::uint8_t { kCompute, kSend, kNetlink };

/// The descriptors of ventod, in the order in which an iteration reads them. kEvents never overflows.
enum class InputQueue : std::uint8_t {
  kEvents,
  kLinkSocket,
  kDirectorySocket,
  kLookupDevice,
  kSessionSocket
};

class ModelCpu {
 public:
  /// The interval of a CpuEntry.
  static constexpr Duration kRecordInterval = 100ms;

  /// `cpu_mips` is 0 for an unlimited CPU. `poll_core` is the middle step of each iteration.
  ModelCpu(NodeIndex node, double cpu_mips, Scheduler& scheduler, const Recorder& recorder,
           Scheduler::Action poll_core)
      : node_(node),
        cpu_mips_(cpu_mips),
        scheduler_(scheduler),
        recorder_(recorder),
        poll_core_(std::move(poll_core)) {}

  [[nodiscard]] bool is_limited() const { return cpu_mips_ > 0; }
  /// Returns when all work so far is done.
  [[nodiscard]] Duration get_idle_time() const { return std::max(busy_until_, scheduler_.get_time()); }
  [[nodiscard]] bool is_full(InputQueue queue) const;

  /// Requires an unlimited CPU.
  void set_limit(double cpu_mips) { cpu_mips_ = cpu_mips; }
  /// Delays all later steps.
  void add_work(Activity activity, Instructions instructions);
  /// Requires is_limited().
  void queue_input(InputQueue queue, Scheduler::Action input);
  /// Runs `output` when all work so far is done.
  template <typename Action>
  void queue_output(Action output) {
    if (is_limited()) {
      outputs_.emplace_back(busy_until_, std::move(output));
    } else {
      output();
    }
  }
  void request_poll();
  void set_paused(bool is_paused);
  /// See LinkLayer::has_send_backlog.
  void set_send_backlog(bool has_send_backlog) { has_send_backlog_ = has_send_backlog; }
  /// Discards the inputs, outputs and work of a daemon that has exited.
  void clear_work();

 private:
  struct WorkInterval {
    Activity activity;
    Duration start;
    Duration end;
  };

  /// Runs the steps that are due.
  void run_steps();
  /// Returns an empty action if the daemon is idle.
  Scheduler::Action take_next_step();
  void schedule_steps();
  void record_work();

  NodeIndex node_;
  double cpu_mips_;
  Scheduler& scheduler_;
  const Recorder& recorder_;
  Scheduler::Action poll_core_;

  Duration busy_until_{};
  std::array<std::deque<Scheduler::Action>, 5> inputs_;
  std::deque<std::pair<Duration, Scheduler::Action>> outputs_;
  /// The queue that this iteration has reached, and the inputs that it has read there.
  std::size_t queue_index_ = 0;
  std::size_t read_count_ = 0;
  bool needs_poll_ = false;
  bool has_send_backlog_ = false;
  bool is_paused_ = false;
  std::vector<WorkInterval> unrecorded_work_;

  Timer step_timer_{scheduler_, [this] { run_steps(); }};
  Timer record_timer_{scheduler_, [this] { record_work(); }};
};

}  // namespace vento::sim
