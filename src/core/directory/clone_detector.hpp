// Finds out whether another running node has this node's key, by sending queries for its own address.
//
// A hint proves nothing: it also follows every restart. Only an answer of another incarnation to a new nonce
// does. The node that started later gives the key up.
#pragma once

#include "directory/endpoint.hpp"

namespace vento {

class CloneDetector {
 public:
  explicit CloneDetector(DirectoryEndpoint& endpoint) : endpoint_(endpoint) {}

  void start_search(std::uint8_t attempt = 0) { endpoint_.searches.push_back(make_probe(attempt)); }
  void handle_hint(const CloneHint& hint);
  /// `answer` has this node's public key. Returns true if this node must replace its key.
  bool handle_answer(const LocatorRecord& answer);

 private:
  Query make_probe(std::uint8_t attempt = 0);

  DirectoryEndpoint& endpoint_;
  RateLimiter probe_limiter_ = kCloneProbeRate;
  /// By nonce.
  std::map<std::uint64_t, Instant> probe_times_;
};

}  // namespace vento
