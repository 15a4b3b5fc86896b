#include "sim/model_cpu.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vento::sim {

void ModelCpu::add_work(Activity activity, Instructions instructions) {
  if (!is_limited() || instructions == 0) return;
  const Duration now = scheduler_.get_time();
  const Duration start = std::max(now, busy_until_);
  busy_until_ = start + Duration(std::llround(static_cast<double>(instructions) / cpu_mips_));
  if (unrecorded_work_.empty() && record_timer_.get_deadline() == Duration::max())
    record_timer_.set_deadline((now / kRecordInterval + 1) * kRecordInterval);
  if (unrecorded_work_.empty() || unrecorded_work_.back().activity != activity ||
      unrecorded_work_.back().end != start)
    unrecorded_work_.push_back({activity, start, start});
  unrecorded_work_.back().end = busy_until_;
}

void ModelCpu::queue_input(Scheduler::Action input) {
  inputs_.push_back(std::move(input));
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
  inputs_.clear();
  outputs_.clear();
  iteration_input_count_ = 0;
  needs_poll_ = is_paused_ = false;
}

void ModelCpu::schedule_steps() {
  if (is_paused_ || (outputs_.empty() && inputs_.empty() && !needs_poll_)) return;
  step_timer_.set_deadline(outputs_.empty() ? busy_until_ : outputs_.front().first);
}

void ModelCpu::run_steps() {
  const Duration now = scheduler_.get_time();
  while (!is_paused_ && (outputs_.empty() ? busy_until_ : outputs_.front().first) <= now) {
    Scheduler::Action step;
    if (!outputs_.empty()) {
      step = std::move(outputs_.front().second);
      outputs_.pop_front();
    } else if (!inputs_.empty() && iteration_input_count_ < kMaxIterationInputCount) {
      step = std::move(inputs_.front());
      inputs_.pop_front();
      ++iteration_input_count_;
      needs_poll_ = true;
    } else if (std::exchange(needs_poll_, false)) {
      step = poll_core_;
      iteration_input_count_ = 0;
    } else {
      return;
    }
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
