#include "traffic/node_sockets.hpp"

#include <asio/ip/unicast.hpp>
#include <asio/post.hpp>

#include "support/system.hpp"

namespace vento::lab {

using asio::ip::udp;

NodeSockets::NodeSockets(Worker& worker, std::uint16_t port, const PayloadHandler& handle_payload)
    : port_(port) {
  for (const Json& item : worker.get_config().at("nodes")) {
    const ScenarioNodeId node = item.at("id");
    enter_namespace(item.at("namespace"));
    auto& socket =
        sockets_.try_emplace(node, worker.get_context(), udp::endpoint(udp::v6(), port)).first->second;
    socket.non_blocking(true);
    socket.set_option(asio::ip::unicast::hops(255));
    set_receive_buffer_size(socket.native_handle(), 1 << 22);
    receive_messages<Payload>(socket, [handle_payload, node](const Payload& payload) {
      if (payload.target == node) handle_payload(payload);
    });
  }
}

void NodeSockets::send_payload(const Ipv6Address& destination, std::uint16_t port, const Payload& payload) {
  const udp::endpoint endpoint(asio::ip::address_v6(destination), port);
  sendto(sockets_.at(payload.source).native_handle(), &payload, sizeof payload, 0, endpoint.data(),
         endpoint.size());
}

void NodeSockets::post_payload(const Ipv6Address& destination, const Payload& payload) {
  // A long queue would send to stale locators.
  if (queued_count_ >= kMaxQueuedCount) return send_payload(destination, port_, payload);
  ++queued_count_;
  asio::post(senders_, [this, destination, payload] {
    send_payload(destination, port_, payload);
    --queued_count_;
  });
}

}  // namespace vento::lab
