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
  echo_datagrams();
}

void UpstreamServer::echo_datagrams() {
  std::array<std::uint8_t, sizeof(Payload)> datagram{};
  asio::ip::udp::endpoint client;
  std::error_code error;
  while (const std::size_t size = socket_.receive_from(asio::buffer(datagram), client, 0, error))
    socket_.send_to(asio::buffer(datagram, size), client, 0, error);
  socket_.async_wait(asio::socket_base::wait_read, [this](std::error_code) { echo_datagrams(); });
}

}  // namespace vento::lab
