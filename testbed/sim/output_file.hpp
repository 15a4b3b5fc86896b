// A result file. It is opened before the run, so that a bad path fails at once.
#pragma once

#include <filesystem>
#include <fstream>
#include <system_error>

namespace vento::sim {

/// The constructor and close_file throw std::system_error with the path.
class OutputFile {
 public:
  explicit OutputFile(std::filesystem::path path) : path_(std::move(path)), stream_(path_) { check_stream(); }

  [[nodiscard]] std::ostream& get_stream() { return stream_; }

  void close_file() {
    stream_.close();
    check_stream();
  }

 private:
  void check_stream() const {
    if (!stream_) throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  }

  std::filesystem::path path_;
  std::ofstream stream_;
};

inline void write_output_file(const std::filesystem::path& path, std::string_view text) {
  OutputFile file(path);
  file.get_stream() << text;
  file.close_file();
}

}  // namespace vento::sim
