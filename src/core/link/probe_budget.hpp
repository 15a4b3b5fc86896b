// Divides the probe exchanges that a router can afford among its transit links, the busiest first.
#pragma once

#include <span>

#include "link/liveness.hpp"

namespace vento::link_detail {

/// An exchange takes a router up to 120,000 instructions, so this many a second take a tenth of 400 MIPS.
inline constexpr std::int64_t kMaxExchangeRate = 333;

/// Calls Liveness::set_budget_interval for each of `links`, which it reorders. Every busy link keeps
/// kBusyProbeInterval, even if that alone exceeds the budget.
void allocate_probe_budget(Instant now, std::span<Liveness*> links);

}  // namespace vento::link_detail
