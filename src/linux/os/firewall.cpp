#include "os/firewall.hpp"

#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <netinet/icmp6.h>
#include <poll.h>

#include "os/netlink_socket.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

std::optional<std::string_view> probe_firewall(const FileDescriptor& sender, int protocol,
                                               const Datagram& probe, std::uint16_t port) {
  // The kernel normally delivers the probe inside sendmsg.
  constexpr int kTimeoutMs = 1;
  // A raw socket gets a copy of each packet that passes the input hook, whichever socket owns `port`.
  const FileDescriptor receiver(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, protocol));
  if (bind_socket(receiver, make_ipv6_address(probe.destination, 0, probe.interface_index)) != 0)
    return std::nullopt;
  set_socket_option(sender, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, 0);
  const int error = send_datagram(sender, probe, port);
  if (error == EPERM) return "outgoing";
  pollfd request{.fd = receiver.get(), .events = POLLIN};
  if (error == 0 && poll(&request, 1, kTimeoutMs) == 0) return "incoming";
  return std::nullopt;
}

}  // namespace

std::vector<std::string> find_dropping_forward_chains(bool includes_ipv4) {
  std::vector<std::string> chains;
  const auto inspect_chain = [&](const nlmsghdr& message) {
    const std::uint8_t family = get_header<nfgenmsg>(message).nfgen_family;
    const NetlinkAttributes chain(message, sizeof(nfgenmsg));
    const NetlinkAttributes hook(chain.get_bytes(NFTA_CHAIN_HOOK));
    if ((family == NFPROTO_INET || family == NFPROTO_IPV6 || (includes_ipv4 && family == NFPROTO_IPV4)) &&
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

std::optional<std::string_view> find_blocked_direction(InterfaceIndex index, const Ipv6Address& group,
                                                       std::uint16_t port) {
  return probe_firewall(open_socket(AF_INET6, SOCK_DGRAM), IPPROTO_UDP,
                        {.interface_index = index, .destination = group}, port);
}

bool drops_packet_too_big(InterfaceIndex index, const Ipv6Address& group) {
  const FileDescriptor sender(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMPV6));
  // It quotes no packet, and so changes no path MTU.
  constexpr std::array<std::uint8_t, sizeof(icmp6_hdr)> kError{ICMP6_PACKET_TOO_BIG};
  return probe_firewall(sender, IPPROTO_ICMPV6,
                        {.interface_index = index, .destination = group, .payload = kError}, 0)
      .has_value();
}

}  // namespace vento
