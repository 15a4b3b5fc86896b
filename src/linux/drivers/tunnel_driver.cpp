#include "drivers/tunnel_driver.hpp"

#include <netinet/ip6.h>

#include "os/clock.hpp"
#include "os/link_socket.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// A datagram may cost a key agreement, so a flood must not delay the link layer for long.
constexpr int kMaxReadsPerDispatch = 64;
constexpr int kSocketBufferSize = 1 << 20;

/// Returns true if another program may cause `error`, unlike a missing kernel feature or privilege.
bool is_temporary_error(int error) {
  return error == EADDRINUSE || error == EEXIST || error == EBUSY || error == ENOENT || error == ENODEV ||
         error == ENETDOWN || error == EACCES;
}

bool is_session_segment(ByteSpan packet) {
  return parse_destination_prefix(packet).length == 0 && packet[offsetof(ip6_hdr, ip6_nxt)] == IPPROTO_TCP;
}

}  // namespace

TunnelDriver::TunnelDriver(Directory& directory, const Config& config, Kernel& kernel, EventLoop& event_loop,
                           Logger& logger)
    : directory_(directory),
      config_(config),
      kernel_(kernel),
      event_loop_(event_loop),
      logger_(logger),
      socket_([] { return open_priority_socket(kSocketBufferSize); }, kDirectoryPort) {
  event_loop_.set_watch(socket_.get_descriptor().get(), POLLIN, [this] { receive_datagrams(); });
  if (fragmenter_.get_descriptor() >= 0)
    event_loop_.set_watch(fragmenter_.get_descriptor(), POLLIN, [this] { receive_tunnel_errors(); });
}

TunnelDriver::~TunnelDriver() {
  try {
    if (is_active()) table_.hold_first_packets();
  } catch (const std::system_error& error) {
    logger_.log_warning(std::string("first packets are dropped until the next start: ") + error.what());
  }
  lan_table_.reconcile_file();
}

void TunnelDriver::poll(Instant now) {
  discard_stale_packets(now);
  if (stale_packet_count_ > 0) receive_user_packets();
  const KernelCounters previous = std::exchange(kernel_counters_, kernel_.get_counters());
  if (now >= next_filter_check_) {
    next_filter_check_ = now + kKernelCheckInterval;
    needs_setup_ |= std::exchange(has_lost_route_, false) || (filter_ && !filter_->is_installed());
    needs_setup_ |= !is_active() && std::exchange(is_failure_temporary_, false);
    if (!needs_setup_) update_small_packet_rules();
  }
  needs_setup_ |= std::exchange(stable_id_, directory_.get_id()) != directory_.get_id();
  try {
    if (std::exchange(needs_setup_, false) ||
        previous.reconciliation_count != kernel_counters_.reconciliation_count) {
      configure_kernel();
    } else if (filter_ && previous.link_change_count != kernel_counters_.link_change_count) {
      filter_->set_interfaces(list_mesh_interfaces());
      if (is_active() && (!config_.lan_interface.empty() || lan_table_.has_prefixes())) update_address();
    }
  } catch (const std::system_error& error) {
    // A failure of a working tunnel may be a race with another program, so it gets one more attempt.
    needs_setup_ = !std::exchange(has_failed_, true);
    is_failure_temporary_ = is_temporary_error(error.code().value());
    if (!needs_setup_) disable_tunnel(config_.has_stable_address ? error.what() : "");
  }
  lan_table_.poll(now);
  if (!get_lan_error().empty()) logger_.log_warning("lan-interface: " + get_lan_error());
  if (const std::string error = lan_table_.take_file_error(); !error.empty())
    logger_.log_warning("state-dir: " + error);
  directory_.set_address_active(is_active());
}

void TunnelDriver::apply_notification(const nlmsghdr& message) {
  if (message.nlmsg_type != RTM_DELROUTE || message.nlmsg_pid == port_id_) return;
  // In the main table, the next packet restores the route.
  const std::uint8_t table = get_header<rtmsg>(message).rtm_table;
  has_lost_route_ |= get_header<rtmsg>(message).rtm_protocol == kTunnelRouteProtocol &&
                     (table == kCorrespondentTable || table == kSmallPacketTable);
}

Instant TunnelDriver::get_next_deadline() const {
  if (needs_setup_ || stale_packet_count_ > 0 || stable_id_ != directory_.get_id() ||
      kernel_counters_.reconciliation_count != kernel_.get_counters().reconciliation_count)
    return {};
  return lan_table_.get_next_deadline();
}

void TunnelDriver::update_small_packet_rules() {
  try {
    small_packet_rules_.set_active(!fragmenter_.get_fragmented_routes().empty(),
                                   get_stable_prefix(directory_.get_id()));
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
  }
}

void TunnelDriver::install_filter() {
  filter_.reset();
  filter_ =
      std::make_unique<IngressFilter>(ingress_policy_, list_mesh_interfaces(),
                                      list_neighbor_keys(kernel_.get_neighbor_cache(), kernel_.get_links()),
                                      is_lan_protected_ && config_.forwards_ipv4(), read_clock(),
                                      kernel_.get_locator_table().get_preferred_deadline());
}

void TunnelDriver::set_ingress_policy(IngressPolicy policy) {
  if (policy == ingress_policy_) return;
  ingress_policy_ = std::move(policy);
  try {
    if (filter_) install_filter();
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    needs_setup_ = true;
  }
}

void TunnelDriver::admit_neighbors() {
  const KernelNeighborCache& cache = kernel_.get_neighbor_cache();
  const std::uint64_t version = cache.get_version() + kernel_.get_counters().link_change_count;
  if (!filter_ || std::exchange(neighbor_version_, version) == version) return;
  try {
    filter_->set_neighbors(list_neighbor_keys(cache, kernel_.get_links()));
  } catch (const std::system_error&) {
    // Another program has changed the table.
    needs_setup_ = true;
  }
}

void TunnelDriver::configure_kernel() {
  // The filter precedes the tunnel device, which accepts packets as soon as it is up.
  install_filter();
  if (!config_.has_stable_address) {
    has_failed_ = false;
    disable_tunnel("");
    return;
  }
  // Closing the descriptor would drop the queued packets.
  if (!is_lookup_device(lookup_device_)) {
    close_lookup_device();
    lookup_device_ = open_lookup_device();
    event_loop_.set_watch(lookup_device_.get(), POLLIN, [this] { receive_user_packets(); });
  }
  activate_lookup_device(client_);
  create_tunnel_device(client_);
  table_.check_tunnel_device();
  update_address();
  table_.capture_stable_space();
  const Instant release_time = read_clock();
  if (const Duration age = table_.release_first_packets(); age > Duration{}) {
    backlog_count_ = kLookupQueueLength;
    backlog_time_ = release_time - age;
  }
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> adopted_routes;
  for (const auto& [prefix, locator] : table_.read_routes()) {
    directory_.adopt_route(prefix, locator);
    if (!fragmenter_.has_route(prefix)) adopted_routes[prefix] = locator;
  }
  table_.change_routes(adopted_routes);
  directory_.adopt_correspondents(table_.read_routes(kCorrespondentTable));
  has_failed_ = false;
  error_.clear();
}

std::set<std::string> TunnelDriver::list_mesh_interfaces() const {
  std::set<std::string> names;
  for (const auto& [index, interface] : kernel_.get_interface_table().get_interfaces())
    names.insert(interface.link.name);
  return names;
}

void TunnelDriver::update_address() {
  const bool has_lan = !config_.lan_interface.empty() && is_lan_protected_;
  const InterfaceIndex lan_index = !has_lan ? 0 : find_device(client_, config_.lan_interface);
  const Ipv6Address address = get_stable_address(directory_.get_id());
  update_lan(table_.set_address(address, lan_index), has_lan ? std::optional(address) : std::nullopt);
  if (has_lan && lan_index == 0)
    logger_.log_warning("lan-interface: " + config_.lan_interface + " does not exist yet");
}

void TunnelDriver::update_lan(const std::vector<AddressEntry>& removed_entries,
                              const std::optional<Ipv6Address>& address) {
  for (const AddressEntry& entry : removed_entries) {
    const auto link = kernel_.get_links().find(entry.interface_index);
    if (link != kernel_.get_links().end()) lan_table_.add_prefix(link->second.name, entry.address);
  }
  lan_table_.set_lan(read_clock(), config_.lan_interface, address);
}

void TunnelDriver::close_lookup_device() {
  event_loop_.remove_watch(lookup_device_.get());
  lookup_device_ = FileDescriptor();
  stale_packet_count_ = 0;
}

void TunnelDriver::disable_tunnel(const std::string& error) {
  close_lookup_device();
  update_lan(table_.remove_tunnel(get_stable_address(directory_.get_id())), std::nullopt);
  if (std::exchange(error_, error) != error && !error.empty())
    logger_.log_warning("stable addresses are unavailable, and locators are routed as usual: " + error);
}

// TCP would take the delay of such a packet for the round trip, and wait as long after each later loss.
void TunnelDriver::discard_stale_packets(Instant now) {
  if (now - std::exchange(last_wakeup_time_, now) < kLookupTimeout || !is_active()) return;
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (std::uint32_t count = 0; count < kLookupQueueLength; ++count) {
    if (read(lookup_device_.get(), buffer.data(), buffer.size()) < 0) return;
  }
}

void TunnelDriver::receive_user_packets() {
  discard_stale_packets(read_clock());
  // A TUN device reports no arrival times.
  if (backlog_count_ == 0) {
    backlog_count_ = kLookupQueueLength;
    backlog_time_ = event_loop_.get_earliest_event_time();
  }
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (int count = 0; count < kMaxReadsPerDispatch; ++count) {
    const ssize_t size = read(lookup_device_.get(), buffer.data(), buffer.size());
    if (size < 0) {
      needs_setup_ |= errno != EAGAIN;
      backlog_count_ = stale_packet_count_ = 0;
      return;
    }
    if (backlog_count_ > 0) --backlog_count_;
    const ByteSpan packet = ByteSpan(buffer).first(size);
    if (stale_packet_count_ > 0) {
      --stale_packet_count_;
      if (is_session_segment(packet)) continue;
    }
    if (fragmenter_.send_packet(packet)) continue;
    const Instant now = read_clock();
    directory_.receive_user_packet(now, packet, now - backlog_time_);
  }
}

void TunnelDriver::receive_datagrams() {
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (int count = 0; count < kMaxReadsPerDispatch && !event_loop_.is_time_slice_over(); ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_.get_descriptor(), buffer);
    if (!datagram) return;
    directory_.receive_datagram(read_clock(), datagram->payload);
  }
}

void TunnelDriver::reinstall_route(const Ipv6Prefix& prefix, const Ipv6Address& locator) {
  if (prefix.length == 0) {
    has_default_route_error_ = true;
  } else {
    apply_output({.routes = {{prefix, locator}}});
  }
}

void TunnelDriver::remove_session_route() {
  fragmenter_.update_route(kDefaultPrefix, std::nullopt);
  apply_output({});
}

void TunnelDriver::receive_tunnel_errors() {
  fragmenter_.receive_errors(
      std::bind_front(&TunnelDriver::reinstall_route, this),
      [this](const Ipv6Prefix& prefix, const Ipv6Address&) { directory_.receive_unreachable_error(prefix); });
}

void TunnelDriver::apply_output(const DirectoryOutput& output) {
  try {
    if (is_active()) {
      table_.change_routes(output.routes);
      table_.change_routes(output.correspondents, kCorrespondentTable);
      table_.update_small_packet_routes();
    }
    if (filter_)
      filter_->set_locator_deadline(read_clock(), kernel_.get_locator_table().get_preferred_deadline());
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    needs_setup_ = true;
    return;
  }
  // A failed send is a lost packet, which the directory or the transport protocol repeats.
  for (const DirectDatagram& datagram : output.datagrams)
    socket_.send_datagram({.destination = datagram.locator, .payload = datagram.payload}, kDirectoryPort);
  for (const Bytes& packet : output.packets) {
    if (!fragmenter_.send_buffered_packet(packet))
      std::ignore = write(lookup_device_.get(), packet.data(), packet.size());
  }
}

}  // namespace vento
