// The subcommands of vento-sim. Each returns true if every promise held, and throws on bad input.
#pragma once

#include "generate/churn.hpp"
#include "sim/trace.hpp"

namespace vento::sim {

/// Command-line values, which take precedence over the `simulator` key of a scenario file.
struct SettingOverrides {
  std::optional<std::uint64_t> seed;
  std::vector<std::uint16_t> group_sizes;
  std::optional<std::int64_t> lease_seconds;
  std::optional<Duration> max_expiry_delay;
  std::optional<Duration> max_activation_delay;
  std::optional<Duration> settle_timeout;
  bool has_unlimited_cold_start = false;
  bool has_certificates = false;
  bool configures_rates = false;
  std::optional<double> station_rate_error_percent;
  std::uint32_t thread_count = 1;
};

struct DebugOptions {
  bool prints_trace = false;
  /// Its `node_ids` also select the nodes of a state dump.
  TraceFilter trace_filter;
  /// Since the daemons were started, like the times in the trace.
  std::vector<double> dump_times_s;
  bool dumps_at_end = false;
};

struct RunOptions {
  std::string scenario_path;
  SettingOverrides overrides;
  /// An empty path disables that output.
  std::string report_path;
  std::string record_path;
  std::string html_path;
  DebugOptions debug;
  bool is_interactive = false;
};

struct AgeOptions {
  ChurnOptions churn;
  SettingOverrides overrides;
  std::uint32_t idle_interval_scale = 20;
  DebugOptions debug;
  std::string series_path;
  std::string report_path;
  std::string trace_directory;
};

Duration convert_seconds(double seconds);

bool execute_run(const RunOptions& options);
bool execute_age(const AgeOptions& options);
/// Writes to standard output if `output_path` is empty.
void execute_generate(std::string_view kind_name, const GeneratorOptions& options,
                      const std::string& output_path);

}  // namespace vento::sim
