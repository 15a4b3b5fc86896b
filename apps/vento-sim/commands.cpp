#include "commands.hpp"

#include <fmt/format.h>

#include <iostream>

#include "scenario/scenario_index.hpp"
#include "sim/ageing.hpp"
#include "sim/output_file.hpp"
#include "sim/simulation.hpp"
#include "sim/state_dump.hpp"
#include "viewer/html_report.hpp"

namespace vento::sim {
namespace {

void apply_overrides(const SettingOverrides& overrides, Settings& settings) {
  settings.seed = overrides.seed.value_or(settings.seed);
  settings.max_expiry_delay = overrides.max_expiry_delay.value_or(settings.max_expiry_delay);
  settings.max_activation_delay = overrides.max_activation_delay.value_or(settings.max_activation_delay);
  settings.settle_timeout = overrides.settle_timeout.value_or(settings.settle_timeout);
  settings.has_unlimited_cold_start |= overrides.has_unlimited_cold_start;
  settings.has_certificates |= overrides.has_certificates;
  settings.configures_rates = overrides.configures_rates;
  settings.station_rate_error_percent = overrides.station_rate_error_percent;
  settings.thread_count = overrides.thread_count;
  if (overrides.lease_seconds) settings.lease_duration = 1s * *overrides.lease_seconds;
  if (overrides.group_sizes.size() > kTopLevel) {
    throw InputError(fmt::format("--group-sizes: expected 1 to {} sizes, got {}", kTopLevel,
                                 overrides.group_sizes.size()));
  }
  if (!overrides.group_sizes.empty()) {
    settings.group_sizes.fill(1);
    std::ranges::copy(overrides.group_sizes, settings.group_sizes.begin());
  }
}

std::optional<OutputFile> open_optional_file(const std::string& path) {
  if (path.empty()) return std::nullopt;
  return OutputFile(path);
}

bool publish_report(const Report& report, std::optional<OutputFile>& report_file) {
  std::cout << format_summary(report);
  if (report.contains("failure")) {
    std::cout << fmt::format("run aborted ({}): {}\n", report["failure"]["class"].get<std::string>(),
                             report["failure"]["message"].get<std::string>());
  }
  if (report_file) {
    report_file->get_stream() << report.dump(2) << '\n';
    report_file->close_file();
  }
  return report.at("passed");
}

Report run_with_debug_output(const DebugOptions& options, Simulation& simulation) {
  Mesh& mesh = simulation.get_mesh();
  // Every line is flushed, so that the output is complete up to a crash.
  if (options.prints_trace || options.trace_filter.includes_routes) {
    mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
      std::cout << format_trace_line(mesh, entry, options.trace_filter) << std::flush;
    });
    simulation.set_violation_handler([](const std::string& line) { std::cout << line << std::flush; });
  }
  for (const double time_s : options.dump_times_s) {
    mesh.get_scheduler().schedule_action(convert_seconds(time_s), [&] {
      std::cout << format_state_dump(mesh, options.trace_filter.node_ids) << std::flush;
    });
  }
  Report report = simulation.run_scenario();
  if (options.dumps_at_end) std::cout << format_state_dump(mesh, options.trace_filter.node_ids);
  return report;
}

/// Prints the progress, and applies the next line of standard input if there is one.
void read_continuation(Simulation& simulation, const ScenarioIndex& index) {
  const Duration elapsed = index.get_scenario().duration;
  const Progress& progress = simulation.get_progress();
  std::cout << Report{{"t", to_seconds(simulation.get_mesh().get_time())},
                      {"settled", progress.settled},
                      {"moving_count", progress.moving_count}}
            << '\n'
            << std::flush;
  std::string line;
  if (!std::getline(std::cin >> std::ws, line)) return;
  const nlohmann::json document = parse_json(line);
  const JsonField root(document);
  for (const JsonField& event : root["events"].get_elements()) {
    const Duration at = event["at_s"].get_duration();
    if (at < elapsed) event["at_s"].throw_error(fmt::format("must be at least {}", to_seconds(elapsed)));
    simulation.schedule_event({at, index.parse_operation(event)});
  }
  const Duration duration = root["duration_s"].get_duration();
  if (duration <= elapsed) root["duration_s"].throw_error(fmt::format("must exceed {}", to_seconds(elapsed)));
  simulation.set_duration(duration);
}

}  // namespace

Duration convert_seconds(double seconds) { return std::chrono::round<Duration>(seconds * 1s); }

bool execute_run(const RunOptions& options) {
  RunInput input = load_run_input(options.scenario_path);
  apply_overrides(options.overrides, input.settings);
  std::optional<OutputFile> report_file = open_optional_file(options.report_path);
  std::optional<OutputFile> record_file = open_optional_file(options.record_path);

  Simulation simulation(std::move(input));
  Mesh& mesh = simulation.get_mesh();
  if (record_file) {
    mesh.get_recorder().add_observer([&](const RecordEntry& entry) {
      record_file->get_stream() << format_entry(mesh.get_scenario(), entry) << '\n';
    });
  }
  std::optional<HtmlReport> html_report;
  if (open_optional_file(options.html_path)) {
    html_report.emplace(mesh.get_scenario());
    mesh.get_recorder().add_observer([&](const RecordEntry& entry) { html_report->add_entry(entry); });
  }
  if (options.is_interactive) {
    simulation.set_end_handler([&, index = ScenarioIndex(mesh.get_scenario())] {
      if (record_file) record_file->get_stream().flush();
      read_continuation(simulation, index);
    });
  }

  const Report report = run_with_debug_output(options.debug, simulation);
  if (record_file) record_file->close_file();
  if (html_report) html_report->write_page(options.html_path, report);
  return publish_report(report, report_file);
}

bool execute_age(const AgeOptions& options) {
  Settings settings{.idle_interval_scale = options.idle_interval_scale};
  apply_overrides(options.overrides, settings);
  std::optional<OutputFile> report_file = open_optional_file(options.report_path);
  OutputFile series_file(options.series_path);
  Random random(settings.seed);
  ChurnSchedule schedule = generate_churn(options.churn, random);
  Simulation simulation({std::move(schedule.scenario), settings});
  observe_ageing(simulation, std::move(schedule.day_end_times), series_file.get_stream(), std::cout,
                 options.trace_directory);
  const Report report = run_with_debug_output(options.debug, simulation);
  series_file.close_file();
  return publish_report(report, report_file);
}

void execute_generate(std::string_view kind_name, const GeneratorOptions& options,
                      const std::string& output_path) {
  const std::string text = format_scenario(generate_scenario(kind_name, options)) + "\n";
  if (!output_path.empty()) {
    write_output_file(output_path, text);
  } else if (!(std::cout << text << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

}  // namespace vento::sim
