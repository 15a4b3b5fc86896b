// Netlink transport: batched requests, dumps and notifications. libmnl frames the messages.
#pragma once

#include <libmnl/libmnl.h>

#include <cstring>
#include <functional>
#include <optional>

#include "base/types.hpp"
#include "os/file_descriptor.hpp"

namespace vento {

using NetlinkHandler = std::function<void(const nlmsghdr&)>;

/// A view of the attributes of a message or of a nested attribute.
class NetlinkAttributes {
 public:
  explicit NetlinkAttributes(ByteSpan bytes) : bytes_(bytes) {}
  NetlinkAttributes(const nlmsghdr& message, std::size_t header_size);

  [[nodiscard]] ByteSpan get_all_bytes() const { return bytes_; }
  /// Returns an empty span if the attribute is absent.
  [[nodiscard]] ByteSpan get_bytes(std::uint16_t type) const;
  [[nodiscard]] std::string get_string(std::uint16_t type) const;
  /// Returns no value if the attribute is absent or its size is not that of `Value`.
  template <typename Value>
  [[nodiscard]] std::optional<Value> get_value(std::uint16_t type) const {
    const ByteSpan bytes = get_bytes(type);
    if (bytes.size() != sizeof(Value)) return std::nullopt;
    Value value{};
    std::memcpy(&value, bytes.data(), sizeof(Value));
    return value;
  }

 private:
  ByteSpan bytes_;
};

template <typename Header>
const Header& get_header(const nlmsghdr& message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(&message));
}

template <typename Value>
void put_attribute(nlmsghdr& message, std::uint16_t type, const Value& value) {
  mnl_attr_put(&message, type, sizeof(value), &value);
}

/// The kernel executes requests inside sendmsg, so only failures need a reply and nothing waits for one.
class NetlinkClient {
 public:
  explicit NetlinkClient(int protocol);
  /// Sends up to `max_batch_size` bytes of requests in one datagram, as a transaction requires.
  NetlinkClient(int protocol, std::size_t max_batch_size);

  [[nodiscard]] std::uint32_t get_port_id() const;
  /// Makes the kernel filter dumps by the fields of their requests, if it can.
  void enable_dump_filters();

  /// Queues a request of at most 2,048 bytes. The caller appends attributes before the next call.
  template <typename Header>
  nlmsghdr& queue_request(std::uint16_t type, std::uint16_t flags, const Header& header) {
    nlmsghdr& message = start_message(type, flags);
    std::memcpy(mnl_nlmsg_put_extra_header(&message, sizeof(header)), &header, sizeof(header));
    return message;
  }
  /// Executes the queued requests and returns 0 or an errno value for each, in order.
  std::vector<int> send_requests();
  /// Executes the one queued request and passes each reply to `handler`, which must not use this client.
  /// Returns 0 or an errno value. EINTR means that the table changed during a dump.
  /// A dump stops with the datagram that reaches `max_reply_count`, and the client is then unusable.
  int send_query(const NetlinkHandler& handler, std::size_t max_reply_count = SIZE_MAX);

 private:
  nlmsghdr& start_message(std::uint16_t type, std::uint16_t flags);
  void finish_message();
  void send_batch(const NetlinkHandler& handler, std::size_t max_reply_count = SIZE_MAX);

  FileDescriptor socket_;
  std::size_t max_batch_size_;
  Bytes batch_;
  nlmsghdr* open_message_ = nullptr;
  /// Indexed by the sequence number of the request.
  std::vector<int> errors_;
};

class NetlinkSubscription {
 public:
  /// A socket filter drops the notifications that `ignored_port_id` causes, and those of `ignored_type`
  /// that the kernel itself causes.
  NetlinkSubscription(std::uint32_t groups, std::uint32_t ignored_port_id, std::uint16_t ignored_type);
  /// Subscribes to a multicast group of generic netlink.
  explicit NetlinkSubscription(std::uint32_t generic_group);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Passes each queued notification to `handler`. Returns false if the kernel dropped some (ENOBUFS).
  bool receive_notifications(const NetlinkHandler& handler);

 private:
  FileDescriptor socket_;
};

}  // namespace vento
