// Queries to the families of generic netlink.
#pragma once

#include "os/netlink_socket.hpp"

namespace vento {

struct GenericFamily {
  /// 0 if the kernel lacks the family.
  std::uint16_t id = 0;
  /// The ID of the requested multicast group, or 0.
  std::uint32_t group = 0;

  bool operator==(const GenericFamily&) const = default;
};

using AttributeHandler = std::function<void(const NetlinkAttributes&)>;

/// Passes the content of each element of the nested attribute `list` to `handler`.
void visit_elements(ByteSpan list, AttributeHandler handler);

class GenericNetlinkClient {
 public:
  /// Unlike a request by name, it never makes the kernel load a module.
  GenericFamily find_family(std::string_view name, std::string_view group_name = {});
  /// These two work like those of NetlinkClient.
  nlmsghdr& queue_request(std::uint16_t family_id, std::uint8_t command, std::uint16_t flags);
  int send_query(const AttributeHandler& handler);

 private:
  NetlinkClient client_{NETLINK_GENERIC};
};

}  // namespace vento
