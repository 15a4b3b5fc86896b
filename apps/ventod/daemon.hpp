// The Linux host of the protocol core: it owns the components and runs the event loop.
#pragma once

#include "config/command_line.hpp"
#include "control/control_server.hpp"
#include "dns/dns_server.hpp"
#include "drivers/membership_driver.hpp"
#include "drivers/name_conflict_table.hpp"
#include "links/neighbor_probers.hpp"
#include "os/service_notifier.hpp"
#include "reports/host_monitor.hpp"
#include "reports/reports.hpp"
#include "tunnel/no_route_notifier.hpp"

namespace vento {

class Daemon {
 public:
  /// Throws std::system_error if a socket is in use or a privilege is missing.
  Daemon(CommandLine command_line, Config config);

  /// Returns after SIGTERM or SIGINT. Routes and locators stay in the kernel for the next daemon.
  void run_until_stopped();

 private:
  Node create_node();
  void apply_config(Instant now, Config config);
  void reload_config(Instant now);
  /// Follows `configured_lan_name_` to the interface that has that name.
  void poll_lan_name(Instant now);
  void handle_signals();
  std::optional<std::string> handle_command(std::string_view command);

  void wait_for_first_interface();
  /// Returns false after a failed kernel change.
  bool poll_kernel();
  /// Returns false if more than the link layer has work.
  bool try_poll_links();
  void poll_components();
  void apply_output(Output output);
  /// Logs the identities of the core, and the groups of each locator that the kernel is about to expire.
  void log_identities(Instant now, bool keeps_previous);
  void poll_dns_server();
  void store_name_conflict();
  void poll_state_store(Instant now);
  void report_state_error();
  /// Returns the earliest deadline of the components that link packets do not affect.
  [[nodiscard]] Instant get_host_deadline() const;

  const CommandLine command_line_;
  /// The value of `lan-interface`, which may be an alternative name. `config_` has the primary name.
  std::string configured_lan_name_;
  Config config_;
  const Instant started_at_;
  EventLoop event_loop_;
  FileDescriptor signals_;
  /// Both sockets precede `kernel_`, so that a second daemon fails before it changes anything.
  LinkSocket link_socket_;
  ControlServer control_server_;
  Logger logger_;
  StateStore state_store_;
  Kernel kernel_;
  Node node_;
  MembershipDriver membership_driver_{node_, config_, state_store_, logger_};
  TunnelGuard tunnel_guard_{node_.get_link_layer(), kernel_, event_loop_, logger_};
  LinkDriver link_driver_;
  RadioDriver radio_driver_{node_.get_link_layer(), kernel_, event_loop_, logger_};
  NeighborProbers probers_{
      node_.get_link_layer(), link_driver_, radio_driver_, kernel_, event_loop_, logger_};
  TunnelDriver tunnel_driver_{node_.get_directory(), config_, kernel_, event_loop_, logger_};
  NoRouteNotifier no_route_notifier_{tunnel_driver_.get_fragmenter(), event_loop_,
                                     std::bind_front(&TunnelDriver::reinstall_route, &tunnel_driver_),
                                     send_ipv4_no_route_error,
                                     std::bind_front(&Directory::has_working_route, &node_.get_directory())};
  DnsServer dns_server_{event_loop_, node_.get_name_service()};
  NameConflictTable name_conflict_table_{node_.get_name_service(), config_.state_directory};
  GatewayDriver gateway_driver_{
      node_, config_, state_store_.get_state().node_key, kernel_, tunnel_driver_, event_loop_, logger_};
  HostMonitor host_monitor_{node_.get_host_report(), config_, gateway_driver_};
  ServiceNotifier service_notifier_;
  /// Kernel::get_link_version at the last poll_lan_name.
  std::uint64_t link_version_ = 0;
  std::string reload_error_;
  std::string logged_state_error_;
  /// The log may list an identity that has ended, because the locator that replaces it is not active yet.
  bool is_identity_log_stale_ = false;
  Instant next_expiry_log_time_ = kNever;
  /// The result of get_host_deadline after the latest poll_components, and when the next call of that is due.
  Instant host_deadline_{};
  Instant full_poll_time_{};
  std::vector<Packet> packets_;
  Instant shutdown_deadline_ = kNever;
};

}  // namespace vento
