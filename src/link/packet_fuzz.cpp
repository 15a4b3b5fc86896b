// libFuzzer target: feeds packets to one end of a live adjacency.
//
// The input is a sequence of records: | 1 byte of time | 1 byte of length | payload |. Each payload is
// delivered as it is, and again with the adjacency's session ID and a valid tag, so that it reaches the
// channel.
#include "link/authenticator.hpp"
#include "link/packet.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

void deliver_records(ByteSpan input) {
  Network network(1);
  network.run_for(1ms);
  const std::uint64_t session_id =
      link_detail::decode_packet(network.right.sent_packets.back().second.payload)
          .value_or(link_detail::PacketFields{})
          .session_id;
  const link_detail::Authenticator authenticator({kMeshKey});
  const Ipv6Address& source = network.right.interface.link_local_address;
  network.left.echoes_messages = true;
  network.left.send_messages(Priority::kRouting, 2, 2000);
  while (input.size() >= 2) {
    const ByteSpan record = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    network.left.link->receive_packet(network.now, kInterface, source, record);
    if (std::optional<link_detail::PacketFields> fields = link_detail::decode_packet(record)) {
      if (fields->type == link_detail::PacketType::kData) {
        fields->session_id = session_id;
      }
      fields->handshake.group_sizes = kDefaultGroupSizes;
      Bytes payload = link_detail::encode_packet(*fields);
      authenticator.sign_packet(source, payload);
      network.left.link->receive_packet(network.now, kInterface, source, payload);
    }
    network.run_for(10us * input[0] * input[0]);
    input = input.subspan(2 + record.size());
  }
}

}  // namespace
}  // namespace vento::link_test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vento::link_detail::decode_packet({data, size});
  vento::link_test::deliver_records({data, size});
  return 0;
}
