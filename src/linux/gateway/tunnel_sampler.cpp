#include "gateway/tunnel_sampler.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netpacket/packet.h>

#include "os/sockets.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr int kSamplerBufferSize = 32 << 10;
/// More than the buffer holds.
constexpr int kMaxReadCount = 128;
/// Packets that have waited longer belong to an earlier silence.
constexpr Duration kMaxReadInterval = 500ms;

}  // namespace

void TunnelSampler::open_socket(InterfaceIndex tunnel_index) {
  socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  tunnel_index_ = tunnel_index;
  // The first byte of the remote address excludes the traffic inside the mesh, and that of a gateway's
  // clients.
  const std::uint32_t ipv4_offset = is_outgoing_ ? offsetof(iphdr, daddr) : offsetof(iphdr, saddr);
  const std::uint32_t ipv6_offset = is_outgoing_ ? offsetof(ip6_hdr, ip6_dst) : offsetof(ip6_hdr, ip6_src);
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, static_cast<std::uint8_t>(is_outgoing_ ? 0 : 6),
               static_cast<std::uint8_t>(is_outgoing_ ? 6 : 0)),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(is_ipv4_ ? ETH_P_IP : ETH_P_IPV6), 0, 4),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, is_ipv4_ ? ipv4_offset : ipv6_offset),
      // 100.64.0.0/10 and fc00::/7.
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, is_ipv4_ ? 0xffc0U : 0xfe00U),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, is_ipv4_ ? 0x6440U : 0xfc00U, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, kTunnelMtu),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, kSamplerBufferSize);
  bind_socket(socket_, sockaddr_ll{.sll_family = AF_PACKET,
                                   .sll_protocol = htons(ETH_P_ALL),
                                   .sll_ifindex = static_cast<int>(tunnel_index)});
}

std::vector<SampledPacket> TunnelSampler::read_packets(Instant now, InterfaceIndex tunnel_index) {
  if (!socket_.is_open() || tunnel_index != tunnel_index_) open_socket(tunnel_index);
  const bool is_recent = now <= std::exchange(last_read_time_, now) + kMaxReadInterval;
  std::vector<SampledPacket> packets;
  std::array<std::uint8_t, kTunnelMtu> buffer{};
  for (int count = 0; count < kMaxReadCount; ++count) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) break;
    std::optional<SampledPacket> packet = parse_sampled_packet(ByteSpan(buffer).first(size));
    if (packet && is_recent) packets.push_back(std::move(*packet));
  }
  return packets;
}

void TunnelSampler::close_idle_socket(Instant now) {
  if (now > last_read_time_ + kPacketSocketLifetime) socket_ = FileDescriptor();
}

}  // namespace vento
