#include "sim/executor.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace vento::sim {

Executor::Executor(std::size_t thread_count, Duration lookahead, std::vector<NodeIndex> shard_keys)
    : lookahead_(lookahead),
      shard_keys_(std::move(shard_keys)),
      shards_(thread_count > 1 ? kShardCount : 0),
      next_times_(shards_.size()),
      workers_(thread_count, shards_.size() + 1) {
  for (Shard& shard : shards_) {
    shard.recorder.add_observer([this, &shard](const RecordEntry& entry) {
      if (window_end_) {
        shard.entries.push_back(entry);
      } else {
        recorder_.publish_entry(entry);
      }
    });
  }
}

void Executor::schedule_arrival(NodeIndex sender, NodeIndex receiver, Duration time,
                                Scheduler::Action action) {
  if (window_end_) {
    shards_[get_shard_index(sender)].outbox.push_back({get_shard_index(receiver), time, std::move(action)});
  } else {
    get_scheduler(receiver).schedule_action(time, std::move(action));
  }
}

void Executor::run_until(Duration time) {
  if (shards_.empty()) {
    scheduler_.run_until(time);
    return;
  }
  for (Duration step_end = Duration::min(); step_end < time;) {
    step_end = std::min(scheduler_.get_next_time(), time);
    run_shards_until(step_end - 1us);
    for (Shard& shard : shards_) shard.scheduler.advance_time(step_end);
    scheduler_.run_until(step_end);
  }
  run_shards_until(time);
}

void Executor::visit_in_parallel(std::size_t count, const std::function<void(std::size_t)>& visit) {
  constexpr std::size_t kMinTaskSize = 8;
  std::vector<std::size_t> tasks(std::min(count / kMinTaskSize, shards_.size()) + 1);
  std::iota(tasks.begin(), tasks.end(), 0);
  workers_.run_batch(tasks, [&](std::size_t task) {
    for (std::size_t index = task * count / tasks.size(); index < (task + 1) * count / tasks.size(); ++index)
      visit(index);
  });
}

void Executor::run_shards_until(Duration time) {
  for (std::size_t index = 0; index < kShardCount; ++index)
    next_times_[index] = shards_[index].scheduler.get_next_time();
  for (Duration start = std::ranges::min(next_times_); start <= time; start = std::ranges::min(next_times_)) {
    window_end_ = std::min(start + lookahead_ - 1us, time);
    run_window();
  }
  window_end_.reset();
  for (Shard& shard : shards_) shard.schedule_inbox();
  publish_entries();
}

void Executor::run_window() {
  tasks_.clear();
  for (std::size_t index = 0; index < kShardCount; ++index) {
    if (next_times_[index] <= window_end_) tasks_.push_back(index + 1);
  }
  if (!unpublished_entries_.empty()) tasks_.push_back(kObserverTask);
  workers_.run_batch(tasks_, [this](std::size_t task) { run_task(task); });
  if (observer_exception_) std::rethrow_exception(observer_exception_);
  std::exception_ptr exception;
  for (const std::size_t task : tasks_) {
    if (task == kObserverTask) continue;
    collect_output(task - 1);
    if (!exception) exception = shards_[task - 1].exception;
  }
  if (!exception) return;
  publish_entries();
  std::rethrow_exception(exception);
}

void Executor::run_task(std::size_t task) {
  try {
    if (task == kObserverTask) {
      publish_entries();
      return;
    }
    Shard& shard = shards_[task - 1];
    shard.schedule_inbox();
    shard.scheduler.run_until(window_end_.value());
    next_times_[task - 1] = shard.scheduler.get_next_time();
  } catch (...) {
    (task == kObserverTask ? observer_exception_ : shards_[task - 1].exception) = std::current_exception();
  }
}

void Executor::Shard::schedule_inbox() {
  for (Arrival& arrival : inbox) scheduler.schedule_action(arrival.time, std::move(arrival.action));
  inbox.clear();
}

void Executor::collect_output(std::size_t shard_index) {
  Shard& shard = shards_[shard_index];
  for (Arrival& arrival : shard.outbox) {
    next_times_[arrival.shard_index] = std::min(next_times_[arrival.shard_index], arrival.time);
    shards_[arrival.shard_index].inbox.push_back(std::move(arrival));
  }
  shard.outbox.clear();
  if (!shard.entries.empty()) unpublished_entries_.push_back(std::exchange(shard.entries, {}));
}

void Executor::publish_entries() {
  std::vector<const RecordEntry*> ordered_entries;
  for (const std::vector<RecordEntry>& entries : unpublished_entries_) {
    for (const RecordEntry& entry : entries) ordered_entries.push_back(&entry);
  }
  std::ranges::stable_sort(ordered_entries, {}, &RecordEntry::time);
  for (const RecordEntry* entry : ordered_entries) recorder_.publish_entry(*entry);
  unpublished_entries_.clear();
}

}  // namespace vento::sim
