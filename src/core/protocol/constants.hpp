// Every timer and limit of the protocol above the link layer. Only kReuseMargin and kClockDriftDivisor
// bear on address uniqueness; the others affect speed and traffic.
#pragma once

#include <algorithm>

#include "base/queue_budget.hpp"
#include "base/types.hpp"

namespace vento {

// Base quantities. The others are the configured lease, the measured round trip and the probe intervals in
// link/liveness.hpp. docs/protocol.md has a table of the timers.
/// How long a request and its reply may take across the mesh, with a quorum round and retries.
inline constexpr Duration kRequestTimeout = 3s;
/// The longest time from a silent link failure until the end of the adjacency.
inline constexpr Duration kMaxDetectionDelay = 12s;
/// How long a failed part waits for the fault to end.
inline constexpr Duration kRepairHoldTime = 10s;

// Leases.
/// Time between the end of a lease and the reuse of its slot, for the kernel to expire the address.
inline constexpr Duration kReuseMargin = 30s;
/// Any two elapsed-time clocks run within 1 / kClockDriftDivisor of each other.
inline constexpr int kClockDriftDivisor = 100;
/// How long a prefix stays routed after its lease, since kernels remove its locators at different times.
inline constexpr Duration kExpiredRouteLifetime = 8s;
inline constexpr Duration kMaxLeaseDuration = 24h;
inline constexpr int kRenewalsPerLease = 5;
/// A lease with this much time left outlasts the failure of the path over which its renewal is sent.
inline constexpr Duration kMinUnfloodedLease = 60s;
/// Routine renewals wait up to lease / kRenewalBatchDivisor to share one quorum round.
inline constexpr int kRenewalBatchDivisor = 20;
/// Least interval between two reports of a changed node count to the parent group.
inline constexpr Duration kReportInterval = 100ms;
/// How long a holder waits for its members to confirm a revocation and for the release to be acknowledged.
inline constexpr Duration kReleaseTimeout = 4s;
/// A holder with this many revoked grants records and confirms no further revocation, so those slots expire.
inline constexpr std::size_t kMaxRecordedRevocations = 256;
/// Includes the revoked grants that come with a slot. A holder declines a slot that would exceed it.
inline constexpr std::size_t kMaxRevokedGrants = 1024;

// Routing.
/// How long a worsened route ignores alternatives that may depend on the same failure.
inline constexpr Duration kSelectionDelay = 150ms;
/// The selection delay grows to this limit while each loss of a route follows the previous within the
/// lifetime.
inline constexpr Duration kMaxSelectionDelay = 5s;
inline constexpr Duration kRouteLossLifetime = 8s;

/// How long the kernel keeps a route without a replacement, so that a daemon restart loses no traffic.
inline constexpr Duration kStaleRouteLifetime = 4s;
inline constexpr std::uint32_t kReroutePenalty = 1U << 16;
/// Cost at which a member that does not own its group's prefix advertises it.
inline constexpr std::uint32_t kFallbackCost = 1U << 22;
/// How long the children of a group stay exported after its quorum has returned.
inline constexpr Duration kExportOverlap = 1s;
/// The overlap grows to this limit while each loss of the quorum follows the previous within as long.
inline constexpr Duration kMaxExportOverlap = 16s;
/// Added to the routes of a daemon that has just stalled.
inline constexpr std::uint32_t kStallPenalty = 1U << 11;
/// Cost at which the part of a group without a coordinator advertises the group's prefix.
inline constexpr std::uint32_t kFailedGroupCost = 1U << 24;
inline constexpr std::uint32_t kMaxCost = 1U << 30;
/// A node admits the routes to smaller networks in a burst of this size, and then one per interval.
inline constexpr std::uint32_t kSmallNetworkSize = 32;
inline constexpr int kNetworkAdmissionBurst = 16;
inline constexpr Duration kNetworkAdmissionInterval = 500ms;
/// A node that has admitted this many networks ignores further small ones. Moves have the second limit.
inline constexpr std::size_t kMaxForeignNetworks = 64;
inline constexpr std::size_t kMaxRequiredNetworks = 128;
/// A small network that has had a foreign neighbor for this long asks all nodes to admit it.
inline constexpr Duration kPublicationDelay = 2s;
inline constexpr std::size_t kMaxPathLength = 255;
inline constexpr std::size_t kMaxDestinationsPerScope = 1024;
/// A neighbor whose routes in all scopes take more bytes loses its adjacency.
inline constexpr std::size_t kMaxNeighborRouteSize = 4U << 20;
/// Route updates are added to a message until it has about this size.
inline constexpr std::size_t kRouteBatchSize = 1000;

// Relayed requests.
inline constexpr Duration kRetryInterval = 400ms;
inline constexpr Duration kMaxRetryInterval = 2s;
/// How long a relay keeps a message for a group that has no coordinator at the moment.
inline constexpr Duration kRelayQueueTimeout = 500ms;
/// A relay drops a request that would wait longer for a link, since its sender has given up by then.
inline constexpr Duration kMaxQueueDelay = kRequestTimeout;
inline constexpr std::size_t kMaxQueueLength = 2048;
/// Returns the length up to which a queue accepts an entry that has `id_count` IDs, such as the nodes of a
/// path. The IDs of a queue then take less than 4 MiB, if no entry has more than 1,280.
constexpr std::size_t get_max_queue_length(std::size_t id_count) {
  constexpr std::size_t kMaxIdCountAtFullLength = 64;
  return kMaxQueueLength * kMaxIdCountAtFullLength / std::max(id_count, kMaxIdCountAtFullLength);
}
/// The bytes of the payloads and paths that wait for delivery at a node.
inline constexpr std::size_t kMaxInboxSize = 2U << 20;

// Groups.
inline constexpr std::size_t kMaxMemberships = 1024;
inline constexpr std::size_t kMaxBindings = 4;
/// A further prefix displaces the oldest without a drain. Merges of hundreds of networks at once reach
/// over 16.
inline constexpr std::size_t kMaxAddressesPerGroup = 64;
/// A group counts as failed after this long without a reachable coordinator.
inline constexpr Duration kFailureDelay = 700ms;
/// Delay before a coordinator publishes a change of counts that no decision is waiting for.
inline constexpr Duration kLazyPublishDelay = 1s;
inline constexpr Duration kWaveTimeout = 30s;
/// Shorter than the time from a suspicion to the end of the adjacency.
inline constexpr Duration kWaveSuspicionTimeout = 1s;
/// A node refuses the waves of its neighbors once it has seen this many within 2 * kWaveTimeout.
inline constexpr std::size_t kMaxRecentWaves = 32768;
inline constexpr QueueBudget kWaveOutboxBudget{2U << 10, 512U << 10, 4U << 20};
/// In bytes: the encoded results in one message, and the memory of the results of all unfinished waves.
inline constexpr std::size_t kMaxEncodedResultSize = 40U << 10;
inline constexpr std::size_t kMaxPartialResultSize = 2U << 20;
inline constexpr std::size_t kMaxContacts = 32;
/// How long a group without slots stays open.
inline constexpr Duration kEmptyGroupTimeout = 300ms;

// Committees.
inline constexpr std::size_t kMaxVoters = 7;
/// The smallest committee that survives the crash of any voter.
inline constexpr std::size_t kMinRedundantVoters = 3;
inline constexpr Duration kElectionDelay = 250ms;
/// A coordinator that a majority reaches only over suspect links for this long is replaced.
inline constexpr Duration kCoordinatorSuspicionTimeout = 400ms;
inline constexpr Duration kElectionRankDelay = 100ms;
inline constexpr Duration kVoterTimeout = 1s;
/// Above the round trip of a congested link, where retransmissions would delay the acknowledgments further.
inline constexpr Duration kMaxAppendInterval = 8s;
inline constexpr Duration kVoterSelectionInterval = 200ms;
/// How long a node that declined an invitation, or did not answer, is not invited again.
inline constexpr Duration kMinExclusionTime = 5s;
inline constexpr Duration kMaxExclusionTime = 1h;
/// Voters are moved towards the center of a group once its routes have been unchanged for this long.
inline constexpr Duration kRebalanceDelay = 1500ms;
/// The least time between two such moves, unless the size of the group has changed by a quarter.
inline constexpr Duration kRebalanceIntervalPerNode = 30ms;
inline constexpr Duration kMaxRebalanceInterval = 30s;
/// How long a former voter remembers its votes; far longer than any message stays in transit.
inline constexpr Duration kReplicaRetention = 600s;
/// Both include the former memberships within kReplicaRetention. The budget limits the replicated values.
inline constexpr std::size_t kMaxCommitteeMemberships = 2048;
inline constexpr QueueBudget kReplicaValueBudget{4U << 10, 48U << 10, 2U << 20};

// Moves and placement.
/// A slot request waits this many round trips longer, for quorum rounds and for queues beyond the first link.
inline constexpr int kRequestRoundTrips = 16;
/// A queued joiner waits at least this many round trips before it asks again.
inline constexpr int kJoinRetryRoundTrips = 32;
inline constexpr Duration kMaxJoinRetryDelay = 8s;
inline constexpr Duration kMoveTimeout = 15s;
inline constexpr Duration kDrainTime = 500ms;
/// A host that takes longer to apply the end of a move lengthens the drain by the excess.
inline constexpr Duration kKernelUpdateTime = 10ms;
/// Drain time of a node that got its first locator less than kStartupPeriod ago.
inline constexpr Duration kStartupDrainTime = 50ms;
/// Drain time after a change of network, where no joiner waits for the slot.
inline constexpr Duration kMergeDrainTime = 2s;
/// Lifetime of a reservation, for each move that has to finish before it can be used.
inline constexpr Duration kReservationTime = kRequestTimeout;
inline constexpr int kMaxPlacementTimeoutFactor = 4;
/// How long a division waits for a sibling whose founder keeps answering. Another would start from the
/// beginning.
inline constexpr Duration kDivisionTimeout = 90s;
/// Most moves of a migration path that is preferred to a division, and of any migration path.
/// Each move delays the join by a drain time: see journal/group-sizes.md and journal/crowd-placement.md.
inline constexpr std::size_t kShortPathLength = 1;
inline constexpr std::size_t kMaxPathMoves = 3;
/// How long the surveys of a search serve later joiners.
inline constexpr Duration kSurveyLifetime = 3s;
/// The depth of a search, in groups, when division is impossible.
inline constexpr std::size_t kLongPathLength = 32;
inline constexpr std::size_t kMaxSearchedGroups = 1024;
/// How long a coordinator assumes that a refusal still holds.
inline constexpr Duration kRefusalLifetime = 3s;
/// An exhausted network is rebuilt under a new ID if a slot of its root would stay orphaned for longer.
inline constexpr Duration kMaxOrphanWait = 45s;
/// How long a group has to be underfull before each attempt to coalesce.
inline constexpr Duration kCoalesceDelay = 600s;
/// Time from the change of a node count that triggers the attempt until the attempt.
inline constexpr Duration kCoalesceEventDelay = 25s;

// Start, merge and split.
inline constexpr Duration kStartupPeriod = 5s;
/// A host that polls this long after a deadline lacks CPU time.
inline constexpr Duration kLatePollDelay = 50ms;
/// The lowest booting node founds a network once no new neighbor or lower ID has appeared for this long.
inline constexpr Duration kFounderDelay = 700ms;
inline constexpr Duration kLoneFounderDelay = 3s;
inline constexpr int kSilenceRadius = 4;
inline constexpr Duration kFounderTimeout = 8s;
inline constexpr Duration kSlowRoundTrip = 20ms;
/// A booting network merges over a slow link once it has not grown for this long.
inline constexpr Duration kGrowthTimeout = 2500ms;
inline constexpr Duration kReclaimTimeout = kRequestTimeout;
/// A node without a locator waits this long next to a network, and then founds its own, so that its traffic
/// starts within 12 s. Each node subtracts a part of the spread, so that it hears of earlier foundings.
inline constexpr Duration kJoinTimeout = kReclaimTimeout + kRequestTimeout;
inline constexpr Duration kJoinTimeoutSpread = 1s;
/// The limit of any wait for a first slot, so that the node has a locator within 30 s.
inline constexpr Duration kMaxJoinTime = 27s;

/// From the fault, which an undetected one may precede by kMaxDetectionDelay: the end of any hold, and of a
/// repair's wait for its waves.
inline constexpr Duration kMaxRepairHoldTime = 43s;
inline constexpr Duration kMaxRepairTime = 50s;
/// The least hold after a change, since a link that has just returned may end the failure.
inline constexpr Duration kMinRepairHoldTime = 3s;
/// A hold ends this long before the lease does.
inline constexpr Duration kRepairLeaseMargin = 12s;
/// Without a hold, the time from the failure of a group until its children move to an adjacent group.
inline constexpr Duration kRejoinDelay = 1500ms;
/// Time from the end of the hold until a child founds a network, and the same while it has orders to move.
inline constexpr Duration kFoundingDelay = 3s;
inline constexpr Duration kMaxFoundingDelay = 14s;
inline constexpr Duration kRepairRankDelay = 3s;
/// A node founds a network at the latest this long before its lease ends. The children of a failed group do
/// so earlier, by the second margin for each level of that group.
inline constexpr Duration kLastRepairMargin = 2s;
inline constexpr Duration kLastRepairLevelMargin = 1s;
/// A coordinator counts the holders of its part once it has missed more than 1 node per kLargeLossRatio
/// reachable ones for kCountDelay. If no count completes within kCountTimeout after the hold, the reports of
/// its children decide.
inline constexpr int kLargeLossRatio = 3;
inline constexpr Duration kCountDelay = 1s;
inline constexpr Duration kCountTimeout = 10s;
/// How long unreachable nodes count as the other part of a split.
inline constexpr Duration kLostNodeLifetime = 20s;

// Connectivity identities.
/// How long a node that relayed a grant, or lost a neighbor, stays in the group unconditionally.
inline constexpr Duration kGrantPinTime = 1s;
inline constexpr Duration kLinkLossPinTime = kRepairHoldTime + kMinRepairHoldTime;
inline constexpr Duration kProbeTimeout = 2s;
inline constexpr Duration kRerouteTimeout = kRequestTimeout;
inline constexpr int kMaxProbeTimeoutFactor = 8;
inline constexpr Duration kMinSolicitInterval = 3s;
inline constexpr Duration kMaxSolicitInterval = 30s;
inline constexpr Duration kSolicitDuration = 1s;
inline constexpr std::uint32_t kIdentityPenalty = 1U << 16;
inline constexpr std::uint32_t kSolicitPenalty = 1U << 25;
/// On the anchor route. No other identity retires in favor of a detour.
inline constexpr std::uint32_t kDetourPenalty = 1U << 26;
/// An identity stays a detour for kDetourLifetime after the last notice of an earlier loss.
inline constexpr Duration kLossNoticeInterval = 1s;
inline constexpr Duration kDetourLifetime = 4 * kLossNoticeInterval;

}  // namespace vento
