// One UDP socket in each node's namespace, all bound to the same port.
#pragma once

#include <asio/ip/udp.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <boost/endian/arithmetic.hpp>
#include <map>

#include "address/ipv6.hpp"
#include "support/lag.hpp"
#include "support/worker.hpp"

namespace vento::lab {

/// The payload of flow packets and probes.
struct Payload {
  /// The packet's number in its flow, or the probe round.
  boost::endian::big_uint64_t sequence_number{};
  /// Any other node discards the packet, even if it has taken over the destination address.
  boost::endian::big_int64_t target{};
  boost::endian::big_int64_t source{};
  boost::endian::big_uint32_t flow{};
  boost::endian::big_uint32_t batch{};
  /// Where to answer a probe. All zero in an answer.
  Ipv6Address reply_address{};
  bool is_stable = false;
  std::array<std::uint8_t, 47> padding{};
  LagField lag{};
};
static_assert(sizeof(Payload) == 100);

/// Calls `handle_message` for every datagram on `socket` that has the size of a `Message`.
template <typename Message>
void receive_messages(asio::ip::udp::socket& socket, std::function<void(const Message&)> handle_message) {
  socket.async_wait(
      asio::socket_base::wait_read, [&socket, handler = std::move(handle_message)](auto) mutable {
        Message message;
        while (recv(socket.native_handle(), &message, sizeof message, MSG_DONTWAIT | MSG_TRUNC) ==
               sizeof message) {
          handler(message);
        }
        receive_messages<Message>(socket, std::move(handler));
      });
}

class NodeSockets {
 public:
  using PayloadHandler = std::function<void(const Payload&)>;

  NodeSockets(Worker& worker, std::uint16_t port, const PayloadHandler& handle_payload);

  /// Sends from `payload.source`. A packet without a route is lost like any other.
  void send_payload(const Ipv6Address& destination, std::uint16_t port, const Payload& payload);
  /// Like send_payload, but to the port of these sockets, and on another thread if one is about to be free.
  void post_payload(const Ipv6Address& destination, const Payload& payload);

 private:
  static constexpr int kMaxQueuedCount = 32;

  std::uint16_t port_;
  std::map<ScenarioNodeId, asio::ip::udp::socket> sockets_;
  std::atomic<int> queued_count_ = 0;
  /// A send lasts until the kernel has forwarded the packet along its whole path.
  asio::thread_pool senders_{4};
};

}  // namespace vento::lab
