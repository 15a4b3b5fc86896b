// The durations that several parts of the link layer and of its host share. docs/links.md has a table.
#pragma once

#include "base/types.hpp"

namespace vento {

// Round trips.
/// A link with a longer minimum round trip may be a slow bridge.
inline constexpr Duration kMaxRadioRoundTrip = 20ms;
/// The time of one full packet at 256 kbit/s. An unmeasured link with this round trip counts as that slow.
inline constexpr Duration kMinSlowBridgeRoundTrip = 40ms;
/// A longer minimum round trip may be serialization time, which the first messages on such a link double.
inline constexpr Duration kMaxFastRoundTrip = 60ms;
/// A longer delay is that of a queue, on any link.
inline constexpr Duration kMinQueueRoundTrip = 100ms;
/// Behind a longer queue, each loss takes seconds to show, and a full queue can deliver nothing at all.
inline constexpr Duration kSevereCongestionDelay = 1s;
/// The limit of every round-trip estimate, and of the intervals that follow one.
inline constexpr Duration kMaxLinkRoundTrip = 5s;
/// How long a long round trip or a late hub affects the timers after it was seen.
inline constexpr Duration kDelayMemory = 15s;

// Retries.
/// The least interval between the repetitions of a hello or of data.
inline constexpr Duration kMinLinkRetryInterval = 20ms;
/// Longer than a handshake at 64 kbit/s. Retries back off to it, and an answer is then overdue.
inline constexpr Duration kLinkRetryInterval = 200ms;
/// The least wait for the reply to an echo request.
inline constexpr Duration kMinEchoTimeout = 100ms;
/// Without traffic, a burst of messages or a busy host explains a shorter silence better than a failure.
inline constexpr Duration kMinIdleSilence = 1s;
/// How long a lost neighbor is challenged, and its MTU is remembered.
inline constexpr Duration kRedialLifetime = 15min;

// Overload.
/// A process is late once a packet or timer has waited this long.
inline constexpr Duration kMinProcessDelay = 100ms;
/// The longest retry interval towards a late or stalled hub.
inline constexpr Duration kMaxRetryPace = 2s;

// Measurements.
/// Between the hellos or probes that measure loss.
inline constexpr Duration kLossSampleInterval = 500ms;
/// Between the rate trials of a busy link.
inline constexpr Duration kRateSampleInterval = 10s;
/// A link with a long round trip may be a slow bridge, whose first seconds belong to the merge.
inline constexpr Duration kSlowLinkMeasurementDelay = 5s;
/// The host reports the user traffic of an interface within this time.
inline constexpr Duration kTrafficDetectionTime = 4s;
/// How long one sign of a neighbor's user traffic counts.
inline constexpr Duration kRemoteTrafficLifetime = 2s;
/// How often a prober of the host reads the state of a link while no probe is due.
inline constexpr Duration kProberPollInterval = 1s;

}  // namespace vento
