// The replies of the control socket.
#pragma once

#include "drivers/gateway_driver.hpp"
#include "drivers/membership_driver.hpp"
#include "drivers/tunnel_driver.hpp"
#include "kernel/kernel.hpp"
#include "links/link_driver.hpp"
#include "links/radio_driver.hpp"
#include "names/name_service.hpp"
#include "node/node.hpp"
#include "state/state_store.hpp"

namespace vento {

struct ReportSources {
  const Config& config;
  const Node& node;
  const LinkLayer& link_layer;
  const NameService& names;
  const std::string& dns_error;
  const LinkDriver& link_driver;
  const RadioDriver& radio_driver;
  const TunnelDriver& tunnel_driver;
  const std::map<InterfaceIndex, LinkEntry>& links;
  const KernelInterfaceTable& interface_table;
  const KernelRouteTable& route_table;
  const KernelCounters& kernel_counters;
  const GatewayDriver& gateway_driver;
  const MembershipDriver& membership_driver;
  const StateStore& state_store;
  const Logger& logger;
  const std::string& reload_error;
  Duration uptime;
};

/// Returns the report `name` ("status", "neighbors", "routes", "interfaces", "host" or "resolve ADDRESS") as
/// JSON, or no value.
std::optional<std::string> build_report(std::string_view name, const ReportSources& sources);

}  // namespace vento
