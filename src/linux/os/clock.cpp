#include "os/clock.hpp"

#include <csignal>

#include "os/file_descriptor.hpp"

namespace vento {

Instant read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

timespec to_timespec(Duration duration) {
  timespec time{};
  time.tv_sec = static_cast<time_t>(duration / 1s);
  time.tv_nsec = static_cast<decltype(time.tv_nsec)>(duration % 1s / 1ns);
  return time;
}

KillGuard::KillGuard(Duration timeout) {
  sigevent notification{};
  notification.sigev_notify = SIGEV_SIGNAL;
  notification.sigev_signo = SIGKILL;
  check_system_call(timer_create(CLOCK_BOOTTIME, &notification, &timer_), "timer_create");
  const itimerspec expiry{.it_value = to_timespec(timeout)};
  check_system_call(timer_settime(timer_, 0, &expiry, nullptr), "timer_settime");
}

KillGuard::~KillGuard() { timer_delete(timer_); }

}  // namespace vento
