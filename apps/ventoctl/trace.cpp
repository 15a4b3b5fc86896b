#include "trace.hpp"

#include <netinet/icmp6.h>
#include <poll.h>

#include <bit>
#include <set>

// It needs struct timespec from the headers above.
#include <linux/errqueue.h>

#include "address/prefix.hpp"
#include "os/clock.hpp"
#include "os/sockets.hpp"

namespace vento {
namespace {

/// The first port of traceroute(8), on which nothing listens by convention.
constexpr std::uint16_t kProbePort = 33434;
constexpr int kMaxHopCount = 255;
constexpr int kAttemptCount = 2;
constexpr int kReplyTimeoutMs = 1000;
constexpr int kMaxConsecutiveTimeouts = 3;

struct HopReply {
  std::string_view result = "timeout";
  std::optional<Ipv6Address> sender;
  Duration round_trip_time{};
};

HopReply read_icmp_error(const FileDescriptor& socket, const Ipv6Address& destination) {
  struct {
    sock_extended_err error;
    sockaddr_in6 sender;
  } report{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(report))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = sizeof(control)};
  check_system_call(recvmsg(socket.get(), &message, MSG_ERRQUEUE), "cannot read the ICMPv6 error");
  if (cmsghdr* header = CMSG_FIRSTHDR(&message)) std::memcpy(&report, CMSG_DATA(header), sizeof(report));
  HopReply reply{"unreachable", std::bit_cast<Ipv6Address>(report.sender.sin6_addr)};
  if (report.error.ee_type == ICMP6_TIME_EXCEEDED) reply.result = "forwarded";
  // A firewall on the path rejects with the same error.
  if (report.error.ee_errno == ECONNREFUSED && reply.sender == destination) reply.result = "reached";
  return reply;
}

/// Each probe has its own socket, so that a late reply to an earlier probe is never taken for its reply.
HopReply probe_hop(const Ipv6Address& destination, int hop_limit) {
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const FileDescriptor socket = open_socket(AF_INET6, SOCK_DGRAM);
    set_socket_option(socket, IPPROTO_IPV6, IPV6_RECVERR, 1);
    set_socket_option(socket, IPPROTO_IPV6, IPV6_UNICAST_HOPS, hop_limit);
    const Instant sent_at = read_clock();
    if (connect_socket(socket, make_ipv6_address(destination, kProbePort)) < 0 ||
        send(socket.get(), nullptr, 0, 0) < 0) {
      return {"unreachable"};
    }
    pollfd entry{.fd = socket.get()};
    if (poll(&entry, 1, kReplyTimeoutMs) <= 0) continue;
    HopReply reply = read_icmp_error(socket, destination);
    reply.round_trip_time = read_clock() - sent_at;
    return reply;
  }
  return {};
}

/// Returns the level of the lowest group that contains both locators, or null.
Json find_common_level(const Ipv6Address& first, const Ipv6Address& second) {
  const auto first_locator = Prefix::from_ipv6({first, 128});
  const auto second_locator = Prefix::from_ipv6({second, 128});
  if (!first_locator || !second_locator) return nullptr;
  for (int level = 0; level <= kTopLevel; ++level) {
    if (first_locator->get_ancestor(level).contains(*second_locator)) return level;
  }
  return nullptr;
}

}  // namespace

Json trace_path(const Ipv6Address& destination) {
  Json hops = Json::array();
  std::set<Ipv6Address> senders;
  int timeout_count = 0;
  for (int hop = 1; hop <= kMaxHopCount && timeout_count < kMaxConsecutiveTimeouts; ++hop) {
    auto [result, sender, round_trip_time] = probe_hop(destination, hop);
    if (sender && result == "forwarded" && !senders.insert(*sender).second) result = "loop";
    hops.push_back({{"hop", hop},
                    {"address", sender ? Json(format_address(*sender)) : Json()},
                    {"rtt_ms", sender ? Json(to_seconds(1000 * round_trip_time)) : Json()},
                    {"common_level", sender ? find_common_level(*sender, destination) : Json()},
                    {"result", result}});
    timeout_count = result == "timeout" ? timeout_count + 1 : 0;
    if (result != "forwarded" && result != "timeout") break;
  }
  return hops;
}

void add_link_columns(Json& hops, const Json& links) {
  for (Json& hop : hops) {
    const auto link = std::find_if(links.begin(), links.end(),
                                   [&](const Json& entry) { return entry.at("hop") == hop.at("hop"); });
    Json row{{"hop", hop.at("hop")}};
    for (const char* key : {"name", "node_id", "cost", "loss_percent"})
      row[key] = link == links.end() ? Json() : link->at(key);
    row.update(hop);
    hop = std::move(row);
  }
}

}  // namespace vento
