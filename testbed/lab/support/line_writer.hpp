// Buffered output of lines to a file or pipe that other processes append to as well.
#pragma once

#include <fcntl.h>

#include <climits>

#include "support/system.hpp"

namespace vento::lab {

/// Each write holds whole lines and at most PIPE_BUF bytes, so lines of different writers never interleave.
class LineWriter {
 public:
  explicit LineWriter(const std::string& path) : file_(path, O_WRONLY | O_APPEND | O_CREAT) {}

  void write_line(std::string_view line) {
    if (buffer_.size() + line.size() >= PIPE_BUF) flush_lines();
    buffer_.append(line).push_back('\n');
  }

  void flush_lines() {
    file_.write_all(buffer_);
    buffer_.clear();
  }

 private:
  FileDescriptor file_;
  std::string buffer_;
};

}  // namespace vento::lab
