#include "os/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>

#include "os/file_descriptor.hpp"

namespace vento {

std::string read_file_prefix(const std::string& path, std::size_t max_size) {
  const FileDescriptor file(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), path));
  std::string content;
  std::array<char, 4096> block{};
  while (const ssize_t size = check_system_call(
             read(file.get(), block.data(), std::min(block.size(), max_size - content.size())), path))
    content.append(block.data(), size);
  return content;
}

std::string read_file(const std::string& path, std::size_t max_size) {
  std::string content = read_file_prefix(path, max_size + 1);
  if (content.size() > max_size)
    throw std::system_error(EFBIG, std::generic_category(),
                            fmt::format("{} exceeds {} bytes", path, max_size));
  return content;
}

void replace_file(const std::string& path, ByteSpan content) {
  const std::string temporary_path = path + ".new";
  unlink(temporary_path.c_str());
  const FileDescriptor file(
      check_system_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), path));
  try {
    while (!content.empty()) {
      content = content.subspan(check_system_call(write(file.get(), content.data(), content.size()), path));
    }
    check_system_call(fsync(file.get()), path);
    check_system_call(rename(temporary_path.c_str(), path.c_str()), path);
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
  const std::string directory_path = path.substr(0, path.rfind('/') + 1) + ".";
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  fsync(directory.get());  // Some file systems cannot synchronize a directory.
}

void create_parent_directories(const std::string& path) {
  for (auto end = path.find('/', 1); end != std::string::npos; end = path.find('/', end + 1)) {
    const std::string directory = path.substr(0, end);
    if (const int result = mkdir(directory.c_str(), 0700); errno != EEXIST)
      check_system_call(result, directory);
  }
}

}  // namespace vento
