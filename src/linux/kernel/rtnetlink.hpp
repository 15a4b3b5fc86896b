// Typed rtnetlink messages for links and for IPv6 addresses, routes, rules and neighbor entries.
#pragma once

#include <linux/rtnetlink.h>

#include "link/link_types.hpp"
#include "os/netlink_socket.hpp"

namespace vento {

/// Marks the routes and rules of this daemon: `ip -6 route show proto 118`.
inline constexpr std::uint8_t kRouteProtocol = 118;
/// Marks the routes to stable addresses: `ip -6 route show proto 119`.
inline constexpr std::uint8_t kTunnelRouteProtocol = kRouteProtocol + 1;
/// Marks the routes between gateways and their clients, and to a gateway's uplink.
inline constexpr std::uint8_t kGatewayRouteProtocol = kRouteProtocol + 2;
inline constexpr const char* kLookupDeviceName = "vento-lookup";
inline constexpr const char* kTunnelDeviceName = "vento-stable";
inline constexpr InterfaceIndex kLoopbackIndex = 1;
inline constexpr std::uint32_t kInfiniteLifetime = UINT32_MAX;
/// The RFC 6724 label of global addresses.
inline constexpr std::uint32_t kGlobalLabel = 1;

/// Values of net.ipv6.conf.INTERFACE.
struct LinkIpv6Settings {
  bool is_forwarding = false;
  bool is_disabled = false;
  int accept_ra = 0;
};

struct LinkEntry {
  static constexpr std::uint16_t kDumpType = RTM_GETLINK;
  static std::optional<LinkEntry> parse_message(const nlmsghdr& message);

  InterfaceIndex index = 0;
  std::string name;
  bool is_up = false;
  bool has_carrier = false;
  /// The driver reports carrier, and the kernel has not marked the link as running.
  bool is_carrier_pending = false;
  /// A port of a bridge or bond. Its master receives its packets.
  bool is_port = false;
  InterfaceIndex master_index = 0;
  /// The link below a VLAN or a similar link, or 0.
  InterfaceIndex parent_index = 0;
  /// The link is virtual, and may send its packets inside other IP packets.
  bool is_encapsulating = false;
  /// The link has no rtnetlink kind, like an Ethernet port or a radio.
  bool is_hardware = false;
  std::uint32_t mtu = 0;
  /// All zero unless the link is Ethernet.
  MacAddress mac_address{};
  /// No value if the link cannot have IPv6, for example because of its MTU.
  std::optional<LinkIpv6Settings> ipv6;

  [[nodiscard]] bool is_tunnel_device() const {
    return name == kLookupDeviceName || name == kTunnelDeviceName;
  }
};

struct AddressEntry {
  static constexpr std::uint16_t kDumpType = RTM_GETADDR;
  static std::optional<AddressEntry> parse_message(const nlmsghdr& message);

  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  std::uint8_t prefix_length = 128;
  std::uint32_t preferred_seconds = kInfiniteLifetime;
  std::uint32_t valid_seconds = kInfiniteLifetime;
  /// The kernel has not activated the address yet, or has found a duplicate.
  bool is_tentative = false;
};

struct RouteEntry {
  static constexpr std::uint16_t kDumpType = RTM_GETROUTE;
  static std::optional<RouteEntry> parse_message(const nlmsghdr& message);

  Ipv6Prefix prefix;
  /// The route applies only to these source addresses.
  Ipv6Prefix source;
  /// 0 for a multipath route.
  InterfaceIndex interface_index = 0;
  Ipv6Address gateway{};
  std::uint32_t metric = 0;
  std::uint8_t table = RT_TABLE_MAIN;
  std::uint8_t protocol = kRouteProtocol;
  std::uint8_t type = RTN_UNICAST;
  bool has_carrier = true;
  /// The router preference of RFC 4191.
  bool has_low_preference = false;
  /// 0 for the default of the interface.
  std::uint32_t hop_limit = 0;
  /// 0 for that of the interface. It is locked, since older kernels otherwise ignore it when they forward.
  std::uint32_t mtu = 0;
  /// The source of the node's own packets. All zero lets the kernel choose.
  Ipv6Address preferred_source{};

  /// Returns whether the route has the preference and the hop limit that a mesh router advertises on its LAN.
  [[nodiscard]] bool is_from_mesh_router() const { return has_low_preference && hop_limit == UINT8_MAX; }
};

struct RuleEntry {
  static constexpr std::uint16_t kDumpType = RTM_GETRULE;
  static std::optional<RuleEntry> parse_message(const nlmsghdr& message);

  std::uint32_t priority = 0;
  Ipv6Prefix source;
  /// Empty for any interface.
  std::string input_interface;
  std::uint8_t table = RT_TABLE_MAIN;
  /// The rule ignores routes up to this prefix length. UINT32_MAX ignores none.
  std::uint32_t max_ignored_length = UINT32_MAX;
  std::uint8_t protocol = kRouteProtocol;
  /// An IPv4 rule has no `source`.
  bool is_ipv4 = false;
  /// The value that the packet mark must have in the bits of `mark_mask`.
  std::uint32_t mark = 0;
  std::uint32_t mark_mask = 0;
  /// 0 for any packet.
  std::uint64_t tunnel_id = 0;

  bool operator==(const RuleEntry&) const = default;
};

struct NeighborEntry {
  static constexpr std::uint16_t kDumpType = RTM_GETNEIGH;
  static std::optional<NeighborEntry> parse_message(const nlmsghdr& message);

  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  /// Set only for a permanent entry.
  std::optional<MacAddress> mac_address;
};

enum class Change : std::uint8_t { kReplace, kRemove };

/// Executes batches of changes and dumps.
class Rtnetlink {
 public:
  [[nodiscard]] std::uint32_t get_port_id() const { return client_.get_port_id(); }

  void queue_link_up(InterfaceIndex index);
  void queue_link_removal(InterfaceIndex index);
  /// The address skips duplicate address detection.
  void queue_change(Change change, const AddressEntry& entry);
  void queue_change(Change change, const RouteEntry& entry);
  void queue_change(Change change, const RuleEntry& entry);
  void queue_change(Change change, const NeighborEntry& entry);
  /// Returns true if every queued change took effect. Removing an absent entry succeeds.
  bool commit_changes() { return commit_and_list_failures().empty(); }
  /// Returns the queue indexes of the changes that did not take effect.
  std::vector<std::size_t> commit_and_list_failures();

  /// Returns no value if the dump failed. No change may be queued.
  template <typename Entry>
  std::optional<std::vector<Entry>> dump_entries() {
    std::vector<Entry> entries;
    const auto add_entry = [&](const nlmsghdr& message) {
      if (auto entry = Entry::parse_message(message)) entries.push_back(std::move(*entry));
    };
    if (!dump_messages(Entry::kDumpType, add_entry, [&] { entries.clear(); })) return std::nullopt;
    return entries;
  }
  /// The kernel processes most carrier changes once a second. On recent kernels, querying a link does it at
  /// once.
  void synchronize_carrier(InterfaceIndex index);
  /// Returns true if the kernel delivers packets for `address` to this host.
  bool is_local_address(const Ipv6Address& address);
  /// Returns true if the kernel confirms that it forwards IPv6 packets.
  bool is_forwarding_enabled();
  /// Returns the RFC 6724 label of `address`, or no value if the query failed.
  std::optional<std::uint32_t> query_address_label(const Ipv6Address& address);

  void record_failure(int error, const std::string& context);
  /// Returns the first failure since the last call.
  std::optional<std::system_error> take_failure() { return std::exchange(failure_, {}); }
  /// Returns the errno value of that failure, or 0.
  [[nodiscard]] int get_failure_code() const { return failure_ ? failure_->code().value() : 0; }

 private:
  struct QueuedChange {
    Change change;
    const char* subject;
    /// The daemon also works on a kernel that does not support this kind of entry.
    bool is_optional = false;
  };

  bool dump_messages(std::uint16_t type, const NetlinkHandler& handler, const std::function<void()>& restart);

  NetlinkClient client_{NETLINK_ROUTE};
  std::vector<QueuedChange> queued_changes_;
  std::optional<std::system_error> failure_;
};

}  // namespace vento
