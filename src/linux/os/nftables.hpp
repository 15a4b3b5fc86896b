// Transactions on one nftables table of the family `inet`, and the expressions of its rules.
#pragma once

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/rtnetlink.h>

#include <utility>

#include "address/ipv6.hpp"
#include "os/netlink_socket.hpp"

namespace vento {

/// The priority of a chain that precedes those of other programs.
inline constexpr int kFirstChainPriority = -1000;
/// The priority of a chain that precedes connection tracking.
inline constexpr int kRawPriority = -300;
/// The priority of a chain that follows it, and precedes the destination translation.
inline constexpr int kMarkingPriority = -150;
/// The priority of a chain that follows those of other programs.
inline constexpr int kLastChainPriority = 1000;

enum class AddressField : std::uint8_t { kSource, kDestination };

/// An interface name as nftables compares it: padded with zeros.
using PaddedName = std::array<char, 16>;
PaddedName pad_name(std::string_view name);
/// How nft(8) displays the keys of a set. It could not load an interface index whose interface is absent.
inline constexpr std::uint32_t kIpv4AddressType = 7;
inline constexpr std::uint32_t kIpv6AddressType = 8;
inline constexpr std::uint32_t kMacAddressType = 9;
inline constexpr std::uint32_t kInterfaceNameType = 41;

/// As nftables concatenates the fields, which are in network byte order.
struct Ipv4Flow {
  /// Two addresses, a protocol and two ports.
  static constexpr std::uint32_t kKeyType =
      (kIpv4AddressType << 6 | kIpv4AddressType) << 18 | 12 << 12 | 13 << 6 | 13;

  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  alignas(4) std::uint8_t protocol = 0;
  alignas(4) std::uint16_t source_port = 0;
  alignas(4) std::uint16_t destination_port = 0;
};

/// Appends the expressions of one rule, which use the first register. The message is complete after every
/// call. The `operation` of a match is NFT_CMP_EQ or NFT_CMP_NEQ.
class RuleWriter {
 public:
  RuleWriter(nlmsghdr& message, const char* chain);

  RuleWriter& load_metadata(std::uint32_t key);
  /// NFT_REG_2 appends the value to an interface name, for compare_set.
  RuleWriter& load_payload(std::uint32_t header, std::uint32_t offset, std::uint32_t size,
                           std::uint32_t destination_register = NFT_REG_1);
  /// Loads the name of the interface that leads to the address. The routing rules see a mark of 0, unless
  /// `lookup_flags` is NFTA_FIB_F_MARK.
  RuleWriter& load_route_interface(AddressField field, std::uint32_t lookup_flags = 0);
  template <typename Value>
  RuleWriter& compare_value(std::uint32_t operation, const Value& value) {
    start_expression("cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, operation}});
    return put_data(NFTA_CMP_DATA, &value, sizeof(value));
  }
  template <typename Value>
  RuleWriter& match_any_bit(Value mask) {
    return apply_mask(&mask, sizeof(mask)).compare_value(NFT_CMP_NEQ, Value{0});
  }
  RuleWriter& compare_set(std::uint32_t operation, const char* set);

  template <typename Value>
  RuleWriter& match_metadata(std::uint32_t key, const Value& value, std::uint32_t operation = NFT_CMP_EQ) {
    return load_metadata(key).compare_value(operation, value);
  }
  RuleWriter& match_family(std::uint8_t family) {
    return std::exchange(family_, family) == family ? *this : match_metadata(NFT_META_NFPROTO, family);
  }
  /// Also matches the IP version of `prefix`, which is IPv4 inside kIpv4Space.
  RuleWriter& match_prefix(AddressField field, const Ipv6Prefix& prefix,
                           std::uint32_t operation = NFT_CMP_EQ);
  /// Matches the next hop of the packet's route, which is its destination if that is on the link. Only the
  /// whole bytes of `prefix` are compared.
  RuleWriter& match_next_hop(const Ipv6Prefix& prefix, std::uint32_t operation = NFT_CMP_EQ);
  /// Matches if `set` has the /64 of the IPv6 source address.
  RuleWriter& match_source_subnet(const char* set);
  RuleWriter& match_sizes(std::uint32_t min_size, std::uint32_t max_size);
  RuleWriter& match_udp_ports(std::uint16_t first_port, std::uint16_t last_port);
  /// `states` is a union of NF_CT_STATE_BIT values.
  RuleWriter& match_connection_states(std::uint32_t states);
  RuleWriter& match_connection_mark(std::uint32_t mask, std::uint32_t value);
  /// `mask` and `value` are unions of IPS_ values.
  RuleWriter& match_connection_status(std::uint32_t mask, std::uint32_t value);
  /// Matches the source address of the connection's first packet: before any translation for
  /// IP_CT_DIR_ORIGINAL, and after it for IP_CT_DIR_REPLY.
  RuleWriter& match_connection_source(std::uint8_t direction, const Ipv6Address& address);
  /// `direction` is IP_CT_DIR_ORIGINAL or IP_CT_DIR_REPLY.
  RuleWriter& match_connection_direction(std::uint8_t direction);
  /// Matches if a route to the source address leads through the input interface. `lookup_flags` is as in
  /// load_route_interface.
  RuleWriter& match_reverse_path(std::uint32_t lookup_flags = 0);
  /// Matches if the address is one of this host.
  RuleWriter& match_local_address(AddressField field, std::uint32_t operation = NFT_CMP_EQ) {
    return load_address_type(field).compare_value(operation, std::uint32_t{RTN_LOCAL});
  }
  RuleWriter& match_tcp_syn(std::uint32_t operation = NFT_CMP_EQ);
  RuleWriter& match_icmpv6_error();

  /// These three keep the other bits of the mark.
  RuleWriter& set_connection_mark(std::uint32_t mask, std::uint32_t value);
  RuleWriter& set_packet_mark(std::uint32_t mask, std::uint32_t value);
  void set_packet_mark_bits(std::uint32_t bits) { set_packet_mark(bits, bits); }
  /// Adds the destination address to `set`, or renews it there. A packet for which the set has no space ends
  /// the rule.
  RuleWriter& record_destination(bool is_ipv4, const char* set, Duration lifetime);
  /// The same for the Ipv4Flow of a TCP or UDP packet.
  RuleWriter& record_flow(const char* set, Duration lifetime);
  /// Lowers the maximum segment size of a TCP SYN. Other packets end the rule.
  RuleWriter& clamp_mss(std::uint16_t size);
  RuleWriter& count_packet(const char* counter);
  RuleWriter& skip_tracking() { return start_expression("notrack", {}); }
  void masquerade_source() { start_expression("masq", {}); }
  void translate_source(const Ipv6Address& address);
  /// `chain` is the target of NFT_GOTO and NFT_JUMP.
  void set_verdict(int verdict, const char* chain = nullptr);
  void accept_packet() { set_verdict(NF_ACCEPT); }
  void drop_packet() { set_verdict(NF_DROP); }

 private:
  /// Loads the route type of the address, such as RTN_LOCAL.
  RuleWriter& load_address_type(AddressField field);
  RuleWriter& start_expression(const char* name,
                               std::initializer_list<std::pair<std::uint16_t, std::uint32_t>> fields);
  /// The key starts at the first register.
  RuleWriter& update_element(const char* set, Duration lifetime);
  RuleWriter& put_data(std::uint16_t type, const void* data, std::size_t size);
  /// Computes `(register & mask) ^ toggled_bits`.
  RuleWriter& apply_mask(const void* mask, std::uint32_t size,
                         const void* toggled_bits = Ipv6Address{}.data());
  void open_attribute(std::uint16_t type);
  /// Makes the open attributes enclose all that was appended, and keeps `depth` of them open.
  RuleWriter& update_lengths(std::size_t depth = 3);

  nlmsghdr& message_;
  std::vector<nlattr*> open_attributes_;
  /// The IP version that the rule has already matched, or 0.
  std::uint8_t family_ = 0;
};

/// Every member throws std::system_error.
class NftablesTable {
 public:
  /// `failure_context` starts the message of every error.
  NftablesTable(const char* name, const char* failure_context);

  /// The requests between these two calls take effect together, or not at all.
  void begin_transaction();
  void commit_transaction();

  nlmsghdr& queue_request(int type, std::uint16_t flags = 0);
  /// Creates the table, or activates a dormant one.
  void queue_creation(std::uint32_t flags = 0);
  void queue_chain(const char* name);
  void queue_base_chain(const char* name, std::uint32_t hook, int priority = 0, const char* type = "filter");
  /// Adds a chain that clears `mark_bits` after routing. A tunnel such as VXLAN routes its outer packet with
  /// the mark of the inner one.
  void queue_unmarking_chain(std::uint32_t mark_bits);
  RuleWriter queue_rule(const char* chain) {
    return {queue_request(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND), chain};
  }
  /// `key_type` only tells nft(8) how to display the keys.
  nlmsghdr& queue_set(const char* name, std::uint32_t key_type, std::uint32_t key_size, bool is_host_order);
  /// Creates a set to which rules add elements.
  void queue_dynamic_set(const char* name, std::uint32_t key_type, std::uint32_t key_size,
                         std::uint32_t max_size);
  void queue_set_flush(const char* set);
  /// A `lifetime` of zero is unlimited.
  template <typename Key>
  void queue_element(int type, const char* set, const Key& key, Duration lifetime = {}) {
    queue_element_bytes(type, set, {reinterpret_cast<const std::uint8_t*>(&key), sizeof(key)}, lifetime);
  }
  void queue_counter(const char* name);

  bool is_present();
  std::vector<Bytes> read_elements(const char* set);
  /// Returns 0 if there is no such counter.
  std::uint64_t read_packet_count(const char* counter);

  /// Records the table's flags, chains and rules, and the elements of `sets`, for has_changed.
  void record_content(std::vector<const char*> sets = {});
  /// Returns whether the content differs from the record. Without a transaction on the host, it is one query.
  bool has_changed();
  /// Returns a value that changes with every transaction in the network namespace.
  std::uint32_t read_generation();

 private:
  void queue_element_bytes(int type, const char* set, ByteSpan key, Duration lifetime);
  std::size_t compute_content_hash();

  const char* name_;
  const char* failure_context_;
  NetlinkClient client_;
  std::vector<const char*> recorded_sets_;
  std::uint32_t generation_ = 0;
  std::size_t content_hash_ = 0;
};

}  // namespace vento
