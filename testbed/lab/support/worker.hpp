// A worker is a native process that the lab drives with JSON lines on standard input:
//
//   1. The lab sends the configuration. The worker opens its sockets and prints "ready".
//   2. The lab sends {"origin_s": ...}, the CLOCK_BOOTTIME value at which the record's `t` is 0.
//   3. Further lines are commands. At the end of the input the worker flushes its output and exits.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <nlohmann/json.hpp>

namespace vento::lab {

using Json = nlohmann::json;
/// A node's `id` in the scenario.
using ScenarioNodeId = std::int64_t;

class Worker {
 public:
  using CommandHandler = std::function<void(const Json&)>;

  /// Blocks until the configuration arrives.
  Worker() : config_(read_line()) {}

  [[nodiscard]] const Json& get_config() const { return config_; }
  asio::io_context& get_context() { return context_; }
  /// Reports readiness and blocks until the origin arrives.
  void wait_for_origin();
  /// Returns the seconds since the origin.
  [[nodiscard]] double get_time() const;
  void schedule_periodic(std::chrono::milliseconds interval, std::function<void()> callback);
  /// Runs the event loop until standard input ends.
  void run_event_loop(const CommandHandler& handle_command);

 private:
  struct PeriodicTask {
    asio::steady_timer timer;
    std::chrono::milliseconds interval;
    std::function<void()> callback;
  };

  Json read_line();
  Json take_line(std::size_t length);
  void await_command(const CommandHandler& handle_command);
  static void arm_timer(PeriodicTask& task);

  asio::io_context context_{1};
  asio::posix::stream_descriptor input_{context_, STDIN_FILENO};
  std::string input_buffer_;
  Json config_;
  double origin_s_ = 0;
  std::list<PeriodicTask> tasks_;
};

/// Runs `body` and returns the process's exit status, after printing any exception.
int run_worker(const std::function<void(Worker&)>& body) noexcept;

}  // namespace vento::lab
