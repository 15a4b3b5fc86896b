// The links of a scenario. Every link is one *port* on each of its ends, numbered from 1 in file order.
//
// The daemon sees each port as an interface, except that a node's first port on a segment stands for all of
// them. The model's routes name ports.
#pragma once

#include <map>

#include "link/link_types.hpp"
#include "sim/executor.hpp"
#include "sim/model_interface.hpp"
#include "sim/region_stalls.hpp"

namespace vento::sim {

struct Port {
  LinkIndex link = 0;
  NodeIndex peer = 0;
  InterfaceIndex peer_interface_index = 0;
  ModelInterface interface;
  /// The interface that the daemon sees.
  InterfaceIndex daemon_index = 0;
  /// Set in a node's first port on a segment: all its ports there.
  std::vector<InterfaceIndex> segment_ports;
};

struct ReceivedPacket {
  InterfaceIndex interface_index = 0;
  Ipv6Address source{};
  Bytes payload;
  Duration arrival_time{};
};

/// A directory datagram, or an encapsulated packet to a stable address, on its way to a locator.
struct RoutedDatagram {
  Ipv6Address destination{};
  Bytes payload;
  std::uint8_t hop_limit = 255;
  bool is_encapsulated = false;
};

struct ControlTotals {
  std::uint64_t packet_count = 0;
  /// Ethernet headers included.
  std::uint64_t byte_count = 0;
};

/// What a kernel returns for an echo request and the link packet that accompanies it.
enum class EchoAnswer : std::uint8_t { kNone, kReply, kPortUnreachable };

class NetworkListener {
 public:
  virtual ~NetworkListener() = default;
  virtual void handle_packet(ReceivedPacket packet) = 0;
  [[nodiscard]] virtual EchoAnswer get_echo_answer() const { return EchoAnswer::kNone; }
  virtual void handle_echo_answer(const PeerAddress& /*peer*/, EchoAnswer /*answer*/) {}
  virtual void handle_carrier_change(InterfaceIndex index) = 0;
  virtual void handle_datagram(const RoutedDatagram& /*datagram*/) {}
};

class ModelNetwork {
 public:
  ModelNetwork(const Scenario& scenario, std::uint64_t seed, Executor& executor);

  /// Every node needs a listener before the first packet or operation.
  void set_listener(NodeIndex node, NetworkListener& listener) { endpoints_[node].listener = &listener; }
  /// See Settings::link_stall_time.
  void set_stall_time(Duration stall_time) { stall_time_ = stall_time; }
  void set_region_stalls(RegionStalls stalls) { region_stalls_ = std::move(stalls); }
  [[nodiscard]] const RegionStalls& get_region_stalls() const { return region_stalls_; }
  void send_packet(NodeIndex sender, Packet packet);
  /// Sends an ICMPv6 echo request to the kernel of `peer`.
  void send_echo_request(NodeIndex sender, const PeerAddress& peer);
  void apply_operation(const Operation& operation);
  void send_datagram(NodeIndex sender, InterfaceIndex index, RoutedDatagram datagram);

  [[nodiscard]] InterfaceIndex get_interface_count(NodeIndex node) const {
    return endpoints_[node].ports.size();
  }
  /// Throws std::out_of_range unless `index` is in [1, get_interface_count(node)].
  [[nodiscard]] Port& get_port(NodeIndex node, InterfaceIndex index) {
    return endpoints_[node].ports.at(index - 1);
  }
  /// Returns the port that leads to `peer`, or 0 if there is none.
  [[nodiscard]] InterfaceIndex find_port(NodeIndex node, const PeerAddress& peer) const;
  /// Returns the interfaces that the daemon of `node` sees.
  [[nodiscard]] std::size_t count_daemon_interfaces(NodeIndex node) const;
  [[nodiscard]] ControlTotals get_totals() const;

 private:
  struct Endpoint {
    NetworkListener* listener = nullptr;
    std::vector<Port> ports;
    ControlTotals totals;
  };

  /// Counts a control frame, and returns when it has been sent, unless it is dropped first.
  std::optional<Duration> enqueue_frame(NodeIndex sender, Port& port, std::size_t byte_count);
  ModelInterface::ArrivalTimes draw_arrivals(Port& port, std::optional<Duration> sent_at,
                                             bool is_multicast) const;
  /// Returns the end of the stall of `link` that includes `time`, or else `time`.
  [[nodiscard]] Duration get_stall_end(LinkIndex link, Duration time) const;
  /// Delays `time` to the end of a stall of either node of `port`.
  [[nodiscard]] Duration get_region_stall_end(const Port& port, Duration time) const;
  template <typename Action>
  void send_echo_frame(NodeIndex sender, InterfaceIndex index, Action handle_arrival);
  void send_segment_multicast(NodeIndex sender, Port& first_port, const Packet& packet);
  void send_on_port(NodeIndex sender, Port& port, Packet packet);
  void deliver_packet(NodeIndex sender, Port& port, std::optional<Duration> sent_at, Packet packet);
  [[nodiscard]] InterfaceIndex get_receiving_index(const Port& port) const {
    return endpoints_[port.peer].ports[port.peer_interface_index - 1].daemon_index;
  }
  void schedule_delivery(Duration time, NodeIndex sender, const Port& port, Bytes payload);
  void apply_to_port(NodeIndex node, InterfaceIndex index, OperationKind kind);

  const Scenario& scenario_;
  std::uint64_t seed_;
  Executor& executor_;
  Duration stall_time_{};
  RegionStalls region_stalls_;
  /// By ID.
  std::map<std::uint32_t, ModelMedium> shared_segments_;
  std::vector<Endpoint> endpoints_;
};

Ipv6Address get_link_local_address(NodeIndex node);
/// Returns the addresses of an interface, with no configured rate or cost.
InterfaceConfig get_interface_config(NodeIndex node, InterfaceIndex index);

}  // namespace vento::sim
