// Reduces a failing scenario by delta debugging.
#pragma once

#include <functional>

#include "scenario/scenario.hpp"

namespace vento::sim {

using FailurePredicate = std::function<bool(const Scenario&)>;

/// Removes events, flows, nodes, links and link impairments while `still_fails` holds, and calls it at most
/// `max_attempt_count` times. The remaining nodes keep their IDs.
Scenario shrink_scenario(Scenario scenario, const FailurePredicate& still_fails,
                         std::size_t max_attempt_count);

}  // namespace vento::sim
