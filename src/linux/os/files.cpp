#include "os/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>
#include <tuple>

#include "os/file_descriptor.hpp"

namespace vento {
namespace {

/// Gives `file`, which is the entry `temporary_name`, the owner of `directory`, or if that is root, of its
/// entry `name`.
void inherit_owner(const FileDescriptor& file, const FileDescriptor& directory, const std::string& name,
                   const std::string& temporary_name) {
  for (const char* entry : {".", name.c_str()}) {
    struct stat status {};
    if (fstatat(directory.get(), entry, &status, AT_SYMLINK_NOFOLLOW) != 0 || status.st_uid == 0) continue;
    // Without CAP_CHOWN, or on a file system without owners, the content must still be saved.
    std::ignore = fchown(file.get(), status.st_uid, status.st_gid);
    // Without CAP_DAC_OVERRIDE, root could not read the file at its next start.
    constexpr int kFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
    if (!FileDescriptor(openat(directory.get(), temporary_name.c_str(), kFlags)).is_open())
      std::ignore = fchown(file.get(), 0, getegid());
    return;
  }
}

}  // namespace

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

void replace_file(const std::string& path, ByteSpan content, FileOwner owner) {
  const std::size_t name_offset = path.rfind('/') + 1;
  const std::string name = path.substr(name_offset);
  const std::string temporary_name = name + ".new";
  // The path is resolved once, so that a changed link cannot apply one directory's owner to a file in
  // another.
  const FileDescriptor directory(check_system_call(
      open((path.substr(0, name_offset) + ".").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), path));
  unlinkat(directory.get(), temporary_name.c_str(), 0);
  const FileDescriptor file(check_system_call(
      openat(directory.get(), temporary_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), path));
  try {
    while (!content.empty()) {
      content = content.subspan(check_system_call(write(file.get(), content.data(), content.size()), path));
    }
    if (owner == FileOwner::kInherited && geteuid() == 0)
      inherit_owner(file, directory, name, temporary_name);
    check_system_call(fsync(file.get()), path);
    check_system_call(renameat(directory.get(), temporary_name.c_str(), directory.get(), name.c_str()), path);
  } catch (const std::system_error&) {
    unlinkat(directory.get(), temporary_name.c_str(), 0);
    throw;
  }
  // Some file systems cannot synchronize a directory.
  fsync(FileDescriptor(openat(directory.get(), ".", O_RDONLY | O_CLOEXEC)).get());
}

void create_parent_directories(const std::string& path) {
  for (auto end = path.find('/', 1); end != std::string::npos; end = path.find('/', end + 1)) {
    const std::string directory = path.substr(0, end);
    if (const int result = mkdir(directory.c_str(), 0700); errno != EEXIST)
      check_system_call(result, directory);
  }
}

}  // namespace vento
