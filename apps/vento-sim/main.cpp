// The command line of vento-sim. Exit status: 0 if every promise held, 1 on a violation, 2 on bad input.
#include <CLI/CLI.hpp>

#include <cmath>
#include <iostream>
#include <thread>

#include "campaign/campaign.hpp"
#include "campaign/trial.hpp"
#include "commands.hpp"

namespace vento::sim {
namespace {

constexpr std::int64_t kMaxNodeCount = 200000;
constexpr double kMaxSeconds = 1e7;

/// CLI::Range accepts NaN.
CLI::Validator create_range_validator(double minimum, double maximum) {
  const auto reject_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? "Value is not a number" : "";
  };
  return (CLI::Range(minimum, maximum) & CLI::Validator(reject_nan, "")).description("");
}

template <typename Integer>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, Integer& value,
                                std::int64_t minimum, std::int64_t maximum, const std::string& description) {
  return command.add_option(name, value, description)
      ->type_name("N")
      ->check(CLI::Range(minimum, maximum).description(""));
}

template <typename Target>
void add_seconds_option(CLI::App& command, const std::string& name, Target& duration,
                        const std::string& description) {
  command
      .add_option_function<double>(
          name, [&duration](double seconds) { duration = convert_seconds(seconds); }, description)
      ->type_name("SECONDS")
      ->check(create_range_validator(0.0, kMaxSeconds));
}

CLI::Option* add_file_option(CLI::App& command, const std::string& name, auto& path,
                             const std::string& description) {
  return command.add_option(name, path, description)->type_name("FILE");
}

void add_setting_options(CLI::App& command, SettingOverrides& overrides) {
  add_integer_option(command, "--seed", overrides.seed, 0, INT64_MAX,
                     "Equal seeds give identical runs (default 1)");
  add_integer_option(command, "--group-sizes", overrides.group_sizes, 1, kMaxGroupSize,
                     "Children per group, level 1 first (default 64,32,32,32,32,32)")
      ->delimiter(',')
      ->expected(1)
      ->take_all()
      ->allow_extra_args(false);
  add_integer_option(command, "--lease-seconds", overrides.lease_seconds, kMinLeaseSeconds, kMaxLeaseSeconds,
                     "Lifetime of a locator without renewal (default 300)");
  add_seconds_option(command, "--max-expiry-delay-s", overrides.max_expiry_delay,
                     "Kernels remove expired addresses up to this late (default 0)");
  add_seconds_option(command, "--max-activation-delay-s", overrides.max_activation_delay,
                     "Kernels activate new locators up to this late (default 0)");
  add_seconds_option(command, "--settle-timeout-s", overrides.settle_timeout,
                     "Fail if the cold start takes longer (default 120)");
  command.add_flag("--unlimited-cold-start", overrides.has_unlimited_cold_start,
                   "Apply cpu_mips only from time 0");
  command.add_flag("--certificates", overrides.has_certificates,
                   "Give each node a certificate instead of the mesh key");
  command.add_flag("--configure-rates", overrides.configures_rates,
                   "Tell each daemon the rates of its links");
  command
      .add_option("--station-rates", overrides.station_rate_error_percent,
                  "Links report their rates as radios do, with a random error of up to this much")
      ->type_name("PERCENT")
      ->check(create_range_validator(0.0, 99.0));
  add_integer_option(command, "--threads", overrides.thread_count, 1, 64,
                     "Threads that run the nodes (default 1)");
}

template <typename Value>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Value& value,
                               const std::map<std::string, Value>& choices, const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& choice) { value = choices.at(choice); }, description)
      ->check(CLI::IsMember(choices));
}

CLI::Option* add_shape_option(CLI::App& command, Shape& shape) {
  return add_choice_option(command, "--shape", shape,
                           {{"hubs", Shape::kHubs},
                            {"leaves", Shape::kLeaves},
                            {"dense", Shape::kDense},
                            {"rooftops", Shape::kRooftops},
                            {"star", Shape::kStar}},
                           "Graph model (default hubs)");
}

void add_graph_options(CLI::App& command, GraphOptions& graph) {
  CLI::Option* shape = add_shape_option(command, graph.shape);
  CLI::Option* nodes =
      add_integer_option(command, "--nodes", graph.node_count, 1, kMaxNodeCount, "Number of nodes")
          ->capture_default_str();
  add_file_option(command, "--topology", graph.topology_path, "Use the nodes and links of this scenario")
      ->excludes(shape)
      ->excludes(nodes);
}

void add_debug_options(CLI::App& command, DebugOptions& options) {
  command.add_flag("--trace", options.prints_trace,
                   "Print operations, events, and locator and identity changes");
  command.add_flag("--trace-routes", options.trace_filter.includes_routes,
                   "Like --trace, with route changes");
  command.add_flag("--dump", options.dumps_at_end, "Print each node's status and routes at the end");
  command
      .add_option("--dump-at", options.dump_times_s,
                  "Like --dump, at these seconds since the daemons started")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(create_range_validator(0.0, kMaxSeconds));
  command
      .add_option("--only-nodes", options.trace_filter.node_ids,
                  "Limit the trace and the dumps to these node IDs")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_file_option(command, "SCENARIO", options.scenario_path, "Scenario file")->required();
  add_file_option(command, "--report", options.report_path, "Write the report as JSON");
  add_file_option(command, "--record", options.record_path, "Write the run record as JSON Lines");
  add_file_option(command, "--html", options.html_path, "Write a page that replays the run");
  add_setting_options(command, options.overrides);
  command.add_flag("--interactive", options.is_interactive,
                   "When the scenario ends, read further events and a later end from standard input");
  add_debug_options(command, options.debug);
}

void add_island_options(CLI::App& command, GeneratorOptions& options) {
  add_shape_option(command, options.graph.shape);
  add_integer_option(command, "--island-sizes", options.island_sizes, 1, kMaxNodeCount,
                     "Nodes of each island, such as 680,320")
      ->delimiter(',');
  const auto add_attribute = [&](const std::string& name, double& value, double maximum) {
    command.add_option(name, value)->capture_default_str()->check(create_range_validator(0.0, maximum));
  };
  add_attribute("--bridge-rate-kbit", options.bridge.rate_kbit, 1e8);
  add_attribute("--bridge-delay-ms", options.bridge.delay_ms, 1e4);
  add_attribute("--bridge-loss-percent", options.bridge.loss_percent, 100);
}

void add_fault_options(CLI::App& command, std::string_view kind_name, GeneratorOptions& options) {
  const bool has_faults_in_turn = kind_name == "link-faults" || kind_name == "hub-reboots";
  if (has_faults_in_turn || kind_name == "hub-return" || kind_name == "endpoint-reboots")
    add_seconds_option(command, "--downtime-s", options.downtime, "Length of a fault (default 45)");
  if (has_faults_in_turn) {
    add_integer_option(command, "--fault-count", options.fault_count, 1, 1000,
                       "Number of faults (default 4)");
    add_seconds_option(command, "--recovery-s", options.recovery_time,
                       "Time from the end of a fault to the next (default 35)");
  }
  if (kind_name == "link-faults") {
    add_choice_option(command, "--fault", options.link_fault,
                      {{"silent", LinkFault::kSilentCut},
                       {"one-way", LinkFault::kOneWayCut},
                       {"carrier", LinkFault::kCarrierLoss}},
                      "How a link fails (default silent)");
  }
  if (kind_name == "radio-churn") {
    command.add_option("--churn-rate", options.churn_rate, "1 is mild and 1000 is a storm (default 1)")
        ->check(create_range_validator(0.0, 1e5));
    add_seconds_option(command, "--churn-duration-s", options.churn_duration,
                       "Length of the churn (default 300)");
  }
}

void add_generate_options(CLI::App& command, const ScenarioKind& kind, GeneratorOptions& options) {
  add_integer_option(command, "--seed", options.seed, 0, INT64_MAX, "Equal seeds give identical scenarios")
      ->capture_default_str();
  if (kind.has_islands) {
    add_island_options(command, options);
  } else {
    add_graph_options(command, options.graph);
  }
  add_choice_option(command, "--link-profile", options.link_profile,
                    {{"radio", LinkProfile::kRadio},
                     {"ideal", LinkProfile::kIdeal},
                     {"random-rates", LinkProfile::kRandomRates},
                     {"fast-backbone", LinkProfile::kFastBackbone}},
                    "Attributes of the links that have no rate and no delay (default radio)");
  add_choice_option(command, "--load-profile", options.load_profile,
                    {{"light", LoadProfile::kLight}, {"peak", LoadProfile::kPeak}},
                    "peak adds routers' CPUs, sectors, gateways and the evening's flows (default light)");
  command
      .add_option("--background-percent", options.background_percent,
                  "Load on the busiest tenth of the links and sectors, bridges excepted (default 0)")
      ->check(create_range_validator(0.0, 100.0));
  add_integer_option(command, "--gateway-count", options.gateway_count, 0, kMaxNodeCount,
                     "Gateways to add, among the tenth of the nodes with the most links (default 0)");
  add_integer_option(command, "--marginal-links", options.marginal_link_count, 0, kMaxNodeCount,
                     "Redundant links with 60 to 85% loss to add (default 0)");
  add_integer_option(command, "--segments", options.segment_count, 0, kMaxNodeCount,
                     "Hubs that share one segment with their neighbors (default 0)");
  add_integer_option(command, "--segment-size", options.max_segment_size, 3, 200,
                     "Most nodes on one segment (default 8)");
  add_fault_options(command, kind.name, options);
  add_seconds_option(command, "--duration-s", options.duration,
                     "Length of the run; later events are dropped (default: 125 s after the last event)");
  if (kind.name == "growth")
    add_seconds_option(command, "--join-interval-s", options.join_interval,
                       "Time between two starts (default 0.2)");
  command.option_defaults()->always_capture_default();
  if (kind.name == "crowd" || kind.name == "partition" || kind.name == "three-valleys") {
    add_integer_option(command, "--crowd-size", options.crowd_size, 0, kMaxNodeCount,
                       "Number of joining nodes");
    add_integer_option(command, "--hub-count", options.hub_count, 0, kMaxNodeCount,
                       "Hubs that the crowd joins; 0 scatters it");
  }
  add_integer_option(command, "--flow-count", options.flow_count, 0, 10000, "Number of flows");
  command.add_option("--flow-rate-pps", options.flow_rate_pps, "Mean packet rate of a flow")
      ->check(create_range_validator(0.1, 4000.0));
}

void add_campaign_options(CLI::App& command, CampaignOptions& options) {
  options.limits.job_count = std::max(1U, std::thread::hardware_concurrency());
  command.option_defaults()->always_capture_default();
  add_integer_option(command, "--first-seed", options.first_seed, 0, INT64_MAX / 2,
                     "First of the consecutive seeds");
  add_integer_option(command, "--seed-count", options.seed_count, 1, INT32_MAX, "Number of seeds");
  add_integer_option(command, "--seeds", options.seeds, 0, INT64_MAX / 2, "Run these seeds instead")
      ->default_str("")
      ->excludes("--first-seed", "--seed-count");
  const std::map<std::string, TrialKind> kinds{{"mixed", TrialKind::kMixed},
                                               {"move-timeouts", TrialKind::kMoveTimeouts},
                                               {"move-restarts", TrialKind::kMoveRestarts},
                                               {"failed-removals", TrialKind::kFailedRemovals},
                                               {"radio", TrialKind::kRadio},
                                               {"slow-cpus", TrialKind::kSlowCpus},
                                               {"gateways", TrialKind::kGateways}};
  command
      .add_option_function<std::string>(
          "--kind",
          [&command, &options, kinds](const std::string& name) {
            options.kind = kinds.at(name);
            // Its largest meshes have over ten times the nodes of the other kinds.
            if (options.kind == TrialKind::kRadio && command.count("--cpu-timeout-s") == 0)
              options.limits.cpu_timeout_s *= 10;
          },
          "Kind of trial (default mixed)")
      ->check(CLI::IsMember(kinds));
  add_integer_option(command, "--max-nodes", options.max_node_count, kMinTrialNodeCount, 1000,
                     "Size of the largest mesh");
  command.add_flag("--certificates", options.has_certificates,
                   "Give each node a certificate instead of the mesh key");
  add_integer_option(command, "--jobs", options.limits.job_count, 1, 256, "Parallel processes");
  add_integer_option(command, "--cpu-timeout-s", options.limits.cpu_timeout_s, 0, 86400,
                     "CPU time limit of one seed; 0 for none");
  add_integer_option(command, "--shrink-count", options.shrink_count, 0, INT32_MAX,
                     "Failures to shrink in each class");
  add_integer_option(command, "--shrink-attempts", options.shrink_attempt_count, 0, INT32_MAX,
                     "Runs to spend on shrinking one failure");
  command.add_option("--output-directory", options.output_directory, "Gets a replay file for each failure")
      ->type_name("DIR");
}

void add_age_options(CLI::App& command, AgeOptions& options) {
  add_file_option(command, "--output", options.series_path, "Write one CSV row per day")->required();
  add_file_option(command, "--report", options.report_path, "Write the report as JSON");
  command
      .add_option("--trace-directory", options.trace_directory,
                  "Keep traces of the days that lead up to a violation")
      ->type_name("DIRECTORY");
  add_graph_options(command, options.churn.graph);
  add_debug_options(command, options.debug);
  add_setting_options(command, options.overrides);
  add_seconds_option(command, "--event-interval-s", options.churn.event_interval,
                     "Simulated time between two joins or departures (default 0.025)");
  add_seconds_option(command, "--day-end-delay-s", options.churn.day_end_delay,
                     "Simulated time after the last event of a day (default 31)");
  command.add_flag("--fragmenting-splits", options.churn.has_fragmenting_splits,
                   "Split into hundreds of parts instead of two");
  command.option_defaults()->always_capture_default();
  add_integer_option(command, "--days", options.churn.day_count, 1, 36500, "Number of days");
  add_integer_option(command, "--joins-per-day", options.churn.daily_join_count, 0, 1000,
                     "Joins, and as many departures, on each day");
  add_integer_option(command, "--split-interval-days", options.churn.split_interval_days, 1, 36500,
                     "Days between two splits, each followed by a merge");
  command.add_option("--link-delay-ms", options.churn.link_delay_ms, "Least delay of a link")
      ->check(create_range_validator(0.0, 1e4));
  add_integer_option(command, "--idle-interval-scale", options.idle_interval_scale, 1, 1000,
                     "Factor on the idle keepalive and hello intervals");
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Runs the Vento protocol core in simulated time.", "vento-sim");
  app.require_subcommand(1);
  bool passed = true;

  RunOptions run_options;
  add_run_options(*app.add_subcommand("run", "Run a scenario and check the promises")->callback([&] {
    passed = execute_run(run_options);
  }),
                  run_options);

  GeneratorOptions generator_options;
  std::string output_path;
  CLI::App* generate = app.add_subcommand("generate", "Write a random scenario")->require_subcommand(1);
  for (const ScenarioKind& kind : get_scenario_kinds()) {
    CLI::App* command = generate->add_subcommand(std::string(kind.name), std::string(kind.description));
    command->callback([&] { execute_generate(kind.name, generator_options, output_path); });
    add_file_option(*command, "--output", output_path, "Write here and not to standard output");
    add_generate_options(*command, kind, generator_options);
  }

  CampaignOptions campaign_options;
  add_campaign_options(
      *app.add_subcommand("campaign", "Run random meshes with random faults, and shrink the failures")
           ->callback([&] { passed = run_campaign(campaign_options, std::cout); }),
      campaign_options);

  AgeOptions age_options;
  add_age_options(
      *app.add_subcommand("age", "Run years of joins, departures, splits and merges")->callback([&] {
        passed = execute_age(age_options);
      }),
      age_options);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelled subcommand only as a missing one.
    if (error.get_exit_code() != 0 && app.remaining_size(true) > 0) {
      throw InputError("unknown argument: " + app.remaining(true).front() + " (see --help)");
    }
    return app.exit(error) == 0 ? 0 : 2;
  }
  return passed ? 0 : 1;
}

}  // namespace
}  // namespace vento::sim

int main(int argc, char** argv) {
  try {
    vento::sim::install_crash_handlers();
    return vento::sim::run_command_line(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "vento-sim: " << error.what() << '\n';
    return 2;
  }
}
