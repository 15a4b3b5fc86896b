// Neighbor discovery, authentication, liveness and one reliable paced channel per neighbor. No I/O.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "address/prefix.hpp"
#include "base/random.hpp"

namespace vento {

/// Local handle of one adjacency (interface, link-local address, incarnation). Non-zero and never reused.
using NeighborId = std::uint32_t;
using MeshKey = std::array<std::uint8_t, 32>;
using MacAddress = std::array<std::uint8_t, 6>;

inline constexpr std::size_t kMaxMessageSize = 65536;

/// Messages of one priority are delivered in order. A lower value is sent first.
enum class Priority : std::uint8_t { kControl, kRouting, kDirectory };

struct LinkConfig {
  /// The first key signs and every key verifies. Empty in an open mesh.
  std::vector<MeshKey> mesh_keys;
  /// Peers with other sizes never become neighbors.
  GroupSizes group_sizes = kDefaultGroupSizes;
};

struct InterfaceConfig {
  InterfaceIndex index = 0;
  Ipv6Address link_local_address{};
  MacAddress mac_address{};
  /// 0 if unknown.
  std::uint32_t rate_kbit = 0;
  /// 0 to derive the cost from loss and round-trip time.
  std::uint32_t cost = 0;
};

struct NeighborInfo {
  NodeId node_id = 0;
  Incarnation incarnation = 0;
  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  /// 16 for a clean, fast link.
  std::uint32_t cost = 0;
  Duration round_trip_time{};
};

struct Packet {
  InterfaceIndex interface_index = 0;
  /// A link-local unicast address or the protocol's multicast group.
  Ipv6Address destination{};
  Bytes payload;
};

/// The layer above. Its callbacks may call send_message, request_transmission and get_neighbor.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  virtual void handle_neighbor_up(NeighborId neighbor) = 0;
  virtual void handle_neighbor_down(NeighborId neighbor) = 0;
  virtual void handle_cost_change(NeighborId neighbor) = 0;
  /// Returns false if `message` is malformed, which the link layer counts.
  virtual bool handle_message(NeighborId neighbor, Priority priority, ByteSpan message) = 0;
  /// Called from poll, after request_transmission, whenever the channel can take another kRouting message.
  /// An empty result ends the request.
  virtual Bytes produce_message(NeighborId neighbor) = 0;
};

class LinkLayer {
 public:
  LinkLayer(LinkConfig config, NodeId node_id, Incarnation incarnation, Random& random, LinkListener& listener);
  ~LinkLayer();

  /// Adds or updates an interface that has carrier and a usable link-local address.
  void set_interface(Instant now, const InterfaceConfig& interface);
  /// Reports carrier loss or deletion.
  void remove_interface(Instant now, InterfaceIndex index);
  void receive_packet(Instant now, InterfaceIndex index, const Ipv6Address& source, ByteSpan payload);
  /// Runs expired timers and appends the packets to send.
  void poll(Instant now, std::vector<Packet>& packets);
  [[nodiscard]] Instant get_next_deadline() const;

  /// Queues `message`. It arrives exactly once, or both ends see the adjacency go down.
  /// Returns false, and drops the message, if the queue is full or the neighbor is unknown.
  bool send_message(NeighborId neighbor, Priority priority, Bytes message);
  void request_transmission(NeighborId neighbor);
  /// `neighbor` must be up.
  [[nodiscard]] const NeighborInfo& get_neighbor(NeighborId neighbor) const;
};

}  // namespace vento
