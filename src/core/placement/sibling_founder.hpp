// The founder's side of a Division: founds and places siblings for the coordinators of this node's groups.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

/// The groups that this node coordinates.
class SiblingHost {
 public:
  virtual ~SiblingHost() = default;
  /// Founds an empty group of `level`, with no binding, and returns its ID.
  virtual GroupId found_sibling(int level) = 0;
  /// Advances the placement of `sibling` in the parent of `group`, founding that parent if there is none.
  virtual SiblingProgress place_sibling(GroupId sibling, GroupId group, GroupPurpose purpose) = 0;
  /// Advances the first placement of the holder of `order`. Without a destination, it only returns the
  /// progress.
  virtual SiblingProgress place_group(const MoveOrder& order) = 0;
  /// Returns null unless this node coordinates `group`.
  virtual SlotAllocator* find_allocator(GroupId group) = 0;
};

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
    Instant founding_time{};
    GroupPurpose purpose{};
  };

  void handle_request(const SiblingRequest& request, const Path& return_path);
  [[nodiscard]] bool has_slow_sibling(int level) const;

  Services services_;
  SiblingHost& host_;
  std::vector<Sibling> siblings_;
};

}  // namespace vento
