// Describes the state of the protocol components in the terms of NodeStatus.
#pragma once

#include "coordinator/committee_set.hpp"
#include "migration/retirement.hpp"
#include "node/status.hpp"

namespace vento {

/// A membership and the groups that the node supports through it without a locator, lowest
/// first.
struct IdentityGroups {
  GroupId membership = 0;
  std::vector<GroupId> supported;

  bool operator==(const IdentityGroups&) const = default;
};

std::vector<IdentityGroups> list_identity_groups(const GroupSet& groups);

std::vector<IdentityStatus> describe_identities(const GroupSet& groups, const Retirement& retirement,
                                                const LinkLayer& links);
/// Appends the move of `holder`, if it has one.
void describe_move(const Mover& mover, HolderId holder, int level, const HolderState& state,
                   std::vector<MigrationStatus>& migrations);
/// Fills NodeStatus::committees and appends the moves of the coordinated groups.
void describe_committees(const CommitteeSet& committees, const GroupSet& groups, NodeStatus& status);
std::string describe_join_delay(const Mover& mover, const GroupSet& groups);
/// Names the holder whose move changed the preferred locator from `previous` to `current`, and its reason.
std::string describe_renumbering(const Locator& previous, const Locator& current,
                                 const HolderState& own_state, const GroupSet& groups);

}  // namespace vento
