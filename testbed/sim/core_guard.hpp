// Attributes a crash, an endless loop or a busy loop of the protocol core to a node and a simulated time.
#pragma once

#include <stdexcept>
#include <string>

#include "base/types.hpp"

namespace vento::sim {

/// Ends a run early, as a violation.
class RunFailure : public std::runtime_error {
 public:
  /// `failure_class` must be a string literal.
  RunFailure(std::string_view failure_class, const std::string& message)
      : std::runtime_error(message), failure_class_(failure_class) {}
  [[nodiscard]] std::string_view get_class() const { return failure_class_; }

 private:
  std::string_view failure_class_;
};

/// Marks, for the signal handlers, the node whose core is executing.
class CoreCallScope {
 public:
  CoreCallScope(std::int64_t scenario_node_id, Duration time);
  CoreCallScope(const CoreCallScope&) = delete;
  CoreCallScope& operator=(const CoreCallScope&) = delete;
  ~CoreCallScope();
};

/// Makes a fatal signal print the current CoreCallScope, and aborts a call that takes over 20 s of CPU time.
void install_crash_handlers();

/// Detects a node that never becomes idle.
class SpinDetector {
 public:
  /// Counts one poll. `is_due_again` tells whether the next deadline had already passed after it.
  /// Returns a description of the busy loop, or an empty string.
  std::string count_poll(Duration now, bool is_due_again, std::size_t interface_count);

 private:
  std::size_t overdue_poll_count_ = 0;
  std::size_t window_poll_count_ = 0;
  Duration window_start_{};
};

}  // namespace vento::sim
