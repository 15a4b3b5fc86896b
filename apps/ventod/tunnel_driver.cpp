#include "tunnel_driver.hpp"

#include "os/clock.hpp"
#include "os/link_socket.hpp"

namespace vento {
namespace {

/// A datagram may cost a signature, so a flood must not delay the link layer for long.
constexpr int kMaxReadsPerDispatch = 64;
constexpr int kSocketBufferSize = 1 << 20;
constexpr Duration kFilterCheckInterval = 1s;

/// Returns true if another program may cause `error`, unlike a missing kernel feature or privilege.
bool is_temporary_error(int error) {
  return error == EADDRINUSE || error == EEXIST || error == EBUSY || error == ENOENT || error == ENODEV ||
         error == ENETDOWN || error == EACCES;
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

void TunnelDriver::poll(Instant now) {
  discard_stale_packets(now);
  const KernelCounters previous = std::exchange(kernel_counters_, kernel_.get_counters());
  if (now >= next_filter_check_) {
    next_filter_check_ = now + kFilterCheckInterval;
    needs_setup_ |= is_active() ? !filter_->is_installed() : std::exchange(is_failure_temporary_, false);
  }
  try {
    if (std::exchange(needs_setup_, false) ||
        previous.reconciliation_count != kernel_counters_.reconciliation_count) {
      configure_kernel();
    } else if (is_active() && previous.link_change_count != kernel_counters_.link_change_count) {
      update_interfaces();
      if (!config_.lan_interface.empty()) update_address();
    }
  } catch (const std::system_error& error) {
    // A failure of a working tunnel may be a race with another program, so it gets one more attempt.
    needs_setup_ = !std::exchange(has_failed_, true);
    is_failure_temporary_ = is_temporary_error(error.code().value());
    if (!needs_setup_) disable_tunnel(error.what());
  }
  if (advertiser_) advertiser_->poll(now);
}

Instant TunnelDriver::get_next_deadline() const {
  if (needs_setup_ || kernel_counters_.reconciliation_count != kernel_.get_counters().reconciliation_count)
    return {};
  return advertiser_ ? advertiser_->get_next_deadline() : kNever;
}

void TunnelDriver::configure_kernel() {
  if (!config_.has_stable_address) {
    disable_tunnel("");
    return;
  }
  // The filter precedes the tunnel device, which accepts packets as soon as it is up.
  filter_ = std::make_unique<IngressFilter>(is_lan_protected_ && config_.forwards_ipv4());
  filter_->set_locator_deadline(read_clock(), kernel_.get_locator_table().get_preferred_deadline());
  update_interfaces();
  close_lookup_device();
  lookup_device_ = open_lookup_device(client_);
  event_loop_.set_watch(lookup_device_.get(), POLLIN, [this] { receive_user_packets(); });
  create_tunnel_device(client_);
  table_.check_tunnel_device();
  update_address();
  table_.capture_stable_space();
  std::map<Ipv6Prefix, std::optional<Ipv6Address>> adopted_routes;
  for (const auto& [prefix, locator] : table_.read_routes()) {
    directory_.adopt_route(prefix, locator);
    if (!fragmenter_.has_route(prefix)) adopted_routes[prefix] = locator;
  }
  table_.change_routes(adopted_routes);
  has_failed_ = false;
  error_.clear();
}

void TunnelDriver::update_interfaces() {
  std::set<InterfaceIndex> indexes;
  for (const auto& [index, interface] : kernel_.get_interface_table().get_interfaces()) indexes.insert(index);
  filter_->set_interfaces(std::move(indexes));
}

void TunnelDriver::update_address() {
  const bool has_lan = !config_.lan_interface.empty() && is_lan_protected_;
  const InterfaceIndex lan_index = !has_lan ? 0 : find_device(client_, config_.lan_interface);
  table_.set_address(get_stable_address(directory_.get_id()), lan_index);
  if (advertiser_ && advertiser_->get_index() != lan_index) advertiser_.reset();
  if (lan_index == 0) {
    if (has_lan) logger_.log_warning("lan-interface: " + config_.lan_interface + " does not exist yet");
    return;
  }
  if (!advertiser_) advertiser_ = std::make_unique<RouterAdvertiser>(event_loop_, lan_index);
  advertiser_->set_prefix(get_stable_prefix(directory_.get_id()));
}

void TunnelDriver::close_lookup_device() {
  event_loop_.remove_watch(lookup_device_.get());
  lookup_device_ = FileDescriptor();
}

void TunnelDriver::disable_tunnel(const std::string& error) {
  close_lookup_device();
  advertiser_.reset();
  remove_devices(client_);
  if (std::exchange(error_, error) != error && !error.empty())
    logger_.log_warning("stable addresses are unavailable, and locators are routed as usual: " + error);
}

// TCP would take the delay of such a packet for the round trip, and wait as long after each later loss.
void TunnelDriver::discard_stale_packets(Instant now) {
  if (now - std::exchange(last_wakeup_time_, now) < kMaxPacketAge || !is_active()) return;
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (std::uint32_t count = 0; count < kLookupQueueLength; ++count) {
    if (read(lookup_device_.get(), buffer.data(), buffer.size()) < 0) return;
  }
}

void TunnelDriver::receive_user_packets() {
  discard_stale_packets(read_clock());
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (int count = 0; count < kMaxReadsPerDispatch; ++count) {
    const ssize_t size = read(lookup_device_.get(), buffer.data(), buffer.size());
    if (size < 0) {
      needs_setup_ |= errno != EAGAIN;
      return;
    }
    const ByteSpan packet = ByteSpan(buffer).first(size);
    if (!fragmenter_.send_packet(packet)) directory_.receive_user_packet(read_clock(), packet);
  }
}

void TunnelDriver::receive_datagrams() {
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (int count = 0; count < kMaxReadsPerDispatch; ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_.get_descriptor(), buffer);
    if (!datagram) return;
    if (is_active()) directory_.receive_datagram(read_clock(), datagram->payload);
  }
}

void TunnelDriver::receive_tunnel_errors() {
  const auto reinstall_route = [this](const Ipv6Prefix& prefix, const Ipv6Address& locator) {
    if (prefix.length == 0) {
      has_default_route_error_ = true;
    } else {
      apply_output({.routes = {{prefix, locator}}});
    }
  };
  fragmenter_.receive_errors(reinstall_route, [this](const Ipv6Prefix& prefix, const Ipv6Address&) {
    directory_.receive_unreachable_error(prefix);
  });
}

void TunnelDriver::apply_output(const DirectoryOutput& output) {
  needs_setup_ |= output.new_node_key.has_value();
  try {
    if (is_active()) {
      table_.change_routes(output.routes);
      filter_->set_locator_deadline(read_clock(), kernel_.get_locator_table().get_preferred_deadline());
    }
  } catch (const std::system_error& error) {
    logger_.log_warning(error.what());
    needs_setup_ = true;
    return;
  }
  // A failed send is a lost packet, which the directory or the transport protocol repeats.
  for (const DirectDatagram& datagram : output.datagrams)
    socket_.send_datagram({.destination = datagram.locator, .payload = datagram.payload}, kDirectoryPort);
  for (const Bytes& packet : output.packets)
    std::ignore = write(lookup_device_.get(), packet.data(), packet.size());
}

}  // namespace vento
