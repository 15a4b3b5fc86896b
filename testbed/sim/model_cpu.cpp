#include "sim/model_cpu.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vento::sim {
namespace {

struct QueueLimits {
  /// A socket's buffer holds a packet in about 1 KiB.
  std::size_t capacity;
  /// In one iteration.
  std::size_t max_read_count;
};

/// In the order of InputQueue.
constexpr std::array<QueueLimits, 5> kQueueLimits{
    {{SIZE_MAX, SIZE_MAX}, {4096, 256}, {2048, 64}, {4096, 64}, {2048, 64}}};

}  // namespace

bool ModelCpu::is_full(InputQueue queue) const {
  const auto index = static_cast<std::size_t>(queue);
  return inputs_.at(index).size() >= kQueueLimits.at(index).capacity;
}

void ModelCpu::add_work(Activity activity, Instructions instructions) {
  if (!is_limited() || instructions == 0) return;
  const Duration now = scheduler_.get_time();
  const Duration start = get_idle_time();
  busy_until_ = start + Duration(std::llround(static_cast<double>(instructions) / cpu_mips_));
  if (unrecorded_work_.empty() && record_timer_.get_deadline() == Duration::max())
    record_timer_.set_deadline((now / kRecordInterval + 1) * kRecordInterval);
  if (unrecorded_work_.empty() || unrecorded_work_.back().activity != activity ||
      unrecorded_work_.back().end != start)
    unrecorded_work_.push_back({activity, start, start});
  unrecorded_work_.back().end = busy_until_;
}

void ModelCpu::queue_input(InputQueue queue, Scheduler::Action input) {
  inputs_.at(static_cast<std::size_t>(queue)).push_back(std::move(input));
  schedule_steps();
}

void ModelCpu::request_poll() {
  if (!is_limited()) {
    poll_core_();
    return;
  }
  needs_poll_ = true;
  schedule_steps();
}

void ModelCpu::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_steps();
}

void ModelCpu::clear_work() {
  busy_until_ = std::min(busy_until_, scheduler_.get_time());
  std::erase_if(unrecorded_work_, [this](const WorkInterval& work) { return work.start >= busy_until_; });
  if (!unrecorded_work_.empty())
    unrecorded_work_.back().end = std::min(unrecorded_work_.back().end, busy_until_);
  inputs_ = {};
  outputs_.clear();
  queue_index_ = read_count_ = 0;
  needs_poll_ = has_send_backlog_ = is_paused_ = false;
}

void ModelCpu::schedule_steps() {
  const auto is_empty = [](const auto& queue) { return queue.empty(); };
  if (is_paused_ || (outputs_.empty() && !needs_poll_ && std::ranges::all_of(inputs_, is_empty))) return;
  step_timer_.set_deadline(outputs_.empty() ? busy_until_ : outputs_.front().first);
}

Scheduler::Action ModelCpu::take_next_step() {
  if (!outputs_.empty()) {
    Scheduler::Action output = std::move(outputs_.front().second);
    outputs_.pop_front();
    return output;
  }
  for (; queue_index_ < inputs_.size(); ++queue_index_, read_count_ = 0) {
    auto& queue = inputs_.at(queue_index_);
    if (has_send_backlog_ && queue_index_ == static_cast<std::size_t>(InputQueue::kLinkSocket)) {
      needs_poll_ = true;
      continue;
    }
    if (queue.empty() || read_count_++ == kQueueLimits.at(queue_index_).max_read_count) continue;
    Scheduler::Action input = std::move(queue.front());
    queue.pop_front();
    needs_poll_ = true;
    return input;
  }
  queue_index_ = 0;
  return std::exchange(needs_poll_, false) ? poll_core_ : nullptr;
}

void ModelCpu::run_steps() {
  const Duration now = scheduler_.get_time();
  while (!is_paused_ && (outputs_.empty() ? busy_until_ : outputs_.front().first) <= now) {
    const Scheduler::Action step = take_next_step();
    if (!step) return;
    step();
  }
  schedule_steps();
}

void ModelCpu::record_work() {
  const Duration now = scheduler_.get_time();
  // In the order of Activity.
  std::array<Duration, 3> times{};
  for (WorkInterval& work : unrecorded_work_) {
    if (work.start >= now) break;
    const Duration end = std::min(work.end, now);
    times.at(static_cast<std::size_t>(work.activity)) += end - std::exchange(work.start, end);
  }
  std::erase_if(unrecorded_work_, [](const WorkInterval& work) { return work.start == work.end; });
  recorder_.record_entry(CpuEntry{node_, kRecordInterval, times[0], times[1], times[2]});
  if (!unrecorded_work_.empty()) record_timer_.set_deadline(now + kRecordInterval);
}

}  // namespace vento::sim
