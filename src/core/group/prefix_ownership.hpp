// Decides whether a member originates its group's prefix normally, or exports the group's children.
//
// The part of a group that reaches a quorum over links that are not suspect owns the prefix. Quorums
// intersect, so at most one part does. A member counts its own routes to the voters, which is a round trip
// faster than waiting for their verdict. A wrong decision costs route updates, but renumbers nobody.
#pragma once

#include "base/backoff.hpp"
#include "routing/route_scope.hpp"

namespace vento {

/// Returns the `detail` of a coordinator's kVoter route, from which members learn the committee.
Bytes encode_committee(std::span<const Incarnation> voters);

class PrefixOwnership {
 public:
  enum class State : std::uint8_t {
    kOwner,      ///< The member originates the prefix normally.
    kExporter,   ///< It originates the prefix at a fallback cost, and the children are exported.
    kReturning,  ///< It is an owner again. The exports remain until the group's routes have converged.
  };

  /// Call in each pass once the group is ready.
  void update(Context& context, const RouteScope& routes, bool is_failed);

  [[nodiscard]] bool is_owner() const { return state_ != State::kExporter; }
  [[nodiscard]] bool exports_children() const { return state_ != State::kOwner; }
  /// Returns since when the member has been no owner. Requires !is_owner().
  [[nodiscard]] Instant get_export_start() const { return export_start_; }

 private:
  [[nodiscard]] bool reaches_majority(const RouteScope& routes) const;

  State state_ = State::kOwner;
  Instant export_start_{};
  Instant export_end_ = Instant::min();
  /// Grows while the quorum keeps getting lost, since each start and end of the exports is flooded.
  Backoff overlap_{kExportOverlap, kMaxExportOverlap, 4};
  /// From the latest coordinator. Empty if none was reachable yet.
  Bytes committee_;
};

}  // namespace vento
