// The echo service of the mock upstream, which all gateways of this host share.
#pragma once

#include <asio/ip/udp.hpp>

#include "support/worker.hpp"

namespace vento::lab {

class UpstreamServer {
 public:
  /// Leaves the calling thread in the upstream's namespace.
  explicit UpstreamServer(Worker& worker);

 private:
  void echo_datagrams();

  asio::ip::udp::socket socket_;
};

}  // namespace vento::lab
