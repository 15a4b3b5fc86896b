#include "link/packet.hpp"

#include <algorithm>
#include <protozero/basic_pbf_writer.hpp>
#include <protozero/buffer_fixed.hpp>
#include <protozero/pbf_reader.hpp>

namespace vento::link_detail {
namespace {

using Writer = protozero::basic_pbf_writer<protozero::fixed_size_buffer_adaptor>;

enum Field : std::uint8_t {
  kSessionId = 1,
  kNumber = 2,
  kLargestReceived = 3,
  kMissingMask = 4,
  kAckDelay = 5,
  kFlags = 6,
  kSegmentHeader = 7,
  kSegmentData = 8,
  kIncarnation = 9,
  kInterfaceGeneration = 10,
  kMacAddress = 11,
  kGroupSizes = 12,
  kToken = 13,
  kTimestamp = 14,
  kHelloIndex = 15,
  kNodeId = 16,
  kEchoedToken = 17,
  kEchoedTimestamp = 18,
  kPadding = 19,
  kTrainSize = 20,
  kTrainDuration = 21,
  kTrainLongestGap = 22,
  kFragmentHeader = 23,
  kTrainPeakRate = 24,
  kLatestHelloIndex = 25,
  kMulticastLoss = 26,
  kSharedQueueDelay = 29,
  kBusyInterval = 30,
  kBeaconInterval = 31,
  kClock = 32,
  kClosedSessionId = 33,
  kRetryInterval = 34,
  kMinProbeInterval = 35,
  kIntroduction = 40,
};

constexpr std::uint64_t kProbeFlag = 1;
constexpr std::uint64_t kHelloReportFlag = 2;
constexpr std::uint64_t kHelloReportRequestFlag = 4;
constexpr std::uint64_t kTrainFlag = 8;
constexpr std::uint64_t kObsoleteVersionFlags = 16 | 32;
constexpr std::uint64_t kStandbySupportFlag = 64;
constexpr std::uint64_t kTrafficReportFlag = 128;
constexpr std::uint64_t kDefectReportFlag = 256;
constexpr std::uint64_t kStubHubFlag = 512;
constexpr std::uint64_t kStubLeafFlag = 1024;
/// Makes kMaxEncodedAckDelay a varint of two bytes.
constexpr Duration kCompactAckDelayUnit = 64us;
/// Arithmetic on a decoded clock must not overflow.
constexpr std::uint64_t kMaxClockMilliseconds = 1ULL << 46;
constexpr std::size_t kPaddingOverhead = 4;
constexpr std::size_t kMaxFieldsSize = kMaxPacketSize - 1 - kTagSize;

constexpr std::uint32_t as_varint(Field field) {
  return tag_and_type(field, protozero::pbf_wire_type::varint);
}
constexpr std::uint32_t as_fixed32(Field field) {
  return tag_and_type(field, protozero::pbf_wire_type::fixed32);
}
constexpr std::uint32_t as_fixed64(Field field) {
  return tag_and_type(field, protozero::pbf_wire_type::fixed64);
}
constexpr std::uint32_t as_bytes(Field field) {
  return tag_and_type(field, protozero::pbf_wire_type::length_delimited);
}

void write_varint(Writer& writer, Field field, std::uint64_t value) {
  if (value != 0) {
    writer.add_uint64(field, value);
  }
}

void write_fixed64(Writer& writer, Field field, std::uint64_t value) {
  if (value != 0) {
    writer.add_fixed64(field, value);
  }
}

void write_bytes(Writer& writer, Field field, ByteSpan bytes) {
  writer.add_bytes(field, reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

void write_handshake(Writer& writer, const HandshakeFields& handshake) {
  write_fixed64(writer, kIncarnation, handshake.incarnation);
  write_varint(writer, kInterfaceGeneration, handshake.interface_generation);
  write_bytes(writer, kMacAddress, handshake.mac_address);
  std::array<std::uint8_t, kTopLevel> largest_positions{};
  std::transform(handshake.group_sizes.begin(), handshake.group_sizes.end(), largest_positions.begin(),
                 [](std::uint16_t size) { return static_cast<std::uint8_t>(size - 1); });
  write_bytes(writer, kGroupSizes, largest_positions);
  write_fixed64(writer, kToken, handshake.token);
  writer.add_fixed32(kTimestamp, handshake.timestamp);
  write_varint(writer, kHelloIndex, handshake.hello_index);
  write_varint(writer, kBeaconInterval, handshake.beacon_interval / 1ms);
  write_varint(writer, kClock, handshake.clock.time_since_epoch() / 1ms);
  write_fixed64(writer, kNodeId, handshake.node_id);
  write_fixed64(writer, kClosedSessionId, handshake.closed_session_id);
  if (handshake.echoed_token != 0) {
    writer.add_fixed64(kEchoedToken, handshake.echoed_token);
    writer.add_fixed32(kEchoedTimestamp, handshake.echoed_timestamp);
  }
}

void write_compact_header(protozero::fixed_size_buffer_adaptor& buffer, const ChannelFields& channel) {
  protozero::add_varint_to_buffer(&buffer, channel.number);
  protozero::add_varint_to_buffer(&buffer, channel.largest_received);
  // Packet `largest_received` has always arrived, so its bit holds the probe flag.
  protozero::add_varint_to_buffer(&buffer, ~(channel.missing_mask | 1U) | (channel.is_probe ? 1U : 0U));
  protozero::add_varint_to_buffer(
      &buffer, std::clamp(channel.ack_delay, Duration::zero(), kMaxEncodedAckDelay) / kCompactAckDelayUnit);
}

/// Advances `data`. Throws protozero::exception if the header is truncated.
void read_compact_header(const char*& data, const char* end, ChannelFields& channel) {
  channel.number = protozero::decode_varint(&data, end);
  channel.largest_received = protozero::decode_varint(&data, end);
  const std::uint64_t arrived_mask = protozero::decode_varint(&data, end);
  channel.missing_mask = ~(arrived_mask | 1U);
  channel.is_probe = (arrived_mask & 1U) != 0;
  channel.ack_delay = kCompactAckDelayUnit * static_cast<std::uint16_t>(protozero::decode_varint(&data, end));
}

void write_channel_header(Writer& writer, const ChannelFields& channel) {
  write_varint(writer, kNumber, channel.number);
  write_varint(writer, kLargestReceived, channel.largest_received);
  write_varint(writer, kMissingMask, channel.missing_mask);
  write_varint(writer, kAckDelay, std::min(channel.ack_delay, kMaxEncodedAckDelay).count());
}

void write_channel_body(Writer& writer, const ChannelFields& channel, bool is_compact) {
  write_varint(writer, kBusyInterval, channel.busy_interval / 1ms);
  write_varint(writer, kMinProbeInterval, channel.min_probe_interval / 1ms);
  write_varint(writer, kSharedQueueDelay, channel.shared_queue_delay / 1ms);
  write_varint(writer, kTrainSize, channel.train.size);
  write_varint(writer, kTrainDuration, channel.train.duration.count());
  write_varint(writer, kTrainLongestGap, channel.train.longest_gap.count());
  write_varint(writer, kTrainPeakRate, channel.train.peak_rate);
  if (channel.latest_hello_index) writer.add_uint32(kLatestHelloIndex, *channel.latest_hello_index);
  write_varint(writer, kMulticastLoss, channel.multicast_loss_percent);
  for (const Segment& segment : channel.segments) {
    const std::uint64_t header = segment.sequence << 3U | static_cast<unsigned>(segment.priority) << 1U |
                                 (segment.ends_message ? 1U : 0U);
    write_varint(writer, kSegmentHeader,
                 is_compact ? header << 1U | (segment.is_compressed ? 1U : 0U) : header);
    write_varint(writer, kFragmentHeader, unsigned{segment.fragment_count} << 8U | segment.fragment_index);
    write_bytes(writer, kSegmentData, segment.data);
  }
}

bool is_valid_fragment(const Segment& fragment) {
  const bool is_last = fragment.fragment_index + 1 == fragment.fragment_count;
  return fragment.fragment_index < fragment.fragment_count &&
         (is_last ? fragment.data.size() <= kFragmentSize : fragment.data.size() == kFragmentSize);
}

ByteSpan read_bytes(protozero::pbf_reader& reader) {
  const protozero::data_view view = reader.get_view();
  return {reinterpret_cast<const std::uint8_t*>(view.data()), view.size()};
}

/// Sets each element of `values` to one byte plus `offset`. Returns false if the field has another length.
template <typename Array>
bool read_array(protozero::pbf_reader& reader, Array& values, int offset) {
  const ByteSpan bytes = read_bytes(reader);
  if (bytes.size() != values.size()) {
    return false;
  }
  std::transform(bytes.begin(), bytes.end(), values.begin(), [offset](int byte) { return byte + offset; });
  return true;
}

/// Returns false on an invalid value, and throws protozero::exception on invalid framing.
bool read_fields(protozero::pbf_reader reader, PacketFields& fields) {
  HandshakeFields& handshake = fields.handshake;
  ChannelFields& channel = fields.channel;
  std::uint64_t segment_header = 0;
  std::uint64_t fragment_header = 0;
  std::uint64_t flags = 0;
  bool is_valid = true;
  while (is_valid && reader.next()) {
    switch (reader.tag_and_type()) {
      case as_fixed64(kSessionId):
        fields.session_id = reader.get_fixed64();
        break;
      case as_varint(kNumber):
        channel.number = reader.get_uint64();
        break;
      case as_varint(kLargestReceived):
        channel.largest_received = reader.get_uint64();
        break;
      case as_varint(kMissingMask):
        channel.missing_mask = reader.get_uint64();
        break;
      case as_varint(kAckDelay):
        channel.ack_delay = Duration(reader.get_uint32());
        break;
      case as_varint(kBusyInterval):
        channel.busy_interval = 1ms * reader.get_uint32();
        break;
      case as_varint(kMinProbeInterval):
        channel.min_probe_interval = 1ms * reader.get_uint32();
        break;
      case as_varint(kRetryInterval):
        fields.retry_interval = 1ms * reader.get_uint32();
        break;
      case as_varint(kTrainSize):
        channel.train.size = reader.get_uint32();
        break;
      case as_varint(kTrainDuration):
        channel.train.duration = Duration(reader.get_uint32());
        break;
      case as_varint(kTrainLongestGap):
        channel.train.longest_gap = Duration(reader.get_uint32());
        break;
      case as_varint(kFlags):
        flags = reader.get_uint64();
        break;
      case as_varint(kSegmentHeader):
        segment_header = reader.get_uint64();
        break;
      case as_varint(kTrainPeakRate):
        channel.train.peak_rate = std::min(reader.get_uint32(), kMaxPeakRate);
        break;
      case as_varint(kLatestHelloIndex):
        channel.latest_hello_index = static_cast<std::uint8_t>(reader.get_uint32());
        break;
      case as_varint(kMulticastLoss):
        channel.multicast_loss_percent = static_cast<std::uint8_t>(std::min(reader.get_uint32(), 100U));
        break;
      case as_varint(kFragmentHeader):
        fragment_header = reader.get_uint64();
        break;
      case as_bytes(kSegmentData): {
        const bool is_compact = fields.type == PacketType::kCompact;
        const bool is_compressed = is_compact && (segment_header & 1U) != 0;
        segment_header >>= is_compact ? 1U : 0U;
        const std::uint64_t priority = segment_header >> 1U & 3U;
        channel.segments.push_back({static_cast<Priority>(priority), segment_header >> 3U,
                                    (segment_header & 1U) != 0, read_bytes(reader),
                                    static_cast<std::uint8_t>(fragment_header),
                                    static_cast<std::uint8_t>(fragment_header >> 8U), is_compressed});
        is_valid = priority < kPriorityCount && fragment_header >> 8U <= kMaxFragmentCount &&
                   (fragment_header == 0 || is_valid_fragment(channel.segments.back()));
        segment_header = fragment_header = 0;
        break;
      }
      case as_fixed64(kIncarnation):
        handshake.incarnation = reader.get_fixed64();
        break;
      case as_varint(kInterfaceGeneration):
        handshake.interface_generation = reader.get_uint32();
        break;
      case as_bytes(kMacAddress):
        is_valid = read_array(reader, handshake.mac_address, 0);
        break;
      case as_bytes(kGroupSizes):
        is_valid = read_array(reader, handshake.group_sizes, 1);
        break;
      case as_fixed64(kToken):
        handshake.token = reader.get_fixed64();
        break;
      case as_fixed32(kTimestamp):
        handshake.timestamp = reader.get_fixed32();
        break;
      case as_varint(kHelloIndex):
        handshake.hello_index = reader.get_uint32();
        break;
      case as_varint(kBeaconInterval):
        handshake.beacon_interval = 1ms * reader.get_uint32();
        break;
      case as_varint(kClock):
        handshake.clock = Instant(1ms * std::min(reader.get_uint64(), kMaxClockMilliseconds));
        break;
      case as_fixed64(kNodeId):
        handshake.node_id = reader.get_fixed64();
        break;
      case as_fixed64(kClosedSessionId):
        handshake.closed_session_id = reader.get_fixed64();
        break;
      case as_fixed64(kEchoedToken):
        handshake.echoed_token = reader.get_fixed64();
        break;
      case as_fixed32(kEchoedTimestamp):
        handshake.echoed_timestamp = reader.get_fixed32();
        break;
      case as_bytes(kIntroduction):
        fields.introduction = read_bytes(reader);
        break;
      default:
        reader.skip();
    }
  }
  channel.continues_train = (flags & kTrainFlag) != 0;
  channel.is_probe |= (flags & kProbeFlag) != 0;
  channel.has_hello_report = (flags & kHelloReportFlag) != 0;
  channel.has_traffic_report = (flags & kTrafficReportFlag) != 0;
  channel.has_defect_report = (flags & kDefectReportFlag) != 0;
  if ((flags & kStubHubFlag) != 0) channel.stub_role = StubRole::kHub;
  if ((flags & kStubLeafFlag) != 0) channel.stub_role = StubRole::kLeaf;
  handshake.requests_hello_report = (flags & kHelloReportRequestFlag) != 0;
  handshake.is_obsolete_version = (flags & kObsoleteVersionFlags) != 0;
  handshake.accepts_standby = (flags & kStandbySupportFlag) != 0;
  return is_valid;
}

bool has_required_fields(const PacketFields& fields) {
  const bool has_handshake = fields.handshake.incarnation != 0 && fields.handshake.token != 0;
  switch (fields.type) {
    case PacketType::kHello:
    case PacketType::kChallenge:
      return has_handshake;
    case PacketType::kAccept:
      return has_handshake && fields.channel.number != 0;
    case PacketType::kData:
      return fields.session_id != 0 && fields.channel.number != 0;
    case PacketType::kCompact:
      return fields.channel.number != 0;
  }
  return false;
}

}  // namespace

Bytes encode_packet(const PacketFields& fields) {
  std::array<char, kMaxFieldsSize> storage;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  protozero::fixed_size_buffer_adaptor buffer(storage);
  Writer writer(buffer);
  const bool is_compact = fields.type == PacketType::kCompact;
  if (is_compact) {
    write_compact_header(buffer, fields.channel);
  } else {
    write_fixed64(writer, kSessionId, fields.session_id);
  }
  write_varint(writer, kFlags,
               (fields.channel.continues_train ? kTrainFlag : 0) |
                   (fields.handshake.is_obsolete_version ? kObsoleteVersionFlags : 0) |
                   (fields.handshake.accepts_standby ? kStandbySupportFlag : 0) |
                   (fields.channel.is_probe && !is_compact ? kProbeFlag : 0) |
                   (fields.channel.has_hello_report ? kHelloReportFlag : 0) |
                   (fields.channel.has_traffic_report ? kTrafficReportFlag : 0) |
                   (fields.channel.has_defect_report ? kDefectReportFlag : 0) |
                   (fields.channel.stub_role == StubRole::kHub ? kStubHubFlag : 0) |
                   (fields.channel.stub_role == StubRole::kLeaf ? kStubLeafFlag : 0) |
                   (fields.handshake.requests_hello_report ? kHelloReportRequestFlag : 0));
  write_varint(writer, kRetryInterval, fields.retry_interval / 1ms);
  if (has_handshake_fields(fields.type)) {
    write_handshake(writer, fields.handshake);
  }
  if (!is_compact) {
    write_channel_header(writer, fields.channel);
  }
  write_channel_body(writer, fields.channel, is_compact);
  if (!fields.introduction.empty()) write_bytes(writer, kIntroduction, fields.introduction);
  if (fields.channel.is_padded && buffer.size() + kPaddingOverhead < kMaxFieldsSize) {
    write_bytes(writer, kPadding, Bytes(kMaxFieldsSize - kPaddingOverhead - buffer.size()));
  }
  Bytes payload(1 + buffer.size() + kTagSize);
  payload[0] = kProtocolVersion << 4U | static_cast<std::uint8_t>(fields.type);
  std::copy_n(storage.begin(), buffer.size(), payload.begin() + 1);
  return payload;
}

std::optional<PacketFields> decode_packet(ByteSpan payload) {
  if (payload.size() <= kTagSize || payload.size() > kMaxPacketSize || has_other_version(payload)) {
    return std::nullopt;
  }
  PacketFields fields;
  fields.type = static_cast<PacketType>(payload[0] & 0x0fU);
  fields.channel.packet_size = payload.size() + kPacketOverhead;
  try {
    const char* data = reinterpret_cast<const char*>(&payload[1]);
    const char* const end = data + payload.size() - 1 - kTagSize;
    if (fields.type == PacketType::kCompact) {
      read_compact_header(data, end, fields.channel);
    }
    const protozero::pbf_reader reader(data, static_cast<std::size_t>(end - data));
    if (!read_fields(reader, fields) || !has_required_fields(fields)) {
      return std::nullopt;
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return fields;
}

bool has_other_version(ByteSpan payload) { return !payload.empty() && payload[0] >> 4U != kProtocolVersion; }

}  // namespace vento::link_detail
