// The instructions of ventod on a MIPS router outside the protocol core: system calls and drivers.
// journal/cpu-model.md says which are measured.
#pragma once

#include "base/types.hpp"
#include "sim/work_counter.hpp"

namespace vento::sim {

/// The start of the process, until it constructs the core.
inline constexpr Instructions kStartCost = 24'000'000;
/// From there to the first poll. The core takes this delay as a sign of slow neighbors.
inline constexpr Instructions kFirewallSetupCost = 6'000'000;
/// One iteration of the event loop: ppoll and the clock. The drivers run only after a message or a timer.
inline constexpr Instructions kIterationCost = 20'000;
/// Each includes the packet's way through the kernel and the firewall.
inline constexpr Instructions kReceiveCost = 17'000;
inline constexpr Instructions kSendCost = 22'000;
/// Copying and authenticating a packet.
inline constexpr Instructions kCostPerByte = 16;
/// The kernel's route lookup for a link-local address visits every interface.
inline constexpr Instructions kSendCostPerInterface = 50;
/// One route, or the set of addresses.
inline constexpr Instructions kNetlinkCost = 50'000;

/// The probers and the interface counters, once in each interval.
inline constexpr Duration kProberInterval = 1s;
inline constexpr Instructions kProberBaseCost = 100'000;
inline constexpr Instructions kProberCostPerNeighbor = 12'000;
inline constexpr Instructions kProberCostPerBusyInterface = 16'000;

}  // namespace vento::sim
