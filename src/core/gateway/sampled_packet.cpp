#include "gateway/sampled_packet.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "gateway/internet_checksum.hpp"

namespace vento {
namespace {

using boost::endian::load_big_u16;

constexpr std::uint16_t kDnsPort = 53;

/// The offsets in the header of one IP version. The destination directly follows the source.
struct HeaderLayout {
  std::size_t size;
  std::size_t protocol_offset;
  std::size_t source_offset;
  std::size_t address_size;
};

constexpr HeaderLayout kIpv4Layout{sizeof(iphdr), offsetof(iphdr, protocol), offsetof(iphdr, saddr), 4};
constexpr HeaderLayout kIpv6Layout{sizeof(ip6_hdr), offsetof(ip6_hdr, ip6_nxt), offsetof(ip6_hdr, ip6_src),
                                   16};

/// Returns null unless `bytes` is a whole packet with at least eight bytes after its header.
const HeaderLayout* find_layout(ByteSpan bytes) {
  if (bytes.size() < sizeof(iphdr) + sizeof(udphdr)) return nullptr;
  if (bytes[0] == 0x45) {
    const bool is_fragment = (load_big_u16(&bytes[offsetof(iphdr, frag_off)]) & (IP_MF | IP_OFFMASK)) != 0;
    return !is_fragment && load_big_u16(&bytes[offsetof(iphdr, tot_len)]) == bytes.size() ? &kIpv4Layout
                                                                                          : nullptr;
  }
  const std::size_t payload_size = load_big_u16(&bytes[offsetof(ip6_hdr, ip6_plen)]);
  return bytes[0] >> 4 == 6 && payload_size >= sizeof(udphdr) &&
                 sizeof(ip6_hdr) + payload_size == bytes.size()
             ? &kIpv6Layout
             : nullptr;
}

/// Returns SampledPacket::is_request, or no value for a packet of another kind.
std::optional<bool> classify_payload(std::uint8_t protocol, ByteSpan payload) {
  if (protocol == IPPROTO_UDP) return load_big_u16(&payload[offsetof(udphdr, uh_dport)]) == kDnsPort;
  if (protocol == IPPROTO_TCP && payload.size() >= sizeof(tcphdr)) {
    const std::uint8_t flags = payload[offsetof(tcphdr, th_flags)];
    if ((flags & (TH_SYN | TH_RST)) != 0) return (flags & (TH_ACK | TH_RST)) == 0;
  }
  // The daemon's own echo requests have no data.
  if (payload.size() == sizeof(icmp6_hdr)) return std::nullopt;
  if (protocol == IPPROTO_ICMP && (payload[0] == ICMP_ECHO || payload[0] == ICMP_ECHOREPLY))
    return payload[0] == ICMP_ECHO;
  if (protocol == IPPROTO_ICMPV6 && (payload[0] == ICMP6_ECHO_REQUEST || payload[0] == ICMP6_ECHO_REPLY))
    return payload[0] == ICMP6_ECHO_REQUEST;
  return std::nullopt;
}

/// Sets the field at `offset` in `bytes` to the checksum of `pseudo_header` and `bytes`.
void update_checksum(Bytes pseudo_header, std::span<std::uint8_t> bytes, std::size_t offset) {
  std::ranges::fill(bytes.subspan(offset, 2), 0);
  pseudo_header.insert(pseudo_header.end(), bytes.begin(), bytes.end());
  std::uint16_t checksum = compute_internet_checksum(ByteSpan(pseudo_header));
  // In UDP, 0 stands for no checksum.
  if (checksum == 0) checksum = UINT16_MAX;
  std::memcpy(&bytes[offset], &checksum, sizeof(checksum));
}

}  // namespace

std::optional<SampledPacket> parse_sampled_packet(ByteSpan bytes) {
  const HeaderLayout* layout = find_layout(bytes);
  if (layout == nullptr) return std::nullopt;
  const std::uint8_t protocol = bytes[layout->protocol_offset];
  const std::optional<bool> is_request = classify_payload(protocol, bytes.subspan(layout->size));
  if (!is_request) return std::nullopt;
  const auto read_address = [&](std::size_t offset) {
    Ipv6Address address = kIpv4Space.address;
    std::ranges::copy(bytes.subspan(offset, layout->address_size),
                      std::span(address).last(layout->address_size).begin());
    return address;
  };
  return SampledPacket{read_address(layout->source_offset),
                       read_address(layout->source_offset + layout->address_size),
                       *is_request,
                       protocol == IPPROTO_UDP,
                       {bytes.begin(), bytes.end()}};
}

Bytes replace_source(const SampledPacket& packet, const Ipv6Address& source) {
  const bool is_ipv4 = packet.bytes[0] >> 4 == 4;
  const HeaderLayout& layout = is_ipv4 ? kIpv4Layout : kIpv6Layout;
  Bytes bytes = packet.bytes;
  const std::span addresses = std::span(bytes).subspan(layout.source_offset, 2 * layout.address_size);
  const std::span payload = std::span(bytes).subspan(layout.size);
  std::ranges::copy(ByteSpan(source).last(layout.address_size), addresses.begin());
  if (is_ipv4) update_checksum({}, std::span(bytes).first(layout.size), offsetof(iphdr, check));

  const std::uint8_t protocol = bytes[layout.protocol_offset];
  Bytes pseudo_header{0, protocol, static_cast<std::uint8_t>(payload.size() >> 8),
                      static_cast<std::uint8_t>(payload.size())};
  pseudo_header.insert(pseudo_header.end(), addresses.begin(), addresses.end());
  if (protocol == IPPROTO_ICMP) pseudo_header.clear();
  std::size_t offset = offsetof(icmp6_hdr, icmp6_cksum);
  if (protocol == IPPROTO_TCP) offset = offsetof(tcphdr, th_sum);
  if (protocol == IPPROTO_UDP) offset = offsetof(udphdr, uh_sum);
  update_checksum(std::move(pseudo_header), payload, offset);
  return bytes;
}

}  // namespace vento
