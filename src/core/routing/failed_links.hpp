// The links that have just failed or become suspect, as their ends report them.
//
// Until the route updates have spread, paths over these links still look valid. Knowing the cause of a
// worsening tells such a path from a real alternative, without waiting for its withdrawal.
#pragma once

#include "routing/path.hpp"

namespace vento {

struct FailedLink {
  Incarnation reporter = 0;
  Incarnation suspect = 0;

  bool operator==(const FailedLink&) const = default;
};

class FailedLinks {
 public:
  static constexpr Duration kLifetime = 1s;
  static constexpr std::size_t kMaxCount = 32;

  /// Returns false if `link` adds no information, or there are kMaxCount links already.
  bool add_link(Instant now, const FailedLink& link);
  /// Returns whether there is a recent failure, and none had to be ignored.
  [[nodiscard]] bool is_cause_known(Instant now) const;
  /// Returns a lower bound on the number of faults that explain the links, as of the latest add_link.
  [[nodiscard]] std::size_t count_faults() const;
  /// Returns whether `path` has a failed link, or a node that two of its neighbors suspect.
  [[nodiscard]] bool is_affected(Instant now, const Path& path) const;

 private:
  struct Report {
    FailedLink link;
    Instant expiry;
    /// Another node has reported the same suspect.
    bool is_confirmed = false;
  };

  /// Oldest first.
  std::vector<Report> reports_;
};

}  // namespace vento
