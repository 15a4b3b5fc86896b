// One division of a full group, run by its coordinator.
//
// The sibling is founded by the node at the center of the half that will move. If the coordinator founded it,
// every grant would extend the sibling to the coordinator, and in a mass start the first node would
// coordinate most groups.
#pragma once

#include "placement/bisection.hpp"
#include "placement/slot_allocator.hpp"

namespace vento {

class Division {
 public:
  /// `founder_path` leads to a member of `group`.
  Division(const Services& services, const Membership& group, Path founder_path, int timeout_factor,
           GroupPurpose purpose = {});

  void handle_reply(const SiblingReply& reply);
  SiblingProgress poll();
  /// Tells `movers` to enter the placed sibling, which closes if the first call has none.
  void order_moves(const std::vector<DivisionItem>& movers, SlotAllocator& allocator);
  [[nodiscard]] GroupPurpose get_purpose() const { return purpose_; }
  [[nodiscard]] const Path& get_founder_path() const { return founder_path_; }

 private:
  Context& context_;
  Relay& relay_;
  int level_;
  Duration reply_timeout_;
  Duration reservation_time_;
  SearchId id_;
  Path founder_path_;
  SiblingReply last_reply_;
  RetryTimer retry_timer_;
  Instant start_time_;
  /// Each reply extends it, up to a limit.
  Instant deadline_;
  GroupPurpose purpose_;
  bool has_sent_last_request_ = false;
};

}  // namespace vento
