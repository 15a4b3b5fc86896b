// Runs tasks in forked processes, so that a crash or a timeout ends only its own task.
#pragma once

#include <cstdio>
#include <functional>
#include <string>

namespace vento::sim {

struct TaskResult {
  /// What the task wrote to its file, also if it did not finish.
  std::string output;
  std::string standard_error;
  bool is_timed_out = false;
};

struct PoolLimits {
  std::size_t job_count = 1;
  /// CPU time of one task, without that of its own children; 0 for no limit.
  std::size_t cpu_timeout_s = 0;
};

/// Calls `run_task` in a child for each index below `task_count`, and `consume_result` in this process, in
/// the order of completion. The process must have one thread and no other children. Throws std::system_error.
void run_in_processes(std::size_t task_count, const PoolLimits& limits,
                      const std::function<void(std::size_t, std::FILE*)>& run_task,
                      const std::function<void(std::size_t, const TaskResult&)>& consume_result);

}  // namespace vento::sim
