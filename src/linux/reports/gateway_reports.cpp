#include "reports/gateway_reports.hpp"

#include "control/json.hpp"
#include "os/clock.hpp"

namespace vento {
namespace {

template <typename Value>
Json describe_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

std::string_view describe_candidate(Instant now, const GatewaySelector& selector, GatewayId id,
                                    const GatewayReview::Candidate& candidate) {
  if (selector.is_confirmed() && id == selector.get_gateway()) return "selected";
  if (id == selector.get_former_gateway().id) return "former";
  if (now < std::max(candidate.backoff_end, candidate.stable_time)) return "held";
  return candidate.report_time != Instant{} && !candidate.is_proven() ? "unproven" : "available";
}

Json describe_gateways(Instant now, const SessionDriver& sessions) {
  Json rows = Json::array();
  for (const bool is_ipv4 : {false, true}) {
    const GatewayReview& review = sessions.get_client(is_ipv4).get_review();
    for (const auto& [id, candidate] : review.get_candidates()) {
      const std::string_view state = describe_candidate(now, sessions.get_selector(is_ipv4), id, candidate);
      if (!candidate.cost && state != "selected" && state != "former") continue;
      const std::optional<GatewayReport>& report = candidate.report;
      rows.push_back({{"ip_version", is_ipv4 ? 4 : 6},
                      {"address", format_address(get_stable_address(id))},
                      {"state", state},
                      {"reason", state == "selected" ? Json(review.get_reason()) : Json()},
                      {"cost", describe_optional(candidate.cost)},
                      {"rate_kbit", report && report->rate_kbit != 0 ? Json(report->rate_kbit) : Json()},
                      {"client_count", report ? Json(report->client_count) : Json()},
                      {"expected_kbit", describe_optional(review.estimate_rate_kbit(id))},
                      {"is_draining", report && report->is_draining}});
    }
  }
  return rows;
}

Json describe_clients(const SessionServer& sessions) {
  std::map<StableId, std::string_view> states;
  for (const auto& [id, lease] : sessions.get_leases()) states[id] = "idle";
  for (const auto& [id, client] : sessions.get_client_table().get_clients())
    states[id] = has_use(client, SessionUse::kSelected) ? "active" : "leaving";
  Json rows = Json::array();
  for (const auto& [id, state] : states) {
    const auto lease = sessions.get_leases().find(id);
    rows.push_back({{"address", format_address(get_stable_address(id))},
                    {"ipv4_address",
                     lease == sessions.get_leases().end()
                         ? Json()
                         : Json(format_ip_address(make_ipv4_host_prefix(lease->second.address).address))},
                    {"state", state}});
  }
  return rows;
}

Json describe_drain(Instant now, const GatewayDriver& driver) {
  const SessionServer& sessions = driver.get_session_driver().get_server();
  const ClientTable& clients = sessions.get_client_table();
  std::string_view state = sessions.is_drained(now) ? "drained" : "draining";
  if (!sessions.is_draining()) state = driver.is_default_gateway() ? "serving" : "no_gateway";
  return {{"state", state},
          {"active_count", clients.get_load()},
          {"leaving_count", clients.get_clients().size() - clients.get_load()}};
}

}  // namespace

std::optional<std::string> handle_gateway_request(std::string_view request, GatewayDriver& driver) {
  const Instant now = read_clock();
  if (request == "gateways") return serialize_json(describe_gateways(now, driver.get_session_driver()));
  if (request == "clients") return serialize_json(describe_clients(driver.get_session_driver().get_server()));
  if (request == "drain" || request == "cancel-drain") {
    driver.set_draining(now, request == "drain");
  } else if (request != "drain-status") {
    return std::nullopt;
  }
  return serialize_json(describe_drain(now, driver));
}

}  // namespace vento
