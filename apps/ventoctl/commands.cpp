#include "commands.hpp"

#include <fmt/chrono.h>
#include <sys/stat.h>

#include <algorithm>
#include <iomanip>
#include <iostream>
#include <thread>

#include "config/mesh_key.hpp"
#include "control/control_client.hpp"
#include "dns/dns_zones.hpp"
#include "doctor.hpp"
#include "exports.hpp"
#include "membership.hpp"
#include "mesh_metrics.hpp"
#include "os/clock.hpp"
#include "table.hpp"
#include "topology.hpp"
#include "topology_changes.hpp"
#include "topology_page.hpp"
#include "trace.hpp"

namespace vento {
namespace {

Json fetch_report(const Invocation& invocation, const std::string& name) {
  return ControlClient(invocation.socket_path, name).read_reply();
}

/// Repeats `request` while its state is "pending", for up to 5 s.
Json wait_for_report(const Invocation& invocation, const std::string& request) {
  const Instant deadline = read_clock() + 5s;
  Json report = fetch_report(invocation, request);
  while (report.at("state") == "pending" && read_clock() < deadline) {
    std::this_thread::sleep_for(10ms);
    report = fetch_report(invocation, request);
  }
  return report;
}

/// Returns the command's argument if it is an address, and otherwise the stable address of that name.
Ipv6Address parse_destination(const Invocation& invocation) {
  if (const auto address = parse_address(invocation.address)) return *address;
  const std::string name = to_node_label(invocation.address);
  if (!is_node_name(name)) {
    throw std::invalid_argument(
        fmt::format("ADDRESS: expected an IPv6 address or the name of a node, got '{}'",
                    format_value(invocation.address)));
  }
  const Json report = wait_for_report(invocation, "name " + name);
  if (report.at("state") == "unknown")
    throw std::runtime_error(fmt::format("no reachable node has the name '{}'", name));
  if (report.at("state") == "ambiguous") {
    throw std::runtime_error(
        fmt::format("several nodes have the name '{}'. If one has left the mesh permanently, restart the "
                    "other's daemon. Otherwise use a unique name, such as:\n{}",
                    name, format_table(report.at("nodes"), "")));
  }
  if (report.at("state") != "resolved")
    throw std::runtime_error(fmt::format("cannot resolve '{}': a part of the mesh did not reply", name));
  return parse_address(report.at("nodes").at(0).at("address").get<std::string>()).value_or(Ipv6Address{});
}

Json resolve_locator(const Invocation& invocation, const Ipv6Address& address) {
  if (!kStableSpace.contains({address, 128})) {
    throw std::invalid_argument(fmt::format("ADDRESS: expected a stable address in {}, got '{}'",
                                            format_prefix(kStableSpace), format_value(invocation.address)));
  }
  return wait_for_report(invocation, "resolve " + format_address(address));
}

void print_text(const std::string& text) {
  fmt::print("{}", text);
  check_system_call(std::fflush(stdout) != 0 || std::ferror(stdout) != 0 ? -1 : 0,
                    "cannot write to standard output");
}

template <typename Formatter>
bool print_report(const Invocation& invocation, const Json& report, Formatter format_text) {
  print_text(invocation.prints_json ? report.dump(2) + "\n" : format_text(report));
  return true;
}

bool print_table(const Invocation& invocation, const Json& rows, std::string_view empty_text = "") {
  return print_report(invocation, rows,
                      [empty_text](const Json& report) { return format_table(report, empty_text); });
}

/// Prints the only value of `report`.
bool print_value(const Invocation& invocation, const Json& report) {
  return print_report(invocation, report,
                      [](const Json& object) { return format_value(object.front()) + "\n"; });
}

bool print_secret(const Invocation& invocation, const Json& report) {
  // The shell creates the file of `ventoctl keygen > FILE` readable for everyone. A file without that
  // access keeps its mode, because the service reads the packaged key file through its group.
  struct stat status {};
  if (fstat(STDOUT_FILENO, &status) == 0 && S_ISREG(status.st_mode) && status.st_size == 0 &&
      (status.st_mode & S_IRWXO) != 0)
    fchmod(STDOUT_FILENO, 0600);
  return print_value(invocation, report);
}

bool run_keygen(const Invocation& invocation) {
  return print_secret(invocation, {{"key", generate_mesh_key()}});
}

bool run_authority(const Invocation& invocation) {
  return invocation.generates_authority ? print_secret(invocation, generate_authority_key())
                                        : print_value(invocation, read_authority_public_key(invocation));
}

bool run_revoke(const Invocation& invocation) {
  return print_report(invocation, revoke_routers(invocation), [](const Json& report) {
    return fmt::format("Revoked node {}.\n", format_value(report.front()));
  });
}

bool run_neighbors(const Invocation& invocation) {
  Json rows = fetch_report(invocation, "neighbors");
  for (Json& row : rows) {
    row.erase("incarnation");
    if (!invocation.prints_json) row.erase("authority");
  }
  return print_report(invocation, rows, [&](const Json& neighbors) {
    const Json peers = fetch_report(invocation, "status").at("rejected_peers");
    return format_table(neighbors, "No neighbors.") +
           (peers.empty() ? "" : "\nrejected peers\n" + format_table(peers, ""));
  });
}

/// Returns no links if the daemon is not running, since a trace does not need it.
Json fetch_trace_links(const Invocation& invocation, const Ipv6Address& locator) {
  try {
    const Json token = fetch_report(invocation, "start-trace " + format_address(locator)).at("token");
    return wait_for_report(invocation, "trace " + token.dump()).at("links");
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "ventoctl: no names and link costs: {}\n", error.what());
    return Json::array();
  }
}

bool run_trace(const Invocation& invocation) {
  Ipv6Address destination = parse_destination(invocation);
  if (!parse_address(invocation.address)) {
    const Json locator = resolve_locator(invocation, destination).at("locator");
    if (locator.is_null())
      throw std::runtime_error(fmt::format("cannot find the locator of {}", format_address(destination)));
    destination = parse_address(locator.get<std::string>()).value_or(destination);
  }
  Json hops = trace_path(destination);
  add_link_columns(
      hops, is_locator_address(destination) ? fetch_trace_links(invocation, destination) : Json::array());
  print_table(invocation, hops);
  return hops.back().at("result") == "reached";
}

bool run_resolve(const Invocation& invocation) {
  const Json report = resolve_locator(invocation, parse_destination(invocation));
  print_report(invocation, report, [](const Json& row) { return format_table(Json::array({row}), ""); });
  return report.at("state") == "resolved";
}

[[noreturn]] bool run_watch(const Invocation& invocation) {
  ControlClient client(invocation.socket_path, "watch");
  while (true) {
    const Json record = client.read_reply();
    const double age_seconds =
        to_seconds(read_clock().time_since_epoch()) - record.at("boottime_s").get<double>();
    const std::time_t logged_at = std::time(nullptr) - static_cast<std::time_t>(age_seconds);
    print_text(invocation.prints_json
                   ? serialize_json(record) + "\n"
                   : fmt::format("{:%F %T} {}\n", fmt::localtime(logged_at), format_record(record)));
  }
}

bool run_doctor(const Invocation& invocation) {
  // The "host" request also starts the firewall probes, whose results are in the later "interfaces" report.
  const Json host = fetch_report(invocation, "host");
  const Json status = fetch_report(invocation, "status");
  const Json findings = diagnose_node(host, status, fetch_report(invocation, "interfaces"),
                                      fetch_report(invocation, "neighbors"));
  print_table(invocation, findings);
  return std::none_of(findings.begin(), findings.end(),
                      [](const Json& row) { return row.at("result") == "failed"; });
}

bool run_metrics(const Invocation& invocation) {
  return print_report(
      invocation, build_metrics(fetch_report(invocation, "status"), fetch_report(invocation, "neighbors")),
      format_metrics);
}

bool run_netjson(const Invocation& invocation) {
  print_text(
      build_network_graph(fetch_report(invocation, "status"), fetch_report(invocation, "neighbors")).dump(2) +
      "\n");
  return true;
}

bool run_topology(const Invocation& invocation) {
  if (invocation.prints_metrics && invocation.prints_json)
    throw std::invalid_argument("--metrics excludes --json");
  // A bad file must not cost a collection.
  Json baseline =
      invocation.baseline_path.empty() ? Json() : load_topology("--compare", invocation.baseline_path);
  Json graph = invocation.input_path.empty() ? collect_topology(invocation.socket_path)
                                             : load_topology("--input", invocation.input_path);
  if (!baseline.is_null()) merge_baseline(graph, std::exchange(baseline, nullptr));
  if (!invocation.html_path.empty()) {
    write_topology_page(std::move(graph), invocation.html_path);
  } else if (invocation.prints_metrics) {
    print_mesh_metrics(graph);
    print_text("");
  } else if (graph.contains("changes")) {
    print_table(invocation, describe_changes(graph), "Nothing has gone or degraded.");
    return graph.at("changes").empty();
  } else {
    // The text of a large mesh has megabytes.
    std::cout << std::setw(2) << graph;
    print_text("\n");
  }
  return true;
}

bool run_drain(const Invocation& invocation) {
  const auto format_state = [](const Json& report) -> std::string {
    if (report.at("state") == "serving") return "The gateway accepts new clients.\n";
    if (report.at("state") == "drained") return "No client is left. It is safe to disconnect the uplink.\n";
    return fmt::format("Waiting for {} active clients, and for the connections of {} more.\n",
                       report.at("active_count").dump(), report.at("leaving_count").dump());
  };
  Json report = fetch_report(invocation, invocation.cancels_drain ? "cancel-drain" : "drain");
  if (report.at("state") == "no_gateway") throw std::runtime_error("this node does not announce 'default'");
  for (Json printed; report.at("state") == "draining"; report = fetch_report(invocation, "drain-status")) {
    if (!invocation.prints_json && std::exchange(printed, report) != report) print_text(format_state(report));
    std::this_thread::sleep_for(500ms);
  }
  print_report(invocation, report, format_state);
  return invocation.cancels_drain || report.at("state") == "drained";
}

constexpr auto kCommands = std::to_array<Command>({
    {"keygen", "Print a new mesh key", run_keygen},
    {"authority", "Print the private key of a new authority, or its public key", run_authority},
    {"enroll", "Print a certificate for the router with PUBLIC_KEY",
     [](const Invocation& invocation) { return print_value(invocation, enroll_router(invocation)); }},
    {"revoke", "Exclude the router with PUBLIC_KEY from the whole mesh", run_revoke},
    {"status", "Show the node's addresses, and why a join waits or a peer is rejected",
     [](const Invocation& invocation) {
       return print_report(invocation, fetch_report(invocation, "status"), format_status);
     }},
    {"interfaces", "List the mesh interfaces",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "interfaces"), "No interface matches.");
     }},
    {"neighbors", "List the adjacencies and the rejected peers", run_neighbors},
    {"routes", "List the selected routes",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "routes"), "No routes.");
     }},
    {"identities", "List the connectivity identities and the nodes that each connects",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "status").at("connectivity_identities"),
                          "No connectivity identities.");
     }},
    {"migrations", "List the moves in progress and their reasons",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "status").at("migrations"), "No migrations.");
     }},
    {"gateways", "List the default gateways, and why one was chosen",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "gateways"), "No gateways.");
     }},
    {"clients", "List the clients of this gateway and their IPv4 leases",
     [](const Invocation& invocation) {
       return print_table(invocation, fetch_report(invocation, "clients"), "No clients.");
     }},
    {"drain", "Send this gateway's clients to others, and wait until none is left", run_drain},
    {"resolve", "Look up the locator of ADDRESS, a stable address or the name of a node", run_resolve},
    {"trace", "Show each hop to ADDRESS or to a name, with its link cost and loss", run_trace},
    {"watch", "Print the recent events, then new ones as they happen", run_watch},
    {"doctor", "Check forwarding, firewall, MTU, links and keys", run_doctor},
    {"metrics", "Print metrics in the Prometheus text format", run_metrics},
    {"netjson", "Print the node and its neighbors as a NetJSON NetworkGraph", run_netjson},
    {"topology", "Collect the whole mesh as a NetJSON NetworkGraph, a page or metrics, or compare it",
     run_topology},
});

}  // namespace

std::span<const Command> get_commands() { return kCommands; }

}  // namespace vento
