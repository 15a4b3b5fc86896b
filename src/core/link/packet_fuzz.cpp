// libFuzzer target: feeds packets to one end of a live adjacency.
//
// The input is a sequence of records: | template index | delay | length | data |, the first three one byte
// each. The data is delivered as a packet, then appended to the fields of one of the other end's packets and
// signed. A later field overrides an earlier one, so the fuzzer controls every value behind the
// authentication.
#include "link/authenticator.hpp"
#include "link/compression_history.hpp"
#include "link/packet.hpp"
#include "link/test_network.hpp"

namespace vento::link_test {
namespace {

void deliver_records(ByteSpan input) {
  Network network(1);
  network.run_for(1ms);
  const link_detail::Authenticator authenticator({kMeshKey});
  const Ipv6Address& source = network.right.interface.link_local_address;
  network.left.echoes_messages = true;
  network.left.send_messages(Priority::kRouting, 2, 2000);
  network.right.send_messages(Priority::kControl, 2, 2000);
  constexpr std::size_t kHeaderSize = 3;
  while (input.size() >= kHeaderSize) {
    const ByteSpan data =
        input.subspan(kHeaderSize, std::min<std::size_t>(input[2], input.size() - kHeaderSize));
    network.left.link->receive_packet(network.now, kInterface, source, data);
    Bytes payload = network.right.sent_packets[input[0] % network.right.sent_packets.size()].second.payload;
    payload.insert(payload.end() - link_detail::kTagSize, data.begin(), data.end());
    authenticator.sign_packet(source, payload);
    network.left.link->receive_packet(network.now, kInterface, source, payload);
    network.run_for(10us * input[1] * input[1]);
    input = input.subspan(kHeaderSize + data.size());
  }
}

}  // namespace
}  // namespace vento::link_test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vento::link_detail::decode_packet({data, size});
  vento::link_detail::CompressionHistory().decompress_message({data, size});
  vento::link_test::deliver_records({data, size});
  return 0;
}
