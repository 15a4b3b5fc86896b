// Connects the link layer to the UDP socket and to the kernel's interfaces.
#pragma once

#include "config/config.hpp"
#include "kernel/interface_table.hpp"
#include "link/link_layer.hpp"
#include "links/flood_limiter.hpp"
#include "links/tunnel_guard.hpp"
#include "log/logger.hpp"
#include "os/link_socket.hpp"
#include "os/procfs.hpp"

namespace vento {

class LinkDriver {
 public:
  /// An interface that the link layer uses.
  struct ActiveInterface {
    std::string name;
    InterfaceConfig config;
    /// The result of the last probe_firewall: "untested", "open", "blocks_input" or "blocks_output".
    std::string_view firewall_state = "untested";
    /// The errno value with which that probe failed for another reason than a firewall, or 0.
    int send_error = 0;
    /// The values at `sampled_at_`.
    std::optional<InterfaceCounters> counters;
    /// When the latest request of a neighbor's BestEffortProber arrived.
    Instant echo_request_time = Instant::min();
    /// See watch_queue.
    std::optional<bool> is_queue_watched;
    /// The packets passed to the queue minus those transmitted, when the queue last kept up.
    std::int64_t unsent_packet_count = INT64_MAX;
  };

  LinkDriver(LinkLayer& link_layer, LinkSocket& socket, KernelInterfaceTable& interface_table,
             TunnelGuard& tunnel_guard, Logger& logger);

  /// Passes the interface table's changes to the link layer.
  void update_interfaces(Instant now, const Config& config);
  /// Does nothing during LinkLayer::has_send_backlog.
  /// `update_interfaces` runs at most once, before a packet of an unknown interface, which can arrive just
  /// after the notification that makes the interface usable.
  void receive_packets(std::function<void()> update_interfaces = {});
  void send_packets(const std::vector<Packet>& packets);
  /// Tests whether the firewall lets link packets through, on each interface that has no neighbor.
  void probe_firewall();

  /// Reports the kernel's interface counters if that is due. The event loop has seen all packets that arrived
  /// before `event_time`.
  void poll(Instant now, Instant event_time);
  [[nodiscard]] Instant get_next_deadline() const { return active_interfaces_.empty() ? kNever : sample_at_; }

  /// Returns null unless the link layer uses the interface.
  [[nodiscard]] const ActiveInterface* find_interface(InterfaceIndex index) const;
  /// Returns whether a request of a neighbor's BestEffortProber has arrived on the interface after `time`.
  [[nodiscard]] bool has_echo_request(InterfaceIndex index, Instant time);
  /// From now on, packets that the interface does not transmit count as user traffic too. That costs another
  /// file for each sample. Returns false if the kernel does not count them, like OpenWrt's for small flash.
  bool watch_queue(InterfaceIndex index);
  [[nodiscard]] std::uint64_t get_send_failure_count() const { return send_failure_count_; }

 private:
  void activate_interface(Instant now, const MeshInterface& interface, const Config& config);
  void deactivate_interface(Instant now, InterfaceIndex index, std::string_view reason);
  void receive_packet(Datagram packet, std::function<void()>& update_interfaces);
  void apply_sampling_ratios();
  void report_unsent_packets(Instant now, ActiveInterface& interface, std::uint64_t transmitted_count);
  /// Tells the link layer of the kernel's replies to the neighbors' probes. As user traffic, they would cause
  /// further probes.
  void report_echo_replies();

  LinkLayer& link_layer_;
  LinkSocket& socket_;
  KernelInterfaceTable& interface_table_;
  TunnelGuard& tunnel_guard_;
  Logger& logger_;
  std::map<InterfaceIndex, ActiveInterface> active_interfaces_;
  /// Gets a copy of each echo request, and is read with the transmit counters.
  FileDescriptor echo_socket_;
  FloodLimiter flood_limiter_;
  std::vector<Datagram> send_batch_;
  /// The socket may hold packets that arrived after this time.
  Instant unread_since_ = kNever;
  Instant sampled_at_;
  Instant sample_at_;
  std::uint64_t send_failure_count_ = 0;
};

}  // namespace vento
