// Finds the connectivity identities that hide a split, so that the parts behind them still renumber.
//
// An identity that attaches after a link has failed, as on the path of a grant, may join two parts before
// they have detected the split or during their hold. It is then a *detour*. A member that has lost a peer or
// the quorum sends the time of that loss along its anchor route. An identity on that route which attached
// later advertises kFailedGroupCost. Traffic still crosses it, but the members behind it count as failed, and
// the coordinator counts them as lost.
#pragma once

#include <map>

#include "group/services.hpp"

namespace vento {

/// Travels one hop at a time, so that each node combines the notices of the members behind it.
struct LossNotice {
  static constexpr MessageType kType = MessageType::kLossNotice;

  GroupId group = 0;
  /// How long ago a member may have been cut off.
  Duration age{};

  [[nodiscard]] std::uint64_t get_subject() const { return group; }
  VENTO_FIELDS(group, age)
};

class DetourDetector {
 public:
  explicit DetourDetector(const Services& services);
  /// Updates Membership::is_detour.
  void poll();

 private:
  struct Entry {
    /// The earliest loss of the notices that have arrived since the last was sent.
    Instant loss_time = kNever;
    /// The time of the latest reported loss, according to its first notice. Valid until `expiry`.
    Instant reported_time{};
    Instant expiry{};
    Instant next_notice{};
    Instant detour_end{};
  };

  void handle_notice(const LossNotice& notice);
  void send_notice(const Membership& group, Entry& entry);

  Context& context_;
  GroupSet& groups_;
  Relay& relay_;
  std::map<GroupId, Entry> entries_;
};

}  // namespace vento
