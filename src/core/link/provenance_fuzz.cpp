// libFuzzer target: a sender without any key must open no session with a certified node, end none, and send
// no message.
//
// The input is a sequence of records: | template index | offset | delay | length | data |, the first four one
// byte each. The data is delivered as a packet, and then as the change to a genuine one from `offset` on.
#include <cstdlib>

#include "link/test_members.hpp"

namespace vento::link_test {
namespace {

void deliver_forgeries(ByteSpan input) {
  MemberNetwork network(1);
  network.enroll_host(network.left);
  network.enroll_host(network.right);
  network.wait_for_adjacency();
  network.exchange_introductions();
  network.run_for(1ms);
  constexpr std::size_t kHeaderSize = 4;
  while (input.size() >= kHeaderSize) {
    const ByteSpan data =
        input.subspan(kHeaderSize, std::min<std::size_t>(input[3], input.size() - kHeaderSize));
    Bytes payload = network.right.sent_packets[input[0] % network.right.sent_packets.size()].second.payload;
    for (std::size_t index = 0; index < data.size(); ++index)
      payload[(input[1] + index) % payload.size()] ^= data[index];
    for (const Ipv6Address& source :
         {network.right.interface.link_local_address, Ipv6Address{0xfe, 0x80, 9}}) {
      network.left.link->receive_packet(network.now, kInterface, source, data);
      network.left.link->receive_packet(network.now, kInterface, source, payload);
    }
    network.run_for(10us * input[2] * input[2]);
    input = input.subspan(kHeaderSize + data.size());
  }
  if (network.left.link->get_counters().neighbor_up_count != 1 || network.get_down_count() != 0 ||
      !network.left.messages.empty())
    std::abort();
}

}  // namespace
}  // namespace vento::link_test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vento::link_test::deliver_forgeries({data, size});
  return 0;
}
