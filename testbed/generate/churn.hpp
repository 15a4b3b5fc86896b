// Years of joins, departures, splits and merges as one scenario, with the idle time between them removed.
#pragma once

#include "generate/scenario_kinds.hpp"

namespace vento::sim {

struct ChurnOptions {
  /// `node_count` is the number of running nodes. The graph has a tenth more sites, which start vacant.
  GraphOptions graph{.node_count = 6000};
  std::uint32_t day_count = 730;
  /// Both the joins and the departures of one day.
  std::uint32_t daily_join_count = 40;
  std::uint32_t split_interval_days = 15;
  /// Simulated time between two joins or departures.
  Duration event_interval = 25ms;
  /// Simulated time after the last event of a day. It exceeds the 30 s in which routes must converge.
  Duration day_end_delay = 31s;
  /// A split cuts every link around a region, which also isolates hundreds of small parts. Otherwise these
  /// stay with the region. Off because of its CPU time; turn it on to stress repairs
  /// (journal/scaling-and-ageing.md).
  bool has_fragmenting_splits = false;
  /// Of every link. It is also the lookahead of a run on several threads.
  double link_delay_ms = 2;
};

struct ChurnSchedule {
  Scenario scenario;
  /// The offset from time 0 at which each day ends. No split is in progress then.
  std::vector<Duration> day_end_times;
};

/// No departure disconnects the running nodes. Throws InputError if the topology is too small or
/// disconnected.
ChurnSchedule generate_churn(const ChurnOptions& options, Random& random);

}  // namespace vento::sim
