// vento-check: validates scenarios and judges run records. See docs/record-format.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "check/checker.hpp"
#include "scenario/scenario_index.hpp"
#include "viewer/html_report.hpp"

namespace vento {
namespace {

constexpr int kExitViolation = 1;
constexpr int kExitBadInput = 2;

struct Options {
  std::string scenario_path;
  std::vector<std::string> record_paths;
  std::string report_path;
  std::string html_path;
  bool validate = false;
  bool follow = false;
  bool merge = false;
  bool prints_all_violations = false;
};

void write_file(const std::string& path, const std::string& text) {
  std::ofstream file(path);
  if (!(file << text << std::flush)) {
    throw InputError(fmt::format("{}: cannot write: {}", path, std::generic_category().message(errno)));
  }
}

void print_progress(Checker& checker, Duration time) {
  const Progress progress = checker.get_progress();
  const Report line{{"t", to_seconds(time)},
                    {"reachable", progress.reachable},
                    {"settled", progress.settled},
                    {"running_count", progress.running_count},
                    {"unaddressed_count", progress.unaddressed_count},
                    {"moving_count", progress.moving_count},
                    {"network_count", progress.network_count},
                    {"component_count", progress.component_count},
                    {"identity_count", progress.identity_count},
                    {"violation_count", progress.violation_count},
                    {"reason", checker.describe_unsettled_state()}};
  std::cout << line << '\n' << std::flush;
}

void follow_record(const Scenario& scenario) {
  const ScenarioIndex index(scenario);
  Checker checker(scenario);
  std::string line;
  for (std::size_t line_number = 1; std::getline(std::cin, line); ++line_number) {
    try {
      const auto entry = parse_entry(index, line);
      if (!entry) continue;
      checker.add_entry(*entry);
      if (std::holds_alternative<QueryEntry>(entry->body)) print_progress(checker, entry->time);
    } catch (const InputError& error) {
      throw InputError(fmt::format("standard input:{}: {}", line_number, error.what()));
    }
  }
}

void print_merged_record(const Scenario& scenario, const Options& options) {
  read_records(scenario, {options.record_paths.begin(), options.record_paths.end()},
               [&](const RecordEntry& entry) { std::cout << format_entry(scenario, entry) << '\n'; });
}

int check_records(const Scenario& scenario, const Options& options) {
  Checker checker(scenario);
  if (options.prints_all_violations)
    checker.set_violation_handler([](const std::string& line) { std::cout << line; });
  std::optional<HtmlReport> html;
  if (!options.html_path.empty()) html.emplace(scenario);
  bool has_end = false;
  read_records(scenario, {options.record_paths.begin(), options.record_paths.end()},
               [&](const RecordEntry& entry) {
                 checker.add_entry(entry);
                 if (html) html->add_entry(entry);
                 has_end = has_end || std::holds_alternative<EndEntry>(entry.body);
               });
  if (!has_end) throw InputError("the record is incomplete: it has no `end` line");
  const Report report = checker.finish_run();
  if (!options.report_path.empty()) write_file(options.report_path, report.dump(2) + "\n");
  if (html) html->write_page(options.html_path, report);
  std::cout << format_summary(report);
  return report.at("passed").get<bool>() ? 0 : kExitViolation;
}

int run_command(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Checks the record of a run against the five promises.", "vento-check");
  app.add_option("SCENARIO", options.scenario_path, "Scenario file")->required();
  auto* const records =
      app.add_option("RECORD", options.record_paths, "Record files (JSON Lines), merged by time");
  app.add_option("--report", options.report_path, "Write the JSON report to FILE")
      ->type_name("FILE")
      ->needs(records);
  app.add_option("--html", options.html_path, "Write a self-contained page that replays the run to FILE")
      ->type_name("FILE")
      ->needs(records);
  app.add_flag("--all-violations", options.prints_all_violations, "Print every violation before the summary")
      ->needs(records);
  app.add_flag("--merge", options.merge,
               "Print the records as one, with corrected clocks, and do not judge them")
      ->needs(records)
      ->excludes("--report", "--html");
  auto* const validate =
      app.add_flag("--validate", options.validate, "Print the normalized scenario")->excludes(records);
  app.add_flag("--follow", options.follow, "Read a record from standard input and answer its query lines")
      ->excludes(records, validate);
  try {
    app.parse(argument_count, arguments);
    if (records->empty() && !options.validate && !options.follow)
      throw CLI::RequiredError("RECORD, --validate or --follow");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }

  const Scenario scenario = load_scenario(options.scenario_path);
  if (options.validate) std::cout << format_scenario(scenario) << '\n';
  if (options.follow) follow_record(scenario);
  if (options.merge) print_merged_record(scenario, options);
  return records->empty() || options.merge ? 0 : check_records(scenario, options);
}

}  // namespace
}  // namespace vento

int main(int argument_count, char** arguments) {
  std::ios::sync_with_stdio(false);
  try {
    return vento::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "vento-check: " << error.what() << '\n';
    return vento::kExitBadInput;
  }
}
