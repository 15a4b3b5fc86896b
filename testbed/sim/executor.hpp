// Advances simulated time, on one thread or on several.
//
// With one thread, all hosts share the main queue. With several, the hosts are divided into *shards* that
// have their own queues. No packet arrives sooner than the *lookahead* after it was sent, so within a
// *window* of that length the shards are independent. Actions of the main queue run between windows, and may
// access every host. The shard count is fixed, so a run is the same with any number of threads above one.
#pragma once

#include <exception>

#include "sim/recorder.hpp"
#include "sim/worker_pool.hpp"

namespace vento::sim {

class Executor {
 public:
  /// Nodes with equal `shard_keys` share a shard. Without keys, each node's is its index.
  Executor(std::size_t thread_count, Duration lookahead, std::vector<NodeIndex> shard_keys = {});

  [[nodiscard]] Duration get_time() const { return scheduler_.get_time(); }
  [[nodiscard]] Scheduler& get_main_scheduler() { return scheduler_; }
  /// Its observers get all entries in time order. With several threads they get those of a window during the
  /// next window, and must then access no host.
  [[nodiscard]] Recorder& get_main_recorder() { return recorder_; }
  [[nodiscard]] Scheduler& get_scheduler(NodeIndex node) {
    return shards_.empty() ? scheduler_ : shards_[get_shard_index(node)].scheduler;
  }
  [[nodiscard]] const Recorder& get_recorder(NodeIndex node) const {
    return shards_.empty() ? recorder_ : shards_[get_shard_index(node)].recorder;
  }

  /// Schedules `action` on the queue of `receiver`. `time` must be at least the lookahead after the time of
  /// `sender`.
  void schedule_arrival(NodeIndex sender, NodeIndex receiver, Duration time, Scheduler::Action action);
  /// Runs all actions up to and including `time`, and passes on their exceptions.
  void run_until(Duration time);
  /// Calls `visit` for each index below `count`, on all threads. Only an action of the main queue may use it.
  /// `visit` must not throw, and must change no host.
  void visit_in_parallel(std::size_t count, const std::function<void(std::size_t)>& visit);

 private:
  static constexpr std::size_t kShardCount = 256;
  /// The first task of the main thread, since it may be the longest. Task `n + 1` runs shard `n`.
  static constexpr std::size_t kObserverTask = 0;

  struct Arrival {
    std::size_t shard_index;
    Duration time;
    Scheduler::Action action;
  };

  struct alignas(64) Shard {
    Scheduler scheduler;
    Recorder recorder{scheduler};
    std::vector<RecordEntry> entries;
    std::vector<Arrival> inbox;
    std::vector<Arrival> outbox;
    std::exception_ptr exception;

    void schedule_inbox();
  };

  [[nodiscard]] std::size_t get_shard_index(NodeIndex node) const {
    return (shard_keys_.empty() ? node : shard_keys_[node]) % kShardCount;
  }
  /// Runs the actions of all shards up to and including `time`.
  void run_shards_until(Duration time);
  void run_window();
  void run_task(std::size_t task);
  void collect_output(std::size_t shard_index);
  void publish_entries();

  Scheduler scheduler_;
  Recorder recorder_{scheduler_};
  Duration lookahead_;
  std::vector<NodeIndex> shard_keys_;
  /// Empty with one thread.
  std::vector<Shard> shards_;
  /// For each shard, the time of its next action, the inbox included.
  std::vector<Duration> next_times_;
  /// The last time of the current window. Unset while the main queue runs.
  std::optional<Duration> window_end_;
  std::vector<std::size_t> tasks_;
  std::vector<std::vector<RecordEntry>> unpublished_entries_;
  std::exception_ptr observer_exception_;
  WorkerPool workers_;
};

}  // namespace vento::sim
