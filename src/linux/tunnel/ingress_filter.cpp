#include "tunnel/ingress_filter.hpp"

#include <arpa/inet.h>
#include <endian.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "os/link_socket.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr const char* kFailure = "cannot install the ingress filter (needs CONFIG_NF_TABLES_INET)";
constexpr const char* kOutputChainName = "output";
constexpr const char* kInterfaceSetName = "mesh";
constexpr const char* kLocatorSetName = "addressed";
constexpr std::uint32_t kDestinationPortOffset = 2;
constexpr std::uint32_t kSourceAddressOffset = 8;
constexpr std::uint32_t kDestinationAddressOffset = 24;
/// How nft(8) displays the keys of the sets: as address families, and as interface indexes in host byte
/// order.
constexpr std::uint32_t kFamilyType = 2;
constexpr std::uint32_t kInterfaceIndexType = 20;
struct [[gnu::packed]] HostByteOrderData {
  std::uint8_t type = 0;
  std::uint8_t size = 4;
  std::uint32_t byte_order = 1;
};

NetlinkClient open_client() {
  try {
    return NetlinkClient(NETLINK_NETFILTER);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), kFailure);
  }
}

/// Appends the expressions of one rule, which all use the first register.
class RuleWriter {
 public:
  RuleWriter(nlmsghdr& message, const char* chain) : message_(message) {
    mnl_attr_put_strz(&message_, NFTA_RULE_CHAIN, chain);
    open_attribute(NFTA_RULE_EXPRESSIONS);
  }

  void load_metadata(std::uint32_t key) {
    start_expression("meta", {{NFTA_META_KEY, key}, {NFTA_META_DREG, NFT_REG_1}});
  }
  void load_payload(std::uint32_t header, std::uint32_t offset, std::uint32_t size) {
    start_expression("payload", {{NFTA_PAYLOAD_BASE, header},
                                 {NFTA_PAYLOAD_OFFSET, offset},
                                 {NFTA_PAYLOAD_LEN, size},
                                 {NFTA_PAYLOAD_DREG, NFT_REG_1}});
  }
  template <typename Value>
  void compare_value(std::uint32_t operation, const Value& value) {
    start_expression("cmp", {{NFTA_CMP_SREG, NFT_REG_1}, {NFTA_CMP_OP, operation}});
    open_attribute(NFTA_CMP_DATA);
    put_attribute(message_, NFTA_DATA_VALUE, value);
  }
  template <typename Value>
  void match_metadata(std::uint32_t key, const Value& value) {
    load_metadata(key);
    compare_value(NFT_CMP_EQ, value);
  }
  void match_locator_destination() {
    match_metadata(NFT_META_NFPROTO, std::uint8_t{NFPROTO_IPV6});
    load_payload(NFT_PAYLOAD_NETWORK_HEADER, kDestinationAddressOffset, 2);
    compare_value(NFT_CMP_EQ, std::array{kLocatorSpace.address[0], kLocatorSpace.address[1]});
  }
  void exclude_set(const char* name) {
    start_expression("lookup", {{NFTA_LOOKUP_SREG, NFT_REG_1}, {NFTA_LOOKUP_FLAGS, NFT_LOOKUP_F_INV}});
    mnl_attr_put_strz(&message_, NFTA_LOOKUP_SET, name);
  }
  /// Ends the rule.
  void drop_packet() {
    start_expression("immediate", {{NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT}});
    open_attribute(NFTA_IMMEDIATE_DATA);
    open_attribute(NFTA_DATA_VERDICT);
    put_attribute(message_, NFTA_VERDICT_CODE, htonl(NF_DROP));
    close_attributes(0);
  }

 private:
  void start_expression(const char* name,
                        std::initializer_list<std::pair<std::uint16_t, std::uint32_t>> fields) {
    close_attributes(1);
    open_attribute(NFTA_LIST_ELEM);
    mnl_attr_put_strz(&message_, NFTA_EXPR_NAME, name);
    open_attribute(NFTA_EXPR_DATA);
    for (const auto& [type, value] : fields) put_attribute(message_, type, htonl(value));
  }
  void open_attribute(std::uint16_t type) {
    open_attributes_.push_back(mnl_attr_nest_start(&message_, type));
  }
  void close_attributes(std::size_t depth) {
    for (; open_attributes_.size() > depth; open_attributes_.pop_back())
      mnl_attr_nest_end(&message_, open_attributes_.back());
  }

  nlmsghdr& message_;
  std::vector<nlattr*> open_attributes_;
};

}  // namespace

IngressFilter::IngressFilter() : client_(open_client()) {
  queue_batch_marker(NFNL_MSG_BATCH_BEGIN);
  queue_request(NFT_MSG_NEWTABLE, NLM_F_CREATE);
  queue_request(NFT_MSG_DELRULE, 0);
  put_attribute(queue_set(kInterfaceSetName, kInterfaceIndexType, sizeof(InterfaceIndex)), NFTA_SET_USERDATA,
                HostByteOrderData{});
  put_attribute(queue_set(kLocatorSetName, kFamilyType, 1), NFTA_SET_FLAGS, htonl(NFT_SET_TIMEOUT));
  queue_set_flush(kLocatorSetName);
  queue_output_chain();
  queue_ingress_chain("input", NF_INET_LOCAL_IN);
  queue_ingress_chain("forward", NF_INET_FORWARD);
  commit_batch();
  read_interfaces();
}

void IngressFilter::read_interfaces() {
  mnl_attr_put_strz(&queue_request(NFT_MSG_GETSETELEM, NLM_F_DUMP), NFTA_SET_ELEM_LIST_SET,
                    kInterfaceSetName);
  const auto add_element = [](const nlattr* attribute, void* interfaces) {
    const NetlinkAttributes element({static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)),
                                     mnl_attr_get_payload_len(attribute)});
    const NetlinkAttributes key(element.get_bytes(NFTA_SET_ELEM_KEY));
    if (const auto index = key.get_value<InterfaceIndex>(NFTA_DATA_VALUE))
      static_cast<std::set<InterfaceIndex>*>(interfaces)->insert(*index);
    return MNL_CB_OK;
  };
  const int error = client_.send_query([&](const nlmsghdr& reply) {
    const ByteSpan list = NetlinkAttributes(reply, sizeof(nfgenmsg)).get_bytes(NFTA_SET_ELEM_LIST_ELEMENTS);
    mnl_attr_parse_payload(list.data(), list.size(), add_element, &interfaces_);
  });
  if (error != 0) throw std::system_error(error, std::generic_category(), kFailure);
}

void IngressFilter::set_interfaces(std::set<InterfaceIndex> mesh_interfaces) {
  for (const InterfaceIndex index : interfaces_) {
    if (!mesh_interfaces.contains(index)) change_interface(NFT_MSG_DELSETELEM, index);
  }
  for (const InterfaceIndex index : mesh_interfaces) {
    if (!interfaces_.contains(index)) change_interface(NFT_MSG_NEWSETELEM, index);
  }
  interfaces_ = std::move(mesh_interfaces);
}

void IngressFilter::set_locator_deadline(Instant now, Instant deadline) {
  // The element gets half of the remaining time, so that most changes of the deadline need no write.
  const Duration lifetime = (std::max(deadline, now) - now) / 2;
  const Duration remaining_time = std::max(locator_expiry_, now) - now;
  if (remaining_time >= lifetime / 2 && remaining_time <= 2 * lifetime) return;
  locator_expiry_ = now + lifetime;
  queue_batch_marker(NFNL_MSG_BATCH_BEGIN);
  queue_set_flush(kLocatorSetName);
  if (lifetime >= 1ms)
    queue_element(NFT_MSG_NEWSETELEM, kLocatorSetName, std::uint8_t{NFPROTO_IPV6}, lifetime);
  commit_batch();
}

bool IngressFilter::is_installed() {
  queue_request(NFT_MSG_GETTABLE, 0);
  return client_.send_query({}) != ENOENT;
}

nlmsghdr& IngressFilter::queue_request(int type, std::uint16_t flags) {
  nlmsghdr& message =
      client_.queue_request(NFNL_SUBSYS_NFTABLES << 8 | type, flags, nfgenmsg{.nfgen_family = NFPROTO_INET});
  // Chains, rules, sets and element lists all have their table under this attribute number.
  mnl_attr_put_strz(&message, NFTA_TABLE_NAME, "vento");
  return message;
}

void IngressFilter::queue_batch_marker(std::uint16_t type) {
  client_.queue_request(type, 0, nfgenmsg{.res_id = htons(NFNL_SUBSYS_NFTABLES)});
}

void IngressFilter::queue_chain(const char* name, std::uint32_t hook) {
  nlmsghdr& chain = queue_request(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(&chain, NFTA_CHAIN_NAME, name);
  nlattr* hook_attribute = mnl_attr_nest_start(&chain, NFTA_CHAIN_HOOK);
  put_attribute(chain, NFTA_HOOK_HOOKNUM, htonl(hook));
  put_attribute(chain, NFTA_HOOK_PRIORITY, htonl(0));
  mnl_attr_nest_end(&chain, hook_attribute);
}

void IngressFilter::queue_ingress_chain(const char* name, std::uint32_t hook) {
  queue_chain(name, hook);
  RuleWriter port_rule(queue_request(NFT_MSG_NEWRULE, NLM_F_CREATE), name);
  port_rule.match_metadata(NFT_META_L4PROTO, std::uint8_t{IPPROTO_UDP});
  port_rule.load_payload(NFT_PAYLOAD_TRANSPORT_HEADER, kDestinationPortOffset, 2);
  port_rule.compare_value(NFT_CMP_GTE, htons(kDirectoryPort));
  port_rule.compare_value(NFT_CMP_LTE, htons(kTunnelPort));
  if (hook == NF_INET_FORWARD) port_rule.match_locator_destination();
  port_rule.load_metadata(NFT_META_IIF);
  port_rule.exclude_set(kInterfaceSetName);
  port_rule.drop_packet();

  std::array<char, 16> device_name{};
  std::string_view(kTunnelDeviceName).copy(device_name.data(), device_name.size());
  RuleWriter ipv4_rule(queue_request(NFT_MSG_NEWRULE, NLM_F_CREATE), name);
  ipv4_rule.match_metadata(NFT_META_NFPROTO, std::uint8_t{NFPROTO_IPV4});
  ipv4_rule.match_metadata(NFT_META_IIFNAME, device_name);
  ipv4_rule.drop_packet();
}

void IngressFilter::queue_output_chain() {
  queue_chain(kOutputChainName, NF_INET_LOCAL_OUT);
  RuleWriter rule(queue_request(NFT_MSG_NEWRULE, NLM_F_CREATE), kOutputChainName);
  rule.match_locator_destination();
  rule.load_payload(NFT_PAYLOAD_NETWORK_HEADER, kSourceAddressOffset, 1);
  rule.compare_value(NFT_CMP_EQ, kStableSpace.address[0]);
  rule.load_metadata(NFT_META_NFPROTO);
  rule.exclude_set(kLocatorSetName);
  rule.drop_packet();

  for (const Ipv6Prefix& space : {kStableSpace, kLocatorSpace}) {
    RuleWriter recursion_rule(queue_request(NFT_MSG_NEWRULE, NLM_F_CREATE), kOutputChainName);
    recursion_rule.match_metadata(NFT_META_MARK, kLinkPacketMark);
    recursion_rule.match_metadata(NFT_META_NFPROTO, std::uint8_t{NFPROTO_IPV6});
    for (std::uint32_t index = 0; index < space.length / 8U; ++index) {
      recursion_rule.load_payload(NFT_PAYLOAD_NETWORK_HEADER, kDestinationAddressOffset + index, 1);
      recursion_rule.compare_value(NFT_CMP_EQ, space.address.at(index));
    }
    recursion_rule.drop_packet();
  }
}

nlmsghdr& IngressFilter::queue_set(const char* name, std::uint32_t key_type, std::uint32_t key_size) {
  nlmsghdr& set = queue_request(NFT_MSG_NEWSET, NLM_F_CREATE);
  mnl_attr_put_strz(&set, NFTA_SET_NAME, name);
  // The kernel requires an ID that is unique in the batch.
  put_attribute(set, NFTA_SET_ID, htonl(key_type));
  put_attribute(set, NFTA_SET_KEY_TYPE, htonl(key_type));
  put_attribute(set, NFTA_SET_KEY_LEN, htonl(key_size));
  return set;
}

void IngressFilter::queue_set_flush(const char* set) {
  mnl_attr_put_strz(&queue_request(NFT_MSG_DELSETELEM, 0), NFTA_SET_ELEM_LIST_SET, set);
}

template <typename Key>
void IngressFilter::queue_element(int type, const char* set, Key value, Duration lifetime) {
  nlmsghdr& message = queue_request(type, 0);
  mnl_attr_put_strz(&message, NFTA_SET_ELEM_LIST_SET, set);
  nlattr* list = mnl_attr_nest_start(&message, NFTA_SET_ELEM_LIST_ELEMENTS);
  nlattr* element = mnl_attr_nest_start(&message, NFTA_LIST_ELEM);
  if (lifetime != Duration{}) put_attribute(message, NFTA_SET_ELEM_TIMEOUT, htobe64(lifetime / 1ms));
  nlattr* key = mnl_attr_nest_start(&message, NFTA_SET_ELEM_KEY);
  put_attribute(message, NFTA_DATA_VALUE, value);
  for (nlattr* attribute : {key, element, list}) mnl_attr_nest_end(&message, attribute);
}

void IngressFilter::change_interface(int type, InterfaceIndex index) {
  queue_batch_marker(NFNL_MSG_BATCH_BEGIN);
  queue_element(type, kInterfaceSetName, index, {});
  commit_batch();
}

void IngressFilter::commit_batch() {
  queue_batch_marker(NFNL_MSG_BATCH_END);
  execute_requests(client_, kFailure);
}

}  // namespace vento
