// The packet codec: | version and type, 1 byte | Protocol Buffers fields | authentication tag, 8 bytes |
// A compact packet has four varints before the fields. Unknown fields are skipped. docs/links.md lists the
// fields.
#pragma once

#include "link/link_types.hpp"

namespace vento::link_detail {

inline constexpr std::uint8_t kProtocolVersion = 1;
inline constexpr std::size_t kTagSize = 8;
inline constexpr std::int64_t kFullPacketSize = kMaxPacketSize + kPacketOverhead;
/// Upper bound on the encoded size of a segment without its data.
inline constexpr std::size_t kMaxSegmentOverhead = 12;
/// The data size of every fragment of a segment, except the last.
inline constexpr std::size_t kFragmentSize = 40;
inline constexpr std::size_t kMaxFragmentCount = (kMaxPacketSize + kFragmentSize - 1) / kFragmentSize;
inline constexpr std::size_t kMaxFragmentOverhead = kMaxSegmentOverhead + 4;
/// ChannelFields::ack_delay saturates at this value, which yields no round-trip sample.
inline constexpr Duration kMaxEncodedAckDelay = 1s;

inline constexpr std::uint32_t kMaxPeakRate = 512'000;

using PacketNumber = std::uint64_t;

enum class PacketType : std::uint8_t {
  /// Multicast announcement. Has HandshakeFields.
  kHello,
  /// Asks the receiver to echo a token. Has HandshakeFields.
  kChallenge,
  /// Replaces kData until the receiver is known to have the session. Has both groups of fields.
  kAccept,
  /// Has ChannelFields.
  kData,
  /// A shorter kData, for slow links. It has no session ID; the tag covers that instead.
  kCompact,
};

constexpr bool has_handshake_fields(PacketType type) { return type < PacketType::kData; }

struct HandshakeFields {
  NodeId node_id = 0;
  Incarnation incarnation = 0;
  /// Changes whenever the sender's interface has lost all its sessions.
  std::uint32_t interface_generation = 0;
  MacAddress mac_address{};
  GroupSizes group_sizes{};
  /// A random value. A packet that echoes it was created after it.
  std::uint64_t token = 0;
  std::uint64_t echoed_token = 0;
  /// The sender's clock in microseconds, modulo 2^32. It serves only for the first round-trip sample.
  std::uint32_t timestamp = 0;
  /// The timestamp that came with `echoed_token`, plus the time since it arrived.
  std::uint32_t echoed_timestamp = 0;
  /// Counts an interface's hellos.
  std::uint32_t hello_index = 0;
  /// The sender of this hello has no evidence yet that its multicast is delivered.
  bool requests_hello_report = false;
  /// In a challenge or accept: version 0.3.0 puts a link on standby only if this is set.
  bool accepts_standby = false;
  /// In a challenge or accept: the sender has version 0.2.0 or older.
  bool is_obsolete_version = false;
  /// Both are only in a beacon: the time until the next one, and the sender's whole clock.
  Duration beacon_interval{};
  Instant clock{};
  /// In a challenge: the sender's ID of the session that it has closed. No earlier packet can have it here.
  std::uint64_t closed_session_id = 0;

  bool operator==(const HandshakeFields&) const = default;
};

/// A message, or a part of one.
struct Segment {
  Priority priority = Priority::kControl;
  /// Counts the segments of one priority from 0.
  std::uint64_t sequence = 0;
  bool ends_message = false;
  ByteSpan data;
  /// If the count is non-zero, `data` is only one fragment of the segment.
  std::uint8_t fragment_index = 0;
  std::uint8_t fragment_count = 0;
  /// The message is compressed. Only in kCompact.
  bool is_compressed = false;
};
using SegmentList = std::vector<Segment>;

/// How a run of packets that were sent back to back arrived.
struct TrainReport {
  /// In bytes, without the first packet; 0 if there is no report.
  std::uint32_t size = 0;
  Duration duration{};
  Duration longest_gap{};
  /// The highest rate of a single large packet beyond a shaper's burst, in bytes per second, up to
  /// kMaxPeakRate.
  std::uint32_t peak_rate = 0;
};

struct ChannelFields {
  /// Counts from 1. A retransmission has a new number.
  PacketNumber number = 0;
  PacketNumber largest_received = 0;
  /// Bit i is set if packet `largest_received` - i has not arrived, or an earlier acknowledgment that the
  /// neighbor has received covered it.
  std::uint64_t missing_mask = 0;
  /// The time since packet `largest_received` arrived.
  Duration ack_delay{};
  TrainReport train;
  /// The previous packet was sent at the same time.
  bool continues_train = false;
  /// Requests an immediate acknowledgment.
  bool is_probe = false;
  /// The sender received several consecutive hellos from the receiver.
  bool has_hello_report = false;
  /// The sender awaits an overdue acknowledgment, while the receiver's other traffic arrives.
  bool has_traffic_report = false;
  /// The sender has found a LinkDefect.
  bool has_defect_report = false;
  /// The sender is a hub and the receiver its leaf, or the reverse. A leaf only answers a hub's value.
  StubRole stub_role = StubRole::kNone;
  /// The encoder fills the packet to about kMaxPacketSize.
  bool is_padded = false;
  /// Only without segments: the index of the sender's latest hello, and how many of the receiver's it misses.
  std::optional<std::uint8_t> latest_hello_index;
  std::uint8_t multicast_loss_percent = 0;
  SegmentList segments;
  /// The sender has user traffic for the link, and asks for probes at this interval. Otherwise 0. Only in a
  /// packet without segments.
  Duration busy_interval{};
  /// The shortest probe interval that the sender accepts, while either end has user traffic. 0 stands for
  /// kFastProbeInterval. Only in a packet without segments.
  Duration min_probe_interval{};
  /// How long the sender's traffic to other neighbors can delay its packets, or 0. Only without segments.
  /// Only version 0.3.0, whose failure timeout is shorter, reads it.
  Duration shared_queue_delay{};
  /// Set by the decoder: the size of the packet with kPacketOverhead.
  std::size_t packet_size = 0;
};

struct PacketFields {
  PacketType type = PacketType::kData;
  /// The sender's current session with the receiver; 0 if it has none. Encoded in kData and kChallenge.
  std::uint64_t session_id = 0;
  HandshakeFields handshake;
  ChannelFields channel;
  /// The sender is late, and asks for at least this interval between retries. Otherwise 0.
  Duration retry_interval{};
  /// In a hello or challenge of a node with a certificate: an encoded Introduction, and then a tag as its
  /// proof. It is the last field.
  ByteSpan introduction;
};

/// Returns the bytes available to segments, with their overhead, whatever the values of the other fields.
constexpr std::size_t get_segment_capacity(PacketType type) {
  return kMaxPacketSize - kTagSize - (type == PacketType::kAccept ? 150 : 80);
}

/// Returns the packet with a zero tag, for Authenticator::sign_packet.
Bytes encode_packet(const PacketFields& fields);
/// Returns no value if `payload` is malformed or of another version. Segments point into `payload`.
std::optional<PacketFields> decode_packet(ByteSpan payload);
bool has_other_version(ByteSpan payload);

}  // namespace vento::link_detail
