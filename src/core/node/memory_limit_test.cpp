// Floods a node with messages from a mock neighbor and measures its heap. All times are simulated.
#include <gtest/gtest.h>
#include <malloc.h>

#include <numeric>

#include "consensus/committee_member.hpp"
#include "directory/messages.hpp"
#include "group/gossip.hpp"
#include "migration/detour_detector.hpp"
#include "migration/retirement.hpp"
#include "names/messages.hpp"
#include "node/node.hpp"
#include "placement/messages.hpp"
#include "topology/node_reporter.hpp"
#include "topology/path_tracer.hpp"

// Defined only if a sanitizer replaces the allocator.
extern "C" [[gnu::weak]] std::size_t get_sanitizer_heap_size() asm("__sanitizer_get_current_allocated_bytes");

namespace vento {
namespace {

constexpr std::size_t kMebibyte = 1U << 20;
constexpr Ipv6Address kNodeAddress{0xfe, 0x80, 1};
constexpr Ipv6Address kPeerAddress{0xfe, 0x80, 2};
constexpr std::uint32_t kFastRateKbit = 10'000'000;
constexpr std::uint32_t kSlowRateKbit = 64;

std::size_t get_heap_size() {
  if (get_sanitizer_heap_size != nullptr) return get_sanitizer_heap_size();
  const auto statistics = mallinfo2();
  return statistics.uordblks + statistics.hblkhd;
}

/// Acknowledges packets and answers no message. Its incarnation is its interface index.
struct MockNeighbor final : LinkListener {
  MockNeighbor(Instant now, InterfaceIndex index, Random& random)
      : interface(index), link({}, index, index, random, *this) {
    link.set_interface(now, {interface, kPeerAddress, {}, kFastRateKbit});
  }

  void handle_neighbor_up(NeighborId id) override { neighbor = id; }
  void handle_neighbor_down(NeighborId /*id*/) override { neighbor = 0; }
  void handle_cost_change(NeighborId /*id*/) override {}
  Bytes produce_message(NeighborId /*id*/) override { return {}; }
  bool handle_message(NeighborId /*id*/, Priority /*priority*/, ByteSpan /*message*/) override {
    return true;
  }

  [[nodiscard]] bool has_backlog() const {
    return neighbor != 0 && link.get_neighbors().at(0).queued_byte_count > kMaxMessageSize;
  }

  InterfaceIndex interface;
  LinkLayer link;
  NeighborId neighbor = 0;
};

/// A node that coordinates a group. It receives at kFastRateKbit and sends at kSlowRateKbit.
class MemoryLimitTest : public testing::Test {
 public:
  MemoryLimitTest() {
    add_neighbors(2);
    run_for(20s);
    group = node.get_status().locators.at(0).group_ids.front();
    known_ids = {0, 1, 2, group, group, node.get_status().incarnation};
    send_gossip({.summary = NodeSummary{{{group, 1, 1}}}});
    run_for(1s);
    initial_heap_size = peak_heap_size = get_heap_size();
  }

  void add_neighbors(std::size_t count) {
    while (count-- > 0) {
      const auto index = static_cast<InterfaceIndex>(neighbors.size() + 1);
      neighbors.emplace_back(now, index, random);
      links.set_interface(now, {index, kNodeAddress, {}, kSlowRateKbit});
    }
    run_for(1s);
  }

  void run_for(Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      for (const Packet& packet : node.poll(now).packets) {
        neighbors.at(packet.interface_index - 1)
            .link.receive_packet(now, packet.interface_index, kNodeAddress, packet.payload);
      }
      Instant next = end;
      for (MockNeighbor& neighbor : neighbors) {
        std::vector<Packet> packets;
        neighbor.link.poll(now, packets);
        for (const Packet& packet : packets)
          links.receive_packet(now, neighbor.interface, kPeerAddress, packet.payload);
        next = std::min(next, neighbor.link.get_next_deadline());
      }
      now = std::max(now + 100us, std::min(next, node.get_next_deadline()));
    }
  }

  void send_message(Priority priority, Bytes message) {
    MockNeighbor& sender = neighbors.front();
    unsampled_size += message.size();
    sender.link.send_message(sender.neighbor, priority, std::move(message));
    while (sender.has_backlog()) run_for(100us);
    if (unsampled_size < kMebibyte / 4) return;
    unsampled_size = 0;
    peak_heap_size = std::max(peak_heap_size, get_heap_size());
  }

  void send_gossip(const GossipMessage& message) {
    send_message(Priority::kRouting, encode_message(message));
  }

  template <typename Message>
  void relay_message(const Message& message, Envelope envelope = {}) {
    envelope.type = Message::kType;
    envelope.payload = encode_message(message);
    send_message(Priority::kControl, encode_message(envelope));
  }

  Path draw_path(std::size_t length) {
    Path path(length);
    std::iota(path.begin(), path.end(), random.draw_id());
    return path;
  }

  /// Draws every field, and again until each record is valid.
  template <typename T>
  void draw_field(T& field) {
    if constexpr (codec::Record<T>) {
      std::apply([this](auto&... members) { (this->draw_field(members), ...); }, field.tie_fields());
      if constexpr (requires { field.is_valid(); }) {
        while (!field.is_valid())
          std::apply([this](auto&... members) { (this->draw_field(members), ...); }, field.tie_fields());
      }
    } else if constexpr (codec::Scalar<T>) {
      const std::array values{random.draw_below(8), known_ids[random.draw_below(known_ids.size())],
                              random.draw_id()};
      field = static_cast<T>(values[sizeof(T) == sizeof(GroupId) ? random.draw_below(values.size()) : 0] >>
                             (std::is_same_v<T, bool> ? 2 : 0));
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, Instant>) {
      field = T(Duration(1LL << random.draw_below(32)));
    } else if constexpr (std::is_same_v<T, Ipv6Address>) {
      field = Prefix{random.draw_id()}.to_ipv6().address;
    } else if constexpr (std::is_same_v<T, std::string>) {
      field = "node" + std::to_string(random.draw_below(1000));
    } else if constexpr (requires { field.reset(); }) {
      random.draw_below(4) == 0 ? draw_field(field.emplace()) : field.reset();
    } else if constexpr (!std::is_empty_v<T>) {
      if constexpr (requires { field.clear(); }) field.resize(random.draw_below(4));
      for (auto& element : field) draw_field(element);
    }
  }

  template <typename Message>
  Message draw_message() {
    Message message;
    draw_field(message);
    return message;
  }

  /// For the node, its slow neighbor or an unknown coordinator. The path makes a stored envelope large.
  Envelope draw_envelope() {
    Envelope envelope{.return_path = draw_path(kMaxPathLength - 1)};
    const std::uint64_t choice = random.draw_below(4);
    if (choice == 0) envelope.forward_path = {2};
    if (choice == 1) envelope.options = {99, 99, 1};
    return envelope;
  }

  template <typename... Messages>
  void relay_random_messages() {
    (relay_message(draw_message<Messages>(), draw_envelope()), ...);
  }

  /// Also expects that the node has decoded every message and still has its locator.
  void expect_heap_growth_below(std::size_t limit) {
    run_for(10ms);
    const std::size_t growth = std::max(peak_heap_size, get_heap_size()) - initial_heap_size;
    RecordProperty("heap_growth", std::to_string(growth));
    EXPECT_GT(growth, 0U);
    EXPECT_LT(growth, limit);
    EXPECT_EQ(links.get_counters().malformed_message_count, 0U);
    EXPECT_FALSE(node.get_status().locators.empty());
  }

  Instant now{1h};
  Random random{1};
  Node node{now, {.node_id = 1000, .node_key = NodeKey{1}}, {2}};
  LinkLayer& links = node.get_link_layer();
  std::deque<MockNeighbor> neighbors;
  GroupId group = 0;
  std::vector<std::uint64_t> known_ids;
  std::size_t initial_heap_size = 0;
  std::size_t peak_heap_size = 0;
  std::size_t unsampled_size = 0;
};

TEST_F(MemoryLimitTest, RandomMessagesOfEveryType) {
  for (int round = 0; round < 1500; ++round) {
    auto gossip = draw_message<GossipMessage>();
    // A false view of its own group would end the node's role as coordinator.
    std::erase_if(gossip.views, [&](const GroupView& view) { return view.id == group; });
    send_gossip(gossip);
    relay_random_messages<ConsensusMessage, SlotRequest, SlotReply, MoveOrder, SurveyRequest, SurveyReply,
                          ReservationRequest, ReservationReply, Probe, ProbeReply, SiblingRequest,
                          SiblingReply, LossNotice, DelayNotice, Search, Publication, RelayedDatagram,
                          LookupBatch, NameRecord, NameAcknowledgment, NameRequest, NameSearch, NameReply,
                          NeighborName, TraceRequest, TraceReply, ReportRequest, NodeReport>();
  }
  expect_heap_growth_below(5 * kMebibyte);
}

TEST_F(MemoryLimitTest, WaveRequests) {
  GossipMessage message;
  message.waves.requests.resize(500);
  for (int round = 0; round < 400; ++round) {
    for (WaveRequest& request : message.waves.requests) request = {random.draw_id(), group};
    send_gossip(message);
  }
  expect_heap_growth_below(5 * kMebibyte);
}

TEST_F(MemoryLimitTest, SurveyRequests) {
  for (int round = 0; round < 120'000; ++round) relay_message(SurveyRequest{{group, random.draw_id()}, 99});
  expect_heap_growth_below(5 * kMebibyte);
}

TEST_F(MemoryLimitTest, NameSearches) {
  // Each search waits for the name of this member.
  send_gossip({.updates = {{1, {Route{{DestinationKind::kChild, 9}, 1, 1}}, true}}});
  run_for(100ms);
  for (int round = 0; round < 3000; ++round)
    relay_message(NameSearch{
        .query = {"roof"}, .group = group, .timeout = 4s, .return_path = draw_path(kMaxPathLength)});
  expect_heap_growth_below(2 * kMebibyte);
}

TEST_F(MemoryLimitTest, EnvelopesThatWaitForACoordinator) {
  for (int round = 0; round < 300; ++round)
    relay_message(ConsensusMessage{99, {.value = Bytes(30'000)}}, {.options = {99, 99, 1}});
  expect_heap_growth_below(3 * kMebibyte);
}

TEST_F(MemoryLimitTest, EnvelopesForManySlowNeighbors) {
  add_neighbors(20);
  for (Incarnation round = 0; round < 600; ++round)
    relay_message(ConsensusMessage{99, {.value = Bytes(30'000)}}, {.forward_path = {2 + round % 20}});
  expect_heap_growth_below(10 * kMebibyte);
  const auto statuses = links.get_neighbors();
  const NeighborId idle_neighbor = std::ranges::min(statuses, {}, &NeighborStatus::queued_byte_count).id;
  EXPECT_FALSE(links.send_message(idle_neighbor, Priority::kControl, Bytes(kMaxMessageSize)));
  EXPECT_TRUE(links.send_message(idle_neighbor, Priority::kControl, Bytes(kMaxPacketSize)));
  for (const NeighborStatus& status : statuses) {
    if (status.id != idle_neighbor) links.remove_interface(now, status.info.interface_index);
  }
  EXPECT_TRUE(links.send_message(idle_neighbor, Priority::kControl, Bytes(kMaxMessageSize)));
}

TEST_F(MemoryLimitTest, PatchesThatExtendAReplicatedValue) {
  constexpr std::uint32_t kSize = 20'000;
  using enum ReplicaMessage::Kind;
  for (std::uint32_t index = 0; index < 200; ++index) {
    const ReplicaMessage body{.kind = index == 0 ? kAppend : kPatch,
                              .term = 1,
                              .stamp = {1, index + 1},
                              .value = Bytes(kSize),
                              .base_index = index,
                              .prefix_size = index * kSize};
    relay_message(ConsensusMessage{99, body}, {.options = {0, 99, 1}});
  }
  expect_heap_growth_below(kMebibyte);
}

TEST_F(MemoryLimitTest, InvitationsToManyCommittees) {
  for (GroupId id = 100; id < 400; ++id)
    relay_message(ConsensusMessage{id, {.term = 1, .stamp = {1, 1}, .value = Bytes(30'000)}},
                  {.options = {0, id, 1}});
  expect_heap_growth_below(4 * kMebibyte);
}

TEST_F(MemoryLimitTest, RequestsWithLongReturnPaths) {
  for (std::size_t round = 0; round < kMaxQueueLength; ++round) {
    const Envelope envelope{.return_path = draw_path(kMaxPathLength)};
    relay_message(SlotRequest{.group = group, .holder = random.draw_id(), .grant = random.draw_id()},
                  envelope);
    relay_message(SurveyRequest{{}, group}, envelope);
    relay_message(LossNotice{group}, envelope);
  }
  expect_heap_growth_below(6 * kMebibyte);
}

TEST_F(MemoryLimitTest, RoutesInManyGroupsEndTheAdjacency) {
  constexpr std::uint32_t kGroupCount = 10;
  NodeSummary summary;
  for (GroupId id = 100; id < 100 + kGroupCount; ++id) {
    relay_message(DelayNotice{}, {.options = {0, id, 1}});
    summary.memberships.push_back({id, 1, 1});
  }
  run_for(10ms);
  send_gossip({.summary = summary});
  for (std::uint32_t index = 0; index < 8000; ++index) {
    const Route route{{DestinationKind::kVoter, index}, 1, 0, draw_path(200)};
    send_gossip({.updates = {{2 + index % kGroupCount, {route}}}});
  }
  expect_heap_growth_below(10 * kMebibyte);
  EXPECT_EQ(links.get_counters().neighbor_down_count, 1U);
  run_for(5s);
  EXPECT_EQ(links.get_neighbors().size(), neighbors.size());
}

}  // namespace
}  // namespace vento
