// The protocol core of one machine. It does no I/O: the daemon and the simulator are its two hosts.
//
// A host feeds in any number of inputs, calls poll once, applies the Output, and sleeps until the next
// input or get_next_deadline. Packets and interface changes go to get_link_layer().
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "address/announcement.hpp"
#include "base/event.hpp"
#include "directory/output.hpp"
#include "link/link_layer.hpp"
#include "node/status.hpp"

namespace vento {

class Directory;
struct HostReport;
class NameService;
class PathTracer;
struct PermittedHop;
class TopologyCollector;
class TrustService;

struct NodeConfig {
  LinkConfig link;
  Duration lease_duration = 300s;
  NodeId node_id = 0;
  /// The last Output::restart_hint that was stored. It may be empty, stale or corrupt.
  Bytes restart_hint;
  /// Locators that a previous daemon left in this kernel, with their remaining lifetimes and no group IDs.
  std::vector<Locator> inherited_locators;
  /// Routes that a previous daemon left in this kernel. The core replaces or removes each of them.
  std::vector<KernelRoute> inherited_routes;
  /// The host calls Node::set_pending_activations. Otherwise a locator works once it is in an Output.
  bool confirms_activation = false;
  /// Without it the node has no stable address and stores no directory records.
  std::optional<NodeKey> node_key;
  /// `node_key` was read from a disk, which may be a copy of another node's.
  bool is_node_key_stored = false;
  /// Also polls the state machines that a pass would skip, and aborts if that changes anything. It finds
  /// missed inputs, and is for tests, since it undoes the savings of journal/incremental-passes.md.
  bool verifies_skipped_polls = false;
};

/// The host applies the fields in order: a packet may acknowledge that a route or locator change is done.
struct Output {
  std::vector<Event> events;
  /// Each atomically replaces any route to the same prefix.
  std::vector<KernelRoute> replaced_routes;
  /// If set, the complete new set of locators, preferred first. Add before removing.
  std::optional<std::vector<Locator>> locators;
  std::vector<Ipv6Prefix> removed_routes;
  std::vector<Packet> packets;
  DirectoryOutput directory;
  /// If set, opaque bytes to store when convenient. Safety does not depend on them.
  std::optional<Bytes> restart_hint;
  /// NodeStatus::connectivity_identities may have changed.
  bool identities_changed = false;
};

class Node {
 public:
  Node(Instant now, NodeConfig config, const Random::Seed& seed);
  ~Node();

  LinkLayer& get_link_layer();
  TrustService& get_trust_service();
  /// These require NodeConfig::node_key.
  Directory& get_directory();
  NameService& get_name_service();
  PathTracer& get_path_tracer();
  TopologyCollector& get_topology_collector();
  /// The host keeps it current.
  HostReport& get_host_report();

  Output poll(Instant now);
  /// A cheaper poll, for a host whose only inputs since the last one were those of the link layer. Returns
  /// false, and does nothing, if a layer above that has work.
  bool try_poll_links(Instant now, std::vector<Packet>& packets);
  [[nodiscard]] Instant get_next_deadline() const;

  /// Reports that the kernel delivers packets to all locators of the latest Output, except for `addresses`.
  void set_pending_activations(const std::set<Ipv6Address>& addresses);
  /// Reports the locators that the kernel may still hold although the host has tried to remove them. Any
  /// other removal of an Output counts as complete at the next poll.
  void set_pending_removals(const std::set<Ipv6Address>& addresses);
  /// Sets the prefixes outside the mesh that this node is a gateway to.
  void set_announcements(const GatewayAnnouncements& announcements);
  /// Announcements that `policy` refuses are neither used nor passed on.
  void set_gateway_policy(GatewayPolicy policy);
  /// Starts handing committee memberships over. The host polls until is_shutdown_complete or a timeout.
  void begin_shutdown();
  [[nodiscard]] bool is_shutdown_complete() const;

  [[nodiscard]] GatewayView find_gateways(bool is_ipv4) const;
  /// Changes whenever the result of find_gateways may.
  [[nodiscard]] std::uint64_t get_gateway_version() const;
  [[nodiscard]] NodeStatus get_status() const;
  [[nodiscard]] std::vector<RouteStatus> get_routes() const;
  [[nodiscard]] std::vector<PermittedHop> list_permitted_hops() const;
  [[nodiscard]] Incarnation get_incarnation() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace vento
