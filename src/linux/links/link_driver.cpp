#include "links/link_driver.hpp"

#include <fmt/format.h>
#include <netinet/icmp6.h>

#include <bit>

#include "link/link_timers.hpp"
#include "os/clock.hpp"

namespace vento {
namespace {

constexpr Duration kSampleInterval = 1500ms;
/// A sample takes about 15,000 instructions for each interface. The limit is below the 5 s for which traffic
/// makes a link busy.
constexpr Duration kSampleIntervalPerInterface = 10ms;
/// A flood must not starve the timers and the other descriptors, or delay the packets that would end it.
constexpr std::size_t kMaxPacketsPerDispatch = 256;
constexpr std::size_t kMaxEchoRequestsPerPoll = 2048;
/// A packet can leave between the readings of two counters.
constexpr std::int64_t kMinUnsentPacketCount = 3;
/// Holds about a thousand echo requests.
constexpr int kEchoBufferSize = 512 << 10;

/// Returns the rate per second of the counter that has grown more. One that was reset counts as 0.
std::int64_t compute_rate(std::uint64_t received_increase, std::uint64_t transmitted_increase,
                          Duration elapsed) {
  return std::max<std::int64_t>({static_cast<std::int64_t>(received_increase),
                                 static_cast<std::int64_t>(transmitted_increase), 0}) *
         1000 / (elapsed / 1ms);
}

std::uint32_t read_max_measured_rate_kbit(const FileDescriptor& socket, const std::string& interface_name) {
  const std::uint32_t port_rate_kbit = read_port_rate_kbit(socket, interface_name);
  return port_rate_kbit != 0 ? std::min(port_rate_kbit, kMaxMeasuredRateKbit) : kMaxMeasuredRateKbit;
}

}  // namespace

LinkDriver::LinkDriver(LinkLayer& link_layer, LinkSocket& socket, KernelInterfaceTable& interface_table,
                       TunnelGuard& tunnel_guard, Logger& logger)
    : link_layer_(link_layer),
      socket_(socket),
      interface_table_(interface_table),
      tunnel_guard_(tunnel_guard),
      logger_(logger),
      echo_socket_(open_icmp_socket({ICMP6_ECHO_REQUEST})) {
  set_buffer_sizes(echo_socket_, kEchoBufferSize);
  set_socket_option(echo_socket_, SOL_SOCKET, SO_TIMESTAMP, 1);
}

const LinkDriver::ActiveInterface* LinkDriver::find_interface(InterfaceIndex index) const {
  const auto entry = active_interfaces_.find(index);
  return entry == active_interfaces_.end() ? nullptr : &entry->second;
}

void LinkDriver::update_interfaces(Instant now, const Config& config) {
  for (const InterfaceIndex index : interface_table_.take_changed_indexes()) {
    const MeshInterface* interface = interface_table_.find_interface(index);
    if (interface != nullptr && interface->is_usable()) {
      activate_interface(now, *interface, config);
    } else {
      deactivate_interface(now, index, interface == nullptr ? "removed" : interface->get_state());
    }
  }
}

void LinkDriver::activate_interface(Instant now, const MeshInterface& interface, const Config& config) {
  const LinkEntry& link = interface.link;
  const auto [entry, is_new] = active_interfaces_.try_emplace(link.index);
  const InterfaceConfig interface_config{
      .index = link.index,
      .link_local_address = interface.address,
      .mac_address = link.mac_address,
      .rate_kbit = find_interface_setting(config.interface_rates_kbit, link.name),
      .cost = find_interface_setting(config.interface_costs, link.name),
      // A port negotiates its speed only while it has no carrier.
      .port_rate_kbit = is_new ? read_max_measured_rate_kbit(echo_socket_, link.name)
                               : entry->second.config.port_rate_kbit};
  if (const int error = socket_.join_group(link.index)) {
    logger_.log_warning(
        fmt::format("cannot join the multicast group on {}: {}", link.name, describe_error(error)));
  }
  entry->second.name = link.name;
  if (is_new) logger_.log_event({"interface_up", link.name});
  if (std::exchange(entry->second.config, interface_config) != interface_config)
    link_layer_.set_interface(now, interface_config);
}

void LinkDriver::deactivate_interface(Instant now, InterfaceIndex index, std::string_view reason) {
  const auto entry = active_interfaces_.extract(index);
  if (!entry) return;
  logger_.log_event({"interface_down", fmt::format("{} {}", entry.mapped().name, reason)});
  socket_.leave_group(index);
  link_layer_.remove_interface(now, index);
}

void LinkDriver::receive_packets(std::function<void()> update_interfaces) {
  if (link_layer_.has_send_backlog()) return;
  for (std::size_t count = 0; count < kMaxPacketsPerDispatch; count += kMaxDatagramsPerCall) {
    const std::span<const Datagram> packets = socket_.receive_packets();
    for (const Datagram& packet : packets) receive_packet(packet, update_interfaces);
    unread_since_ = packets.size() < kMaxDatagramsPerCall ? kNever : packets.back().arrival_time;
    if (unread_since_ == kNever) return;
  }
}

void LinkDriver::receive_packet(Datagram packet, std::function<void()>& update_interfaces) {
  auto entry = active_interfaces_.find(packet.interface_index);
  // qemu-user 7.2 byte-swaps a received scope ID as 16 bits, so a big-endian guest reads the index shifted.
  if (std::endian::native == std::endian::big && (packet.interface_index & 0xffff) == 0 &&
      entry == active_interfaces_.end()) {
    packet.interface_index >>= 16U;
    entry = active_interfaces_.find(packet.interface_index);
  }
  if (entry == active_interfaces_.end() && update_interfaces) {
    std::exchange(update_interfaces, nullptr)();
    entry = active_interfaces_.find(packet.interface_index);
  }
  const Instant now = read_clock();
  bool is_useful = false;
  if (entry != active_interfaces_.end()) {
    if (packet.source == entry->second.config.link_local_address) {
      entry->second.firewall_state = "open";
    } else if (tunnel_guard_.admit_packet(now, packet)) {
      is_useful = link_layer_.receive_packet(now, entry->first, packet.source, packet.payload,
                                             now - packet.arrival_time);
    }
  }
  if (!flood_limiter_.record_packet(now, packet.arrival_time, PacketClass::classify_packet(packet),
                                    is_useful))
    return;
  apply_sampling_ratios();
  if (now - packet.arrival_time > kMinProcessDelay) socket_.discard_received_packets();
}

void LinkDriver::apply_sampling_ratios() {
  const LinkSocket::SamplingRatios ratios = flood_limiter_.list_sampling_ratios();
  socket_.set_sampling_ratios(ratios);
  for (const auto& [packet_class, ratio] : ratios) {
    if (const ActiveInterface* interface = find_interface(packet_class.interface_index))
      logger_.log_warning(
          fmt::format("{} is flooded with repeated or invalid link packets; check it for a layer 2 loop",
                      interface->name));
  }
}

void LinkDriver::send_packets(const std::vector<Packet>& packets) {
  send_batch_.clear();
  for (const Packet& packet : packets) {
    if (const ActiveInterface* interface = find_interface(packet.interface_index))
      send_batch_.push_back(
          {packet.interface_index, interface->config.link_local_address, packet.destination, packet.payload});
  }
  // The link layer treats a failed send like any other loss.
  send_failure_count_ += socket_.send_packets(send_batch_);
}

void LinkDriver::probe_firewall() {
  std::set<InterfaceIndex> indexes_with_neighbors;
  for (const NeighborStatus& neighbor : link_layer_.get_neighbors())
    indexes_with_neighbors.insert(neighbor.info.interface_index);
  for (auto& [index, interface] : active_interfaces_) {
    interface.firewall_state = "open";
    interface.send_error = 0;
    if (indexes_with_neighbors.contains(index)) continue;
    const int error = socket_.send_loopback_probe(index, interface.config.link_local_address);
    // Netfilter refuses an outgoing packet with EPERM.
    if (error == 0 || error == EPERM) {
      interface.firewall_state = error == 0 ? "blocks_input" : "blocks_output";
    } else {
      interface.firewall_state = "untested";
      interface.send_error = error;
    }
    receive_packets();
  }
}

void LinkDriver::report_echo_replies() {
  for (std::size_t count = 0; count < kMaxEchoRequestsPerPoll; ++count) {
    std::array<std::uint8_t, sizeof(icmp6_hdr) + 1> buffer{};
    const std::optional<Datagram> request = receive_datagram(echo_socket_, buffer);
    if (!request) return;
    // The index is 0 unless the source is link-local.
    const auto interface = active_interfaces_.find(request->interface_index);
    if (interface == active_interfaces_.end()) continue;
    link_layer_.report_control_packet(interface->first);
    icmp6_hdr header{};
    std::memcpy(&header, buffer.data(), sizeof(header));
    // The requests of StallProber have no identifier, and those of ping have a payload.
    if (header.icmp6_id != 0 && request->payload.size() == sizeof(header))
      interface->second.echo_request_time = request->arrival_time;
  }
}

bool LinkDriver::has_echo_request(InterfaceIndex index, Instant time) {
  const ActiveInterface* interface = find_interface(index);
  if (interface == nullptr) return false;
  if (interface->echo_request_time <= time) report_echo_replies();
  return interface->echo_request_time > time;
}

bool LinkDriver::watch_queue(InterfaceIndex index) {
  const auto entry = active_interfaces_.find(index);
  if (entry == active_interfaces_.end()) return false;
  std::optional<bool>& is_watched = entry->second.is_queue_watched;
  if (!is_watched) is_watched = has_ipv6_output_count(entry->second.name);
  return *is_watched;
}

void LinkDriver::report_unsent_packets(Instant now, ActiveInterface& interface,
                                       std::uint64_t transmitted_count) {
  const auto unsent_count =
      static_cast<std::int64_t>(read_ipv6_output_count(interface.name) - transmitted_count);
  interface.unsent_packet_count = std::min(interface.unsent_packet_count, unsent_count);
  if (unsent_count - interface.unsent_packet_count < kMinUnsentPacketCount) return;
  interface.unsent_packet_count = unsent_count;
  link_layer_.report_user_traffic(now, interface.config.index, 1);
}

void LinkDriver::poll(Instant now, Instant event_time) {
  if (now < get_next_deadline()) return;
  sample_at_ = now + std::clamp(kSampleIntervalPerInterface * static_cast<int>(active_interfaces_.size()) +
                                    2 * link_layer_.get_retry_pace(now),
                                kSampleInterval, kTrafficDetectionTime);
  if (flood_limiter_.poll(std::min(event_time, unread_since_))) apply_sampling_ratios();
  report_echo_replies();
  try {
    const auto counters = read_interface_counters();
    const Duration elapsed = now - std::exchange(sampled_at_, now);
    for (auto& [index, interface] : active_interfaces_) {
      const auto entry = counters.find(interface.name);
      if (entry == counters.end()) continue;
      if (interface.is_queue_watched.value_or(false))
        report_unsent_packets(now, interface, entry->second.transmitted_packet_count);
      link_layer_.report_transmit_counter(now, index, entry->second.transmitted_packet_count);
      const InterfaceCounters& current = entry->second;
      const auto previous = std::exchange(interface.counters, current);
      if (!previous) continue;
      link_layer_.report_load(
          index,
          compute_rate(current.received_byte_count - previous->received_byte_count,
                       current.transmitted_byte_count - previous->transmitted_byte_count, elapsed),
          compute_rate(current.received_packet_count - previous->received_packet_count,
                       current.transmitted_packet_count - previous->transmitted_packet_count, elapsed));
    }
  } catch (const std::system_error& error) {
    logger_.log_warning(fmt::format("silent link failures are detected late: {}", error.what()));
  }
}

}  // namespace vento
