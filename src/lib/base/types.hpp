// Time, byte and identifier types shared by every module.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

namespace vento {

using namespace std::chrono_literals;

/// Elapsed time: CLOCK_BOOTTIME in the daemon, simulated time in the simulator.
struct ElapsedClock {};
using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<ElapsedClock, Duration>;
inline constexpr Instant kNever = Instant::max();

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;

/// An Ed25519 seed.
using NodeKey = std::array<std::uint8_t, 32>;
/// Derived from the node key. It survives a restart, and two clones share it, so no safety rule uses it.
using NodeId = std::uint64_t;
/// Random and non-zero, drawn at every daemon start. The protocol names a running node by it.
using Incarnation = std::uint64_t;
/// Random and non-zero. A group keeps its ID when it moves. The ID of the top group is the network ID.
using GroupId = std::uint64_t;
using NetworkId = GroupId;
using InterfaceIndex = std::uint32_t;

}  // namespace vento
