#include "os/nftables.hpp"

#include <endian.h>
#include <linux/netfilter/nf_conntrack_tuple_common.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>

#include <boost/container_hash/hash.hpp>

#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kDestinationPortOffset = 2;
constexpr std::uint32_t kTcpFlagsOffset = 13;
constexpr std::uint32_t kMssValueOffset = 2;
constexpr std::size_t kMaxTransactionSize = 4 << 20;

/// The user data with which nft(8) marks a set whose keys are in host byte order.
struct [[gnu::packed]] HostByteOrderData {
  std::uint8_t type = 0;
  std::uint8_t size = 4;
  std::uint32_t byte_order = 1;
};

NetlinkClient open_netfilter_client(const char* failure_context) {
  try {
    return {NETLINK_NETFILTER, kMaxTransactionSize};
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), failure_context);
  }
}

}  // namespace

PaddedName pad_name(std::string_view name) {
  PaddedName padded{};
  name.copy(padded.data(), padded.size() - 1);
  return padded;
}

RuleWriter::RuleWriter(nlmsghdr& message, const char* chain) : message_(message) {
  mnl_attr_put_strz(&message_, NFTA_RULE_CHAIN, chain);
  open_attribute(NFTA_RULE_EXPRESSIONS);
}

RuleWriter& RuleWriter::load_metadata(std::uint32_t key) {
  return start_expression("meta", {{NFTA_META_KEY, key}, {NFTA_META_DREG, NFT_REG_1}});
}

RuleWriter& RuleWriter::load_payload(std::uint32_t header, std::uint32_t offset, std::uint32_t size,
                                     std::uint32_t destination_register) {
  return start_expression("payload", {{NFTA_PAYLOAD_BASE, header},
                                      {NFTA_PAYLOAD_OFFSET, offset},
                                      {NFTA_PAYLOAD_LEN, size},
                                      {NFTA_PAYLOAD_DREG, destination_register}});
}

RuleWriter& RuleWriter::load_route_interface(AddressField field, std::uint32_t lookup_flags) {
  return start_expression(
      "fib", {{NFTA_FIB_DREG, NFT_REG_1},
              {NFTA_FIB_RESULT, NFT_FIB_RESULT_OIFNAME},
              {NFTA_FIB_FLAGS,
               lookup_flags | (field == AddressField::kSource ? NFTA_FIB_F_SADDR : NFTA_FIB_F_DADDR)}});
}

RuleWriter& RuleWriter::compare_set(std::uint32_t operation, const char* set) {
  start_expression("lookup", {{NFTA_LOOKUP_SREG, NFT_REG_1},
                              {NFTA_LOOKUP_FLAGS, operation == NFT_CMP_NEQ ? NFT_LOOKUP_F_INV : 0}});
  mnl_attr_put_strz(&message_, NFTA_LOOKUP_SET, set);
  return update_lengths();
}

RuleWriter& RuleWriter::match_prefix(AddressField field, const Ipv6Prefix& prefix, std::uint32_t operation) {
  const bool is_ipv4 = is_ipv4_prefix(prefix);
  const std::uint32_t size = is_ipv4 ? 4 : 16;
  const std::uint32_t source_offset = is_ipv4 ? 12 : 8;
  match_family(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6);
  const std::uint32_t start = 16 - size;
  if (prefix.length == 8 * start) return *this;
  const bool is_aligned = prefix.length % 8 == 0;
  // The kernel evaluates a load, mask and comparison of up to four bytes without function calls.
  const std::uint32_t compared_size =
      is_aligned ? prefix.length / 8 - start : (prefix.length < 32 ? 4 : size);
  load_payload(NFT_PAYLOAD_NETWORK_HEADER, source_offset + (field == AddressField::kSource ? 0 : size),
               compared_size);
  Ipv6Address all_bits{};
  all_bits.fill(0xff);
  if (!is_aligned) apply_mask(&make_prefix(all_bits, prefix.length).address.at(start), compared_size);
  start_expression("cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, operation}});
  return put_data(NFTA_CMP_DATA, &prefix.address.at(start), compared_size);
}

RuleWriter& RuleWriter::match_next_hop(const Ipv6Prefix& prefix, std::uint32_t operation) {
  const bool is_ipv4 = is_ipv4_prefix(prefix);
  match_family(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6);
  const std::uint32_t start = is_ipv4 ? kIpv4Space.length / 8 : 0;
  if (prefix.length / 8 == start) return *this;
  start_expression("rt",
                   {{NFTA_RT_KEY, is_ipv4 ? NFT_RT_NEXTHOP4 : NFT_RT_NEXTHOP6}, {NFTA_RT_DREG, NFT_REG_1}});
  start_expression("cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, operation}});
  return put_data(NFTA_CMP_DATA, &prefix.address.at(start), prefix.length / 8 - start);
}

RuleWriter& RuleWriter::match_source_subnet(const char* set) {
  Ipv6Address mask{};
  std::fill_n(mask.begin(), mask.size() / 2, 0xff);
  match_family(NFPROTO_IPV6)
      .load_payload(NFT_PAYLOAD_NETWORK_HEADER, offsetof(ip6_hdr, ip6_src), mask.size());
  return apply_mask(mask.data(), mask.size()).compare_set(NFT_CMP_EQ, set);
}

RuleWriter& RuleWriter::match_sizes(std::uint32_t min_size, std::uint32_t max_size) {
  load_metadata(NFT_META_LEN);
  start_expression("byteorder", {{NFTA_BYTEORDER_SREG, NFT_REG_1},
                                 {NFTA_BYTEORDER_DREG, NFT_REG_1},
                                 {NFTA_BYTEORDER_OP, NFT_BYTEORDER_HTON},
                                 {NFTA_BYTEORDER_LEN, sizeof(min_size)},
                                 {NFTA_BYTEORDER_SIZE, sizeof(min_size)}});
  return compare_value(NFT_CMP_GTE, htonl(min_size)).compare_value(NFT_CMP_LTE, htonl(max_size));
}

RuleWriter& RuleWriter::match_udp_ports(std::uint16_t first_port, std::uint16_t last_port) {
  match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_UDP});
  // The kernel calls memcmp for each end of a range, and no function for a mask of four bytes.
  if (first_port % 2 == 0 && last_port == first_port + 1) {
    const std::uint32_t mask = htonl(0xfffe);
    return load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, sizeof(mask))
        .apply_mask(&mask, sizeof(mask))
        .compare_value(NFT_CMP_EQ, htonl(first_port));
  }
  load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kDestinationPortOffset, 2);
  if (first_port == last_port) return compare_value(NFT_CMP_EQ, htons(first_port));
  return compare_value(NFT_CMP_GTE, htons(first_port)).compare_value(NFT_CMP_LTE, htons(last_port));
}

RuleWriter& RuleWriter::apply_mask(const void* mask, std::uint32_t size, const void* toggled_bits) {
  start_expression(
      "bitwise", {{NFTA_BITWISE_SREG, NFT_REG_1}, {NFTA_BITWISE_DREG, NFT_REG_1}, {NFTA_BITWISE_LEN, size}});
  return put_data(NFTA_BITWISE_MASK, mask, size).put_data(NFTA_BITWISE_XOR, toggled_bits, size);
}

RuleWriter& RuleWriter::match_connection_states(std::uint32_t states) {
  return start_expression("ct", {{NFTA_CT_KEY, NFT_CT_STATE}, {NFTA_CT_DREG, NFT_REG_1}})
      .match_any_bit(states);
}

RuleWriter& RuleWriter::match_connection_mark(std::uint32_t mask, std::uint32_t value) {
  start_expression("ct", {{NFTA_CT_KEY, NFT_CT_MARK}, {NFTA_CT_DREG, NFT_REG_1}});
  return apply_mask(&mask, sizeof(mask)).compare_value(NFT_CMP_EQ, value);
}

RuleWriter& RuleWriter::match_connection_status(std::uint32_t mask, std::uint32_t value) {
  start_expression("ct", {{NFTA_CT_KEY, NFT_CT_STATUS}, {NFTA_CT_DREG, NFT_REG_1}});
  return apply_mask(&mask, sizeof(mask)).compare_value(NFT_CMP_EQ, value);
}

RuleWriter& RuleWriter::match_connection_source(std::uint8_t direction, const Ipv6Address& address) {
  const bool is_ipv4 = is_ipv4_prefix({address, 128});
  const ByteSpan bytes = ByteSpan(address).last(is_ipv4 ? 4 : 16);
  match_family(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6);
  const std::uint32_t source_key = is_ipv4 ? NFT_CT_SRC_IP : NFT_CT_SRC_IP6;
  const std::uint32_t destination_key = is_ipv4 ? NFT_CT_DST_IP : NFT_CT_DST_IP6;
  start_expression("ct", {{NFTA_CT_KEY, direction == IP_CT_DIR_ORIGINAL ? source_key : destination_key},
                          {NFTA_CT_DREG, NFT_REG_1}});
  put_attribute(message_, NFTA_CT_DIRECTION, direction);
  start_expression("cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, NFT_CMP_EQ}});
  return put_data(NFTA_CMP_DATA, bytes.data(), bytes.size());
}

RuleWriter& RuleWriter::match_connection_direction(std::uint8_t direction) {
  return start_expression("ct", {{NFTA_CT_KEY, NFT_CT_DIRECTION}, {NFTA_CT_DREG, NFT_REG_1}})
      .compare_value(NFT_CMP_EQ, direction);
}

RuleWriter& RuleWriter::match_reverse_path(std::uint32_t lookup_flags) {
  start_expression("fib", {{NFTA_FIB_DREG, NFT_REG_1},
                           {NFTA_FIB_RESULT, NFT_FIB_RESULT_OIF},
                           {NFTA_FIB_FLAGS, lookup_flags | NFTA_FIB_F_SADDR | NFTA_FIB_F_IIF}});
  return compare_value(NFT_CMP_NEQ, std::uint32_t{0});
}

RuleWriter& RuleWriter::load_address_type(AddressField field) {
  return start_expression(
      "fib", {{NFTA_FIB_DREG, NFT_REG_1},
              {NFTA_FIB_RESULT, NFT_FIB_RESULT_ADDRTYPE},
              {NFTA_FIB_FLAGS, field == AddressField::kSource ? NFTA_FIB_F_SADDR : NFTA_FIB_F_DADDR}});
}

RuleWriter& RuleWriter::match_tcp_syn(std::uint32_t operation) {
  constexpr std::uint8_t kMask = TH_SYN;
  match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_TCP});
  load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kTcpFlagsOffset, 1).apply_mask(&kMask, sizeof(kMask));
  return compare_value(operation == NFT_CMP_EQ ? NFT_CMP_NEQ : NFT_CMP_EQ, std::uint8_t{0});
}

RuleWriter& RuleWriter::match_icmpv6_error() {
  match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_ICMPV6});
  return load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 1)
      .compare_value(NFT_CMP_LT, std::uint8_t{ICMP6_INFOMSG_MASK});
}

RuleWriter& RuleWriter::set_connection_mark(std::uint32_t mask, std::uint32_t value) {
  const std::uint32_t kept_bits = ~mask;
  start_expression("ct", {{NFTA_CT_KEY, NFT_CT_MARK}, {NFTA_CT_DREG, NFT_REG_1}});
  apply_mask(&kept_bits, sizeof(kept_bits), &value);
  return start_expression("ct", {{NFTA_CT_KEY, NFT_CT_MARK}, {NFTA_CT_SREG, NFT_REG_1}});
}

RuleWriter& RuleWriter::set_packet_mark(std::uint32_t mask, std::uint32_t value) {
  const std::uint32_t kept_bits = ~mask;
  load_metadata(NFT_META_MARK).apply_mask(&kept_bits, sizeof(kept_bits), &value);
  return start_expression("meta", {{NFTA_META_KEY, NFT_META_MARK}, {NFTA_META_SREG, NFT_REG_1}});
}

RuleWriter& RuleWriter::record_destination(bool is_ipv4, const char* set, Duration lifetime) {
  match_family(is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6);
  load_payload(NFT_PAYLOAD_NETWORK_HEADER, is_ipv4 ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst),
               is_ipv4 ? 4 : 16);
  return update_element(set, lifetime);
}

RuleWriter& RuleWriter::record_flow(const char* set, Duration lifetime) {
  match_family(NFPROTO_IPV4);
  load_payload(NFT_PAYLOAD_NETWORK_HEADER, offsetof(iphdr, saddr), 4, NFT_REG32_00);
  load_payload(NFT_PAYLOAD_NETWORK_HEADER, offsetof(iphdr, daddr), 4, NFT_REG32_01);
  load_payload(NFT_PAYLOAD_NETWORK_HEADER, offsetof(iphdr, protocol), 1, NFT_REG32_02);
  load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, 0, 2, NFT_REG32_03);
  load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kDestinationPortOffset, 2, NFT_REG32_04);
  return update_element(set, lifetime);
}

RuleWriter& RuleWriter::update_element(const char* set, Duration lifetime) {
  start_expression("dynset", {{NFTA_DYNSET_OP, NFT_DYNSET_OP_UPDATE}, {NFTA_DYNSET_SREG_KEY, NFT_REG_1}});
  mnl_attr_put_strz(&message_, NFTA_DYNSET_SET_NAME, set);
  put_attribute(message_, NFTA_DYNSET_TIMEOUT, htobe64(lifetime / 1ms));
  return update_lengths();
}

RuleWriter& RuleWriter::clamp_mss(std::uint16_t size) {
  match_tcp_syn();
  const std::uint16_t value = htons(size);
  start_expression("immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_1}})
      .put_data(NFTA_IMMEDIATE_DATA, &value, sizeof(value));
  // The kernel never raises this option.
  start_expression("exthdr", {{NFTA_EXTHDR_SREG, NFT_REG_1},
                              {NFTA_EXTHDR_OP, NFT_EXTHDR_OP_TCPOPT},
                              {NFTA_EXTHDR_OFFSET, kMssValueOffset},
                              {NFTA_EXTHDR_LEN, sizeof(value)}});
  put_attribute(message_, NFTA_EXTHDR_TYPE, std::uint8_t{TCPOPT_MAXSEG});
  return update_lengths();
}

RuleWriter& RuleWriter::count_packet(const char* counter) {
  start_expression("objref", {{NFTA_OBJREF_IMM_TYPE, NFT_OBJECT_COUNTER}});
  mnl_attr_put_strz(&message_, NFTA_OBJREF_IMM_NAME, counter);
  return update_lengths();
}

void RuleWriter::translate_source(const Ipv6Address& address) {
  const bool is_ipv4 = is_ipv4_prefix({address, 128});
  const ByteSpan bytes = ByteSpan(address).last(is_ipv4 ? 4 : 16);
  start_expression("immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_1}})
      .put_data(NFTA_IMMEDIATE_DATA, bytes.data(), bytes.size());
  start_expression("nat", {{NFTA_NAT_TYPE, NFT_NAT_SNAT},
                           {NFTA_NAT_FAMILY, is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6},
                           {NFTA_NAT_REG_ADDR_MIN, NFT_REG_1}});
}

void RuleWriter::set_verdict(int verdict, const char* chain) {
  start_expression("immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT}});
  open_attribute(NFTA_IMMEDIATE_DATA);
  open_attribute(NFTA_DATA_VERDICT);
  put_attribute(message_, NFTA_VERDICT_CODE, htonl(verdict));
  if (chain != nullptr) mnl_attr_put_strz(&message_, NFTA_VERDICT_CHAIN, chain);
  update_lengths();
}

RuleWriter& RuleWriter::start_expression(
    const char* name, std::initializer_list<std::pair<std::uint16_t, std::uint32_t>> fields) {
  update_lengths(1);
  open_attribute(NFTA_LIST_ELEM);
  mnl_attr_put_strz(&message_, NFTA_EXPR_NAME, name);
  open_attribute(NFTA_EXPR_DATA);
  for (const auto& [type, value] : fields) put_attribute(message_, type, htonl(value));
  return update_lengths();
}

RuleWriter& RuleWriter::put_data(std::uint16_t type, const void* data, std::size_t size) {
  open_attribute(type);
  mnl_attr_put(&message_, NFTA_DATA_VALUE, size, data);
  return update_lengths();
}

void RuleWriter::open_attribute(std::uint16_t type) {
  open_attributes_.push_back(mnl_attr_nest_start(&message_, type));
}

RuleWriter& RuleWriter::update_lengths(std::size_t depth) {
  for (nlattr* attribute : open_attributes_) mnl_attr_nest_end(&message_, attribute);
  open_attributes_.resize(depth);
  return *this;
}

NftablesTable::NftablesTable(const char* name, const char* failure_context)
    : name_(name), failure_context_(failure_context), client_(open_netfilter_client(failure_context)) {}

void NftablesTable::begin_transaction() {
  client_.queue_request(NFNL_MSG_BATCH_BEGIN, 0, nfgenmsg{.res_id = htons(NFNL_SUBSYS_NFTABLES)});
}

void NftablesTable::commit_transaction() {
  client_.queue_request(NFNL_MSG_BATCH_END, 0, nfgenmsg{.res_id = htons(NFNL_SUBSYS_NFTABLES)});
  for (const int error : client_.send_requests()) {
    if (error != 0) throw std::system_error(error, std::generic_category(), failure_context_);
  }
}

nlmsghdr& NftablesTable::queue_request(int type, std::uint16_t flags) {
  nlmsghdr& message =
      client_.queue_request(NFNL_SUBSYS_NFTABLES << 8 | type, flags, nfgenmsg{.nfgen_family = NFPROTO_INET});
  // Chains, rules, sets, element lists and counters all have their table under this attribute number.
  mnl_attr_put_strz(&message, NFTA_TABLE_NAME, name_);
  return message;
}

void NftablesTable::queue_creation(std::uint32_t flags) {
  put_attribute(queue_request(NFT_MSG_NEWTABLE, NLM_F_CREATE), NFTA_TABLE_FLAGS, htonl(flags));
}

void NftablesTable::queue_chain(const char* name) {
  mnl_attr_put_strz(&queue_request(NFT_MSG_NEWCHAIN, NLM_F_CREATE), NFTA_CHAIN_NAME, name);
}

void NftablesTable::queue_unmarking_chain(std::uint32_t mark_bits) {
  constexpr const char* kChain = "unmark";
  queue_base_chain(kChain, NF_INET_POST_ROUTING, kLastChainPriority);
  queue_rule(kChain).set_packet_mark(mark_bits, 0);
}

void NftablesTable::queue_base_chain(const char* name, std::uint32_t hook, int priority, const char* type) {
  nlmsghdr& chain = queue_request(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(&chain, NFTA_CHAIN_NAME, name);
  mnl_attr_put_strz(&chain, NFTA_CHAIN_TYPE, type);
  put_attribute(chain, NFTA_CHAIN_POLICY, htonl(NF_ACCEPT));
  nlattr* hook_attribute = mnl_attr_nest_start(&chain, NFTA_CHAIN_HOOK);
  put_attribute(chain, NFTA_HOOK_HOOKNUM, htonl(hook));
  put_attribute(chain, NFTA_HOOK_PRIORITY, htonl(priority));
  mnl_attr_nest_end(&chain, hook_attribute);
}

nlmsghdr& NftablesTable::queue_set(const char* name, std::uint32_t key_type, std::uint32_t key_size,
                                   bool is_host_order) {
  nlmsghdr& set = queue_request(NFT_MSG_NEWSET, NLM_F_CREATE);
  mnl_attr_put_strz(&set, NFTA_SET_NAME, name);
  // The kernel requires an ID that is unique in the transaction.
  put_attribute(set, NFTA_SET_ID, htonl(set.nlmsg_seq));
  put_attribute(set, NFTA_SET_KEY_TYPE, htonl(key_type));
  put_attribute(set, NFTA_SET_KEY_LEN, htonl(key_size));
  if (is_host_order) put_attribute(set, NFTA_SET_USERDATA, HostByteOrderData{});
  return set;
}

void NftablesTable::queue_dynamic_set(const char* name, std::uint32_t key_type, std::uint32_t key_size,
                                      std::uint32_t max_size) {
  nlmsghdr& set = queue_set(name, key_type, key_size, false);
  put_attribute(set, NFTA_SET_FLAGS, htonl(NFT_SET_TIMEOUT | NFT_SET_EVAL));
  nlattr* description = mnl_attr_nest_start(&set, NFTA_SET_DESC);
  put_attribute(set, NFTA_SET_DESC_SIZE, htonl(max_size));
  mnl_attr_nest_end(&set, description);
}

void NftablesTable::queue_set_flush(const char* set) {
  mnl_attr_put_strz(&queue_request(NFT_MSG_DELSETELEM), NFTA_SET_ELEM_LIST_SET, set);
}

void NftablesTable::queue_element_bytes(int type, const char* set, ByteSpan key, Duration lifetime) {
  nlmsghdr& message = queue_request(type);
  mnl_attr_put_strz(&message, NFTA_SET_ELEM_LIST_SET, set);
  nlattr* list = mnl_attr_nest_start(&message, NFTA_SET_ELEM_LIST_ELEMENTS);
  nlattr* element = mnl_attr_nest_start(&message, NFTA_LIST_ELEM);
  if (lifetime != Duration{}) put_attribute(message, NFTA_SET_ELEM_TIMEOUT, htobe64(lifetime / 1ms));
  nlattr* key_attribute = mnl_attr_nest_start(&message, NFTA_SET_ELEM_KEY);
  mnl_attr_put(&message, NFTA_DATA_VALUE, key.size(), key.data());
  for (nlattr* attribute : {key_attribute, element, list}) mnl_attr_nest_end(&message, attribute);
}

void NftablesTable::queue_counter(const char* name) {
  nlmsghdr& message = queue_request(NFT_MSG_NEWOBJ, NLM_F_CREATE);
  mnl_attr_put_strz(&message, NFTA_OBJ_NAME, name);
  put_attribute(message, NFTA_OBJ_TYPE, htonl(NFT_OBJECT_COUNTER));
  mnl_attr_nest_end(&message, mnl_attr_nest_start(&message, NFTA_OBJ_DATA));
}

bool NftablesTable::is_present() {
  queue_request(NFT_MSG_GETTABLE);
  return client_.send_query({}) == 0;
}

std::vector<Bytes> NftablesTable::read_elements(const char* set) {
  mnl_attr_put_strz(&queue_request(NFT_MSG_GETSETELEM, NLM_F_DUMP), NFTA_SET_ELEM_LIST_SET, set);
  const auto add_element = [](const nlattr* attribute, void* keys) {
    const NetlinkAttributes element({static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)),
                                     mnl_attr_get_payload_len(attribute)});
    const ByteSpan key = NetlinkAttributes(element.get_bytes(NFTA_SET_ELEM_KEY)).get_bytes(NFTA_DATA_VALUE);
    static_cast<std::vector<Bytes>*>(keys)->emplace_back(key.begin(), key.end());
    return MNL_CB_OK;
  };
  std::vector<Bytes> keys;
  const int error = client_.send_query([&](const nlmsghdr& reply) {
    const ByteSpan list = NetlinkAttributes(reply, sizeof(nfgenmsg)).get_bytes(NFTA_SET_ELEM_LIST_ELEMENTS);
    mnl_attr_parse_payload(list.data(), list.size(), add_element, &keys);
  });
  if (error != 0 && error != ENOENT)
    throw std::system_error(error, std::generic_category(), failure_context_);
  return keys;
}

std::uint64_t NftablesTable::read_packet_count(const char* counter) {
  nlmsghdr& message = queue_request(NFT_MSG_GETOBJ);
  mnl_attr_put_strz(&message, NFTA_OBJ_NAME, counter);
  put_attribute(message, NFTA_OBJ_TYPE, htonl(NFT_OBJECT_COUNTER));
  std::uint64_t count = 0;
  client_.send_query([&](const nlmsghdr& reply) {
    const NetlinkAttributes data(NetlinkAttributes(reply, sizeof(nfgenmsg)).get_bytes(NFTA_OBJ_DATA));
    count = be64toh(data.get_value<std::uint64_t>(NFTA_COUNTER_PACKETS).value_or(0));
  });
  return count;
}

std::uint32_t NftablesTable::read_generation() {
  std::uint32_t generation = 0;
  queue_request(NFT_MSG_GETGEN);
  client_.send_query([&](const nlmsghdr& reply) {
    generation = NetlinkAttributes(reply, sizeof(nfgenmsg)).get_value<std::uint32_t>(NFTA_GEN_ID).value_or(0);
  });
  return generation;
}

std::size_t NftablesTable::compute_content_hash() {
  std::size_t hash = 0;
  for (const int type : {NFT_MSG_GETTABLE, NFT_MSG_GETCHAIN, NFT_MSG_GETRULE}) {
    queue_request(type, NLM_F_DUMP);
    client_.send_query([&](const nlmsghdr& reply) {
      // The header has the generation, and is left out.
      const NetlinkAttributes attributes(reply, sizeof(nfgenmsg));
      const ByteSpan bytes = attributes.get_all_bytes();
      if (attributes.get_string(NFTA_TABLE_NAME) == name_)
        boost::hash_range(hash, bytes.begin(), bytes.end());
    });
  }
  // A sum does not depend on the order of the elements.
  for (const char* set : recorded_sets_) {
    for (const Bytes& key : read_elements(set)) hash += boost::hash_range(key.begin(), key.end());
  }
  return hash;
}

void NftablesTable::record_content(std::vector<const char*> sets) {
  recorded_sets_ = std::move(sets);
  generation_ = read_generation();
  content_hash_ = compute_content_hash();
}

bool NftablesTable::has_changed() {
  const std::uint32_t generation = read_generation();
  if (generation == generation_) return false;
  if (content_hash_ == 0 || compute_content_hash() != content_hash_) return true;
  generation_ = generation;
  return false;
}

}  // namespace vento
