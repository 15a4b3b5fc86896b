#include "relay/frame.hpp"

#include <net/ethernet.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "support/ports.hpp"

namespace vento::lab {
namespace {

/// VIRTIO_NET_HDR_F_NEEDS_CSUM; <linux/virtio_net.h> does not compile as C++.
constexpr std::uint8_t kNeedsChecksumFlag = 1;

/// Returns the destination port, except in a reply of the upstream.
std::uint16_t get_udp_port(const ip6_hdr& header, std::span<const std::uint8_t> payload) {
  if (header.ip6_nxt != IPPROTO_UDP) return 0;
  const auto udp_header = take_header<udphdr>(payload);
  return ntohs(udp_header.uh_sport) == kUpstreamPort ? kUpstreamPort : ntohs(udp_header.uh_dport);
}

FrameKind classify_tunneled_packet(std::span<const std::uint8_t> datagram) {
  using UdpAndVxlanHeaders = std::array<std::uint8_t, 16>;
  take_header<UdpAndVxlanHeaders>(datagram);
  const auto header = take_header<ip6_hdr>(datagram);
  const auto port = get_udp_port(header, datagram);
  if (port == kUpstreamPort) return FrameKind::kFlow;
  if (port == kFlowPort) return FrameKind::kStableFlow;
  return port == kStableProbePort ? FrameKind::kProbe : FrameKind::kOther;
}

FrameKind classify_packet(std::span<const std::uint8_t> packet) {
  const auto header = take_header<ip6_hdr>(packet);
  if (IN6_IS_ADDR_LINKLOCAL(&header.ip6_dst) || IN6_IS_ADDR_MULTICAST(&header.ip6_dst)) {
    return FrameKind::kControl;
  }
  if (header.ip6_nxt == IPPROTO_ICMPV6) {
    const auto type = take_header<icmp6_hdr>(packet).icmp6_type;
    if (type == ND_NEIGHBOR_ADVERT) return FrameKind::kControl;
    if ((type & ICMP6_INFOMSG_MASK) != 0) return FrameKind::kOther;
    const auto quoted_header = take_header<ip6_hdr>(packet);
    return get_udp_port(quoted_header, packet) == kProbePort ? FrameKind::kProbe : FrameKind::kOther;
  }
  const auto port = get_udp_port(header, packet);
  if (port == kDirectoryPort) return FrameKind::kControl;
  if (port == kTunnelPort) return classify_tunneled_packet(packet);
  if (port == kFlowPort || port == kUpstreamPort) return FrameKind::kFlow;
  return port == kProbePort ? FrameKind::kProbe : FrameKind::kOther;
}

}  // namespace

FrameInfo classify_frame(std::span<const std::uint8_t> frame) {
  const std::size_t size = frame.size();
  const auto header = take_header<ether_header>(frame);
  return {.kind = ntohs(header.ether_type) == ETHERTYPE_IPV6 ? classify_packet(frame) : FrameKind::kOther,
          .is_multicast = (header.ether_dhost[0] & 1) != 0,
          .size = size};
}

void complete_checksum(const OffloadHeader& offload, std::span<std::uint8_t> frame) {
  const std::size_t field_index = offload.checksum_start + offload.checksum_offset;
  if ((offload.flags & kNeedsChecksumFlag) == 0 || field_index + 2 > frame.size()) return;
  const auto bytes = frame.subspan(offload.checksum_start);
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  // This form of the one's complement is never 0, which UDP reserves.
  const std::uint64_t checksum = 0xffff - sum % 0xffff;
  frame[field_index] = checksum >> 8;
  frame[field_index + 1] = checksum & 0xff;
}

}  // namespace vento::lab
