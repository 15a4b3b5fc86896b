// Tells the correspondents of a busy node that it has rebooted. They are too many for the replicas to list,
// and for the node to query one by one. So it announces its new incarnation as a route, and each of them
// queries it. The notice is an unproven hint, as the list of a replica is.
#pragma once

#include "directory/resolver.hpp"
#include "routing/route_scope.hpp"

namespace vento {

class RebootAnnouncer {
 public:
  RebootAnnouncer(DirectoryEndpoint& endpoint, Resolver& resolver)
      : endpoint_(endpoint), resolver_(resolver) {}

  /// `correspondent_count` is the get_stored_count of the previous daemon. Only a kernel that `has_rebooted`
  /// has lost its correspondents.
  void restore_count(std::uint32_t correspondent_count, bool has_rebooted);
  /// Call in every pass in which the node has a locator.
  void observe_routes(const RouteScope& global_routes);
  /// Returns true if get_stored_count has changed.
  bool update_stored_count();
  void cancel_notice() { announced_count_ = 0; }

  /// Returns what the node has to announce now.
  [[nodiscard]] std::optional<RebootNotice> get_notice() const;
  /// Returns the time in which the notice makes all correspondents query this node, or 0 without a notice.
  [[nodiscard]] Duration get_contact_period() const { return announced_count_ * kRecoverySpacing; }
  /// Returns about the number of correspondents, or 0 unless the node is busy. It changes rarely.
  [[nodiscard]] std::uint32_t get_stored_count() const { return stored_count_; }

 private:
  DirectoryEndpoint& endpoint_;
  Resolver& resolver_;
  std::uint32_t stored_count_ = 0;
  std::uint32_t announced_count_ = 0;
  /// kNever until the first locator.
  Instant recovery_end_ = kNever;
  /// The notices of other nodes at this version of the routes.
  std::uint64_t route_version_ = 0;
  std::vector<RebootNotice> notices_;
};

}  // namespace vento
