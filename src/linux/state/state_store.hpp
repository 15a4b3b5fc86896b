// Loads the state file and writes it at a bounded rate. No storage failure stops the daemon.
#pragma once

#include <string>

#include "base/rate_limiter.hpp"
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
  void set_node_key(Instant now, const NodeKey& node_key);

  /// Writes the file if that is due.
  void poll(Instant now);
  [[nodiscard]] Instant get_next_deadline() const { return write_at_; }
  /// Writes any unsaved change, regardless of the rate limit.
  void flush_state();

  /// Describes the last failed read or write. A successful write clears it.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void load_state();
  void schedule_write(Instant earliest);

  std::string path_;
  PersistentState state_;
  std::optional<PersistentState> saved_state_;
  bool is_key_loaded_ = false;
  /// The file exists but is unusable. It may still hold the key, so it is renamed and not overwritten.
  bool is_file_damaged_ = false;
  Instant write_at_ = kNever;
  RateLimiter write_limiter_;
  std::string error_;
};

}  // namespace vento
