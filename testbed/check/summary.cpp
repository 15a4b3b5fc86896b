// Formats a report for a terminal.
#include <fmt/format.h>

#include "check/checker.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxPrintedViolationCount = 3;

constexpr std::array kPrintedFields{"node_count",
                                    "unaddressed_count",
                                    "network_count",
                                    "cold_start_s",
                                    "first_reachable_s",
                                    "reachable_s",
                                    "settled_s",
                                    "main_reachable_s",
                                    "main_settled_s",
                                    "stable_reachable_s",
                                    "cpu_busy_max_percent",
                                    "internet_outage_p50_s",
                                    "internet_outage_p99_s",
                                    "internet_recovery_p99_s",
                                    "unsettled_reason",
                                    "renumbered_count",
                                    "moved_as_block",
                                    "join_latency_p99_s",
                                    "split_repair_max_s",
                                    "worst_flow_loss_percent",
                                    "max_outage_s",
                                    "outage_p50_s",
                                    "stable_max_outage_s",
                                    "stable_outage_p50_s",
                                    "undelivered_packet_count",
                                    "max_loop_s",
                                    "bridge_control_bytes",
                                    "busiest_link_control_bytes",
                                    "bridge_peak_control_percent",
                                    "idle_control_bytes_per_s",
                                    "route_count_mean",
                                    "stretch_mean",
                                    "airtime_stretch_mean",
                                    "gateway_airtime_stretch_mean",
                                    "connectivity_identity_count",
                                    "rss_max_kib",
                                    "host_cpu_peak_percent",
                                    "clock_uncertainty_s",
                                    "tunnel_delay_max_s",
                                    "relay_backlog_max_s",
                                    "rtnl_wait_max_s"};

std::string format_verdict(const std::string& name, const Report& verdict) {
  std::string text =
      fmt::format("{:<28} {} ({} checks, {} violations)\n", name, verdict.at("status").get<std::string>(),
                  verdict.at("check_count").dump(), verdict.at("violation_count").dump());
  const Report& findings = verdict.at(verdict.at("held") ? "inconclusive" : "violations");
  for (std::size_t index = 0; index < std::min(findings.size(), kMaxPrintedViolationCount); ++index) {
    text += fmt::format("  at {:.3f} s: {}\n", findings[index].at("t").get<double>(),
                        findings[index].at("message").get<std::string>());
  }
  return text;
}

}  // namespace

std::string format_summary(const Report& report) {
  std::string text;
  for (const char* const name : kPrintedFields) {
    const auto value = report.find(name);
    if (value == report.end() || value->is_null()) continue;
    text +=
        fmt::format("{:<28} {}\n", name,
                    value->is_number_float() ? fmt::format("{:.3f}", value->get<double>()) : value->dump());
  }
  const Report counters = report.value("counters", Report::object());
  for (const auto& [name, count] : counters.items()) {
    if (count != 0) text += fmt::format("{:<28} {}\n", name, count.dump());
  }
  if (report.value("host_saturated", false))
    text += "The host's CPU was saturated, so every time may be too long.\n";
  text += "\n";
  for (const auto& [name, verdict] : report.at("promises").items()) text += format_verdict(name, verdict);
  text += format_verdict("end_conditions", report.at("end_conditions"));
  if (!report.value("stable_addresses_tested", true))
    text += fmt::format("{:<28} untested (no flow was sent to one)\n", "stable_addresses");
  return text;
}

}  // namespace vento
