#include "drivers/name_conflict_file.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "os/files.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxConflictFileSize = 128;
/// The file has the time of its write. The inode of a copy has changed at another time.
constexpr std::int64_t kMaxWriteSeconds = 10;

}  // namespace

std::optional<StableId> NameConflictFile::load_owner(const std::string& host_name) {
  struct stat status {};
  if (stat(path_.c_str(), &status) != 0) return std::nullopt;
  stored_conflict_.emplace();
  std::string text;
  try {
    text = read_file(path_, kMaxConflictFileSize);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  if (!text.starts_with(host_name + ' ') || access(directory_.c_str(), W_OK) != 0) return std::nullopt;
  char* end = nullptr;
  const StableId owner = std::strtoull(&text[host_name.size()], &end, 16);
  const std::int64_t write_time = std::strtoll(end, nullptr, 10);
  const std::int64_t change_time = status.st_ctime;
  if (owner >> 56 != 0 || write_time < change_time - kMaxWriteSeconds ||
      write_time > change_time + kMaxWriteSeconds)
    return std::nullopt;
  stored_conflict_.emplace(host_name, owner);
  return owner;
}

void NameConflictFile::store_owner(Instant now, const std::string& host_name, StableId owner) {
  if (owner == 0) {
    if (std::exchange(stored_conflict_, std::nullopt)) unlink(path_.c_str());
  } else if (stored_conflict_ != std::pair(host_name, owner) && write_limiter_.take_token(now)) {
    const std::string text = fmt::format("{} {:014x} {}\n", host_name, owner, std::time(nullptr));
    replace_file(path_, Bytes(text.begin(), text.end()));
    stored_conflict_.emplace(host_name, owner);
  }
}

}  // namespace vento
