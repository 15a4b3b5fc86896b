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

  /// `thread_count` includes the caller of run_batch.
  WorkerPool(std::size_t thread_count, std::size_t index_count);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  /// Returns when `task` has run for each of the distinct `indexes`, which are below `index_count`. `task`
  /// must not throw.
  void run_batch(std::span<const std::size_t> indexes, const Task& task);

 private:
  static constexpr int kStopRequested = -1;

  void run_worker(std::size_t first_index);
  /// Runs the first ready index from `first_index` on, so that an index tends to stay in one core's cache.
  /// Returns false if every task of the batch is taken.
  bool run_next_task(std::size_t first_index);

  /// Valid during run_batch.
  const Task* task_ = nullptr;
  std::vector<std::atomic<bool>> ready_flags_;
  alignas(64) std::atomic<int> unclaimed_count_ = 0;
  alignas(64) std::atomic<int> unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace vento::sim
