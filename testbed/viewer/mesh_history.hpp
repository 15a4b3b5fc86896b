// Reduces a record to the changes that the page replays: the visible state of each node and link.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "check/record.hpp"

namespace vento {

class MeshHistory {
 public:
  /// Limits the page to about 60 MB. Later changes are dropped, and the page says so.
  static constexpr std::size_t kDefaultChangeLimit = 1'000'000;

  explicit MeshHistory(const Scenario& scenario, std::size_t change_limit = kDefaultChangeLimit);

  /// `time` must not decrease from one call to the next.
  void add_entry(Duration time, const EntryBody& body);
  /// Returns the object that page/timeline.js reads.
  [[nodiscard]] nlohmann::ordered_json to_json() const;

 private:
  /// A level 1 group: its prefix, and the IDs of itself and its ancestors.
  using GroupPath = std::pair<Prefix, GroupIds>;

  struct NodeState {
    std::string_view process = "stopped";
    /// The preferred locator and its index in `path_indexes_`; -1 without a locator.
    Ipv6Address locator{};
    int path_index = -1;
    std::size_t locator_count = 0;
    std::size_t identity_count = 0;

    bool operator==(const NodeState&) const = default;
  };

  struct TrackedNode {
    NodeState state;
    /// In order of installation.
    std::vector<AddressEntry> locators;
    std::map<Ipv6Address, GroupIds> group_ids;
    std::optional<std::size_t> last_change_index;
  };

  struct NodeChange {
    Duration time;
    NodeIndex node;
    NodeState state;
  };

  struct LinkChange {
    Duration time;
    LinkIndex link;
    OperationKind kind;
  };

  void apply_operation(Duration time, const Operation& operation);
  void apply_address(Duration time, const AddressEntry& entry);
  void select_locator(TrackedNode& node);
  void record_node_change(Duration time, NodeIndex index);

  std::size_t change_limit_;
  std::optional<Duration> truncation_time_;
  std::vector<TrackedNode> nodes_;
  std::map<GroupPath, int> path_indexes_;
  std::vector<NodeChange> node_changes_;
  std::vector<LinkChange> link_changes_;
};

/// Times in the page's data are seconds since the daemons were started.
inline double to_page_time(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace vento
