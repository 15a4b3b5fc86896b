// Reads the kernel's 802.11 interfaces, their stations, and the throughput to each.
#pragma once

#include <map>

#include "device/generic_netlink.hpp"
#include "link/link_types.hpp"

namespace vento {

struct Radio {
  InterfaceIndex index = 0;
  bool is_mesh_point = false;
};

struct Station {
  /// The expected throughput in bytes per second, or 0 if the driver reports no rate.
  std::int64_t byte_rate = 0;
  /// 802.11s forwards the frames through other mesh points, and `byte_rate` is that of the whole path.
  bool is_relayed = false;
};
using StationMap = std::map<MacAddress, Station>;

/// Returns Station::byte_rate for the content of NL80211_ATTR_STA_INFO.
std::int64_t parse_station_rate(const NetlinkAttributes& station_info);

class Nl80211Client {
 public:
  /// Also subscribes to new stations, which may change get_descriptor.
  std::vector<Radio> list_radios();
  /// Returns no value if the driver does not list its stations.
  std::optional<StationMap> read_stations(const Radio& radio);
  /// Returns Station::byte_rate, or 0 unless `mac_address` is a station of `radio`.
  std::int64_t read_station_rate(const Radio& radio, const MacAddress& mac_address);

  /// Returns -1 until list_radios has found a radio.
  [[nodiscard]] int get_descriptor() const { return subscription_ ? subscription_->get_descriptor() : -1; }
  /// Passes the interface of each new station to `handler`.
  void receive_new_stations(const std::function<void(InterfaceIndex)>& handler);

 private:
  GenericNetlinkClient client_;
  /// That of `subscription_`. It changes when the kernel's module is loaded again.
  GenericFamily family_;
  std::optional<NetlinkSubscription> subscription_;
};

}  // namespace vento
