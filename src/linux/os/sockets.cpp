#include "os/sockets.hpp"

#include <netinet/icmp6.h>
#include <bit>
#include <cstring>

#include "os/clock.hpp"

namespace vento {
namespace {

/// A msghdr with one buffer, a peer address and space for one control message: IPV6_PKTINFO or SO_TIMESTAMP.
struct DatagramHeader {
  explicit DatagramHeader(ByteSpan payload)
      : buffer{const_cast<std::uint8_t*>(payload.data()), payload.size()} {}

  sockaddr_in6 peer{};
  iovec buffer;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = &peer,
                 .msg_namelen = sizeof(peer),
                 .msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = sizeof(control)};
};

/// Returns the time and the wall clock's time at one instant. Back-to-back packets arrive about 10 us apart,
/// so a cache miss between the two readings would reverse their order.
std::pair<Instant, Duration> read_clock_pair() {
  constexpr Duration kMaxError = 2us;
  constexpr int kMaxAttemptCount = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    const Instant start = read_clock();
    const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
    const Instant end = read_clock();
    if (end - start <= kMaxError || attempt_count == kMaxAttemptCount)
      return {end, std::chrono::duration_cast<Duration>(wall_time)};
  }
}

/// Receive timestamps exist only for the wall clock. An implausible delay means that it stepped, and counts
/// as 0.
Instant compute_arrival_time(const cmsghdr& control) {
  timeval timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(&control), sizeof(timestamp));
  const auto [now, wall_time] = read_clock_pair();
  const auto delay = wall_time - std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_usec);
  return delay > 0s && delay < 10s ? now - delay : now;
}

}  // namespace

FileDescriptor open_socket(int family, int type, int protocol) {
  return FileDescriptor(
      check_system_call(socket(family, type | SOCK_CLOEXEC, protocol), "cannot open a socket"));
}

FileDescriptor open_icmp_socket(std::initializer_list<std::uint8_t> types) {
  FileDescriptor descriptor(socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMPV6));
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  for (const std::uint8_t type : types) ICMP6_FILTER_SETPASS(type, &filter);
  set_socket_option(descriptor, IPPROTO_ICMPV6, ICMP6_FILTER, filter);
  return descriptor;
}

void set_buffer_sizes(const FileDescriptor& socket, int byte_count) {
  for (const auto& [forced, capped] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (set_socket_option(socket, SOL_SOCKET, forced, byte_count) < 0) {
      set_socket_option(socket, SOL_SOCKET, capped, byte_count);
    }
  }
}

sockaddr_un make_unix_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    throw std::system_error(ENAMETOOLONG, std::generic_category(), "socket " + path + " exceeds 107 bytes");
  }
  path.copy(address.sun_path, path.size());
  return address;
}

sockaddr_in6 make_ipv6_address(const Ipv6Address& address, std::uint16_t port, InterfaceIndex scope) {
  return {.sin6_family = AF_INET6,
          .sin6_port = htons(port),
          .sin6_addr = std::bit_cast<in6_addr>(address),
          .sin6_scope_id = scope};
}

int send_datagram(const FileDescriptor& socket, const Datagram& datagram, std::uint16_t port) {
  DatagramHeader header(datagram.payload);
  header.peer = make_ipv6_address(datagram.destination, port, datagram.interface_index);
  in6_pktinfo origin{.ipi6_addr = std::bit_cast<in6_addr>(datagram.source)};
  // The scope ID selects the interface of a link-local packet, and qemu-user does not byte-swap ipi6_ifindex.
  if (!IN6_IS_ADDR_LINKLOCAL(&origin.ipi6_addr)) origin.ipi6_ifindex = datagram.interface_index;
  cmsghdr* control = CMSG_FIRSTHDR(&header.message);
  control->cmsg_level = IPPROTO_IPV6;
  control->cmsg_type = IPV6_PKTINFO;
  control->cmsg_len = CMSG_LEN(sizeof(origin));
  std::memcpy(CMSG_DATA(control), &origin, sizeof(origin));
  return sendmsg(socket.get(), &header.message, MSG_DONTWAIT) < 0 ? errno : 0;
}

std::optional<Datagram> receive_datagram(const FileDescriptor& socket, std::span<std::uint8_t> buffer) {
  DatagramHeader header(buffer);
  const ssize_t size = recvmsg(socket.get(), &header.message, MSG_DONTWAIT);
  if (size < 0) return std::nullopt;
  const cmsghdr* control = CMSG_FIRSTHDR(&header.message);
  return Datagram{.interface_index = header.peer.sin6_scope_id,
                  .source = std::bit_cast<Ipv6Address>(header.peer.sin6_addr),
                  .payload = buffer.first(size),
                  .arrival_time = control == nullptr ? read_clock() : compute_arrival_time(*control)};
}

}  // namespace vento
