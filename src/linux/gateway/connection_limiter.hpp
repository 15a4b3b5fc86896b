// Keeps one client from filling the connection tracking table of a gateway.
//
// While the table is over half full, the limiter reads its first entries, which are a uniform sample because
// the kernel lists them in the order of a keyed hash. The table `inet vento_limits` drops the new connections
// of each client that exceeds its fair share. Its other connections continue.
#pragma once

#include <set>

#include "gateway/guard_table.hpp"

namespace vento {

/// Returns the clients that must open no connection. `sample` has the client of each sampled entry, or no
/// value for an entry of the gateway's own.
std::set<Ipv6Prefix> select_limited_clients(const std::vector<std::optional<Ipv6Prefix>>& sample,
                                            std::size_t entry_count, std::size_t max_entry_count);

class ConnectionLimiter {
 public:
  /// Call about twice a second. Returns the clients whose limit has just begun. Throws std::system_error.
  std::vector<Ipv6Prefix> poll();
  [[nodiscard]] const std::set<Ipv6Prefix>& get_limited_clients() const { return limited_clients_; }

 private:
  NetlinkClient client_{NETLINK_NETFILTER};
  GuardTable table_{"vento_limits "};
  std::set<Ipv6Prefix> limited_clients_;
};

}  // namespace vento
