// Stores on disk which router shares this node's name, for the daemon that follows a reboot.
//
// A conflict that cannot be ended hides a name without limit, so a copied or read-only file is ignored.
#pragma once

#include <optional>
#include <string>

#include "base/rate_limiter.hpp"
#include "directory/record.hpp"

namespace vento {

class NameConflictFile {
 public:
  explicit NameConflictFile(const std::string& state_directory) : directory_(state_directory) {}

  /// Returns the stored router that shares `host_name`.
  std::optional<StableId> load_owner(const std::string& host_name);
  /// Removes the file if `owner` is 0. Throws std::system_error. A later call repeats a failed write.
  void store_owner(Instant now, const std::string& host_name, StableId owner);

 private:
  std::string directory_;
  std::string path_ = directory_ + "/name-conflict";
  /// The name and the owner in the file, or none if it is absent. The name is empty if the file is invalid.
  std::optional<std::pair<std::string, StableId>> stored_conflict_;
  RateLimiter write_limiter_{15min, 4};
};

}  // namespace vento
