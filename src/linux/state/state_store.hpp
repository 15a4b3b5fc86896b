// Loads the state file and writes it at a bounded rate. No storage failure stops the daemon.
//
// The node key cannot be recomputed, so each write first reads the file:
//
//   unreadable                        no write; the read is repeated
//   a key that this store never had   no write; a store that has saved no key adopts it
//   damaged, or the replaced key      copied to an unused name, then replaced
//
// A file system that is mounted over the file is the intended storage: the store has saved no key on it.
#pragma once

#include <string>
#include <utility>

#include "base/rate_limiter.hpp"
#include "os/mount_watch.hpp"
#include "state/state_file.hpp"

namespace vento {

class StateStore {
 public:
  /// Without an intact key in `directory`, it draws a new one.
  StateStore(Instant now, const std::string& directory);

  [[nodiscard]] const PersistentState& get_state() const { return state_; }
  /// Returns whether the node key was read from the file, which may be a copy of another node's.
  [[nodiscard]] bool is_key_loaded() const { return is_key_loaded_; }
  void set_restart_hint(Instant now, Bytes hint);
  /// Writes `node_key` at once, regardless of the rate limit.
  void set_node_key(Instant now, const NodeKey& node_key);
  /// Returns the key of the file once, after it has replaced a key that was never saved.
  std::optional<NodeKey> take_recovered_key() { return std::exchange(recovered_key_, std::nullopt); }

  /// Reads or writes the file if that is due.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return write_at_; }
  /// Writes any unsaved change, or replaces a missing or damaged file, regardless of the rate limit.
  void flush_state();

  /// Describes the last failed read or write. A successful write clears it.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  /// Returns get_error. If that is empty, reads the file and says why it does not hold the node key, if so.
  [[nodiscard]] std::string verify_storage() const;

 private:
  void adopt_state(const PersistentState& state);
  void schedule_write(Instant earliest);

  std::string path_;
  MountWatch mount_watch_;
  PersistentState state_;
  std::optional<PersistentState> saved_state_;
  bool is_key_loaded_ = false;
  bool has_read_failed_ = false;
  /// As behind a dangling link. Such an attempt writes nothing, so the rate limit does not apply.
  bool is_directory_missing_ = false;
  std::optional<NodeKey> recovered_key_;
  Instant write_at_ = kNever;
  RateLimiter write_limiter_;
  std::string error_;
};

}  // namespace vento
