#include "sim/core_guard.hpp"

#include <fmt/format.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <tuple>

namespace vento::sim {
namespace {

constexpr time_t kCallTimeoutSeconds = 20;
constexpr std::size_t kMaxOverduePollCount = 5000;
constexpr Duration kPollWindow = 30s;
constexpr std::size_t kMaxWindowPollCount = 60000;
constexpr std::size_t kMaxWindowPollCountPerInterface = 600;

/// Lock-free atomics, because signal handlers read them.
struct CoreCall {
  std::atomic<bool> is_active;
  std::atomic<bool> is_seen_by_watchdog;
  std::atomic<std::int64_t> scenario_node_id;
  std::atomic<std::int64_t> time_us;
};

CoreCall& get_current_call() {
  thread_local constinit CoreCall call;
  return call;
}

/// Does not allocate.
void print_current_call(std::string_view problem) {
  const CoreCall& call = get_current_call();
  std::array<char, 200> buffer{};
  const auto result =
      fmt::format_to_n(buffer.data(), buffer.size(), "vento-sim: node {} {} at t={}.{:06} s\n",
                       call.scenario_node_id.load(), problem, call.time_us / 1000000, call.time_us % 1000000);
  std::ignore = write(STDERR_FILENO, buffer.data(), result.out - buffer.data());
}

void handle_fatal_signal(int signal_number) {
  if (get_current_call().is_active) print_current_call("crashed");
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

void handle_watchdog_signal(int /*signal_number*/) {
  CoreCall& call = get_current_call();
  if (!call.is_active || !call.is_seen_by_watchdog.exchange(true)) return;
  print_current_call("did not return from the protocol core");
  call.is_active = false;
  std::abort();
}

}  // namespace

CoreCallScope::CoreCallScope(std::int64_t scenario_node_id, Duration time) {
  CoreCall& call = get_current_call();
  call.scenario_node_id.store(scenario_node_id, std::memory_order_relaxed);
  call.time_us.store(time.count(), std::memory_order_relaxed);
  call.is_seen_by_watchdog.store(false, std::memory_order_relaxed);
  call.is_active.store(true, std::memory_order_release);
}

CoreCallScope::~CoreCallScope() { get_current_call().is_active.store(false, std::memory_order_release); }

void install_crash_handlers() {
  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE, SIGILL, SIGBUS}) {
    struct sigaction previous {};
    sigaction(signal_number, nullptr, &previous);
    // A sanitizer's handler prints a stack trace, which is more useful.
    if (previous.sa_handler == SIG_DFL) std::ignore = std::signal(signal_number, handle_fatal_signal);
  }
  std::ignore = std::signal(SIGVTALRM, handle_watchdog_signal);
  const itimerval interval{{kCallTimeoutSeconds, 0}, {kCallTimeoutSeconds, 0}};
  setitimer(ITIMER_VIRTUAL, &interval, nullptr);
}

std::string SpinDetector::count_poll(Duration now, bool is_due_again, std::size_t interface_count) {
  overdue_poll_count_ = is_due_again ? overdue_poll_count_ + 1 : 0;
  if (overdue_poll_count_ >= kMaxOverduePollCount) {
    return fmt::format("get_next_deadline had already passed after each of {} consecutive polls",
                       overdue_poll_count_);
  }
  if (now - window_start_ > kPollWindow) {
    window_start_ = now;
    window_poll_count_ = 0;
  }
  if (++window_poll_count_ >= kMaxWindowPollCount + kMaxWindowPollCountPerInterface * interface_count) {
    return fmt::format("packets or timers caused {} polls within {} s", window_poll_count_, kPollWindow / 1s);
  }
  return {};
}

}  // namespace vento::sim
