// A second way to an owner, which needs neither the hierarchy nor the daemons on the path.
//
// Each node registers its locator with one near gateway, whose own locator is announced. A repeated search
// also goes to every near gateway, which passes it to the registered locator. All of these are datagrams, so
// they cross late daemons and split groups wherever user packets do. None crosses a slow link: the node
// behind such a link asks its own near gateways.
#pragma once

#include "base/backoff.hpp"
#include "directory/endpoint.hpp"

namespace vento {

class GatewayRegistry {
 public:
  GatewayRegistry(DirectoryEndpoint& endpoint, const RouteScope& global_routes)
      : endpoint_(endpoint), global_routes_(global_routes) {}

  /// Call in every pass.
  void observe_routes();
  /// Call when this node's record has changed.
  void schedule_update();
  /// Sends `query` to the near gateways, unless it is an early attempt.
  void query_gateways(const Query& query);
  void handle_registration(const Registration& registration);
  /// Passes `query` to the locators that are registered for its target.
  void forward_query(const Query& query);
  void poll();
  [[nodiscard]] Instant get_next_deadline() const { return std::min(next_update_, next_registration_); }

 private:
  struct Gateway {
    Incarnation incarnation = 0;
    Ipv6Address locator{};

    bool operator==(const Gateway&) const = default;
  };

  struct Entry {
    Ipv6Address locator{};
    Instant expiry;
  };

  void update_gateways();

  DirectoryEndpoint& endpoint_;
  const RouteScope& global_routes_;
  std::uint64_t route_version_ = 0;
  /// Nearest first. This node is one of them if it announces its locator.
  std::vector<Gateway> gateways_;
  /// What this node has registered last, and where.
  Registration registration_;
  Gateway registrar_;
  /// No gateway acknowledges a registration, so it is repeated at growing intervals.
  Backoff backoff_{kRepeatDelay, kRepublishInterval, 8};
  Instant next_registration_ = kNever;
  Instant next_update_ = kNever;
  /// A clone must not replace the entry of its original, so the incarnation is part of the key.
  std::map<std::pair<StableId, Incarnation>, Entry> entries_;
};

}  // namespace vento
