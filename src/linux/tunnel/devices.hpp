// The two devices of the stable address layer. Both outlive the daemon, so a restart interrupts no traffic.
//
//   vento-lookup  TUN. Receives the packets to stable addresses that have no route yet.
//   vento-stable  VXLAN-GPE without a fixed peer. Each route through it names a locator.
#pragma once

#include "kernel/rtnetlink.hpp"

namespace vento {

inline constexpr std::uint16_t kDirectoryPort = kLinkPort + 1;
inline constexpr std::uint16_t kTunnelPort = kLinkPort + 2;
/// Between the stable addresses of a gateway and its clients.
inline constexpr std::uint16_t kSessionPort = kLinkPort + 3;
/// Lets the daemon send into its own tunnel device. An unprivileged process cannot set a mark.
inline constexpr std::uint32_t kForwardingProbeMark = 0x77;
/// The mark of the packets to and from a former gateway, which say nothing about the present one.
inline constexpr std::uint32_t kFormerGatewayMark = 1U << 26;
inline constexpr std::uint8_t kVxlanNetworkId = 1;
/// The next hop of the IPv6 routes through both devices. Without one, the kernel would create a neighbor
/// entry for every destination.
inline constexpr Ipv6Address kTunnelNextHop{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2};
/// Kernel state that changes without a notification is read, and a refused request repeated, at this
/// interval.
inline constexpr Duration kKernelCheckInterval = 1s;
/// An unused packet socket on the tunnel stays open this long. Closing it waits for an RCU grace period,
/// which must not delay the repair of a fault.
inline constexpr Duration kPacketSocketLifetime = 60s;
inline constexpr std::size_t kVxlanHeaderSize = 8;
/// The outer IPv6, UDP and VXLAN headers.
inline constexpr std::uint32_t kTunnelOverhead = 56;
/// Fits an Ethernet MTU. Path MTU discovery and the Fragmenter handle smaller links.
inline constexpr std::uint32_t kTunnelMtu = 1500 - kTunnelOverhead;
/// Holds the burst of a fast TCP connection while its route is restored.
inline constexpr std::uint32_t kLookupQueueLength = 4096;

/// Returns a VXLAN-GPE header with the flags I and P, followed by the IP `packet`.
Bytes add_vxlan_header(ByteSpan packet);
/// Returns the source of the packets that a client repeats through another gateway. No host has it.
Ipv6Prefix get_trial_source(const Ipv6Prefix& stable_prefix);

/// Executes the queued requests. Throws std::system_error with `context` on any error but `ignored_error`.
void execute_requests(NetlinkClient& client, const std::string& context, int ignored_error = 0);

std::vector<AddressEntry> read_addresses(NetlinkClient& client);
bool contains_address(const std::vector<AddressEntry>& entries, InterfaceIndex index,
                      const Ipv6Address& address);
/// `type` is RTM_NEWADDR or RTM_DELADDR. The address skips duplicate address detection.
void queue_address(NetlinkClient& client, std::uint16_t type, const AddressEntry& entry);

/// `name` may be an alternative name.
std::optional<LinkEntry> find_link(NetlinkClient& client, const char* name);
/// Returns 0 if there is no such device.
InterfaceIndex find_device(NetlinkClient& client, const std::string& name);

/// These create their device if it is absent, or set it up. They throw std::system_error with a message that
/// names the missing kernel feature.
FileDescriptor open_lookup_device();
void activate_lookup_device(NetlinkClient& client);
void create_tunnel_device(NetlinkClient& client);

/// Returns false if `device` is not open, or if its device was removed or renamed.
bool is_lookup_device(const FileDescriptor& device);

/// Removes both devices, and with them their addresses and routes.
void remove_devices(NetlinkClient& client);

}  // namespace vento
