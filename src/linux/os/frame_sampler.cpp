#include "os/frame_sampler.hpp"

#include <linux/filter.h>
#include <net/ethernet.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <netpacket/packet.h>

#include <bit>
#include <boost/endian/conversion.hpp>

#include "os/sockets.hpp"
#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr int kSampleBufferSize = 16 << 10;
constexpr int kMaxSampleCount = 64;

struct SampledHeaders {
  ip6_hdr ip_header;
  udphdr udp_header;
};

sock_filter make_word_load(int offset) {
  return {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(offset)};
}

/// Skips `skip_count` instructions unless the accumulator equals `value`.
sock_filter make_comparison(std::uint32_t value, std::uint8_t skip_count) {
  return {BPF_JMP | BPF_JEQ | BPF_K, 0, skip_count, value};
}

/// The filter compares the packet type, the interface, and the last four bytes of the source MAC address.
void attach_sender_filter(const FileDescriptor& socket, const FrameSampler::SenderMap& senders) {
  // The multicast frames of a layer 2 loop must not fill the buffer.
  std::vector<sock_filter> instructions{make_word_load(SKF_AD_OFF + SKF_AD_PKTTYPE),
                                        {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, PACKET_HOST},
                                        {BPF_RET | BPF_K, 0, 0, 0}};
  for (const auto& [peer, sender] : senders) {
    // The offset and the expected value of each word.
    std::vector<std::pair<int, std::uint32_t>> words{{SKF_AD_OFF + SKF_AD_IFINDEX, peer.first}};
    if (sender.mac_address != MacAddress{})
      words.emplace_back(SKF_LL_OFF + ETH_ALEN + 2, boost::endian::load_big_u32(&sender.mac_address[2]));
    if (sender.is_link_local_only)
      words.emplace_back(offsetof(ip6_hdr, ip6_src),
                         boost::endian::load_big_u32(kLinkLocalSpace.address.data()));
    std::size_t remaining_count = 2 * words.size() + 1;
    for (const auto& [offset, value] : words) {
      remaining_count -= 2;
      instructions.push_back(make_word_load(offset));
      instructions.push_back(make_comparison(value, static_cast<std::uint8_t>(remaining_count)));
    }
    instructions.push_back({BPF_RET | BPF_K, 0, 0, sizeof(SampledHeaders)});
  }
  instructions.push_back({BPF_RET | BPF_K, 0, 0, 0});
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{static_cast<std::uint16_t>(instructions.size()), instructions.data()});
}

/// Returns no value for link-local ICMPv6.
std::optional<TrafficKind> classify_frame(std::uint16_t ethertype, const SampledHeaders& headers) {
  if (ethertype != ETH_P_IPV6) return TrafficKind::kOther;
  for (const in6_addr& address : {headers.ip_header.ip6_src, headers.ip_header.ip6_dst}) {
    const Ipv6Prefix prefix{std::bit_cast<Ipv6Address>(address), 128};
    if (kLocatorSpace.contains(prefix) || kStableSpace.contains(prefix)) return TrafficKind::kMesh;
  }
  const std::uint8_t protocol = headers.ip_header.ip6_nxt;
  if (!IN6_IS_ADDR_LINKLOCAL(&headers.ip_header.ip6_src)) return TrafficKind::kOther;
  if (protocol == IPPROTO_ICMPV6) return std::nullopt;
  const bool is_link_packet = protocol == IPPROTO_UDP && ntohs(headers.udp_header.uh_dport) == kLinkPort;
  return is_link_packet ? TrafficKind::kLinkPacket : TrafficKind::kOther;
}

}  // namespace

void FrameSampler::set_senders(SenderMap senders) {
  if (senders == senders_) return;
  senders_ = std::move(senders);
  const bool is_new = !socket_.is_open();
  if (is_new) socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  attach_sender_filter(socket_, senders_);
  if (!is_new) return;
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, kSampleBufferSize);
  set_socket_option(socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  bind_socket(socket_, sockaddr_ll{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)});
}

std::set<std::pair<PeerAddress, TrafficKind>> FrameSampler::receive_samples() {
  std::set<std::pair<PeerAddress, TrafficKind>> samples;
  for (int count = 0; socket_.is_open() && count < kMaxSampleCount; ++count) {
    SampledHeaders headers{};
    sockaddr_ll source{};
    socklen_t size = sizeof(source);
    if (recvfrom(socket_.get(), &headers, sizeof(headers), 0, reinterpret_cast<sockaddr*>(&source), &size) <
        0)
      break;
    const std::optional<TrafficKind> kind = classify_frame(ntohs(source.sll_protocol), headers);
    if (!kind) continue;
    for (const auto& [peer, sender] : senders_) {
      const MacAddress& mac_address = sender.mac_address;
      if (std::cmp_equal(peer.first, source.sll_ifindex) &&
          (mac_address == MacAddress{} ||
           std::equal(mac_address.begin(), mac_address.end(), source.sll_addr)))
        samples.emplace(peer, *kind);
    }
  }
  return samples;
}

}  // namespace vento
