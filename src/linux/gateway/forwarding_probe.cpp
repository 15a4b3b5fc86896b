#include "gateway/forwarding_probe.hpp"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <bit>

#include "gateway/internet_checksum.hpp"
#include "os/sockets.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

/// Longer than the repair of any kernel object.
constexpr Duration kForwardingTimeout = 4500ms;
/// DNS and HTTPS. One of them must pass.
constexpr std::array<std::uint16_t, 2> kProbePorts{53, 443};
/// Unassigned addresses of the AS112 sinks (RFC 7535). Unlike documentation addresses, they pass bogon
/// filters.
constexpr Ipv6Address kIpv6ProbeDestination{0x20, 0x01, 0, 0x04, 0x01, 0x12, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff};
constexpr Ipv6Address kIpv4ProbeDestination = make_ipv4_prefix({192, 31, 196, 255}, 32).address;
/// If the edge firewall is absent, the next router discards the probe.
constexpr std::uint8_t kProbeHopLimit = 2;

template <typename Header>
void append_header(Bytes& packet, const Header& header) {
  for (const std::uint8_t byte : std::bit_cast<std::array<std::uint8_t, sizeof(header)>>(header))
    packet.push_back(byte);
}

/// Returns an empty UDP datagram inside a VXLAN-GPE header.
Bytes make_probe_packet(const Ipv6Address& source, const Ipv6Address& destination, std::uint16_t port) {
  const bool is_ipv4 = is_ipv4_prefix({source, 128});
  Bytes packet;
  if (is_ipv4) {
    iphdr header{};
    header.version = 4;
    header.ihl = sizeof(header) / 4;
    header.tot_len = htons(sizeof(header) + sizeof(udphdr));
    header.ttl = kProbeHopLimit;
    header.protocol = IPPROTO_UDP;
    std::memcpy(&header.saddr, &source.at(kIpv4Space.length / 8), sizeof(header.saddr));
    std::memcpy(&header.daddr, &destination.at(kIpv4Space.length / 8), sizeof(header.daddr));
    header.check = compute_internet_checksum(header);
    append_header(packet, header);
  } else {
    ip6_hdr header{.ip6_src = std::bit_cast<in6_addr>(source),
                   .ip6_dst = std::bit_cast<in6_addr>(destination)};
    header.ip6_flow = htonl(6U << 28);
    header.ip6_plen = htons(sizeof(udphdr));
    header.ip6_nxt = IPPROTO_UDP;
    header.ip6_hlim = kProbeHopLimit;
    append_header(packet, header);
  }
  append_header(packet,
                std::array<std::uint16_t, 4>{htons(kSessionPort), htons(port), htons(sizeof(udphdr)), 0});
  return add_vxlan_header(packet);
}

}  // namespace

void ForwardingProbe::restart_probes() {
  interval_.reset();
  next_probe_ = {};
}

void ForwardingProbe::poll(Instant now, EdgeFirewall& firewall, const Ipv6Prefix& stable_prefix,
                           std::vector<Ipv6Address> destinations) {
  if (next_probe_ == kNever) restart_probes();
  if (now < next_probe_) return;
  // The time for which this process did not run says nothing about the firewalls.
  if (now > scheduled_probe_ && expiry_ > scheduled_probe_) expiry_ += now - scheduled_probe_;
  scheduled_probe_ = next_probe_ = now + interval_.take_interval();
  if (!socket_.is_open()) {
    socket_ = open_socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK);
    set_socket_option(socket_, SOL_SOCKET, SO_MARK, kForwardingProbeMark);
  }
  destinations.push_back(is_ipv4_ ? kIpv4ProbeDestination : kIpv6ProbeDestination);
  for (const Ipv6Address& destination : destinations) {
    if (is_ipv4_prefix({destination, 128}) != is_ipv4_) continue;
    for (const std::uint16_t port : kProbePorts) {
      const Bytes packet =
          make_probe_packet(get_probe_source(is_ipv4_, stable_prefix).address, destination, port);
      send_datagram(socket_, {.destination = kLoopbackAddress, .payload = packet}, kTunnelPort);
    }
  }
  // The kernel has usually forwarded the packets by now. Otherwise they count at the next probe.
  const std::uint64_t count = firewall.read_probe_count(is_ipv4_);
  if (std::exchange(packet_count_, count) != count && count != 0) expiry_ = now + kForwardingTimeout;
}

}  // namespace vento
