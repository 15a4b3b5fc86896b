#include "doctor.hpp"

#include <fmt/format.h>

#include <map>

#include "link/link_types.hpp"

namespace vento {
namespace {

/// The minimum IPv6 MTU plus the 56 bytes that encapsulate a packet to a stable address.
constexpr int kRecommendedMtu = 1280 + 56;

class Findings {
 public:
  void add_failure(std::string_view check, const std::string& detail) { add_row(check, "failed", detail); }
  void add_warning(std::string_view check, const std::string& detail) { add_row(check, "warning", detail); }
  /// Ends `check`. It has passed if nothing was added for it.
  void finish_check(std::string_view check, const std::string& success_detail) {
    if (rows_.empty() || rows_.back().at("check").get<std::string>() != check)
      add_row(check, "ok", success_detail);
  }
  Json take_rows() { return std::move(rows_); }

 private:
  void add_row(std::string_view check, std::string_view result, const std::string& detail) {
    rows_.push_back({{"check", check}, {"result", result}, {"detail", detail}});
  }

  Json rows_ = Json::array();
};

std::string get_text(const Json& object, const char* key) {
  return object.at(key).is_string() ? object.at(key).get<std::string>() : format_value(object.at(key));
}

void check_interfaces(Findings& findings, const Json& status, const Json& interfaces) {
  const std::map<std::string, std::string_view> explanations{
      {"down", "is administratively down"},
      {"no_carrier", "has no carrier"},
      {"port", "is a port of a bridge or bond; list its master instead"},
      {"no_address", "has no link-local address; check its disable_ipv6 setting"}};
  int usable_count = 0;
  for (const Json& interface : interfaces) {
    if (interface.at("state") == "up") ++usable_count;
    if (interface.value("send_error", Json()).is_string()) {
      findings.add_failure("interfaces", fmt::format("cannot send on {}: {}", get_text(interface, "name"),
                                                     get_text(interface, "send_error")));
    }
    const auto explanation = explanations.find(get_text(interface, "state"));
    if (explanation == explanations.end()) continue;
    findings.add_warning("interfaces",
                         fmt::format("{} {}", get_text(interface, "name"), explanation->second));
  }
  for (const Json& entry : status.value("unmatched_interfaces", Json::array())) {
    const auto glob = entry.get<std::string>();
    const std::string detail = fmt::format("no interface matches '{}'", glob);
    // A wildcard may be meant for interfaces that are created later.
    if (glob.find_first_of("*?[") == std::string::npos) {
      findings.add_failure("interfaces", detail);
    } else {
      findings.add_warning("interfaces", detail);
    }
  }
  if (const Json name = status.value("missing_lan_interface", Json()); name.is_string())
    findings.add_failure("interfaces",
                         fmt::format("lan-interface '{}' does not exist", name.get<std::string>()));
  if (const Json error = status.value("lan_error", Json()); error.is_string())
    findings.add_failure("interfaces", "lan-interface: " + error.get<std::string>());
  if (usable_count == 0)
    findings.add_failure("interfaces", "no usable interface matches the configured globs");
  findings.finish_check("interfaces", fmt::format("{} usable", usable_count));
}

void check_devices(Findings& findings, const Json& host) {
  const std::map<std::string, std::string_view> explanations{
      {"relayed_stations",
       "reaches neighbors through other 802.11s nodes, which repeats every hello and probe; set mesh_fwding "
       "0 "
       "on them"},
      {"several_peers",
       "has several WireGuard peers, but only one can be a neighbor; use one device for each peer, or a "
       "VXLAN device on top of it"},
      {"no_allowed_peer", "has no WireGuard peer with allowed-ips ::/0, so it drops the mesh's packets"}};
  for (const Json& entry : host.value("device_problems", Json::array())) {
    const auto explanation = explanations.find(get_text(entry, "problem"));
    if (explanation == explanations.end()) continue;
    const std::string detail = fmt::format("{} {}", get_text(entry, "interface"), explanation->second);
    if (explanation->first == "relayed_stations") {
      findings.add_warning("interfaces", detail);
    } else {
      findings.add_failure("interfaces", detail);
    }
  }
}

void check_mtu(Findings& findings, const Json& interfaces, const Json& neighbors) {
  for (const Json& neighbor : neighbors) {
    if (neighbor.value("is_below_minimum_mtu", false)) {
      findings.add_failure("mtu",
                           fmt::format("the link to {} on {} drops packets of 1280 bytes, which IPv6 needs; "
                                       "routes avoid it",
                                       get_text(neighbor, "address"), get_text(neighbor, "interface")));
      continue;
    }
    if (neighbor.value("reduced_mtu", Json()).is_null()) continue;
    findings.add_warning("mtu",
                         fmt::format("the link to {} on {} drops packets of over {} bytes, which is below "
                                     "the MTU of the interface; its routes are limited to that size",
                                     get_text(neighbor, "address"), get_text(neighbor, "interface"),
                                     get_text(neighbor, "reduced_mtu")));
  }
  for (const Json& interface : interfaces) {
    const Json ipv6_mtu = interface.value("ipv6_mtu", Json());
    const bool has_lower_setting = ipv6_mtu.is_number() && ipv6_mtu < interface.at("mtu");
    const char* mtu_key = has_lower_setting ? "ipv6_mtu" : "mtu";
    const std::string name = get_text(interface, "name");
    std::string subject = fmt::format("{} has MTU {}", name, get_text(interface, mtu_key));
    if (has_lower_setting) subject += fmt::format(" in net.ipv6.conf.{}.mtu", name);
    if (interface.at("state") == "small_mtu") {
      findings.add_failure("mtu", subject + "; IPv6 needs 1280");
    } else if (interface.at(mtu_key) < kRecommendedMtu) {
      findings.add_warning("mtu", fmt::format("{}; below {}, packets to stable addresses are fragmented",
                                              subject, kRecommendedMtu));
    }
  }
  findings.finish_check("mtu", fmt::format("at least {} on every interface", kRecommendedMtu));
}

void check_firewall(Findings& findings, const Json& host, const Json& interfaces) {
  for (const Json& interface : interfaces) {
    const std::string state = get_text(interface, "firewall");
    if (!state.starts_with("blocks_")) continue;
    findings.add_failure("firewall", fmt::format("{} UDP port {} is blocked on {}",
                                                 state == "blocks_input" ? "incoming" : "outgoing", kLinkPort,
                                                 get_text(interface, "name")));
  }
  for (const Json& entry : host.value("blocked_ports", Json::array())) {
    findings.add_failure("firewall",
                         fmt::format("{} UDP port {} is blocked on {}", get_text(entry, "direction"),
                                     get_text(entry, "port"), get_text(entry, "interface")));
  }
  for (const Json& name : host.value("blocked_error_interfaces", Json::array())) {
    findings.add_failure(
        "firewall",
        fmt::format("ICMPv6 Packet Too Big is blocked on {}; accept it without a ct state condition",
                    name.get<std::string>()));
  }
  for (const Json& chain : host.at("dropping_forward_chains")) {
    findings.add_warning("firewall", fmt::format("nftables chain '{}' drops forwarded packets by default; it "
                                                 "must accept them between mesh interfaces",
                                                 chain.get<std::string>()));
  }
  findings.finish_check("firewall",
                        fmt::format("UDP port {} is open, and no forward chain drops by default", kLinkPort));
}

std::string explain_rejection(const std::string& reason) {
  constexpr auto kExplanations = std::to_array<std::pair<std::string_view, const char*>>({
      {"other_key", "uses another mesh key"},
      {"other_group_sizes", "uses other group-sizes"},
      {"other_version", "uses an incompatible protocol version; a router of 0.2.0 or older needs an upgrade"},
      {"one_way", "is heard but does not answer: the link is one-way, or unicast is filtered"},
      {"mesh_key", "has no certificate, or needs one from this router"},
      {"no_certificate", "has no certificate"},
      {"bad_certificate", "has a damaged certificate, or that of another router"},
      {"foreign_certificate", "has a certificate from an authority that is not in authorities"},
      {"revoked", "is revoked"},
      {"own_certificate_missing", "needs a certificate from this router, or another mesh key"},
      {"own_certificate_bad", "finds this router's certificate damaged, or that of another router"},
      {"own_certificate_foreign", "does not have the authority of this router's certificate"},
      {"own_key_revoked", "refuses this router, which is revoked"},
  });
  for (const auto& [name, explanation] : kExplanations) {
    if (name == reason) return explanation;
  }
  return reason;
}

void check_membership(Findings& findings, const Json& status, const Json& neighbors) {
  if (!status.contains("authority_count")) return;
  for (const auto& [key, setting] :
       {std::pair("certificate_error", "certificate-file"), {"revocation_error", "state-dir"}}) {
    if (!status.at(key).is_null())
      findings.add_failure("membership", fmt::format("{}: {}", setting, get_text(status, key)));
  }
  findings.finish_check("membership", fmt::format("the certificate is valid; {} routers are revoked",
                                                  get_text(status, "revoked_count")));
  if (status.at("mesh_key_count") == 0) return;
  const auto add_obstacle = [&](const std::string& detail) {
    findings.add_warning("shared_key", "still needed: " + detail);
  };
  bool is_needed = !status.at("certificate_error").is_null() || neighbors.empty();
  if (is_needed) add_obstacle("no neighbor has accepted a certificate that allows all that this router does");
  for (const Json& neighbor : neighbors) {
    if (neighbor.value("certificate", "") == "proven") continue;
    is_needed = true;
    add_obstacle(fmt::format("{} ({} on {}) {}", get_text(neighbor, "name"), get_text(neighbor, "address"),
                             get_text(neighbor, "interface"),
                             explain_rejection(neighbor.value("certificate", "mesh_key"))));
  }
  for (const Json& gateway : status.at("uncertified_gateways")) {
    is_needed = true;
    add_obstacle(
        fmt::format("no certificate of the gateway {} has arrived; it needs one with --announce, and the "
                    "routers on the way need authorities",
                    format_value(gateway)));
  }
  if (!is_needed) {
    findings.add_warning(
        "shared_key",
        "can go: every neighbor and gateway has a certificate. Remove key-file and reload; until then, "
        "a holder of the key can join and evade a revocation");
  }
}

void check_peers(Findings& findings, const Json& status, const Json& neighbors) {
  for (const Json& peer : status.at("rejected_peers")) {
    const std::string reason = get_text(peer, "reason");
    // A revoked router that stays in range is no fault of this one.
    (findings.*(reason == "revoked" ? &Findings::add_warning : &Findings::add_failure))(
        "peers", fmt::format("{} on {} {}", get_text(peer, "address"), get_text(peer, "interface"),
                             explain_rejection(reason)));
  }
  for (const Json& neighbor : neighbors) {
    if (!neighbor.value("drops_best_effort", false)) continue;
    findings.add_failure(
        "peers", fmt::format("the link to {} on {} delivers only packets with priority; routes avoid it",
                             get_text(neighbor, "address"), get_text(neighbor, "interface")));
  }
  if (status.at("neighbor_count") == 0) findings.add_warning("peers", "the node has no neighbor");
  findings.finish_check("peers",
                        fmt::format("{} established, none rejected", get_text(status, "neighbor_count")));
}

void check_tunnel(Findings& findings, const Json& status) {
  for (const Json& overload : status.value("lookup_overloads", Json::array()))
    findings.add_warning("lookups", overload.get<std::string>());
  if (!status.at("stable_address_error").is_null())
    findings.add_warning("tunnel", "no stable address: " + get_text(status, "stable_address_error"));
  if (status.at("stable_address").is_null()) return;
  findings.finish_check("tunnel", get_text(status, "stable_address"));
}

void check_daemon(Findings& findings, const Json& status) {
  if (status.at("locators").empty())
    findings.add_failure("locator", "none yet: " + get_text(status, "join_delay_reason"));
  findings.finish_check("locator", get_text(status, "locators"));
  if (!status.at("state_error").is_null()) findings.add_warning("state", get_text(status, "state_error"));
  findings.finish_check("state", "no read or write has failed");
  if (const Json error = status.value("dns_error", Json()); error.is_string())
    findings.add_warning("dns", error.get<std::string>());
  if (!status.at("reload_error").is_null())
    findings.add_failure("config", "the last reload failed: " + get_text(status, "reload_error"));
  if (status.at("mesh_key_count") == 0 && !status.contains("authority_count"))
    findings.add_warning("config", "the mesh is open: anyone on a link can change routes");
  findings.finish_check("config", "in force");
}

void check_gateway(Findings& findings, const Json& status) {
  const std::map<std::string, std::string_view> explanations{
      {"no_route", "the node has no route of its own to it"},
      {"no_address", "the uplink has no address to masquerade to"},
      {"no_reply", "no health-check address answers requests from a mesh address"},
      {"no_forwarding", "another firewall drops the packets from vento-stable to the uplink"},
      {"no_tunnel", "IPv4 needs the stable address layer"},
      {"no_firewall", "the edge firewall is not installed"}};
  if (const Json error = status.value("edge_firewall_error", Json()); !error.is_null())
    findings.add_failure("edge_firewall", error.get<std::string>());
  Json announcements = status.at("announcements");
  if (const Json state = status.value("ipv4_announcement", Json()); !state.is_null())
    announcements.push_back({{"prefix", "0.0.0.0/0"}, {"state", state}});
  const auto is_default = [](const Json& item) { return get_text(item, "prefix").ends_with("/0"); };
  const bool has_default = std::ranges::any_of(
      announcements, [&](const Json& item) { return is_default(item) && item.at("state") == "announced"; });
  for (const Json& announcement : announcements) {
    const auto explanation = explanations.find(get_text(announcement, "state"));
    if (explanation == explanations.end()) continue;
    const std::string detail =
        fmt::format("{} is withdrawn: {}", get_text(announcement, "prefix"), explanation->second);
    // Many uplinks have only one IP version.
    if (has_default && is_default(announcement) && explanation->first != "no_reply" &&
        explanation->first != "no_forwarding") {
      findings.add_warning("gateway", detail);
    } else {
      findings.add_failure("gateway", detail);
    }
  }
  if (!announcements.empty()) findings.finish_check("gateway", "every prefix is announced");
}

void check_internet(Findings& findings, const Json& status) {
  const std::map<std::string, std::string_view> successes{{"own_route", "takes the node's own route"},
                                                          {"answered", "returns replies"},
                                                          {"untested", "has a gateway, and no traffic yet"},
                                                          {"no_gateway", "has no gateway"}};
  std::vector<std::string> details;
  bool has_path = false;
  for (const char version : {'6', '4'}) {
    const Json state = status.value(fmt::format("ipv{}_internet", version), Json());
    if (!state.is_string()) continue;
    has_path |= state != "no_gateway";
    const Json gateway = status.at(fmt::format("ipv{}_gateway", version));
    const std::string subject = fmt::format("IPv{}: the gateway{}", version,
                                            gateway.is_string() ? " " + gateway.get<std::string>() : "");
    if (state == "gateway_failed") {
      findings.add_failure("internet", subject + " refuses or is silent, and no other one answers");
    } else if (state == "unanswered") {
      findings.add_failure("internet", subject + " returns no reply to the packets of this node");
    } else if (state == "destination_unanswered") {
      findings.add_warning("internet",
                           subject + " passes its health check, but the last packets got no reply");
    } else if (const auto success = successes.find(state.get<std::string>()); success != successes.end()) {
      details.push_back(fmt::format("IPv{} {}", version, success->second));
    }
  }
  if (!has_path && !details.empty()) findings.add_failure("internet", "the LAN has no gateway and no uplink");
  if (!details.empty()) findings.finish_check("internet", fmt::format("{}", fmt::join(details, "; ")));
}

}  // namespace

Json diagnose_node(const Json& host, const Json& status, const Json& interfaces, const Json& neighbors) {
  Findings findings;
  if (host.at("is_forwarding") == false) {
    findings.add_failure(
        "forwarding",
        "another program set net.ipv6.conf.all.forwarding to 0, and ventod could not restore it");
  }
  findings.finish_check("forwarding", "enabled");
  check_devices(findings, host);
  check_interfaces(findings, status, interfaces);
  check_mtu(findings, interfaces, neighbors);
  check_firewall(findings, host, interfaces);
  check_peers(findings, status, neighbors);
  check_membership(findings, status, neighbors);
  check_daemon(findings, status);
  check_gateway(findings, status);
  check_internet(findings, status);
  check_tunnel(findings, status);
  return findings.take_rows();
}

}  // namespace vento
