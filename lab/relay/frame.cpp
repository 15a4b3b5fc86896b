#include "relay/frame.hpp"

#include <net/ethernet.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstring>

#include "support/ports.hpp"

namespace vento::lab {
namespace {

/// Removes a `Header` from the front of `bytes`. Returns a zeroed one if `bytes` is too short.
template <typename Header>
Header take_header(std::span<const std::uint8_t>& bytes) {
  Header header{};
  if (bytes.size() < sizeof header) return header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  return header;
}

std::uint16_t get_udp_port(const ip6_hdr& header, std::span<const std::uint8_t> payload) {
  return header.ip6_nxt == IPPROTO_UDP ? ntohs(take_header<udphdr>(payload).uh_dport) : 0;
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
  if (port == kFlowPort) return FrameKind::kFlow;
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

}  // namespace vento::lab
