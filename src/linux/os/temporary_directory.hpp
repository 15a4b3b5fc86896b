// For tests: a directory that is deleted with its content.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "os/files.hpp"

namespace vento {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    if (mkdtemp(path_.data()) == nullptr) throw std::runtime_error("cannot create " + path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& name = ".") const { return path_ + "/" + name; }
  /// Returns the path of the file.
  std::string write_file(const std::string& name, std::string_view content) {
    replace_file(get_path(name), Bytes(content.begin(), content.end()));
    return get_path(name);
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "vento-test-XXXXXX";
};

}  // namespace vento
