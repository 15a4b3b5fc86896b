// The nodes whose repeated searches have recently passed this node. If the owner that they wait for has
// rebooted, they replace the correspondents that were lost with its replicas.
#pragma once

#include <deque>

#include "directory/messages.hpp"

namespace vento {

class RequesterCache {
 public:
  void record_query(Instant now, const Query& query);
  [[nodiscard]] std::vector<Correspondent> list_requesters(Instant now, StableId target) const;

 private:
  struct Entry {
    StableId target = 0;
    Correspondent requester;
    Instant expiry;
  };

  /// Oldest first.
  std::deque<Entry> entries_;
};

}  // namespace vento
