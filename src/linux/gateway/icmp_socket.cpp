#include "gateway/icmp_socket.hpp"

#include <netinet/ip_icmp.h>

#include <algorithm>
#include <cstring>

#include "gateway/internet_checksum.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "os/special_prefixes.hpp"

namespace vento {

void send_ipv4_message(const FileDescriptor& socket, const Ipv6Address& destination, ByteSpan message) {
  sockaddr_in peer{.sin_family = AF_INET};
  std::memcpy(&peer.sin_addr, &destination.at(kIpv4Space.length / 8), sizeof(peer.sin_addr));
  sendto(socket.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&peer),
         sizeof(peer));
}

void send_ipv4_no_route_error(ByteSpan packet) {
  struct Error {
    icmphdr header;
    iphdr quoted_header;
    std::array<std::uint8_t, 8> quoted_payload;
  } error{.header = {.type = ICMP_DEST_UNREACH, .code = ICMP_NET_UNREACH}};
  std::memcpy(&error.quoted_header, packet.data(), sizeof(iphdr));
  std::ranges::copy(packet.subspan(sizeof(iphdr), error.quoted_payload.size()), error.quoted_payload.begin());
  error.header.checksum = compute_internet_checksum(error);
  const Ipv6Prefix source =
      make_ipv4_prefix(std::bit_cast<std::array<std::uint8_t, 4>>(error.quoted_header.saddr), 32);
  if (!kIpv4LeaseSpace.contains(source)) return;
  send_ipv4_message(FileDescriptor(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP)),
                    source.address, std::bit_cast<std::array<std::uint8_t, sizeof(error)>>(error));
}

void IcmpSocket::set_open(bool is_open) {
  if (is_open == socket_.is_open()) return;
  event_loop_.remove_watch(socket_.get());
  socket_ = is_open ? open_icmp_socket({type_}) : FileDescriptor();
  if (!socket_.is_open()) return;
  // Neighbor discovery requires this value.
  for (const int option : {IPV6_MULTICAST_HOPS, IPV6_UNICAST_HOPS})
    set_socket_option(socket_, IPPROTO_IPV6, option, 255);
  event_loop_.set_watch(socket_.get(), POLLIN, [this] { receive_messages(); });
}

void IcmpSocket::receive_messages() {
  constexpr int kMaxMessagesPerDispatch = 64;
  std::array<std::uint8_t, 1500> buffer{};
  for (int count = 0; count < kMaxMessagesPerDispatch; ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_, buffer);
    if (!datagram) return;
    handler_(*datagram);
  }
}

}  // namespace vento
