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
  /// Call at the deadline. Only a node that `has_correspondents` can have taken them from the original.
  void repeat_probes(bool has_correspondents);

  [[nodiscard]] Instant get_next_deadline() const { return next_repetition_; }

 private:
  Query make_probe(std::uint8_t attempt = 0);

  DirectoryEndpoint& endpoint_;
  RateLimiter probe_limiter_ = kCloneProbeRate;
  /// By nonce.
  std::map<std::uint64_t, Instant> probe_times_;
  /// The hinted locators that are probed again, with the end of their probes.
  std::map<Ipv6Address, Instant> suspects_;
  Instant next_repetition_ = kNever;
};

}  // namespace vento
