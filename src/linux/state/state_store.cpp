#include "state/state_store.hpp"

#include <sodium.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "os/file_descriptor.hpp"
#include "os/files.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxFileSize = 64 << 10;
/// Changes within this time share one write.
constexpr Duration kHintWriteDelay = 500ms;
/// At most 96 writes a day, after a burst that covers the moves of a cold start.
constexpr Duration kWriteInterval = 15min;
constexpr int kWriteBurstSize = 16;
constexpr Duration kReadRetryInterval = 1s;
constexpr const char* kTemporaryKeyNotice = "; using a temporary node key until the file is readable";
constexpr const char* kOtherKeyNotice = " holds another node key, which applies at the next start";

struct StoredFile {
  /// No value if the file is missing or unreadable.
  std::optional<Bytes> content;
  /// No value either if the key is damaged.
  std::optional<PersistentState> state;
  std::string read_error;
};

std::string get_directory_prefix(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

/// Returns the target of the symbolic link `path`, or else `path`.
std::string resolve_link(const std::string& path) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlink(path.c_str(), target.data(), target.size());
  if (size <= 0) return path;
  target.resize(size);
  return target.starts_with('/') ? target : get_directory_prefix(path) + target;
}

/// The target of a symbolic link is not missing if its directory is, because that may not be mounted yet.
bool is_file_missing(const std::string& path) {
  const std::string target = resolve_link(path);
  return access(target.c_str(), F_OK) < 0 && errno == ENOENT &&
         (target == path || access(get_directory_prefix(target).c_str(), F_OK) == 0);
}

StoredFile read_stored_file(const std::string& path) {
  // An exception would make the unwinder and its tables resident, about 250 KiB.
  if (is_file_missing(path)) return {};
  try {
    const std::string text = read_file_prefix(path, kMaxFileSize);
    const Bytes content(text.begin(), text.end());
    return {content, decode_state(content)};
  } catch (const std::system_error& error) {
    return {.read_error = std::string("cannot read ") + error.what()};
  }
}

/// Writes `content` to the first unused one of `base_path`, `base_path`.1 and so on, unless one holds it.
void save_backup(const std::string& base_path, const Bytes& content) {
  for (int index = 0;; ++index) {
    const std::string path = index == 0 ? base_path : base_path + "." + std::to_string(index);
    const StoredFile file = read_stored_file(path);
    if (file.content == content) return;
    if (file.content || !file.read_error.empty()) continue;
    // `content` is that of any file that a symbolic link in the directory names.
    replace_file(path, content, FileOwner::kCaller);
    return;
  }
}

}  // namespace

StateStore::StateStore(Instant now, const std::string& directory)
    : path_(directory + "/state"),
      mount_watch_(get_directory_prefix(resolve_link(path_))),
      write_limiter_(kWriteInterval, kWriteBurstSize) {
  const StoredFile file = read_stored_file(path_);
  if (file.state) {
    adopt_state(*file.state);
    return;
  }
  if (file.content) error_ = path_ + " is corrupt; using a new node key";
  if (!file.read_error.empty()) error_ = file.read_error + kTemporaryKeyNotice;
  randombytes_buf(state_.node_key.data(), state_.node_key.size());
  write_at_ = now;
}

void StateStore::adopt_state(const PersistentState& state) {
  saved_state_ = state_ = state;
  is_key_loaded_ = true;
  error_.clear();
}

void StateStore::set_restart_hint(Instant now, Bytes hint) {
  state_.restart_hint = std::move(hint);
  if (state_ != saved_state_) schedule_write(now + kHintWriteDelay);
}

void StateStore::set_node_key(Instant now, const NodeKey& node_key) {
  state_.node_key = node_key;
  write_at_ = now;
  poll(now);
}

void StateStore::schedule_write(Instant earliest) {
  write_at_ = std::min(write_at_, std::max(earliest, write_limiter_.get_next_token_time()));
}

void StateStore::poll(Instant now) {
  if (mount_watch_.poll_new_mount(now)) {
    saved_state_.reset();
    write_at_ = now;
  }
  if (now < write_at_) return;
  write_at_ = kNever;
  if (state_ == saved_state_) return;
  flush_state();
  if (has_read_failed_ || is_directory_missing_) {
    write_at_ = now + kReadRetryInterval;
    return;
  }
  write_limiter_.take_token(now);
  if (state_ != saved_state_) schedule_write(now + kWriteInterval);
}

void StateStore::flush_state() {
  const StoredFile file = read_stored_file(path_);
  if (state_ == saved_state_ && (file.state || !file.read_error.empty())) return;
  is_directory_missing_ = false;
  has_read_failed_ = !file.read_error.empty();
  if (has_read_failed_) {
    error_ = file.read_error + (saved_state_ ? "" : kTemporaryKeyNotice);
    return;
  }
  if (file.state == state_) {
    saved_state_ = state_;
    error_.clear();
    return;
  }
  bool has_other_key = file.state && file.state->node_key != state_.node_key;
  if (has_other_key && !saved_state_) {
    Bytes hint = std::move(state_.restart_hint);
    adopt_state(*file.state);
    recovered_key_ = state_.node_key;
    if (hint.empty()) return;
    state_.restart_hint = std::move(hint);
    has_other_key = false;
  }
  if (has_other_key && file.state->node_key != saved_state_->node_key) {
    error_ = path_ + kOtherKeyNotice;
    return;
  }
  try {
    create_parent_directories(path_);
    if (file.content && (has_other_key || !file.state))
      save_backup(path_ + (has_other_key ? ".replaced" : ".damaged"), *file.content);
    replace_file(resolve_link(path_), encode_state(state_));
    saved_state_ = state_;
    error_.clear();
  } catch (const std::system_error& error) {
    error_ = std::string("cannot write ") + error.what();
    is_directory_missing_ = error.code().value() == ENOENT;
  }
}

std::string StateStore::verify_storage() const {
  if (!error_.empty()) return error_;
  const StoredFile file = read_stored_file(path_);
  if (!file.read_error.empty()) return file.read_error;
  if (!file.state)
    return path_ + (file.content ? " is corrupt" : " is missing") +
           ", so a crash before the next write loses the node key";
  return file.state->node_key == state_.node_key ? "" : path_ + kOtherKeyNotice;
}

}  // namespace vento
