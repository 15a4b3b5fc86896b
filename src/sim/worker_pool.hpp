// Runs batches of short tasks on several threads.
//
// A batch lasts microseconds, so idle threads spin before they sleep. Its end does not wait for threads that
// took no task, unlike a barrier, so a preempted idle thread delays nothing.
#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

namespace vento::sim {

class WorkerPool {
 public:
  using Task = std::function<void(std::size_t)>;

  /// `thread_count` includes the caller of run_batch. `task` takes an index below `index_count` and must not
  /// throw.
  WorkerPool(std::size_t thread_count, std::size_t index_count, Task task);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  /// Returns when the task has run for each of the distinct `indexes`.
  void run_batch(std::span<const std::size_t> indexes);

 private:
  static constexpr int kStopRequested = -1;

  void run_worker(std::size_t first_index);
  /// Runs the first ready index from `first_index` on, so that an index tends to stay in one core's cache.
  /// Returns false if every task of the batch is taken.
  bool run_next_task(std::size_t first_index);

  Task task_;
  std::vector<std::atomic<bool>> ready_flags_;
  alignas(64) std::atomic<int> unclaimed_count_ = 0;
  alignas(64) std::atomic<int> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace vento::sim
