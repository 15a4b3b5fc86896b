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
  Division(const Services& services, const Membership& group, Path founder_path, int timeout_factor);

  void handle_reply(const SiblingReply& reply);
  SiblingProgress poll();
  /// Tells `movers` to enter the placed sibling, which closes if there are none.
  void order_moves(const std::vector<DivisionItem>& movers, SlotAllocator& allocator);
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
};

/// The groups that this node coordinates.
class SiblingHost {
 public:
  virtual ~SiblingHost() = default;
  /// Founds an empty group of `level`, with no binding, and returns its ID.
  virtual GroupId found_sibling(int level) = 0;
  /// Advances the placement of `sibling` in the parent of `group`, founding that parent if there is none.
  virtual SiblingProgress place_sibling(GroupId sibling, GroupId group) = 0;
  /// Returns null unless this node coordinates `group`.
  virtual SlotAllocator* find_allocator(GroupId group) = 0;
};

/// Founds and places siblings for the coordinators of this node's groups.
class SiblingFounder {
 public:
  SiblingFounder(const Services& services, SiblingHost& host);

  void poll();

 private:
  struct Sibling {
    SiblingReply reply;
    Path return_path;
    Duration reservation_time{};
    Instant expiry{};
    int level = 0;
  };

  void handle_request(const SiblingRequest& request, const Path& return_path);
  [[nodiscard]] bool has_slow_sibling(int level) const;

  Services services_;
  SiblingHost& host_;
  std::vector<Sibling> siblings_;
};

}  // namespace vento
