// The siblings that a full group founds for a burst of joiners. Unlike a division, they move no holder.
//
// A division would make the joiners wait for moves and drains, and the next part of the burst would divide
// both halves again. The price is a connectivity identity at each node between the joiners of one sibling.
#pragma once

#include <list>

#include "placement/division.hpp"

namespace vento {

class OverflowGroups {
 public:
  OverflowGroups(const Services& services, const Membership& group, SlotAllocator& allocator)
      : services_(services), group_(group), allocator_(allocator) {}

  void handle_reply(const SiblingReply& reply);
  /// Returns kRefused or kFailed if the placement of a sibling has ended so, and otherwise kPending.
  SiblingProgress poll();
  /// Sends each of `joiners` to a sibling nearby, if that is placed. Returns those that none has a slot for.
  std::vector<const Joiner*> serve_joiners(std::vector<const Joiner*> joiners);
  /// Founds a sibling for the largest cluster of `joiners`, unrouted ones first: at its center, or at this
  /// node if `is_local`.
  void found_sibling(std::span<const Joiner* const> joiners, bool is_local);

  [[nodiscard]] bool is_empty() const { return siblings_.empty(); }
  /// Returns the number of siblings that are being placed.
  [[nodiscard]] std::size_t count_pending() const;

 private:
  struct Sibling {
    Division division;
    /// The path to the node near which the joiners are.
    Path center;
    /// The joiners that have been sent to it.
    std::vector<HolderId> holders;
    /// kNever until the sibling is placed.
    Instant expiry = kNever;
  };

  /// Returns whether the network can reach `joiner`, which then must not prefer an unconfirmed prefix.
  [[nodiscard]] bool is_routed(const Joiner& joiner) const;
  [[nodiscard]] bool is_suitable(const Sibling& sibling, const Joiner& joiner) const;

  Services services_;
  const Membership& group_;
  SlotAllocator& allocator_;
  std::list<Sibling> siblings_;
};

}  // namespace vento
