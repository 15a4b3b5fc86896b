#include "tunnel/ingress_filter.hpp"

#include "os/link_socket.hpp"
#include "os/special_prefixes.hpp"
#include "tunnel/devices.hpp"

namespace vento {
namespace {

constexpr const char* kOutputChainName = "output";
constexpr const char* kProbeChainName = "check_probe";
/// Precedes the chains of other programs, which may overwrite the packet mark.
constexpr int kProbeChainPriority = -1000;
constexpr const char* kInterfaceSetName = "mesh_names";
constexpr const char* kLocatorSetName = "addressed";
/// How nft(8) displays the keys of kLocatorSetName: as address families.
constexpr std::uint32_t kFamilyType = 2;

/// The element gets half of the remaining time, so that most changes of `deadline` need no write.
Duration get_element_lifetime(Instant now, Instant deadline) { return (std::max(deadline, now) - now) / 2; }

}  // namespace

IngressFilter::IngressFilter(std::set<std::string> mesh_interfaces, bool accepts_ipv4, Instant now,
                             Instant locator_deadline)
    : table_("vento", "cannot install the ingress filter (needs CONFIG_NF_TABLES_INET)"),
      interfaces_(std::move(mesh_interfaces)) {
  const bool is_present = table_.is_present();
  table_.begin_transaction();
  if (is_present) table_.queue_request(NFT_MSG_DELTABLE);
  table_.queue_creation();
  table_.queue_set(kInterfaceSetName, kInterfaceNameType, sizeof(PaddedName), true);
  queue_interfaces(interfaces_);
  put_attribute(table_.queue_set(kLocatorSetName, kFamilyType, 1, false), NFTA_SET_FLAGS,
                htonl(NFT_SET_TIMEOUT));
  queue_locator_element(now, get_element_lifetime(now, locator_deadline));
  queue_output_chain();
  table_.queue_base_chain(kProbeChainName, NF_INET_LOCAL_OUT, kProbeChainPriority);
  table_.queue_rule(kProbeChainName)
      .match_metadata(NFT_META_OIF, kLoopbackIndex)
      .match_udp_ports(kTunnelPort, kTunnelPort)
      .match_metadata(NFT_META_MARK, kForwardingProbeMark, NFT_CMP_NEQ)
      .drop_packet();
  queue_ingress_chain("input", NF_INET_LOCAL_IN, accepts_ipv4);
  table_.queue_rule("input")
      .match_udp_ports(kSessionPort, kSessionPort)
      .match_family(NFPROTO_IPV6)
      .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName), NFT_CMP_NEQ)
      .drop_packet();
  queue_ingress_chain("forward", NF_INET_FORWARD, accepts_ipv4);
  table_.commit_transaction();
  table_.record_content({kInterfaceSetName});
}

void IngressFilter::set_interfaces(std::set<std::string> mesh_interfaces) {
  if (interfaces_ == mesh_interfaces) return;
  const bool is_intact = is_installed();
  table_.begin_transaction();
  table_.queue_set_flush(kInterfaceSetName);
  queue_interfaces(mesh_interfaces);
  table_.commit_transaction();
  if (is_intact) table_.record_content({kInterfaceSetName});
  interfaces_ = std::move(mesh_interfaces);
}

void IngressFilter::queue_interfaces(const std::set<std::string>& names) {
  for (const std::string& name : names)
    table_.queue_element(NFT_MSG_NEWSETELEM, kInterfaceSetName, pad_name(name));
}

void IngressFilter::set_locator_deadline(Instant now, Instant deadline) {
  const Duration lifetime = get_element_lifetime(now, deadline);
  const Duration remaining_time = std::max(locator_expiry_, now) - now;
  if (remaining_time >= lifetime / 2 && remaining_time <= 2 * lifetime) return;
  table_.begin_transaction();
  queue_locator_element(now, lifetime);
  table_.commit_transaction();
}

void IngressFilter::queue_locator_element(Instant now, Duration lifetime) {
  locator_expiry_ = now + lifetime;
  table_.queue_set_flush(kLocatorSetName);
  if (lifetime >= 1ms)
    table_.queue_element(NFT_MSG_NEWSETELEM, kLocatorSetName, std::uint8_t{NFPROTO_IPV6}, lifetime);
}

void IngressFilter::queue_ingress_chain(const char* name, std::uint32_t hook, bool accepts_ipv4) {
  table_.queue_base_chain(name, hook);
  if (hook == NF_INET_LOCAL_IN) {
    table_.queue_rule(name)
        .match_metadata(NFT_META_IIF, kLoopbackIndex)
        .match_udp_ports(kTunnelPort, kTunnelPort)
        .match_prefix(AddressField::kDestination, {kLoopbackAddress, 128})
        .accept_packet();
    table_.queue_rule(name)
        .match_udp_ports(kDirectoryPort, kDirectoryPort)
        .match_metadata(NFT_META_IIF, kLoopbackIndex)
        .accept_packet();
  }
  RuleWriter port_rule = table_.queue_rule(name);
  port_rule.match_udp_ports(kDirectoryPort, kTunnelPort);
  if (hook == NF_INET_FORWARD) port_rule.match_prefix(AddressField::kDestination, kLocatorSpace);
  port_rule.load_metadata(NFT_META_IIFNAME).compare_set(NFT_CMP_NEQ, kInterfaceSetName).drop_packet();

  if (accepts_ipv4) return;
  table_.queue_rule(name)
      .match_family(NFPROTO_IPV4)
      .match_metadata(NFT_META_IIFNAME, pad_name(kTunnelDeviceName))
      .drop_packet();
}

void IngressFilter::queue_output_chain() {
  table_.queue_base_chain(kOutputChainName, NF_INET_LOCAL_OUT);
  table_.queue_rule(kOutputChainName)
      .match_prefix(AddressField::kDestination, kLocatorSpace)
      .match_prefix(AddressField::kSource, kLocatorSpace, NFT_CMP_NEQ)
      .match_prefix(AddressField::kSource, kLinkLocalSpace, NFT_CMP_NEQ)
      .load_metadata(NFT_META_NFPROTO)
      .compare_set(NFT_CMP_NEQ, kLocatorSetName)
      .drop_packet();
  for (const Ipv6Prefix& space : kMeshSpaces) {
    table_.queue_rule(kOutputChainName)
        .match_metadata(NFT_META_MARK, kLinkPacketMark)
        .match_prefix(AddressField::kDestination, space)
        .drop_packet();
  }
}

}  // namespace vento
