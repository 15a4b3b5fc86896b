#include "traffic/upstream_server.hpp"

#include "support/ports.hpp"
#include "support/system.hpp"
#include "traffic/node_sockets.hpp"

namespace vento::lab {

UpstreamServer::UpstreamServer(Worker& worker) : socket_(worker.get_context()) {
  const Json& config = worker.get_config();
  enter_namespace(config.at("upstream_namespace"));
  socket_.open(asio::ip::udp::v6());
  socket_.bind({asio::ip::make_address_v6(config.at("upstream_address").get<std::string>()), kUpstreamPort});
  socket_.non_blocking(true);
  set_receive_buffer_size(socket_.native_handle(), 1 << 24);
  enable_arrival_timestamps(socket_.native_handle());
  echo_datagrams();
}

void UpstreamServer::echo_datagrams() {
  std::array<std::uint8_t, sizeof(Payload)> datagram{};
  while (true) {
    const Reception request = receive_packet(socket_.native_handle(), datagram);
    if (request.bytes.empty()) break;
    write_lag_s(request.bytes, read_lag_s(request.bytes) + request.wait_s);
    sendto(socket_.native_handle(), request.bytes.data(), request.bytes.size(), 0,
           reinterpret_cast<const sockaddr*>(&request.source), request.source_size);
  }
  socket_.async_wait(asio::socket_base::wait_read, [this](std::error_code) { echo_datagrams(); });
}

}  // namespace vento::lab
