// The checks and violations of one promise, and helpers for report values.
#pragma once

#include <fmt/format.h>

#include "check/checker.hpp"
#include "scenario/json_field.hpp"

namespace vento {

class Verdict {
 public:
  explicit Verdict(const Scenario& scenario) : scenario_(scenario) {}

  void add_checks(std::uint64_t count = 1) { check_count_ += count; }
  void add_violation(Duration time, const std::vector<NodeIndex>& nodes, const std::string& message);
  /// `name` must outlive the verdict.
  void set_violation_handler(std::string_view name, ViolationHandler handler) {
    name_ = name;
    violation_handler_ = std::move(handler);
  }
  /// For an observation that the record can neither confirm nor rule out as a violation.
  void add_inconclusive(Duration time, const std::vector<NodeIndex>& nodes, const std::string& message) {
    add_finding(inconclusive_, time, nodes, message);
  }

  [[nodiscard]] std::size_t get_violation_count() const { return violations_.count; }
  [[nodiscard]] Report to_json() const;

 private:
  /// All findings are counted; only the first are listed.
  struct Findings {
    std::size_t count = 0;
    Report list = Report::array();
  };

  void add_finding(Findings& findings, Duration time, const std::vector<NodeIndex>& nodes,
                   const std::string& message) const;

  const Scenario& scenario_;
  std::string_view name_;
  ViolationHandler violation_handler_;
  std::uint64_t check_count_ = 0;
  Findings violations_;
  Findings inconclusive_;
};

struct Verdicts {
  explicit Verdicts(const Scenario& scenario)
      : unique_addresses(scenario),
        group_connectivity(scenario),
        traffic_continuity(scenario),
        route_convergence(scenario),
        restart_safety(scenario),
        end_conditions(scenario),
        strict_checks(scenario) {}

  /// Adds a violation to `promise`, and lists it in `strict_checks` too.
  void add_strict_violation(Verdict& promise, Duration time, const std::vector<NodeIndex>& nodes,
                            const std::string& message);
  void set_violation_handler(const ViolationHandler& handler);
  [[nodiscard]] std::size_t get_violation_count() const;
  void write_report(Report& report) const;

  Verdict unique_addresses;
  Verdict group_connectivity;
  Verdict traffic_continuity;
  Verdict route_convergence;
  Verdict restart_safety;
  Verdict end_conditions;
  /// The part of the promises that limits outages and the time without a locator, or judges stable addresses.
  Verdict strict_checks;
};

/// Returns the nearest-rank percentile of `samples` in seconds, or null if there are none.
Report get_percentile_seconds(std::vector<Duration> samples, std::size_t percent);

}  // namespace vento
