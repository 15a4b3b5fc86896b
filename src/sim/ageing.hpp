// Runs years of churn and samples the quantities that must level off.
#pragma once

#include <ostream>

#include "check/checker.hpp"
#include "generate/churn.hpp"
#include "sim/settings.hpp"

namespace vento::sim {

/// Writes a CSV header and one row per day to `series`. docs/simulator.md defines the columns.
Report run_ageing(const ChurnOptions& options, const Settings& settings, std::ostream& series);

}  // namespace vento::sim
