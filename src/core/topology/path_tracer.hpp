// Follows the routes to a locator from daemon to daemon. Each reports the link on which it would forward.
#pragma once

#include "group/kernel_table.hpp"
#include "topology/link_report.hpp"

namespace vento {

struct TraceRequest {
  static constexpr MessageType kType = MessageType::kTraceRequest;

  std::uint64_t token = 0;
  Ipv6Address destination{};
  /// Its length is the receiver's distance from the origin.
  Path return_path;

  [[nodiscard]] bool is_valid() const { return return_path.size() <= kMaxPathLength; }
  VENTO_FIELDS(token, destination, return_path)
};

struct TraceReply {
  static constexpr MessageType kType = MessageType::kTraceReply;

  std::uint64_t token = 0;
  std::uint8_t distance = 0;
  /// No value at the destination, in a loop and without a route.
  std::optional<LinkReport> link;
  std::string neighbor_name;

  [[nodiscard]] bool is_valid() const { return neighbor_name.empty() || is_host_name(neighbor_name); }
  VENTO_FIELDS(token, distance, link, neighbor_name)
};

class PathTracer {
 public:
  PathTracer(Context& context, const LinkLayer& links, Relay& relay, const KernelTable& kernel_table,
             const NameService& names);

  /// Returns the token of the new trace. The host polls the node afterwards.
  std::uint64_t start_trace(Instant now, const Ipv6Address& destination);
  /// Returns the replies so far, by distance. Only the latest few traces are kept.
  [[nodiscard]] std::map<std::uint8_t, TraceReply> get_replies(std::uint64_t token) const;

 private:
  void handle_request(TraceRequest request);
  [[nodiscard]] std::optional<NeighborStatus> find_next_hop(const Ipv6Address& destination) const;

  Context& context_;
  const LinkLayer& links_;
  Relay& relay_;
  const KernelTable& kernel_table_;
  const NameService& names_;
  /// By token. The tokens increase.
  std::map<std::uint64_t, std::map<std::uint8_t, TraceReply>> traces_;
  std::uint64_t last_token_ = 0;
  /// Each request computes the routing table.
  RateLimiter request_limiter_{50ms, 32};
};

}  // namespace vento
