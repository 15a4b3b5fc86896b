// Every timer and limit of the stable address layer. None of them bears on the safety of locators.
#pragma once

#include "base/rate_limiter.hpp"

namespace vento {

// Publication and storage.
/// Records never leave their owner's group of this level, so a merge of larger blocks moves none.
inline constexpr int kHomeLevel = 2;
/// The level 1 groups per record, and the nodes per group.
inline constexpr std::size_t kReplicaCount = 2;
/// Records move once the routes have been unchanged for this long, and at the latest after 5 times as long.
inline constexpr Duration kPlacementDelay = 300ms;
/// The same for a node that has not published yet, which keeps the directory out of a cold start. It is also
/// the time from a change of the routes until they are compared with the correspondents and the gateways.
inline constexpr Duration kRouteSettlingTime = 1s;
/// For this long after its link has come up, a leaf uses kRouteSettlingTime too.
inline constexpr Duration kLeafReturnPeriod = 10s;
/// A new placement follows changes that may lose the hand-over of a record, so it is repeated once.
inline constexpr Duration kRepeatDelay = 4s;
/// A failure that has lost a publication changes the path to its receiver within this time.
inline constexpr Duration kDeliveryCheckPeriod = 20s;
/// An unacknowledged publication is repeated after this time, which grows by half up to kRepublishInterval.
inline constexpr Duration kPublicationRetryInterval = 2s;
inline constexpr Duration kRepublishInterval = 30min;
inline constexpr Duration kRecordLifetime = 80min;
inline constexpr std::size_t kMaxStoredRecords = 4096;
inline constexpr std::size_t kMaxRecordsPerOwner = 6;

// Lookups.
/// It is also the greatest age of a delivered packet, and the interval of the queries to an owner without a
/// route and of the probes of a possible clone. A wait inside a lookup takes at most half of it.
inline constexpr Duration kLookupTimeout = 3s;
/// A failed lookup is also cached for this long.
inline constexpr Duration kLookupRetryInterval = 250ms;
/// From this attempt on, counted from 0, a search also asks further groups, exporters and the near gateways.
inline constexpr std::size_t kFirstExtendedAttempt = 2;
/// A search grows with the number of networks. With many, its repetitions are this far apart per network.
inline constexpr Duration kSearchIntervalPerNetwork = 50ms;
/// These replace kLookupRetryInterval if nothing waits for the lookup, whose timeout grows in proportion.
inline constexpr Duration kConfirmRetryInterval = 2s;
inline constexpr Duration kReverseRetryInterval = 5s;
/// A datagram to a correspondent is repeated after this multiple of the round trip, up to the maximum.
inline constexpr int kRetryRoundTripCount = 2;
inline constexpr Duration kMaxRetryTimeout = 6s;
/// Until the first answer, the round trip counts as this multiple of the age of the lookup.
inline constexpr int kLookupAgeFactor = 2;
/// The round trip of a lookup that is older than kMaxRetryTimeout, and must have been lost.
inline constexpr Duration kDefaultRoundTrip = 500ms;
/// A message without a reply counts as lost after this time, where a measured round trip must not delay the
/// next step.
inline constexpr Duration kMaxOrdinaryRoundTrip = 1s;
/// A longer round trip may include a queue that is still growing, so a multiple of the excess is added.
inline constexpr Duration kMaxUnqueuedRoundTrip = 150ms;
inline constexpr int kQueueMarginFactor = 6;
inline constexpr Duration kMaxQueueMargin = 1200ms;
/// Attempts that arrive closer together were held up by a queue, and share one answer.
inline constexpr Duration kMinAnswerInterval = 100ms;
/// Further answers to one nonce are also signed, because a router with version 0.3.0 relays no tagged one.
inline constexpr int kMaxTaggedAnswerCount = 4;
/// Limits those signatures. An overloaded node gets repetitions from all its requesters.
inline constexpr RateLimiter kRepeatedSignatureRate{100ms, 8};
/// The searches of a confirmation are Query::is_confirmation before this attempt.
inline constexpr int kConfirmationAttemptCount = 3;
/// Until this time after a first lookup, its repetitions keep its nonce, so an answer may arrive after the
/// timeout.
inline constexpr Duration kNonceLifetime = 30s;
/// A record that is in use is confirmed with its owner at this interval. In the last such interval of its
/// entry, the owner is queried at kLookupRetryInterval, so that a lossy path keeps the route.
inline constexpr Duration kConfirmInterval = 30s;
/// The first confirmation finds an owner that lost power before it had published the requester.
inline constexpr Duration kFirstConfirmInterval = 5s;
/// On a slow path the interval is this multiple of the retry timeout, up to the maximum.
inline constexpr int kConfirmTimeoutCount = 30;
inline constexpr Duration kMaxConfirmInterval = 60s;
/// Of an entry and of its kernel route. If the route is still in use, the next packet restores it.
inline constexpr Duration kCorrespondentLifetime = 120s;
/// A node multiplies the interval of confirmations by one more for each this many correspondents, up to the
/// maximum. Its confirmations thus stay below 70 a second.
inline constexpr std::size_t kCorrespondentsPerIntervalFactor = 1500;
inline constexpr std::uint8_t kMaxIntervalFactor = 5;
/// Up to this count the factor is at most 2. A greater one also multiplies kCorrespondentLifetime.
inline constexpr std::size_t kMaxShortLivedCorrespondents = 4096;
/// A gateway with 6,000 clients may be the standby of as many.
inline constexpr std::size_t kMaxCorrespondents = 12288;
/// Of those, the addresses that have never answered. A further one replaces the oldest of the largest client.
inline constexpr std::size_t kMaxUnresolvedAddresses = 2048;
/// A client with more of those, or with more searches that wait for kSearchRate, overloads the directory.
inline constexpr std::size_t kMaxOrdinaryLookupCount = 64;
/// With more unresolved addresses, a gateway's lookup for a packet from the Internet waits for the owner's
/// query.
inline constexpr std::size_t kMaxEagerReplyLookupCount = 2;
inline constexpr std::size_t kMaxBufferedPacketsPerLookup = 128;
inline constexpr std::size_t kMaxBufferedBytes = 320 << 10;
/// A full buffer drops packets of this age before a new one. A burst thus keeps its start, and a flow resumes
/// without a gap.
inline constexpr Duration kMinBufferTime = 500ms;

// Relayed copies of datagrams.
/// Queries, answers and updates have a copy from this transmission on, counted from 0.
inline constexpr int kFirstRelayedAttempt = 2;
inline constexpr Duration kRelayedCopyInterval = 1s;
/// A link counts as lossy from this round-trip loss on, which is 16% in each direction.
inline constexpr float kMinLossyRoundTripLoss = 0.3F;
/// The same for a query. Its answer is still a datagram, so a firewall would be found all the same.
inline constexpr float kMinLossyQueryRoundTripLoss = 0.05F;
/// In front of any other link, a copy is dropped if it would wait longer.
inline constexpr Duration kMaxRelayedCopyDelay = 100ms;

// Moves.
inline constexpr Duration kUpdateRetryInterval = 100ms;
inline constexpr Duration kMaxUpdateRetryInterval = 5s;
/// Once an acknowledgment is overdue, updates follow within this fraction of the limit on the first timeout,
/// so that one crosses a lossy path while the old locator remains.
inline constexpr int kUpdateBurstDivisor = 5;
/// A correspondent is looked up after this many unacknowledged updates, or after this time.
inline constexpr int kUpdateCountBeforeLookup = 4;
inline constexpr Duration kUpdateLookupDelay = 4s;
/// An unacknowledged update postpones the drain of an old locator for this long after its first transmission.
/// A joiner may wait for the slot, except after a change of network.
inline constexpr Duration kMaxDrainExtension = 8s;
inline constexpr Duration kMaxMergeDrainExtension = 12s;
/// The same for a correspondent that was silent before the move, or that has neither a route nor a recent
/// query.
inline constexpr Duration kMinDrainExtension = 1500ms;
/// A query shows for this long that its sender runs, even if a lossy path makes lookups of it fail.
inline constexpr Duration kRequesterActivityPeriod = 10s;
/// The extension also lasts for this many transmissions, which the window or a stall may delay, up to the
/// total.
inline constexpr int kMinExtensionUpdateCount = 8;
inline constexpr Duration kMaxTotalDrainExtension = 25s;
/// At most a window of updates is in flight. It grows with each acknowledgment that queues have delayed by
/// less than the limit, and otherwise shrinks.
inline constexpr std::size_t kMinUpdateWindow = 4;
inline constexpr std::size_t kInitialUpdateWindow = 16;
inline constexpr Duration kMaxUpdateQueueDelay = 100ms;
/// Nodes that move together may share a slow link, so each spaces its updates by this time per node at first.
inline constexpr Duration kUpdateSpacingPerMover = 20ms;
inline constexpr Duration kMaxInitialUpdateSpacing = 400ms;
/// The spacing ends this long after the move or the latest delayed acknowledgment.
inline constexpr Duration kUpdateSpacingLifetime = 2s;
/// The spacing lets every pending update leave within this time.
inline constexpr Duration kMaxUpdateRoundTime = 10s;
/// The spacing ends this long before the lease of a locator, so that the updates precede its removal.
inline constexpr Duration kUnspacedUpdatePeriod = 2500ms;

// Recovery of the correspondents after a reboot.
inline constexpr std::size_t kMaxPublishedCorrespondents = 1024;
/// For all records of a replica.
inline constexpr std::size_t kMaxStoredCorrespondents = 16384;
inline constexpr std::size_t kMaxCorrespondentsPerDatagram = 32;
/// New correspondents share a publication for this long. A new locator of a known one is only a better hint.
inline constexpr Duration kNewCorrespondentDelay = 1s;
inline constexpr Duration kMovedCorrespondentDelay = 30s;
inline constexpr std::size_t kMaxCachedRequesters = 1024;
/// A node recovers correspondents for this long after its first locator. By then their entries have expired.
inline constexpr Duration kRecoveryPeriod = kCorrespondentLifetime + kMaxConfirmInterval;
/// A later search of a node for its own address is only one for clones.
inline constexpr Duration kMaxRecoveryUptime = 5min;
/// Between the first queries of two recovered correspondents, so that thousands do not overflow a queue.
inline constexpr Duration kRecoverySpacing = 420us;
/// A node with this many correspondents announces its reboot to the whole mesh.
inline constexpr std::uint32_t kMinBusyCorrespondentCount = 256;
/// One in this many receivers of such a notice reports the former locator as that of a possible clone.
inline constexpr std::uint64_t kCloneHintSampleSize = 16;

// Clones.
/// A proven incarnation has one and a half round trips plus this margin to answer, up to the maximum, before
/// a later one replaces it.
inline constexpr Duration kSuccessionMargin = 20ms;
inline constexpr std::size_t kMaxCloneSuspects = 4;
/// Hints of one locator share a probe for this long. After a reboot, every replica names the former locator,
/// whose routes may loop.
inline constexpr Duration kCloneHintInterval = 500ms;
/// A proven clone is probed at this interval, until it has not answered for the timeout.
inline constexpr Duration kCloneComparisonInterval = 1s;
inline constexpr Duration kCloneComparisonTimeout = 10s;
inline constexpr std::size_t kMaxCloneComparisons = 16;
/// If the round trip hides the order of two starts, the nodes take turns to decide after this many samples.
inline constexpr int kCloneDecisionSampleCount = 3;
/// These first samples follow each other without kCloneComparisonInterval.
inline constexpr int kImmediateCloneSampleCount = 4 * kCloneDecisionSampleCount;
/// Each sample adds this to the estimated lead of the other node, so that a tie ends.
inline constexpr Duration kCloneTieMargin = 1ms;
/// The answers of a node with a stored key are tentative for this long after it has entered a network.
inline constexpr Duration kTentativePeriod = 10s;
/// A first answer that is tentative waits for this time plus some round trips, up to the maximum.
inline constexpr Duration kTentativeAnswerDelay = 400ms;
inline constexpr int kTentativeRoundTripCount = 4;
/// A node with a stored key looks itself up within this time multiplied by the node count of its network.
inline constexpr Duration kCloneSearchSpacing = 250ms;
/// A repeated search follows this delay plus a jitter of up to the spacing multiplied by the node count.
inline constexpr Duration kCloneRepeatDelay = 10s;
inline constexpr Duration kCloneRepeatSpacing = 1s;
/// Both grow fourfold after each search, until the delay reaches this limit.
inline constexpr Duration kMaxCloneRepeatDelay = 64 * kCloneRepeatDelay;

/// The first attempts that cross a slow link although their owner may be on this side.
inline constexpr RateLimiter kSlowLinkFirstAttemptRate{1s, 16};
inline constexpr RateLimiter kSearchRate{20ms, 256};
/// The repetitions of queries to a known locator. A node that reads its answers late must not send more.
inline constexpr RateLimiter kRepeatedQueryRate{5ms, 128};
inline constexpr RateLimiter kCorrespondentDatagramRate{10ms, 128};
inline constexpr RateLimiter kFinalConfirmRate{100ms, 8};
inline constexpr RateLimiter kErrorRate{10ms, 128};
inline constexpr RateLimiter kCloneProbeRate{1s, 8};

}  // namespace vento
