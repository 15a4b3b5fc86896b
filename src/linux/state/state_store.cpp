#include "state/state_store.hpp"

#include <sodium.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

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

}  // namespace

StateStore::StateStore(Instant now, const std::string& directory)
    : path_(directory + "/state"), write_limiter_(kWriteInterval, kWriteBurstSize) {
  load_state();
  if (saved_state_) {
    state_ = *saved_state_;
    is_key_loaded_ = true;
    return;
  }
  is_file_damaged_ = !error_.empty();
  randombytes_buf(state_.node_key.data(), state_.node_key.size());
  schedule_write(now);
}

void StateStore::load_state() {
  // An exception would make the unwinder and its tables resident, about 250 KiB.
  if (access(path_.c_str(), F_OK) < 0 && errno == ENOENT) return;
  try {
    const std::string content = read_file(path_, kMaxFileSize);
    saved_state_ = decode_state(Bytes(content.begin(), content.end()));
    if (!saved_state_) error_ = path_ + " is corrupt; using a new node key";
  } catch (const std::system_error& error) {
    error_ = std::string("cannot read ") + error.what() + "; using a new node key";
  }
}

void StateStore::set_restart_hint(Instant now, Bytes hint) {
  state_.restart_hint = std::move(hint);
  if (state_ != saved_state_) schedule_write(now + kHintWriteDelay);
}

void StateStore::set_node_key(Instant now, const NodeKey& node_key) {
  state_.node_key = node_key;
  schedule_write(now);
}

void StateStore::schedule_write(Instant earliest) {
  write_at_ = std::min(write_at_, std::max(earliest, write_limiter_.get_next_token_time()));
}

void StateStore::poll(Instant now) {
  if (now < write_at_) return;
  write_at_ = kNever;
  if (state_ == saved_state_) return;
  write_limiter_.take_token(now);
  flush_state();
  if (state_ != saved_state_) schedule_write(now + kWriteInterval);
}

void StateStore::flush_state() {
  if (state_ == saved_state_) return;
  try {
    create_parent_directories(path_);
    if (is_file_damaged_ && rename(path_.c_str(), (path_ + ".damaged").c_str()) < 0 && errno != ENOENT) {
      check_system_call(-1, path_);
    }
    is_file_damaged_ = false;
    replace_file(path_, encode_state(state_));
    saved_state_ = state_;
    error_.clear();
  } catch (const std::system_error& error) {
    error_ = std::string("cannot write ") + error.what();
  }
}

}  // namespace vento
