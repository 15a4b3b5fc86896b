// Tells other shards the preferred locators of the local targets of their flows and probes. It stands in for
// a name service, and runs over the hosts' own network: one datagram on each change, repeated periodically.
#pragma once

#include "traffic/locator_table.hpp"
#include "traffic/node_sockets.hpp"

namespace vento::lab {

class LocatorExchange {
 public:
  /// Opens a socket in the current namespace, unless the run has only one host.
  LocatorExchange(Worker& worker, LocatorTable& locators);

  void publish_locator(ScenarioNodeId node);
  void publish_all_locators();

 private:
  struct Announcement {
    boost::endian::big_int64_t node{};
    /// Orders the announcements for one node, also across a restart of its shard.
    boost::endian::big_int64_t time_us{};
    /// All zero if the node has none. Such announcements open the paths between the hosts before the start.
    Ipv6Address locator{};
    Ipv6Address stable_address{};
  };

  void handle_announcement(const Announcement& announcement);

  const Worker& worker_;
  LocatorTable& locators_;
  asio::ip::udp::socket socket_;
  std::map<ScenarioNodeId, std::vector<asio::ip::udp::endpoint>> subscribers_;
  /// The time of the newest announcement for each remote target.
  std::map<ScenarioNodeId, std::int64_t> newest_times_us_;
};

}  // namespace vento::lab
