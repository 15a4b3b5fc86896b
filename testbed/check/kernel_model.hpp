// The checker's copy of the locators and locator routes in one node's kernel.
#pragma once

#include "check/prefix_key.hpp"
#include "scenario/scenario.hpp"

namespace vento {

/// The link of an `unreachable` or missing route.
inline constexpr LinkIndex kNoLink = UINT32_MAX;

class KernelModel {
 public:
  struct HeldLocator {
    PrefixKey address;
    bool preferred = false;
    /// Zero until the daemon has logged them, and after the node has left those groups.
    GroupIds group_ids{};
    /// The latest nonzero `group_ids`. These groups own the locator's prefixes while the kernel has it.
    GroupIds owner_ids{};
  };

  void replace_route(PrefixKey prefix, LinkIndex link);
  void remove_route(PrefixKey prefix);
  /// Returns the link of the longest route that contains all of `destination`.
  [[nodiscard]] LinkIndex find_link(PrefixKey destination) const;
  /// Excludes a route to the whole locator space.
  [[nodiscard]] std::size_t get_route_count() const;

  void set_locator(PrefixKey address, bool preferred);
  void remove_locator(PrefixKey address);
  /// Applies to `address` if it is held, and otherwise when it is next added.
  void set_group_ids(PrefixKey address, const GroupIds& group_ids);
  /// The most recently preferred locator is first.
  [[nodiscard]] const std::vector<HeldLocator>& get_locators() const { return locators_; }
  [[nodiscard]] std::optional<PrefixKey> get_preferred_locator() const;

  /// True if this kernel holds a locator in `prefix`, or has a longer route inside it. Otherwise it
  /// forwards all addresses of `prefix` alike.
  [[nodiscard]] bool is_inside(PrefixKey prefix) const;

 private:
  /// Sorted. `links_` is parallel to it.
  std::vector<PrefixKey> prefixes_;
  std::vector<LinkIndex> links_;
  std::vector<HeldLocator> locators_;
  /// The most recent `groups` entries, oldest first.
  std::vector<HeldLocator> logged_locators_;
};

}  // namespace vento
