#include "daemon.hpp"

#include <fmt/format.h>
#include <sys/signalfd.h>
#include <sys/utsname.h>

#include <algorithm>
#include <csignal>

#include "config/loader.hpp"
#include "control/json.hpp"
#include "node/bootstrap.hpp"
#include "os/clock.hpp"
#include "os/random_seed.hpp"
#include "reports/gateway_reports.hpp"
#include "reports/mesh_reports.hpp"

namespace vento {
namespace {

/// How long the core may take to hand its committee memberships over.
constexpr Duration kShutdownTimeout = 2s;
constexpr Duration kFirstInterfaceTimeout = 30s;
/// Exceeds the 1 s by which the kernel's lifetime of a locator is rounded down.
constexpr Duration kExpiryLogMargin = 2s;
/// Some components have timers that request no wakeup of their own.
constexpr Duration kMaxFullPollInterval = 200ms;

FileDescriptor open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGCONT, SIGPIPE, SIGXFSZ}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

std::string select_host_name(const Config& config) {
  utsname system{};
  uname(&system);
  return config.host_name.empty() ? make_host_name(system.nodename) : config.host_name;
}

/// nftables and /proc/sys know an interface only by its primary name.
Config resolve_lan_name(Config config, const std::string& name) {
  if (name.empty()) return config;
  NetlinkClient client(NETLINK_ROUTE);
  config.lan_interface = find_link(client, name.c_str()).value_or(LinkEntry{.name = name}).name;
  return config;
}

}  // namespace

Daemon::Daemon(CommandLine command_line, Config config)
    : command_line_(std::move(command_line)),
      configured_lan_name_(config.lan_interface),
      config_(resolve_lan_name(std::move(config), configured_lan_name_)),
      started_at_(read_clock()),
      signals_(open_signal_descriptor()),
      control_server_(event_loop_, config_.socket_path,
                      [this](std::string_view command) { return handle_command(command); }),
      logger_(event_loop_, config_.log_format,
              [this](std::string_view line) { control_server_.publish_line(line); }),
      state_store_(started_at_, config_.state_directory),
      node_(create_node()),
      link_driver_(node_.get_link_layer(), link_socket_, kernel_.get_interface_table(), tunnel_guard_,
                   logger_) {
  apply_config(started_at_, config_);
  name_conflict_table_.restore_conflict();
  event_loop_.set_watch(
      signals_.get(), POLLIN, [this] { handle_signals(); }, EventPriority::kKernel);
  const auto receive_notifications = [this] {
    kernel_.receive_notifications(read_clock());
    link_driver_.update_interfaces(read_clock(), config_);
    full_poll_time_ = {};
  };
  event_loop_.set_watch(kernel_.get_descriptor(), POLLIN, receive_notifications, EventPriority::kKernel);
  event_loop_.set_watch(
      link_socket_.get_descriptor(), POLLIN,
      [this, receive_notifications] { link_driver_.receive_packets(receive_notifications); },
      EventPriority::kLink);
}

Node Daemon::create_node() {
  InheritedState inherited = kernel_.adopt_state(config_.interface_globs, config_.lan_interface);
  const LinkConfig link_config{.mesh_keys = config_.mesh_keys,
                               .group_sizes = config_.group_sizes,
                               .max_stall_time = get_max_stall_time(config_.lease_duration)};
  NodeConfig node_config{.link = link_config,
                         .lease_duration = config_.lease_duration,
                         .node_id = derive_node_id(state_store_.get_state().node_key),
                         .restart_hint = state_store_.get_state().restart_hint,
                         .inherited_locators = std::move(inherited.locators),
                         .inherited_routes = std::move(inherited.routes),
                         .confirms_activation = true,
                         .node_key = state_store_.get_state().node_key,
                         .is_node_key_stored = state_store_.is_key_loaded()};
  logger_.log_event(
      {"started", fmt::format("version {}, node {:016x} ({}), inherited {} locators and {} routes",
                              VENTO_VERSION, node_config.node_id, select_host_name(config_),
                              node_config.inherited_locators.size(), node_config.inherited_routes.size())});
  return {read_clock(), std::move(node_config), draw_seed()};
}

void Daemon::apply_config(Instant now, Config config) {
  // The only step that can fail comes first.
  gateway_driver_.apply_config(now, config);
  if (config.mesh_keys != config_.mesh_keys) node_.get_link_layer().set_mesh_keys(config.mesh_keys);
  config_ = std::move(config);
  membership_driver_.apply_config(now);
  node_.get_name_service().set_host_name(select_host_name(config_));
  logger_.set_format(config_.log_format);
  for (const std::string& warning : list_config_warnings(config_)) logger_.log_warning(warning);
}

void Daemon::reload_config(Instant now) {
  try {
    const Config config = load_config(command_line_);
    check_reloadable(list_restart_settings(config_), config);
    membership_driver_.check_reload(config);
    apply_config(now, resolve_lan_name(config, config.lan_interface));
    configured_lan_name_ = config.lan_interface;
    // The reconciliation reports every interface as changed, which applies the new rates and costs.
    kernel_.set_interfaces(now, config_.interface_globs, config_.lan_interface);
    reload_error_.clear();
    logger_.log_event({"reloaded", "the new configuration is in force"});
  } catch (const std::runtime_error& error) {
    reload_error_ = error.what();
    logger_.log_event({"reload_failed", reload_error_});
  }
}

void Daemon::poll_lan_name(Instant now) {
  const std::uint64_t version = kernel_.get_link_version();
  if (configured_lan_name_.empty() || std::exchange(link_version_, version) == version) return;
  try {
    Config config = resolve_lan_name(config_, configured_lan_name_);
    if (config == config_) return;
    apply_config(now, std::move(config));
    kernel_.set_interfaces(now, config_.interface_globs, config_.lan_interface);
  } catch (const std::runtime_error& error) {
    logger_.log_warning(fmt::format("lan-interface: {}", error.what()));
  }
}

void Daemon::handle_signals() {
  signalfd_siginfo signal{};
  while (read(signals_.get(), &signal, sizeof(signal)) > 0) {
    if (signal.ssi_signo == SIGHUP) reload_config(read_clock());
    if (signal.ssi_signo == SIGCONT) event_loop_.report_stall();
    if ((signal.ssi_signo == SIGTERM || signal.ssi_signo == SIGINT) && shutdown_deadline_ == kNever) {
      service_notifier_.send_state("STOPPING=1");
      shutdown_deadline_ = read_clock() + kShutdownTimeout;
      node_.begin_shutdown();
    }
  }
}

std::optional<std::string> Daemon::handle_command(std::string_view command) {
  if (command == "restart-settings") {
    RestartSettings settings = list_restart_settings(config_);
    // A flag replaces whatever the file has.
    std::erase_if(settings,
                  [this](const auto& entry) { return command_line_.values_by_option.contains(entry.first); });
    return serialize_json(settings);
  }
  if (command == "host") link_driver_.probe_firewall();
  if (auto report = build_mesh_report(command, node_)) return report;
  if (auto report = membership_driver_.handle_request(command)) return report;
  if (auto report = handle_gateway_request(command, gateway_driver_)) return report;
  return build_report(command, {.config = config_,
                                .node = node_,
                                .link_layer = node_.get_link_layer(),
                                .names = node_.get_name_service(),
                                .dns_error = dns_server_.get_error(),
                                .link_driver = link_driver_,
                                .radio_driver = radio_driver_,
                                .tunnel_driver = tunnel_driver_,
                                .links = kernel_.get_links(),
                                .interface_table = kernel_.get_interface_table(),
                                .route_table = kernel_.get_route_table(),
                                .kernel_counters = kernel_.get_counters(),
                                .gateway_driver = gateway_driver_,
                                .membership_driver = membership_driver_,
                                .state_store = state_store_,
                                .logger = logger_,
                                .reload_error = reload_error_,
                                .uptime = read_clock() - started_at_});
}

// A node that has no neighbor founds a network. That timer starts with the core's first poll, which therefore
// waits while a busy kernel has yet to activate the first link-local address.
void Daemon::wait_for_first_interface() {
  const auto has_interface = [this](std::string_view state) {
    return std::ranges::any_of(kernel_.get_interface_table().get_interfaces(),
                               [state](const auto& entry) { return entry.second.get_state() == state; });
  };
  const Instant deadline = read_clock() + kFirstInterfaceTimeout;
  while (poll_kernel() && has_interface("no_address") && !has_interface("up") && read_clock() < deadline &&
         shutdown_deadline_ == kNever) {
    event_loop_.dispatch_events(std::min(deadline, kernel_.get_next_deadline()));
  }
}

bool Daemon::poll_kernel() {
  const auto failure = kernel_.poll(read_clock());
  if (failure) logger_.log_warning(*failure + "; retrying");
  node_.set_pending_removals(kernel_.get_locator_table().get_pending_removals());
  link_driver_.update_interfaces(read_clock(), config_);
  return !failure;
}

void Daemon::run_until_stopped() {
  report_state_error();
  poll_state_store(read_clock());
  if (kernel_.get_interface_table().get_interfaces().empty()) {
    logger_.log_warning(
        fmt::format("interfaces: nothing matches {} yet", fmt::join(config_.interface_globs, " ")));
  }
  gateway_driver_.poll_firewall(read_clock());
  const Duration startup_time = read_clock() - started_at_;
  wait_for_first_interface();
  // A slow hub has as much work ahead, so its first hellos already ask for a longer retry interval.
  node_.get_link_layer().report_delay(read_clock(), startup_time);
  // The core measures that wait, which must not include the creation of the tunnel devices.
  apply_output(node_.poll(read_clock()));
  poll_components();
  service_notifier_.send_state("READY=1");
  while (shutdown_deadline_ == kNever ||
         (!node_.is_shutdown_complete() && read_clock() < shutdown_deadline_)) {
    const bool has_other_event = event_loop_.dispatch_events(
        std::min({host_deadline_, node_.get_next_deadline(), tunnel_guard_.get_next_deadline()}));
    if (has_other_event || !try_poll_links()) poll_components();
  }
  state_store_.flush_state();
  membership_driver_.flush_statements();
  report_state_error();
  logger_.log_event({"stopped", "routes stay in the kernel, and locators stay until their leases expire"});
}

// Most iterations only answer a probe or send one.
bool Daemon::try_poll_links() {
  const Instant now = read_clock();
  if (now >= std::min(full_poll_time_, tunnel_guard_.get_next_deadline())) return false;
  probers_.get_stall_prober().receive_answers(now);
  packets_.clear();
  if (!node_.try_poll_links(now, packets_)) return false;
  kernel_.get_neighbor_cache().apply_changes(now, node_.get_link_layer().take_neighbor_entry_changes());
  link_driver_.send_packets(packets_);
  probers_.get_stall_prober().send_probes(now);
  return true;
}

void Daemon::poll_components() {
  poll_lan_name(read_clock());
  tunnel_guard_.poll(read_clock());
  link_driver_.poll(read_clock(), event_loop_.get_earliest_event_time());
  radio_driver_.poll(read_clock());
  probers_.poll();
  gateway_driver_.poll_firewall(read_clock());
  probers_.get_stall_prober().receive_answers(read_clock());
  tunnel_driver_.poll(read_clock());
  no_route_notifier_.poll(read_clock(), tunnel_driver_.get_table().get_tunnel_index(),
                          gateway_driver_.get_session_driver().list_gateway_routes());
  gateway_driver_.poll(read_clock());
  host_monitor_.poll(read_clock());
  apply_output(node_.poll(read_clock()));
  poll_kernel();
  store_name_conflict();
  poll_dns_server();
  const Instant now = read_clock();
  service_notifier_.poll(now);
  logger_.poll();
  poll_state_store(now);
  host_deadline_ = get_host_deadline();
  full_poll_time_ = std::min(host_deadline_, now + kMaxFullPollInterval);
}

void Daemon::poll_state_store(Instant now) {
  state_store_.poll(now);
  if (const std::optional<NodeKey> key = state_store_.take_recovered_key())
    node_.get_directory().restore_key(now, *key);
  membership_driver_.poll(now);
  report_state_error();
}

void Daemon::apply_output(Output output) {
  for (const Event& event : output.events) logger_.log_event(event);
  // Until the kernel has activated a new locator, the node is in its groups as a connectivity identity.
  KernelLocatorTable& locator_table = kernel_.get_locator_table();
  std::vector<IdentityStatus> new_memberships;
  for (const Locator& locator : output.locators.value_or(std::vector<Locator>())) {
    if (!locator_table.has_locator(locator.address))
      new_memberships.push_back({1, {locator.group_ids.begin(), locator.group_ids.end()}});
  }
  const Instant now = read_clock();
  is_identity_log_stale_ |= !new_memberships.empty();
  if (!new_memberships.empty()) logger_.log_identities(new_memberships, true);
  if (output.identities_changed) log_identities(now, is_identity_log_stale_);
  kernel_.get_neighbor_cache().apply_changes(read_clock(),
                                             node_.get_link_layer().take_neighbor_entry_changes());
  tunnel_driver_.admit_neighbors();
  kernel_.get_route_table().replace_routes(std::move(output.replaced_routes));
  if (output.locators) {
    logger_.log_new_locators(*output.locators);
    locator_table.set_locators(std::move(*output.locators));
  }
  const bool was_stale =
      !locator_table.is_activation_pending() && std::exchange(is_identity_log_stale_, false);
  if (was_stale || output.locators || now >= next_expiry_log_time_)
    log_identities(now, is_identity_log_stale_);
  kernel_.get_route_table().remove_routes(std::move(output.removed_routes));
  node_.set_pending_activations(locator_table.get_pending_activations());
  node_.set_pending_removals(locator_table.get_pending_removals());
  link_driver_.send_packets(output.packets);
  probers_.get_stall_prober().send_probes(read_clock());
  gateway_driver_.apply_output(output.directory);
  tunnel_driver_.apply_output(output.directory);
  if (output.directory.new_node_key) state_store_.set_node_key(read_clock(), *output.directory.new_node_key);
  if (output.restart_hint) state_store_.set_restart_hint(read_clock(), std::move(*output.restart_hint));
}

// The kernel expires a locator before the lease ends for the core, and the node stays in its groups
// meanwhile.
void Daemon::log_identities(Instant now, bool keeps_previous) {
  std::vector<IdentityStatus> identities = node_.get_status().connectivity_identities;
  next_expiry_log_time_ = kNever;
  for (const Locator& locator : kernel_.get_locator_table().get_locators()) {
    const Instant log_time = locator.deadline - kExpiryLogMargin;
    if (now < log_time) {
      next_expiry_log_time_ = std::min(next_expiry_log_time_, log_time);
    } else if (locator.group_ids.front() != 0) {
      identities.push_back({1, {locator.group_ids.begin(), locator.group_ids.end()}});
    }
  }
  logger_.log_identities(identities, keeps_previous);
}

void Daemon::poll_dns_server() {
  dns_server_.set_lan_address(tunnel_driver_.get_lan_index(),
                              get_stable_address(node_.get_directory().get_id()));
  dns_server_.poll(read_clock());
  if (!dns_server_.get_error().empty()) logger_.log_warning("dns: " + dns_server_.get_error());
}

void Daemon::store_name_conflict() {
  try {
    name_conflict_table_.update_route(read_clock(), shutdown_deadline_ != kNever);
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
  }
}

void Daemon::report_state_error() {
  const std::string& error = state_store_.get_error();
  if (error == logged_state_error_) return;
  logged_state_error_ = error;
  if (!error.empty()) logger_.log_warning("state-dir: " + error);
}

Instant Daemon::get_host_deadline() const {
  return std::min({kernel_.get_next_deadline(), link_driver_.get_next_deadline(),
                   radio_driver_.get_next_deadline(), tunnel_driver_.get_next_deadline(),
                   gateway_driver_.get_next_deadline(), state_store_.get_next_deadline(),
                   membership_driver_.get_next_deadline(), service_notifier_.get_next_deadline(),
                   probers_.get_next_deadline(), dns_server_.get_next_deadline(), next_expiry_log_time_,
                   shutdown_deadline_});
}

}  // namespace vento
