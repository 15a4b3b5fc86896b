#include "os/firewall.hpp"

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "os/netlink_socket.hpp"

namespace vento {

std::vector<std::string> find_dropping_forward_chains() {
  std::vector<std::string> chains;
  const auto inspect_chain = [&chains](const nlmsghdr& message) {
    const std::uint8_t family = get_header<nfgenmsg>(message).nfgen_family;
    const NetlinkAttributes chain(message, sizeof(nfgenmsg));
    const NetlinkAttributes hook(chain.get_bytes(NFTA_CHAIN_HOOK));
    if ((family == NFPROTO_INET || family == NFPROTO_IPV6) &&
        hook.get_value<std::uint32_t>(NFTA_HOOK_HOOKNUM) == htonl(NF_INET_FORWARD) &&
        chain.get_value<std::uint32_t>(NFTA_CHAIN_POLICY) == htonl(NF_DROP)) {
      chains.push_back(chain.get_string(NFTA_CHAIN_TABLE) + " " + chain.get_string(NFTA_CHAIN_NAME));
    }
  };
  try {
    NetlinkClient client(NETLINK_NETFILTER);
    client.queue_request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETCHAIN, NLM_F_DUMP, nfgenmsg{});
    client.send_query(inspect_chain);
  } catch (const std::system_error& error) {
    if (error.code().value() != EPROTONOSUPPORT) throw;  // A kernel without netfilter has no chains.
  }
  return chains;
}

}  // namespace vento
