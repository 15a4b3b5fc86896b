// Samples the quantities that must level off during years of churn.
#pragma once

#include <ostream>

#include "sim/simulation.hpp"

namespace vento::sim {

/// Writes a CSV header to `series`. At each of `day_end_times`, which count from time 0, the run then writes
/// a row there and the new violations to `log`. docs/simulator.md defines the columns. Unless
/// `trace_directory` is empty, it gets the files of a DailyTrace.
void observe_ageing(Simulation& simulation, std::vector<Duration> day_end_times, std::ostream& series,
                    std::ostream& log, const std::filesystem::path& trace_directory = {});

}  // namespace vento::sim
