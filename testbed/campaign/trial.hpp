// One campaign run, drawn entirely from its seed.
#pragma once

#include "sim/settings.hpp"

namespace vento::sim {

enum class FaultTarget : std::uint8_t {
  kMover,
  kMoverNeighbor,
  /// The coordinator of one of the groups that the mover is in.
  kSourceCoordinator,
  kDestinationCoordinator,
  /// A node that waits for a slot, such as the beneficiary of a migration path.
  kWaitingNode,
  /// A member of the group that moves, or of the level 1 group of a node that moves.
  kSourceMember,
  /// Such a member that is in no committee, so that its outage delays waves but no quorum round.
  kSourceNonVoter,
  kDestinationMember,
};

enum class FaultPattern : std::uint8_t {
  kSingle,
  kOverlappingPauses,
  kRepeatedRestarts,
  kInterruptedRestart,
  kIsolation
};

enum class TrialKind : std::uint8_t {
  kMixed,
  /// Overlapping pauses delay a step of a move beyond its timeout, while members restart.
  kMoveTimeouts,
  kMoveRestarts,
  /// kMixed with Settings::max_removal_delay.
  kFailedRemovals,
  /// kMixed on radio links, with marginal links and shared segments. Some meshes exceed `max_node_count`.
  kRadio,
  /// kMixed on radio links and shared segments, with slow and unequal CPUs.
  kSlowCpus,
  /// kMixed on radio links, with gateways, `internet` flows and further faults of the gateways.
  kGateways,
};

/// A fault whose time and target are known only during the run.
struct AimedFault {
  /// "attach", "commit", "announce", "confirm" or "switch".
  std::string_view step;
  /// The fault fires at the first such `move_step` event from this offset from time 0 on.
  Duration armed_at{};
  Duration delay{};
  FaultTarget target = FaultTarget::kMover;
  FaultPattern pattern = FaultPattern::kSingle;
  /// Moves of holders below this level do not trigger the fault.
  int min_level = 0;
};

struct Trial {
  RunInput input;
  std::vector<AimedFault> aimed_faults;
};

inline constexpr std::uint32_t kMinTrialNodeCount = 4;

Trial draw_trial(std::uint64_t seed, std::uint32_t max_node_count, TrialKind kind = TrialKind::kMixed);

}  // namespace vento::sim
