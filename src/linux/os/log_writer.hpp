// Writes lines to standard error without waiting for its reader.
#pragma once

#include <string>

#include "os/event_loop.hpp"

namespace vento {

class LogWriter {
 public:
  /// Installs a handler for SIGALRM.
  explicit LogWriter(EventLoop& event_loop);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  /// Waits at most 1 s for the reader to accept the buffered lines.
  ~LogWriter();

  /// Writes `line`, or buffers it while the reader is behind. Returns false if the buffer is full.
  bool write_line(std::string_view line);
  [[nodiscard]] bool has_buffered_lines() const { return !buffer_.empty(); }

 private:
  /// Returns whether bytes wait for the reader. After a write error they wait for the next line instead.
  bool flush_buffer();

  EventLoop& event_loop_;
  std::string buffer_;
};

}  // namespace vento
