// libFuzzer target: feeds gossip and relay messages to running nodes through authenticated neighbors.
//
// Three nodes form a chain, with groups of two so that they need a division and a second level. Each link
// passes through a pair of proxies that record the messages. The input chooses when to advance time, and
// which recorded message to send again with which fields changed.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>
#include <stdexcept>

#include "consensus/committee_member.hpp"
#include "directory/directory.hpp"
#include "group/gossip.hpp"
#include "migration/detour_detector.hpp"
#include "migration/retirement.hpp"
#include "node/node.hpp"
#include "placement/slot_table.hpp"
#include "placement/split_detector.hpp"

namespace vento {
namespace {

/// Changes one field of a message. It takes IDs from `ids`, because the fuzzer could not guess them.
class Mutator {
 public:
  Mutator(FuzzedDataProvider& input, std::vector<std::uint64_t> ids) : input_(input), ids_(std::move(ids)) {}

  template <typename Message>
  void mutate_bytes(Bytes& bytes) {
    auto message = decode_message<Message>(bytes).value_or(Message{});
    mutate_field(message);
    bytes = encode_message(message);
  }

 private:
  std::size_t draw_index(std::size_t size) { return input_.ConsumeIntegralInRange<std::size_t>(0, size - 1); }

  template <typename... Messages>
  void mutate_payload(Envelope& envelope) {
    ((envelope.type == Messages::kType ? mutate_bytes<Messages>(envelope.payload) : void()), ...);
  }

  template <codec::Record T>
  void mutate_member(T& record) {
    std::apply(
        [&](auto&... fields) {
          std::size_t index = draw_index(sizeof...(fields));
          ((index-- == 0 ? mutate_field(fields) : void()), ...);
        },
        record.tie_fields());
  }

  void mutate_field(Envelope& envelope) {
    if (draw_index(4) == 3) return mutate_member(envelope);
    mutate_payload<ConsensusMessage, SlotRequest, SlotReply, MoveOrder, SurveyRequest, SurveyReply,
                   ReservationRequest, ReservationReply, Probe, ProbeReply, LossNotice, SiblingRequest,
                   SiblingReply, Search, Publication, RelayedDatagram, LookupBatch>(envelope);
  }

  void mutate_field(ReplicaMessage& message) {
    input_.ConsumeBool() ? mutate_bytes<SlotTable>(message.value) : mutate_member(message);
  }

  template <typename T>
  void mutate_field(T& field) {
    if constexpr (codec::Record<T>) {
      mutate_member(field);
    } else if constexpr (codec::Scalar<T>) {
      field = static_cast<T>(mutate_integer(static_cast<std::uint64_t>(field)));
    } else if constexpr (std::is_constructible_v<T, Duration>) {
      field = T(Duration(mutate_integer(0)));
    } else if constexpr (requires { field.reset(); }) {
      draw_index(4) == 3 ? field.reset() : mutate_field(field ? *field : field.emplace());
    } else if constexpr (!std::is_empty_v<T>) {
      if constexpr (requires { field.clear(); }) {
        if (field.empty() || draw_index(4) == 3) field.resize(draw_index(field.size() + 2));
      }
      if (!field.empty()) mutate_field(field[draw_index(field.size())]);
    }
  }

  std::uint64_t mutate_integer(std::uint64_t value) {
    const auto byte = input_.ConsumeIntegral<std::uint8_t>();
    return input_.PickValueInArray<std::uint64_t>(
        {value + 1, byte % 16U, ids_[byte % ids_.size()], ~std::uint64_t{0} >> byte % 64});
  }

  FuzzedDataProvider& input_;
  std::vector<std::uint64_t> ids_;
};

LinkConfig make_link_config() { return {.mesh_keys = {MeshKey{1}}, .group_sizes = {2, 2, 2, 2, 2, 2}}; }

/// The neighbor of `node` on one interface. It has the incarnation of the node behind `counterpart`.
struct Proxy final : LinkListener {
  static constexpr Ipv6Address kNodeAddress{0xfe, 0x80, 1};
  static constexpr Ipv6Address kProxyAddress{0xfe, 0x80, 2};

  Proxy(Instant now, Node& node, InterfaceIndex interface, const NodeStatus& peer, Random& random)
      : node(node),
        interface(interface),
        link(make_link_config(), peer.node_id, peer.incarnation, random, *this) {
    node.get_link_layer().set_interface(now, {interface, kNodeAddress});
    link.set_interface(now, {interface, kProxyAddress});
  }

  void handle_neighbor_up(NeighborId id) override { neighbor = id; }
  void handle_neighbor_down(NeighborId /*id*/) override {}
  void handle_cost_change(NeighborId /*id*/) override {}
  Bytes produce_message(NeighborId /*id*/) override { return {}; }
  bool handle_message(NeighborId /*id*/, Priority priority, ByteSpan message) override {
    counterpart->messages.emplace_back(priority, Bytes(message.begin(), message.end()));
    return true;
  }

  void queue_messages() {
    for (; neighbor != 0 && sent_count < messages.size(); ++sent_count) {
      link.send_message(neighbor, messages[sent_count].first, messages[sent_count].second);
    }
  }

  void send_packets(Instant now) {
    std::vector<Packet> packets;
    if (link.get_next_deadline() <= now) link.poll(now, packets);
    for (const Packet& packet : packets) {
      node.get_link_layer().receive_packet(now, interface, kProxyAddress, packet.payload);
    }
  }

  Node& node;
  InterfaceIndex interface;
  LinkLayer link;
  Proxy* counterpart = nullptr;
  NeighborId neighbor = 0;
  /// Every message for `node` so far.
  std::vector<std::pair<Priority, Bytes>> messages;
  std::size_t sent_count = 0;
};

class Chain {
 public:
  Chain() {
    for (std::uint8_t id = 1; id <= 3; ++id) {
      nodes_.emplace_back(
          now_,
          NodeConfig{
              .link = make_link_config(), .lease_duration = 20s, .node_id = id, .node_key = NodeKey{id}},
          Random::Seed{id});
    }
    for (InterfaceIndex index = 1; index < nodes_.size(); ++index) {
      Proxy& left =
          proxies_.emplace_back(now_, nodes_[index - 1], index, nodes_[index].get_status(), random_);
      Proxy& right =
          proxies_.emplace_back(now_, nodes_[index], index, nodes_[index - 1].get_status(), random_);
      left.counterpart = &right;
      right.counterpart = &left;
    }
  }

  /// Ends early after a fixed number of steps, because false messages can keep the nodes busy forever.
  void run_for(Duration duration) {
    const Instant end = now_ + duration;
    for (int step = 0; step < 200 && now_ < end; ++step) {
      for (Node& node : nodes_) poll_node(node);
      Instant next = end;
      for (Proxy& proxy : proxies_) {
        proxy.queue_messages();
        proxy.send_packets(now_);
        next = std::min({next, proxy.link.get_next_deadline(), proxy.node.get_next_deadline()});
      }
      now_ = std::max(next, now_ + 1ms);
    }
  }

  void inject_message(FuzzedDataProvider& input) {
    auto& messages = proxies_[input.ConsumeIntegral<std::uint8_t>() % proxies_.size()].messages;
    auto [priority, bytes] = messages[input.ConsumeIntegral<std::uint8_t>() % messages.size()];
    Mutator mutator(input, list_ids());
    for (int count = input.ConsumeIntegralInRange(0, 8); count > 0; --count) {
      priority == Priority::kRouting ? mutator.mutate_bytes<GossipMessage>(bytes)
                                     : mutator.mutate_bytes<Envelope>(bytes);
    }
    if (input.ConsumeIntegralInRange(0, 7) == 7) {
      const std::string suffix = input.ConsumeRandomLengthString(8);
      bytes.insert(bytes.end(), suffix.begin(), suffix.end());
    }
    messages.emplace_back(priority, std::move(bytes));
  }

  /// Starts a lookup, and sends the latest directory datagram again with one field changed.
  void inject_datagram(FuzzedDataProvider& input) {
    const auto draw_directory = [&]() -> Directory& {
      return nodes_[input.ConsumeIntegral<std::uint8_t>() % nodes_.size()].get_directory();
    };
    const StableId target = draw_directory().get_id();
    draw_directory().resolve_id(now_, target);
    Mutator(input, list_ids()).mutate_bytes<DirectMessage>(datagram_);
    draw_directory().receive_datagram(now_, datagram_);
  }

  [[nodiscard]] bool is_addressed() const {
    return std::ranges::none_of(nodes_, [](const Node& node) { return node.get_status().locators.empty(); });
  }

 private:
  void poll_node(Node& node) {
    if (node.get_next_deadline() > now_) return;
    const Output output = node.poll(now_);
    for (const DirectDatagram& datagram : output.directory.datagrams) {
      datagram_ = datagram.payload;
      for (Node& receiver : nodes_) {
        if (std::ranges::count(receiver.get_status().locators, datagram.locator, &Locator::address) > 0)
          receiver.get_directory().receive_datagram(now_, datagram_);
      }
    }
    for (const Packet& packet : output.packets) {
      for (Proxy& proxy : proxies_) {
        if (&proxy.node != &node || proxy.interface != packet.interface_index) continue;
        proxy.link.receive_packet(now_, proxy.interface, Proxy::kNodeAddress, packet.payload);
      }
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> list_ids() const {
    std::vector<std::uint64_t> ids;
    for (const Node& node : nodes_) {
      const NodeStatus status = node.get_status();
      ids.push_back(status.incarnation);
      for (const Locator& locator : status.locators) {
        ids.insert(ids.end(), locator.group_ids.begin(), locator.group_ids.end());
      }
    }
    return ids;
  }

  Instant now_{1h};
  Random random_{1};
  std::deque<Node> nodes_;
  std::deque<Proxy> proxies_;
  Bytes datagram_;
};

}  // namespace
}  // namespace vento

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  vento::Chain chain;
  for (int second = 0; second < 5; ++second) chain.run_for(std::chrono::seconds(1));
  if (!chain.is_addressed())
    throw std::logic_error("a node has no locator after 5 s without injected messages");
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // Starting the nodes dominates a run, so a short input is extended with pseudorandom bytes. The provider
  // reads from the end.
  vento::Random::Seed seed{};
  std::copy_n(data, std::min<std::size_t>(size, 4), seed.begin());
  vento::Random random(seed);
  vento::Bytes bytes(1024);
  for (std::uint8_t& byte : bytes) byte = random.draw_below(256);
  bytes.insert(bytes.end(), data, data + size);

  FuzzedDataProvider input(bytes.data(), bytes.size());
  vento::Chain chain;
  chain.run_for(std::chrono::milliseconds(500));
  for (int count = 0; count < 64 && input.remaining_bytes() > 0; ++count) {
    if (count % 4 == 0) chain.run_for(std::chrono::milliseconds(1 << input.ConsumeIntegralInRange(0, 13)));
    chain.inject_message(input);
    if (count % 4 == 0) chain.inject_datagram(input);
  }
  chain.run_for(std::chrono::seconds(2));
  return 0;
}
