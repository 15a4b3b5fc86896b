#include "os/sockets.hpp"

#include <net/if.h>
#include <netinet/icmp6.h>
#include <sys/ioctl.h>

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <bit>
#include <cstring>

#include "os/clock.hpp"

namespace vento {

/// What the msghdr of one datagram points to. The control message is IPV6_PKTINFO or SO_TIMESTAMP.
struct DatagramHeader {
  msghdr prepare_reception(ByteSpan payload) {
    buffer = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
    return {.msg_name = &peer,
            .msg_namelen = sizeof(peer),
            .msg_iov = &buffer,
            .msg_iovlen = 1,
            .msg_control = control.data(),
            .msg_controllen = sizeof(control)};
  }

  msghdr prepare_transmission(const Datagram& datagram, std::uint16_t port) {
    const msghdr message = prepare_reception(datagram.payload);
    peer = make_ipv6_address(datagram.destination, port, datagram.interface_index);
    in6_pktinfo origin{.ipi6_addr = std::bit_cast<in6_addr>(datagram.source)};
    // The scope ID selects the interface of a link-local packet, and qemu-user does not byte-swap
    // ipi6_ifindex.
    if (!IN6_IS_ADDR_LINKLOCAL(&origin.ipi6_addr)) origin.ipi6_ifindex = datagram.interface_index;
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_level = IPPROTO_IPV6;
    header->cmsg_type = IPV6_PKTINFO;
    header->cmsg_len = CMSG_LEN(sizeof(origin));
    std::memcpy(CMSG_DATA(header), &origin, sizeof(origin));
    return message;
  }

  sockaddr_in6 peer{};
  iovec buffer{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
};

namespace {

using ClockPair = std::pair<Instant, Duration>;

/// Returns the time and the wall clock's time at one instant. Back-to-back packets arrive about 10 us apart,
/// so a cache miss between the two readings would reverse their order.
ClockPair read_clock_pair() {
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
Instant compute_arrival_time(const cmsghdr& control, const ClockPair& clocks) {
  timeval timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(&control), sizeof(timestamp));
  const auto [now, wall_time] = clocks;
  const auto delay = wall_time - std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_usec);
  return delay > 0s && delay < 10s ? now - delay : now;
}

/// `clocks` is read if it has no value and `message` has a timestamp.
Datagram parse_message(const msghdr& message, std::size_t size, std::optional<ClockPair>& clocks) {
  const auto& peer = *static_cast<const sockaddr_in6*>(message.msg_name);
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control != nullptr && !clocks) clocks = read_clock_pair();
  return {
      .interface_index = peer.sin6_scope_id,
      .source = std::bit_cast<Ipv6Address>(peer.sin6_addr),
      .payload = {static_cast<const std::uint8_t*>(message.msg_iov->iov_base), size},
      .arrival_time = control != nullptr && clocks ? compute_arrival_time(*control, *clocks) : read_clock()};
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

std::uint32_t read_port_rate_kbit(const FileDescriptor& socket, const std::string& interface_name) {
  constexpr std::uint32_t kMaxSpeed = UINT32_MAX / 1000;
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  interface_name.copy(request.ifr_name, sizeof(request.ifr_name) - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  if (ioctl(socket.get(), SIOCETHTOOL, &request) != 0) return 0;
  const std::uint32_t speed = ethtool_cmd_speed(&settings);
  return speed > SPEED_10 && speed <= kMaxSpeed ? 1000 * speed : 0;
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
  DatagramHeader header;
  const msghdr message = header.prepare_transmission(datagram, port);
  return sendmsg(socket.get(), &message, MSG_DONTWAIT) < 0 ? errno : 0;
}

std::optional<Datagram> receive_datagram(const FileDescriptor& socket, std::span<std::uint8_t> buffer) {
  DatagramHeader header;
  msghdr message = header.prepare_reception(buffer);
  const ssize_t size = recvmsg(socket.get(), &message, MSG_DONTWAIT);
  if (size < 0) return std::nullopt;
  std::optional<ClockPair> clocks;
  return parse_message(message, size, clocks);
}

std::size_t send_datagrams(const FileDescriptor& socket, std::span<const Datagram> datagrams,
                           std::uint16_t port) {
  std::array<DatagramHeader, kMaxDatagramsPerCall> headers;
  std::array<mmsghdr, kMaxDatagramsPerCall> messages{};
  const std::size_t count = std::min(datagrams.size(), kMaxDatagramsPerCall);
  for (std::size_t index = 0; index < count; ++index)
    messages.at(index).msg_hdr = headers.at(index).prepare_transmission(datagrams[index], port);
  return std::max(sendmmsg(socket.get(), messages.data(), count, MSG_DONTWAIT), 0);
}

struct BatchReceiver::Batch {
  void prepare_message(std::size_t index) {
    const std::size_t size = payloads.size() / kMaxDatagramsPerCall;
    messages.at(index).msg_hdr =
        headers.at(index).prepare_reception(ByteSpan(payloads).subspan(index * size, size));
  }

  Bytes payloads;
  std::array<DatagramHeader, kMaxDatagramsPerCall> headers{};
  std::array<mmsghdr, kMaxDatagramsPerCall> messages{};
  std::array<Datagram, kMaxDatagramsPerCall> datagrams{};
};

BatchReceiver::BatchReceiver(std::size_t max_payload_size) : batch_(std::make_unique<Batch>()) {
  batch_->payloads.resize(max_payload_size * kMaxDatagramsPerCall);
  for (std::size_t index = 0; index < kMaxDatagramsPerCall; ++index) batch_->prepare_message(index);
}

BatchReceiver::~BatchReceiver() = default;

std::span<const Datagram> BatchReceiver::receive_datagrams(const FileDescriptor& socket) {
  auto& messages = batch_->messages;
  const std::size_t count =
      std::max(recvmmsg(socket.get(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr), 0);
  std::optional<ClockPair> clocks;
  for (std::size_t index = 0; index < count; ++index) {
    batch_->datagrams.at(index) =
        parse_message(messages.at(index).msg_hdr, messages.at(index).msg_len, clocks);
    batch_->prepare_message(index);
  }
  return std::span(batch_->datagrams).first(count);
}

}  // namespace vento
