#include "os/log_writer.hpp"

#include <sys/time.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "os/clock.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxLogBufferSize = 256 << 10;
constexpr Duration kFinalFlushTimeout = 1s;
constexpr int kFinalFlushIntervalMs = 50;
constexpr timeval kLogWriteTimeout{.tv_sec = 0, .tv_usec = 5000};

/// Also returns true after an error or a hang-up, which the write then reports.
bool wait_for_log_reader(int timeout_ms) {
  pollfd entry{STDERR_FILENO, POLLOUT, 0};
  return poll(&entry, 1, timeout_ms) > 0;
}

/// A writable descriptor may accept only a part of `text`, and then block. O_NONBLOCK would also affect the
/// other processes that share it, such as a shell, so a periodic timer interrupts the write instead.
ssize_t write_with_timeout(std::string_view text) {
  const itimerval timer{kLogWriteTimeout, kLogWriteTimeout};
  const itimerval stopped_timer{};
  setitimer(ITIMER_REAL, &timer, nullptr);
  const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
  const bool is_blocked = size < 0 && (errno == EINTR || errno == EAGAIN);
  setitimer(ITIMER_REAL, &stopped_timer, nullptr);
  return is_blocked ? 0 : size;
}

}  // namespace

LogWriter::LogWriter(EventLoop& event_loop) : event_loop_(event_loop) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaddset(&action.sa_mask, SIGALRM);
  sigaction(SIGALRM, &action, nullptr);
  sigprocmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
}

LogWriter::~LogWriter() {
  const Instant deadline = read_clock() + kFinalFlushTimeout;
  while (flush_buffer() && read_clock() < deadline) wait_for_log_reader(kFinalFlushIntervalMs);
  event_loop_.remove_watch(STDERR_FILENO);
}

bool LogWriter::write_line(std::string_view line) {
  const bool fits = buffer_.empty() || buffer_.size() + line.size() <= kMaxLogBufferSize;
  if (fits) buffer_ += line;
  flush_buffer();
  return fits;
}

bool LogWriter::flush_buffer() {
  const ssize_t size = !buffer_.empty() && wait_for_log_reader(0) ? write_with_timeout(buffer_) : 0;
  if (size > 0) buffer_.erase(0, size);
  if (buffer_.empty()) buffer_.shrink_to_fit();
  const bool is_waiting = size >= 0 && !buffer_.empty();
  if (is_waiting) {
    event_loop_.set_watch(STDERR_FILENO, POLLOUT, [this] { flush_buffer(); });
  } else {
    event_loop_.remove_watch(STDERR_FILENO);
  }
  return is_waiting;
}

}  // namespace vento
