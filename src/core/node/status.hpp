// A snapshot of one node, for operators and test runners.
#pragma once

#include <string>

#include "address/kernel_state.hpp"

namespace vento {

struct IdentityStatus {
  /// Level of the lowest supported group.
  int level = 0;
  /// The groups that the node belongs to only through this identity, lowest first.
  std::vector<GroupId> group_ids;
  /// "attaching", "needed", "retiring" or "draining".
  std::string state;
  /// The neighbors in the lowest supported group.
  std::vector<NodeId> connected_nodes;
};

struct MigrationStatus {
  /// Level of the mover: 0 for this node, otherwise a group that this node coordinates.
  int level = 0;
  std::uint64_t mover_id = 0;
  GroupId destination_group_id = 0;
  /// "search", "attach", "commit", "announce", "confirm", "switch" or "drain".
  std::string step;
  std::string reason;
};

struct CommitteeStatus {
  GroupId group_id = 0;
  int level = 0;
  bool is_coordinator = false;
  std::size_t voter_count = 0;
  std::size_t held_slot_count = 0;
  /// Only a coordinator has reservations.
  std::size_t reservation_count = 0;
  bool is_root = false;
};

struct RouteStatus {
  KernelRoute route;
  std::uint32_t cost = 0;
  /// The stable ID of the gateway that announces the prefix, or 0.
  std::uint64_t origin = 0;
};

struct NodeStatus {
  NodeId node_id = 0;
  Incarnation incarnation = 0;
  /// Preferred first. The network ID, positions and group IDs of the node are those of the first.
  std::vector<Locator> locators;
  /// Why the node has no locator yet; empty once it has one.
  std::string join_delay_reason;
  std::vector<IdentityStatus> connectivity_identities;
  std::vector<MigrationStatus> migrations;
  std::vector<CommitteeStatus> committees;
};

}  // namespace vento
