// User flows and probes. A packet crosses the model kernels in one instant.
#pragma once

#include <map>

#include "sim/mesh.hpp"

namespace vento::sim {

class Traffic {
 public:
  static constexpr std::size_t kFlowPayloadSize = 100;
  /// The outer IPv6 header of a packet to a stable address.
  static constexpr std::size_t kTunnelHeaderSize = 40;
  /// Under load, flows send at multiples of this time, since each instant interrupts all threads.
  static constexpr Duration kSendTimeUnit = 4ms;
  static constexpr Duration kProbeInterval = 50ms;
  static constexpr Duration kMergeProbeInterval = 10ms;

  Traffic(Mesh& mesh, std::uint64_t seed);

  [[nodiscard]] bool is_under_load() const { return is_under_load_; }
  /// Starts the scenario's flows, the mover probes and the probes of sampled pairs.
  void start_sending();
  /// Measures `stable_reachable_s` if `operation`, which is about to be applied, joins two islands.
  void start_merge_probes(const Operation& operation);

 private:
  /// Flow packets occupy transmit queues and mark interfaces as busy. Probes only observe.
  enum class PacketKind : std::uint8_t { kFlow, kProbe, kTunnel, kDefaultRoute };

  struct PathEnd {
    NodeIndex node = 0;
    bool is_delivered = false;
    bool has_route = true;
  };

  using SendFunction = void (Traffic::*)(std::uint32_t flow_index);

  /// Calls `send` at each `interval`, or at the end of a stall of the flow's source.
  void schedule_flow(Duration start, Duration interval, std::uint32_t flow_index, SendFunction send);
  /// Configured link loss does not apply. A packet of kDefaultRoute is delivered at the first gateway.
  PathEnd follow_routes(NodeIndex source, const Ipv6Address& destination, PacketKind kind);
  /// Returns true if the packet arrives at `target`.
  bool forward_packet(NodeIndex source, NodeIndex target, const Ipv6Address& destination, PacketKind kind);
  bool forward_to_any_locator(NodeIndex source, NodeIndex target);
  bool probe_round_trip(NodeIndex first, NodeIndex second);
  /// Sends the ICMPv6 error for an encapsulated packet to `target`, for which `router` has no route.
  void return_unreachable_error(NodeIndex router, NodeIndex source, NodeIndex target);
  void send_flow_packet(std::uint32_t flow_index);
  /// Returns no value if the packet has no tunnel route, and waits in the daemon of `source`.
  std::optional<bool> send_to_stable_address(NodeIndex source, NodeIndex target);
  /// Returns whether `node` has a copied key, and the tunnel route of `source` leads to another node with it.
  [[nodiscard]] bool is_sent_to_original(NodeIndex source, NodeIndex node) const;
  /// Returns no value if `source` has no tunnel route to `target`.
  std::optional<bool> forward_through_tunnel(NodeIndex source, NodeIndex target);
  void send_stable_packet(std::uint32_t flow_index);
  void send_internet_packet(std::uint32_t flow_index);
  /// Returns the gateway at which a packet from `client` to the Internet arrives.
  std::optional<NodeIndex> forward_to_gateway(NodeIndex client);
  /// Calls `handle_outcome` with the result of send_to_stable_address, or with that after kMaxStableDelay.
  template <typename Handler>
  void send_with_lookup(NodeIndex source, NodeIndex target, Handler handle_outcome);
  void send_merge_probe(NodeIndex source, NodeIndex target);
  [[nodiscard]] std::vector<NodeIndex> list_island(NodeIndex start) const;
  void probe_movers();
  void probe_sampled_pair();
  [[nodiscard]] bool can_probe(NodeIndex node) const;

  Mesh& mesh_;
  Random random_;
  /// The scenario has an internet flow or a shared segment. Packets to stable addresses then count like flow
  /// packets.
  bool is_under_load_;
  /// By router and source.
  std::map<std::pair<NodeIndex, NodeIndex>, Duration> next_error_times_;
  /// Each node with several or just changed locators, and a node that has reached it and must continue to.
  std::map<NodeIndex, std::optional<NodeIndex>> probe_sources_by_mover_;
};

}  // namespace vento::sim
