// Stores in the kernel which router shares this node's name, for the daemon that follows a crash.
//
// A stopping daemon leaves a `prohibit` route instead, so that a requested restart ends the conflict with a
// router that has left for good. A reboot leaves no route, and NameConflictFile then applies.
#pragma once

#include "drivers/name_conflict_file.hpp"
#include "gateway/route_message.hpp"
#include "names/name_service.hpp"

namespace vento {

/// Every member throws std::system_error.
class NameConflictTable {
 public:
  NameConflictTable(NameService& names, const std::string& state_directory)
      : names_(names), file_(state_directory) {}

  /// Passes on the conflict that a previous daemon had over the present name.
  void restore_conflict();
  /// Stores the present conflict, or marks it as ended if `is_stopping`. Restores a deleted route.
  void update_route(Instant now, bool is_stopping);

 private:
  void load_route();
  void replace_route(const std::optional<IpRoute>& route);

  NameService& names_;
  NameConflictFile file_;
  std::optional<IpRoute> route_;
  Instant check_at_;
};

}  // namespace vento
