// The one kernel routing table of a node: the routes of every scope, under every prefix of that scope.
// A destination that this node originates is `unreachable`. The kernel gets the aggregate of this table.
#pragma once

#include "group/restart_filter.hpp"
#include "group/route_aggregator.hpp"
#include "protocol/daemon_state.hpp"

namespace vento {

class KernelTable {
 public:
  struct Entry : ForwardingEntry {
    std::uint32_t cost = 0;
    NeighborId next_hop = 0;

    /// Of several entries for one prefix, that with the lowest rank is installed. The aggregator may omit a
    /// last-resort child but no export, so a neighbor's suspect export must not meet such a child here.
    [[nodiscard]] auto get_rank() const {
      return std::tuple(is_last_resort, is_export != is_last_resort, is_suspect, cost);
    }
  };

  KernelTable(Context& context, const DaemonState& daemon, const LinkLayer& links, GroupSet& groups,
              const std::vector<KernelRoute>& inherited_routes);

  /// Appends the changes since the last call.
  void collect_changes(std::vector<KernelRoute>& replaced_routes, std::vector<Ipv6Prefix>& removed_routes);
  /// Returns the current routes, sorted by prefix, without the stale ones.
  [[nodiscard]] std::vector<Entry> compute_routes() const;
  /// Returns the routes of the last collect_changes, sorted by prefix, without the shortcuts. Unlike
  /// compute_routes, it is also valid between an input and the next pass.
  [[nodiscard]] const std::vector<ForwardingEntry>& get_entries() const { return entries_; }
  /// Returns whether the kernel forwards to locators by a route that was withdrawn or is only inherited.
  [[nodiscard]] bool has_stale_routes() const {
    return std::ranges::any_of(entries_, [](const ForwardingEntry& entry) {
      return entry.expiry != kNever && entry.route.interface_index != 0 &&
             kLocatorSpace.contains(entry.route.prefix);
    });
  }

 private:
  /// A prefix under which the children of a group are installed.
  struct Input {
    Prefix prefix;
    GroupId group = 0;
    std::uint32_t handle = 0;
    bool is_owner = false;
    /// Only without `is_owner`. See RouteAggregator::leads_to_other_part.
    std::size_t peer_count = 0;

    bool operator==(const Input&) const = default;
  };

  [[nodiscard]] Entry make_entry(const Ipv6Prefix& prefix, const Route& route, GroupId scope) const;
  void append_exports(std::vector<Entry>& entries) const;
  /// Returns compute_routes without the shortcuts.
  [[nodiscard]] std::vector<Entry> compute_hierarchy() const;
  // Each of these three appends to `changed_prefixes_`.
  void update_shortcuts();
  void update_entries();
  void update_locators();
  /// Passes the routes inside `root` to the PermitTable.
  void select_routes(const Ipv6Prefix& root);
  /// Appends the prefixes whose routes have changed or expired. Returns false if the list is incomplete.
  bool collect_changed_routes(std::vector<Prefix>& prefixes);
  /// Aborts unless the updates by subtrees had the effect of a complete one.
  void verify_updates();
  /// Returns the entry for exactly `prefix`, or null.
  [[nodiscard]] const ForwardingEntry* find_entry(const Prefix& prefix) const;
  /// Returns whether the packets for `group` that match no longer prefix go to the owner of a split group.
  [[nodiscard]] bool is_yielding(const Membership& group) const;
  /// Returns whether the longest route that encloses `prefix` is current, and may lead to a group that has
  /// taken that prefix since the previous daemon ran.
  [[nodiscard]] bool is_in_remote_group(const Prefix& prefix) const;
  /// Returns whether the route to `locator` was lost just now because its node has given it up.
  [[nodiscard]] bool is_released(const Prefix& locator) const;
  /// Returns whether the next hop of `route` is a neighbor whose first routes have yet to arrive.
  [[nodiscard]] bool awaits_routes(const KernelRoute& route) const;
  /// Makes a withdrawn `entry` stale. Returns false if it has to be removed instead.
  bool retain_entry(ForwardingEntry& entry);
  /// Returns whether the inputs changed.
  bool update_inputs();
  /// Ends the inherited routes through the neighbors that lost the previous daemon long ago. Returns whether
  /// there was such a neighbor.
  bool expire_outdated_routes();
  /// Returns the best entry for `prefix` in any scope.
  [[nodiscard]] std::optional<Entry> compute_entry(const Prefix& prefix) const;
  void update_route(const Prefix& prefix);
  void update_all_routes();

  Context& context_;
  const DaemonState& daemon_;
  const LinkLayer& links_;
  GroupSet& groups_;
  RestartFilter restart_filter_;
  RouteAggregator aggregator_;
  /// Sorted by prefix.
  std::vector<ForwardingEntry> entries_;
  std::vector<Input> inputs_;
  std::vector<SelectedRoute> locators_;
  /// Sorted by prefix.
  std::vector<KernelRoute> shortcuts_;
  /// Their version, and whether the node has several neighbors.
  std::pair<std::uint64_t, bool> shortcut_input_;
  /// Since the last collect_changes. Unsorted, and with duplicates.
  std::vector<Ipv6Prefix> changed_prefixes_;
  Instant next_expiry_{};
};

}  // namespace vento
