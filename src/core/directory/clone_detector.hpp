// Finds out whether another running node has this node's key, by sending queries for its own address.
//
// A hint proves nothing: it also follows every restart. Only an answer of another incarnation to a new nonce
// does. The node that started later gives the key up. The other uptime is read between the probe and its
// answer, so the order is proven only if the starts differ by more than the delay. Otherwise the probe is
// repeated, and the sample with the shortest round trip decides.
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
  /// Call when the key has changed.
  void forget_clones();
  /// Call at the deadline. Only a node that `has_correspondents` can have taken them from the original.
  void repeat_probes(bool has_correspondents);

  [[nodiscard]] Instant get_next_deadline() const { return std::min(next_repetition_, next_comparison_); }

 private:
  /// Of this node's uptime with that of a proven clone.
  struct Comparison {
    Ipv6Address locator{};
    Instant answer_time{};
    int sample_count = 0;
    Duration min_round_trip = Duration::max();
    /// The other uptime minus this node's at the middle of that round trip.
    Duration estimated_lead{};
  };

  /// Returns true if the samples show that the sender of `answer` started first.
  bool add_sample(const LocatorRecord& answer, Instant probe_time);
  Query make_probe(std::uint8_t attempt = 0);

  DirectoryEndpoint& endpoint_;
  RateLimiter probe_limiter_ = kCloneProbeRate;
  /// By nonce.
  std::map<std::uint64_t, Instant> probe_times_;
  /// When a hint last caused a probe of each locator.
  std::map<Ipv6Address, Instant> hint_times_;
  /// The hinted locators that are probed again, with the end of their probes.
  std::map<Ipv6Address, Instant> suspects_;
  Instant next_repetition_ = kNever;
  std::map<Incarnation, Comparison> comparisons_;
  Instant next_comparison_ = kNever;
};

}  // namespace vento
