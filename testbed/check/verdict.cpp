#include "check/verdict.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr std::size_t kMaxListedFindingCount = 20;

constexpr std::array kPromises{std::pair{"unique_addresses", &Verdicts::unique_addresses},
                               std::pair{"group_connectivity", &Verdicts::group_connectivity},
                               std::pair{"traffic_continuity", &Verdicts::traffic_continuity},
                               std::pair{"route_convergence", &Verdicts::route_convergence},
                               std::pair{"restart_safety", &Verdicts::restart_safety}};

}  // namespace

void Verdict::add_finding(Findings& findings, Duration time, const std::vector<NodeIndex>& nodes,
                          const std::string& message) const {
  if (++findings.count > kMaxListedFindingCount) return;
  Report ids = Report::array();
  for (const NodeIndex node : nodes) ids.push_back(scenario_.nodes[node].id);
  findings.list.push_back({{"t", to_seconds(time)}, {"nodes", ids}, {"message", message}});
}

void Verdict::add_violation(Duration time, const std::vector<NodeIndex>& nodes, const std::string& message) {
  add_finding(violations_, time, nodes, message);
  if (violation_handler_)
    violation_handler_(fmt::format("{:11.6f} violation {}: {}\n", to_seconds(time), name_, message));
}

Report Verdict::to_json() const {
  const char* status = check_count_ == 0 ? "untested" : "held";
  if (inconclusive_.count > 0) status = "inconclusive";
  if (violations_.count > 0) status = "violated";
  return {{"held", violations_.count == 0},
          {"status", status},
          {"check_count", std::max<std::uint64_t>(check_count_, violations_.count)},
          {"violation_count", violations_.count},
          {"violations", violations_.list},
          {"inconclusive_count", inconclusive_.count},
          {"inconclusive", inconclusive_.list}};
}

void Verdicts::add_strict_violation(Verdict& promise, Duration time, const std::vector<NodeIndex>& nodes,
                                    const std::string& message) {
  strict_checks.add_violation(time, nodes, message);
  promise.add_violation(time, nodes, message);
}

void Verdicts::set_violation_handler(const ViolationHandler& handler) {
  for (const auto& [name, member] : kPromises) (this->*member).set_violation_handler(name, handler);
  end_conditions.set_violation_handler("end_conditions", handler);
}

std::size_t Verdicts::get_violation_count() const {
  std::size_t count = end_conditions.get_violation_count();
  for (const auto& [name, member] : kPromises) count += (this->*member).get_violation_count();
  return count;
}

void Verdicts::write_report(Report& report) const {
  report["passed"] = get_violation_count() == 0;
  for (const auto& [name, member] : kPromises) report["promises"][name] = (this->*member).to_json();
  report["end_conditions"] = end_conditions.to_json();
  report["strict_checks"] = strict_checks.to_json();
}

Report get_percentile_seconds(std::vector<Duration> samples, std::size_t percent) {
  if (samples.empty()) return nullptr;
  std::ranges::sort(samples);
  return to_seconds(samples[(samples.size() * percent + 99) / 100 - 1]);
}

}  // namespace vento
