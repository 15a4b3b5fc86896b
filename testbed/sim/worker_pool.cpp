#include "sim/worker_pool.hpp"

namespace vento::sim {
namespace {

/// About a millisecond.
constexpr int kMaxSpinCount = 2'000'000;

void wait_for_change(const std::atomic<int>& counter, int old_value) {
  for (int spin_count = 0; spin_count < kMaxSpinCount; ++spin_count) {
    if (counter.load(std::memory_order_relaxed) != old_value) return;
  }
  counter.wait(old_value);
}

}  // namespace

WorkerPool::WorkerPool(std::size_t thread_count, std::size_t index_count) : ready_flags_(index_count) {
  for (std::size_t thread = 1; thread < thread_count; ++thread)
    threads_.emplace_back(
        [this, first_index = thread * index_count / thread_count] { run_worker(first_index); });
}

WorkerPool::~WorkerPool() {
  unclaimed_count_ = kStopRequested;
  unclaimed_count_.notify_all();
}

void WorkerPool::run_batch(std::span<const std::size_t> indexes, const Task& task) {
  if (indexes.size() == 1) {
    task(indexes.front());
    return;
  }
  task_ = &task;
  for (const std::size_t index : indexes) ready_flags_[index].store(true, std::memory_order_relaxed);
  unfinished_count_ = static_cast<int>(indexes.size());
  unclaimed_count_ = static_cast<int>(indexes.size());
  unclaimed_count_.notify_all();
  while (run_next_task(0)) {
  }
  while (const int count = unfinished_count_) wait_for_change(unfinished_count_, count);
}

void WorkerPool::run_worker(std::size_t first_index) {
  while (unclaimed_count_ != kStopRequested) {
    if (!run_next_task(first_index)) wait_for_change(unclaimed_count_, 0);
  }
}

bool WorkerPool::run_next_task(std::size_t first_index) {
  int count = unclaimed_count_;
  while (count > 0 && !unclaimed_count_.compare_exchange_weak(count, count - 1)) {
  }
  if (count <= 0) return false;
  // The decrement has reserved one of the ready indexes for this thread.
  std::size_t index = first_index;
  while (!ready_flags_[index] || !ready_flags_[index].exchange(false))
    index = index + 1 < ready_flags_.size() ? index + 1 : 0;
  (*task_)(index);
  if (--unfinished_count_ == 0) unfinished_count_.notify_one();
  return true;
}

}  // namespace vento::sim
