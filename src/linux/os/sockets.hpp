// Typed forms of the socket calls.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

#include <memory>

#include "address/ipv6.hpp"
#include "base/types.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

FileDescriptor open_socket(int family, int type, int protocol = 0);
/// Returns a non-blocking raw socket that receives the ICMPv6 messages of `types`. It is not open without
/// CAP_NET_RAW.
FileDescriptor open_icmp_socket(std::initializer_list<std::uint8_t> types);

/// Returns 0, or -1 with errno set.
template <typename Value>
int set_socket_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value));
}

/// Returns 0, or -1 with errno set.
template <typename Address>
int bind_socket(const FileDescriptor& socket, const Address& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

/// Returns 0, or -1 with errno set.
template <typename Address>
int connect_socket(const FileDescriptor& socket, const Address& address, socklen_t size = sizeof(Address)) {
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), size);
}

/// Sets both buffer limits. In a user namespace the kernel caps them at net.core.rmem_max and wmem_max.
void set_buffer_sizes(const FileDescriptor& socket, int byte_count);

/// Returns the speed that the driver of the interface reports, or 0. The lowest speed of Ethernet counts as
/// 0, because virtual devices such as TUN report it whatever their rate.
std::uint32_t read_port_rate_kbit(const FileDescriptor& socket, const std::string& interface_name);

/// Throws std::system_error if `path` is too long.
sockaddr_un make_unix_address(const std::string& path);
sockaddr_in6 make_ipv6_address(const Ipv6Address& address, std::uint16_t port, InterfaceIndex scope = 0);

struct Datagram {
  InterfaceIndex interface_index = 0;
  /// When sending, all zero lets the kernel choose.
  Ipv6Address source{};
  Ipv6Address destination{};
  ByteSpan payload;
  /// Only for a received datagram. With SO_TIMESTAMP, the time at which the kernel received it.
  Instant arrival_time{};
};

/// Returns 0 or an errno value.
int send_datagram(const FileDescriptor& socket, const Datagram& datagram, std::uint16_t port);
/// Returns no value if nothing is queued. The payload refers to `buffer` and is truncated to its size.
/// `destination` is not set, and `interface_index` is 0 unless the source is link-local.
std::optional<Datagram> receive_datagram(const FileDescriptor& socket, std::span<std::uint8_t> buffer);

inline constexpr std::size_t kMaxDatagramsPerCall = 8;
/// Sends up to kMaxDatagramsPerCall of `datagrams` with one system call. Returns how many preceded the first
/// failure.
std::size_t send_datagrams(const FileDescriptor& socket, std::span<const Datagram> datagrams,
                           std::uint16_t port);

/// Like receive_datagram, for up to kMaxDatagramsPerCall datagrams with one system call.
class BatchReceiver {
 public:
  explicit BatchReceiver(std::size_t max_payload_size);
  ~BatchReceiver();

  /// The result and its payloads are valid until the next call.
  std::span<const Datagram> receive_datagrams(const FileDescriptor& socket);

 private:
  struct Batch;
  std::unique_ptr<Batch> batch_;
};

}  // namespace vento
