// For tests: link layers on one simulated segment that delays, drops, reorders and duplicates packets.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "link/link_layer.hpp"

namespace vento::link_test {

inline constexpr InterfaceIndex kInterface = 7;
inline constexpr MeshKey kMeshKey{1};

/// What happens to the packets that one host sends.
struct Conditions {
  Duration delay = 100us;
  /// A random extra delay, which reorders packets.
  Duration jitter{};
  unsigned loss_percent = 0;
  unsigned multicast_loss_percent = 0;
  unsigned duplicate_percent = 0;
  /// 0 for no limit.
  std::int64_t rate_kbit = 0;
  /// Bytes that pass at once after an idle time, as in a token bucket filter.
  std::int64_t shaper_burst_size = 0;
  Duration max_queue_delay = 1s;
  /// A frame is dropped unless all of it fits in the queue, so a full queue admits only small frames.
  bool has_byte_limit = false;

  [[nodiscard]] Duration get_serialization_time(std::int64_t size) const {
    return Duration(rate_kbit == 0 ? 0 : size * 8000 / rate_kbit);
  }
};

inline constexpr Conditions kBridge{.delay = 25ms, .loss_percent = 5, .rate_kbit = 256};

inline Bytes draw_message(Random& random, std::size_t size) {
  Bytes message(size);
  std::ranges::generate(message, [&] { return random.draw_below(256); });
  return message;
}

/// One machine, and the record of what its link layer reported.
struct Host : LinkListener {
  LinkConfig config{.mesh_keys = {kMeshKey}};
  InterfaceConfig interface;
  Conditions conditions;
  std::unique_ptr<LinkLayer> link;
  /// The process does not run before this time. Packets wait in its socket.
  Instant stalled_until;
  /// The process stalls for this long between each poll and sending its packets.
  Duration send_delay{};
  Instant queue_empty_at;

  /// The latest neighbor; 0 once it is down.
  NeighborId neighbor = 0;
  int down_count = 0;
  int cost_change_count = 0;
  std::map<NeighborId, std::uint64_t> costs;
  std::map<Priority, std::vector<Bytes>> messages;
  std::deque<Bytes> messages_to_produce;
  Random message_random{1};
  bool echoes_messages = false;
  std::vector<std::pair<Instant, Packet>> sent_packets;

  void handle_neighbor_up(NeighborId id) override {
    neighbor = id;
    costs[id] = link->get_neighbor(id).get_fine_cost();
  }
  void handle_neighbor_down(NeighborId id) override {
    neighbor = neighbor == id ? 0 : neighbor;
    ++down_count;
  }
  void handle_cost_change(NeighborId id) override {
    const std::uint64_t cost = link->get_neighbor(id).get_fine_cost();
    cost_change_count += std::exchange(costs[id], cost) != cost ? 1 : 0;
  }
  bool handle_message(NeighborId id, Priority priority, ByteSpan message) override {
    const Bytes& copy = messages[priority].emplace_back(message.begin(), message.end());
    if (echoes_messages) {
      link->send_message(id, priority, copy);
    }
    return !message.empty();
  }
  Bytes produce_message(NeighborId /*id*/) override {
    Bytes message;
    if (!messages_to_produce.empty()) {
      message = std::move(messages_to_produce.front());
      messages_to_produce.pop_front();
    }
    return message;
  }

  /// The messages are random, so compression does not reduce the load.
  void send_messages(Priority priority, std::size_t count, std::size_t size) {
    for (std::size_t index = 0; index < count; ++index) {
      link->send_message(neighbor, priority, draw_message(message_random, size));
    }
  }

  /// Returns when a frame leaves the transmit queue, or no value if the queue is full.
  std::optional<Instant> enqueue_frame(Instant now, std::size_t size) {
    const Duration frame_time = conditions.get_serialization_time(static_cast<std::int64_t>(size));
    if (queue_empty_at + (conditions.has_byte_limit ? frame_time : 0s) > now + conditions.max_queue_delay) {
      return std::nullopt;
    }
    queue_empty_at =
        std::max(queue_empty_at, now - conditions.get_serialization_time(conditions.shaper_burst_size)) +
        frame_time;
    return std::max(now, queue_empty_at);
  }

  /// Returns the most bytes sent in any 5 s.
  [[nodiscard]] std::size_t get_peak_byte_count() const {
    std::size_t peak_count = 0;
    std::size_t byte_count = 0;
    auto oldest = sent_packets.begin();
    for (const auto& [sent_at, packet] : sent_packets) {
      byte_count += packet.payload.size() + kPacketOverhead;
      for (; oldest->first < sent_at - 5s; ++oldest) {
        byte_count -= oldest->second.payload.size() + kPacketOverhead;
      }
      peak_count = std::max(peak_count, byte_count);
    }
    return peak_count;
  }
};

class Network {
 public:
  /// Starts `host_count` hosts, at least two. They send nothing until the network runs.
  explicit Network(std::uint64_t seed, const Conditions& conditions = {}, std::size_t host_count = 2)
      : random(seed), hosts(host_count), left(hosts[0]), right(hosts[1]) {
    std::uint8_t number = 0;
    for (Host& host : hosts) {
      ++number;
      host.interface = {kInterface, {0xfe, 0x80, number}, {2, number}};
      host.conditions = conditions;
      restart_host(host);
    }
  }

  /// Replaces the host's link layer by a new incarnation with its current `config` and `interface`.
  void restart_host(Host& host) {
    host.neighbor = 0;
    host.link = std::make_unique<LinkLayer>(host.config, host.interface.link_local_address[2],
                                            random.draw_id(), random, host);
    host.link->set_interface(now, host.interface);
  }

  void set_loss(unsigned loss_percent) {
    for (Host& host : hosts) {
      host.conditions.loss_percent = loss_percent;
    }
  }

  /// Returns false if `is_done` does not hold within `timeout`.
  bool run_until(Duration timeout, const std::function<bool()>& is_done) {
    const Instant end = now + timeout;
    while (!is_done()) {
      Instant next = deliveries_.empty() ? kNever : deliveries_.begin()->first;
      for (const Host& host : hosts) {
        next = std::min(next, std::max(host.link->get_next_deadline(), host.stalled_until));
      }
      now = std::clamp(next, now, end);
      if (next > end) {
        return false;
      }
      run_step();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until(duration, [] { return false; });
  }

  /// Runs with user traffic reported on every interface.
  void run_busy_for(Duration duration) {
    for (const Instant end = now + duration; now < end; run_for(std::min<Duration>(1s, end - now))) {
      for (const Host& host : hosts) {
        host.link->report_user_traffic(now, kInterface);
      }
    }
  }

  bool wait_for_adjacency(Duration timeout = 10s) {
    return run_until(timeout, [this] { return left.neighbor != 0 && right.neighbor != 0; });
  }
  bool wait_for_failure(Duration timeout) {
    return run_until(timeout, [this] { return left.neighbor == 0 && right.neighbor == 0; });
  }
  bool wait_for_messages(Host& host, Priority priority, std::size_t count, Duration timeout) {
    return run_until(timeout, [&] { return host.messages[priority].size() >= count; });
  }

  /// Returns the changes at both ends since the last call. The first rate of a link is one at each.
  int take_cost_change_count() {
    return std::exchange(left.cost_change_count, 0) + std::exchange(right.cost_change_count, 0);
  }

  Duration draw_duration(Duration limit) { return Duration(random.draw_below(limit.count() + 1)); }
  [[nodiscard]] int get_down_count() const { return left.down_count + right.down_count; }

  Random random;
  Instant now{1h};
  std::vector<Host> hosts;
  Host& left;
  Host& right;
  /// If set, packets for which it returns true are dropped.
  std::function<bool(const Packet&)> should_drop;
  /// If set, packets pass only between the hosts for which it returns true.
  std::function<bool(const Host& sender, const Host& receiver)> can_hear;

 private:
  struct Delivery {
    Host* receiver = nullptr;
    Ipv6Address source{};
    Bytes payload;
    Duration socket_delay{};
  };

  bool draw_event(unsigned percent) { return random.draw_below(100) < percent; }

  void run_step() {
    while (!deliveries_.empty() && deliveries_.begin()->first <= now) {
      Delivery delivery = std::move(deliveries_.extract(deliveries_.begin()).mapped());
      if (const Instant resume_at = delivery.receiver->stalled_until; now < resume_at) {
        delivery.socket_delay += resume_at - now;
        deliveries_.emplace(resume_at, std::move(delivery));
      } else {
        delivery.receiver->link->receive_packet(now, kInterface, delivery.source, delivery.payload,
                                                delivery.socket_delay);
      }
    }
    for (Host& host : hosts) {
      std::vector<Packet> packets;
      if (now >= std::max(host.link->get_next_deadline(), host.stalled_until)) {
        host.link->poll(now, packets);
        host.stalled_until = now + host.send_delay;
      }
      for (const Packet& packet : packets) {
        transmit_packet(host, packet);
      }
    }
  }

  void transmit_packet(Host& sender, const Packet& packet) {
    sender.sent_packets.emplace_back(now, packet);
    const Conditions& conditions = sender.conditions;
    const std::optional<Instant> departure =
        sender.enqueue_frame(now + sender.send_delay, packet.payload.size() + kPacketOverhead);
    if (!departure || (should_drop && should_drop(packet))) {
      return;
    }
    for (Host& receiver : hosts) {
      const bool is_addressed = packet.destination == kLinkMulticastGroup
                                    ? &receiver != &sender && !draw_event(conditions.multicast_loss_percent)
                                    : packet.destination == receiver.interface.link_local_address;
      if (!is_addressed || (can_hear && !can_hear(sender, receiver)) || draw_event(conditions.loss_percent)) {
        continue;
      }
      for (int copy_count = draw_event(conditions.duplicate_percent) ? 2 : 1; copy_count > 0; --copy_count) {
        deliveries_.emplace(*departure + conditions.delay + draw_duration(conditions.jitter),
                            Delivery{&receiver, sender.interface.link_local_address, packet.payload});
      }
    }
  }

  std::multimap<Instant, Delivery> deliveries_;
};

}  // namespace vento::link_test
