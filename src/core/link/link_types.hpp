// The values that the link layer exchanges with its host and with the layer above.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "address/prefix.hpp"
#include "trust/statement.hpp"

namespace vento {

/// Source and destination port of every packet.
inline constexpr std::uint16_t kLinkPort = 26901;
/// ff02::7665:6e74. The host joins it on every interface, with multicast loopback disabled.
inline constexpr Ipv6Address kLinkMulticastGroup{0xff, 0x02, 0, 0, 0,    0,    0,    0,
                                                 0,    0,    0, 0, 0x76, 0x65, 0x6e, 0x74};
/// The largest UDP payload: it fits the minimum IPv6 MTU of 1,280 bytes.
inline constexpr std::size_t kMaxPacketSize = 1232;
/// Ethernet, IPv6 and UDP headers. Pacing and byte counters include them.
inline constexpr std::size_t kPacketOverhead = 62;
inline constexpr std::size_t kMaxMessageSize = 65536;
/// Neighbors plus addresses in a handshake. Packets from further addresses are dropped.
inline constexpr std::size_t kMaxPeerCount = 4096;

/// Local handle of one adjacency (interface, link-local address, incarnation). Non-zero, and reused
/// only after NeighborInfo::is_restarting.
using NeighborId = std::uint32_t;
using MeshKey = std::array<std::uint8_t, 32>;
using MacAddress = std::array<std::uint8_t, 6>;

/// Messages of one priority are delivered in order. A lower value is sent first.
enum class Priority : std::uint8_t { kControl, kRouting, kDirectory };
inline constexpr std::size_t kPriorityCount = 3;

struct LinkConfig {
  /// The first key signs and every key verifies. Empty in an open mesh, and in one with only certificates.
  std::vector<MeshKey> mesh_keys;
  /// Peers with other sizes never become neighbors.
  GroupSizes group_sizes = kDefaultGroupSizes;
  /// For the simulator only; equal on all nodes. Multiplies the idle keepalive and steady hello intervals, so
  /// that years of idle time are cheap. Silent cuts and heals of idle links are then detected as much later,
  /// unless the host calls report_user_traffic (cut) or toggles the carrier (heal).
  std::uint32_t idle_interval_scale = 1;
  /// How long a neighbor may leave packets unanswered, unless the link calls for more. 0 also turns
  /// LinkLayer::take_silent_neighbors off.
  Duration max_stall_time{};
};

/// Returns a value for LinkConfig::max_stall_time. A neighbor that never resumes has to be replaced in time
/// for route convergence, and well within a lease.
constexpr Duration get_max_stall_time(Duration lease_duration) {
  return std::min<Duration>(lease_duration / 16, 9500ms);
}

/// A cost is rounded up to a whole number, which is all that version 0.3.0 reads. Its *discount* is the
/// excess, and its *fine cost* the exact value, both in units of 1 / kCostScale.
inline constexpr std::uint32_t kCostScale = 128;
constexpr std::uint64_t to_fine_cost(std::uint32_t cost, std::uint8_t discount) {
  return std::uint64_t{cost} * kCostScale - discount;
}
/// Returns the cost and its discount.
constexpr std::pair<std::uint32_t, std::uint8_t> split_fine_cost(std::uint64_t fine_cost) {
  return {(fine_cost + kCostScale - 1) / kCostScale, -fine_cost % kCostScale};
}

/// An interface, and the link-local address of a peer on it.
using PeerAddress = std::pair<InterfaceIndex, Ipv6Address>;

/// A unicast frame from a neighbor, other than link-local ICMPv6.
enum class TrafficKind : std::uint8_t {
  kMesh,   ///< Its source or destination is a mesh address, so such frames stop with the neighbor's routes.
  kOther,  ///< It may continue although the neighbor has stopped using the link.
  kLinkPacket,  ///< If the channel does not receive it, a filter explains the silence, and no queue.
};

/// A host's limit on InterfaceConfig::port_rate_kbit. Faster trains measure the CPUs of both ends, so equal
/// links would get unequal costs.
inline constexpr std::uint32_t kMaxMeasuredRateKbit = 150'000;

struct InterfaceConfig {
  InterfaceIndex index = 0;
  /// The host must send from this address: the authentication tag covers it.
  Ipv6Address link_local_address{};
  /// All zero if the interface has none, or if peers must resolve it by neighbor discovery.
  MacAddress mac_address{};
  /// 0 if unknown.
  std::uint32_t rate_kbit = 0;
  /// 0 to derive the cost from the rate, the loss and the round-trip time.
  std::uint32_t cost = 0;
  /// The highest rate that a measurement can prove, or 0. A port's speed is only such a limit, since a radio
  /// may be behind it.
  std::uint32_t port_rate_kbit = 0;

  bool operator==(const InterfaceConfig&) const = default;
};

struct NeighborInfo {
  NodeId node_id = 0;
  Incarnation incarnation = 0;
  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  /// 16 for a clean link of 8 Mbit/s. At least 1.
  std::uint32_t cost = 0;
  Duration round_trip_time{};
  MacAddress mac_address{};
  /// Set for handle_neighbor_down: how long ago the link last worked. Zero if no probe was unanswered.
  Duration silence{};
  /// The link has probably failed, although the adjacency is still up. This may change routes, and nothing
  /// that is costly to undo.
  bool is_suspect = false;
  /// The neighbor's clock showed at least `beacon_clock` at the local time `beacon_time`. Both are 0 until a
  /// beacon has arrived.
  Instant beacon_clock{};
  Instant beacon_time{};
  /// Most round trips fail. A change is reported by handle_cost_change.
  bool is_marginal = false;
  /// Too few packets have arrived to rule that out. Reported in the same way.
  bool is_unproven = false;
  /// Set for handle_neighbor_down: another daemon has replaced the neighbor's while the link worked.
  /// handle_neighbor_up follows at once, with the same NeighborId.
  bool is_restarting = false;
  /// See kCostScale.
  std::uint8_t cost_discount = 0;
  /// A burst of probes is unanswered, but the link is not suspect yet. Traffic should take a detour if there
  /// is one, and nothing else should change. Reported by handle_cost_change.
  bool is_late = false;

  [[nodiscard]] std::uint64_t get_fine_cost() const { return to_fine_cost(cost, cost_discount); }
};

struct Packet {
  InterfaceIndex interface_index = 0;
  /// A link-local unicast address or kLinkMulticastGroup.
  Ipv6Address destination{};
  Bytes payload;
};

/// Whether the node forwards the frames with the MAC address of a neighbor entry.
enum class EntryTrust : std::uint8_t {
  kTrusted,
  /// The entry only serves a handshake, and leaves that as it is.
  kUnproven,
  /// The sender has been revoked, so its frames stop at once.
  kExcluded,
};

/// A change to the kernel's neighbor cache. With permanent entries, unicast never waits for multicast
/// neighbor discovery.
struct NeighborEntryChange {
  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  /// If set, create or replace a permanent entry. Otherwise remove the entry, which may already be gone.
  std::optional<MacAddress> mac_address;
  EntryTrust trust = EntryTrust::kTrusted;
};

/// A failure of a link that small packets with control priority do not show.
enum class LinkDefect : std::uint8_t {
  kSmallMtu,        ///< It drops packets of 1,280 bytes.
  kBestEffortLoss,  ///< It drops all packets without control priority.
};

/// A stub link connects a leaf to a hub. No route can avoid it, so user traffic does not make its probes more
/// frequent, and the leaf sends them.
enum class StubRole : std::uint8_t { kNone, kHub, kLeaf };

enum class RejectionReason : std::uint8_t {
  kOtherKey,
  kOtherGroupSizes,
  kOtherVersion,
  kOneWay,
  kNoCertificate,
  /// This and the next two are in the order of CertificateFault.
  kBadCertificate,
  kForeignCertificate,
  kRevoked,
  /// The same four, for this node as the peer sees it.
  kOwnCertificateMissing,
  kOwnCertificateBad,
  kOwnCertificateForeign,
  kOwnKeyRevoked,
};

/// Returns a name such as "other_key".
std::string_view get_reason_name(RejectionReason reason);

/// What an adjacency has proved.
struct NeighborCertification {
  /// The neighbor's key and its authority. Unset while the adjacency relies on the mesh key.
  std::optional<PublicKey> public_key;
  PublicKey authority{};
  /// Why one end does not accept a certificate of the other.
  std::optional<RejectionReason> fault;
};

struct NeighborStatus {
  NeighborId id = 0;
  NeighborInfo info;
  Instant established_at;
  /// Estimated probability that a packet or its reply is lost.
  std::uint32_t loss_percent = 0;
  /// The current limit on control traffic to this neighbor.
  std::uint32_t pacing_rate_kbit = 0;
  /// Message bytes that are not yet acknowledged.
  std::size_t queued_byte_count = 0;
  /// The interface carries user traffic.
  bool is_busy = false;
  /// One end is a hub that is late, so probes that can wait should.
  bool is_paced = false;
  /// The role of this end.
  StubRole stub_role = StubRole::kNone;
  /// The latest round trip included a queue, and the load of the interface explains that.
  bool has_queue = false;
  /// See LinkLayer::is_saturated.
  bool is_saturated = false;
  /// The pacer's bucket is nearly full.
  bool has_spare_budget = false;
  /// Unanswered probes, and not only a defect, make the link suspect.
  bool has_missed_probes = false;
  /// The configured or measured rate of the link in bytes per second, or 0.
  std::int64_t rate = 0;
  /// The rate in bytes per second from which the cost follows, or 0.
  std::int64_t cost_rate = 0;
  /// The bytes per second of the interface, in its busier direction.
  std::int64_t load = 0;
  /// If the load of the interface is near the rate of the link: the lesser, in bytes per second. Otherwise 0.
  std::int64_t dequeue_rate = 0;
  /// When the latest acknowledged link packet of 1,280 bytes was sent.
  Instant full_packet_sent_at = Instant::min();
  /// Those that this end has found. They outlast the adjacency.
  std::vector<LinkDefect> defects;

  [[nodiscard]] bool has_defect(LinkDefect defect) const { return std::ranges::count(defects, defect) > 0; }
  [[nodiscard]] PeerAddress get_peer_address() const { return {info.interface_index, info.address}; }
};

/// A peer that was heard recently and cannot become a neighbor.
struct RejectedPeer {
  InterfaceIndex interface_index = 0;
  Ipv6Address address{};
  RejectionReason reason = RejectionReason::kOtherKey;
  Instant last_heard_at;
};

/// Totals since the start.
struct LinkCounters {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint64_t malformed_packet_count = 0;
  /// Messages for which LinkListener::handle_message returned false.
  std::uint64_t malformed_message_count = 0;
  /// Packets that no mesh key authenticates.
  std::uint64_t bad_mac_count = 0;
  /// Authentic packets that are duplicates, too old, or of an adjacency that no longer exists.
  /// Also compact packets with a wrong tag, which cannot be told from the latter.
  std::uint64_t replayed_packet_count = 0;
  std::uint64_t retransmission_count = 0;
  /// Messages that send_message refused because of their size or a full queue.
  std::uint64_t refused_message_count = 0;
  std::uint64_t neighbor_up_count = 0;
  std::uint64_t neighbor_down_count = 0;
  std::uint64_t suspicion_count = 0;
  /// Times that NeighborInfo::is_late became true.
  std::uint64_t late_link_count = 0;
  /// Times that flap damping suppressed a peer.
  std::uint64_t damped_flap_count = 0;
};

}  // namespace vento
