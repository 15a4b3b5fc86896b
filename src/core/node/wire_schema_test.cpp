#include "consensus/committee_member.hpp"
#include "directory/messages.hpp"
#include "group/gossip.hpp"
#include "link/packet.hpp"
#include "migration/detour_detector.hpp"
#include "migration/retirement.hpp"
#include "migration/split_reporter.hpp"
#include "names/messages.hpp"
#include "placement/messages.hpp"
#include "placement/slot_table.hpp"
#include "topology/node_reporter.hpp"
#include "topology/path_tracer.hpp"
#include "trust/trust_exchange.hpp"
#include "wire/test_schema.hpp"

namespace vento {
namespace {

TEST_F(WireSchemaTest, DeclaresExactlyTheMessagesOfTheCodec) {
  check_types<GossipMessage, Envelope, DirectMessage, SlotTable>();
  // The payloads of an Envelope, in the order of MessageType.
  check_types<ConsensusMessage, SlotRequest, SlotReply, MoveOrder, SurveyRequest, SurveyReply,
              ReservationRequest, ReservationReply, Probe, ProbeReply, SiblingRequest, SiblingReply,
              LossNotice, DelayNotice, Search, Publication, RelayedDatagram, LookupBatch, NameRecord,
              NameAcknowledgment, NameRequest, NameSearch, NameReply, NeighborName, TraceRequest, TraceReply,
              ReportRequest, NodeReport, SplitNotice, TrustUpdate>();
  // The next test checks the first, and src/linux/gateway the second.
  EXPECT_EQ(list_unchecked_messages(), (Names{"GatewayReport", "LinkPacket", "SessionMessage"}));
}

TEST_F(WireSchemaTest, DeclaresEachFieldOfALinkPacket) {
  const Bytes data(link_detail::kFragmentSize);
  link_detail::PacketFields fields{.type = link_detail::PacketType::kAccept, .session_id = 1};
  auto& handshake = fields.handshake;
  handshake.node_id = handshake.incarnation = handshake.token = handshake.echoed_token = 1;
  handshake.interface_generation = handshake.hello_index = handshake.timestamp = handshake.echoed_timestamp =
      1;
  handshake.beacon_interval = fields.retry_interval = 1s;
  handshake.clock += 1s;
  fields.introduction = data;
  auto& channel = fields.channel;
  channel.number = channel.largest_received = channel.missing_mask = 2;
  channel.ack_delay = channel.busy_interval = 1ms;
  channel.train = {1, 1ms, 1ms, 1};
  channel.latest_hello_index = channel.multicast_loss_percent = 1;
  channel.is_probe = channel.is_padded = true;
  channel.segments.push_back({.sequence = 1, .data = data, .fragment_count = 2});
  const Bytes packet = encode_packet(fields);
  const ByteSpan message = ByteSpan(packet).subspan(1, packet.size() - 1 - link_detail::kTagSize);
  EXPECT_EQ(decode_field_names("LinkPacket", message), find_in_declaration("LinkPacket", R"((\w+) = \d+)"));
}

}  // namespace
}  // namespace vento
