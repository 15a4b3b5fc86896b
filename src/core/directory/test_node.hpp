// For tests: the resolver of one node, without a mesh. The test moves time and messages itself.
#pragma once

#include "directory/clone_detector.hpp"
#include "directory/move_notifier.hpp"

namespace vento {

inline Ipv6Address make_locator(std::uint8_t position) { return {0xfd, 0x76, position}; }

inline Bytes make_packet(StableId destination, std::size_t size = 100) {
  Bytes packet(size, 0x60);
  std::ranges::copy(get_stable_address(destination), &packet[24]);
  return packet;
}

struct TestNode {
  /// Nodes with equal `key` and different `position` are two incarnations of one owner.
  TestNode(std::uint8_t key, std::uint8_t position)
      : context(Instant(1s), kDefaultGroupSizes, 300s, {position}),
        endpoint{context, {{key}, context.self, context.now}} {
    endpoint.signer.set_locator(make_locator(position));
  }

  DirectoryOutput poll(Duration elapsed = {}) {
    context.now += elapsed;
    notifier.poll();
    resolver.poll();
    return std::exchange(endpoint.output, {});
  }

  std::size_t count_datagrams(Duration duration) {
    std::size_t datagram_count = poll().datagrams.size();
    for (; duration > 0s; duration -= 10ms) datagram_count += poll(10ms).datagrams.size();
    return datagram_count;
  }

  /// Sends a packet to `owner` and returns its answer to the resulting search.
  LocatorRecord request_answer(const TestNode& owner) {
    resolver.handle_user_packet(make_packet(owner.id));
    poll();
    return owner.endpoint.signer.sign_answer(owner.context.now, endpoint.searches.back().nonce);
  }

  LocatorRecord move_to(std::uint8_t position) {
    endpoint.signer.set_locator(make_locator(position));
    notifier.start_updates();
    return endpoint.signer.get_record();
  }

  Context context;
  DirectoryEndpoint endpoint;
  Resolver resolver{endpoint};
  MoveNotifier notifier{endpoint, resolver};
  CloneDetector clone_detector{endpoint};
  StableId id = endpoint.signer.get_id();
};

}  // namespace vento
