#include "device/nl80211.hpp"

#include <linux/genetlink.h>
#include <linux/nl80211.h>

#include <algorithm>

namespace vento {
namespace {

/// The metric of an 802.11s path is the microseconds of airtime for this many bytes.
constexpr std::int64_t kMetricFrameSize = 1024;

/// Returns bytes per second, or 0. The attribute is in units of 100 kbit/s.
std::int64_t parse_bit_rate(const NetlinkAttributes& station_info, std::uint16_t type) {
  const NetlinkAttributes rate_info(station_info.get_bytes(type));
  return std::int64_t{rate_info.get_value<std::uint32_t>(NL80211_RATE_INFO_BITRATE32).value_or(0)} * 12'500;
}

MacAddress parse_mac_address(const NetlinkAttributes& attributes, std::uint16_t type = NL80211_ATTR_MAC) {
  return attributes.get_value<MacAddress>(type).value_or(MacAddress{});
}

}  // namespace

std::int64_t parse_station_rate(const NetlinkAttributes& station_info) {
  const std::int64_t transmit_rate = parse_bit_rate(station_info, NL80211_STA_INFO_TX_BITRATE);
  const std::int64_t expected_rate =
      std::int64_t{station_info.get_value<std::uint32_t>(NL80211_STA_INFO_EXPECTED_THROUGHPUT).value_or(0)} *
      125;
  // The estimate of the rate control ignores a bit rate that the operator has fixed.
  if (expected_rate != 0) return transmit_rate == 0 ? expected_rate : std::min(expected_rate, transmit_rate);
  // A driver whose firmware controls the rate may report only the basic rate for transmissions.
  return std::max(transmit_rate, parse_bit_rate(station_info, NL80211_STA_INFO_RX_BITRATE)) / 2;
}

std::vector<Radio> Nl80211Client::list_radios() {
  const GenericFamily family = client_.find_family(NL80211_GENL_NAME, NL80211_MULTICAST_GROUP_MLME);
  std::vector<Radio> radios;
  if (family.id == 0) return radios;
  client_.queue_request(family.id, NL80211_CMD_GET_INTERFACE, NLM_F_DUMP);
  client_.send_query([&](const NetlinkAttributes& attributes) {
    if (const auto index = attributes.get_value<InterfaceIndex>(NL80211_ATTR_IFINDEX))
      radios.push_back(
          {*index, attributes.get_value<std::uint32_t>(NL80211_ATTR_IFTYPE) == NL80211_IFTYPE_MESH_POINT});
  });
  if (!radios.empty() && family != family_) {
    subscription_ = NetlinkSubscription(family.group);
    family_ = family;
  }
  return radios;
}

std::optional<StationMap> Nl80211Client::read_stations(const Radio& radio) {
  StationMap stations;
  const auto dump_entries = [&](std::uint8_t command, const AttributeHandler& handler) {
    put_attribute(client_.queue_request(family_.id, command, NLM_F_DUMP), NL80211_ATTR_IFINDEX, radio.index);
    return client_.send_query(handler);
  };
  const int error = dump_entries(NL80211_CMD_GET_STATION, [&](const NetlinkAttributes& attributes) {
    stations[parse_mac_address(attributes)].byte_rate =
        parse_station_rate(NetlinkAttributes(attributes.get_bytes(NL80211_ATTR_STA_INFO)));
  });
  if (error != 0) return std::nullopt;
  if (!radio.is_mesh_point) return stations;
  dump_entries(NL80211_CMD_GET_MPATH, [&](const NetlinkAttributes& attributes) {
    const MacAddress destination = parse_mac_address(attributes);
    const MacAddress next_hop = parse_mac_address(attributes, NL80211_ATTR_MPATH_NEXT_HOP);
    const NetlinkAttributes path_info(attributes.get_bytes(NL80211_ATTR_MPATH_INFO));
    const std::uint32_t metric = path_info.get_value<std::uint32_t>(NL80211_MPATH_INFO_METRIC).value_or(0);
    if (metric != 0 && next_hop != destination && next_hop != MacAddress{})
      stations[destination] = {1 + kMetricFrameSize * 1'000'000 / metric, true};
  });
  return stations;
}

std::int64_t Nl80211Client::read_station_rate(const Radio& radio, const MacAddress& mac_address) {
  nlmsghdr& request = client_.queue_request(family_.id, NL80211_CMD_GET_STATION, 0);
  put_attribute(request, NL80211_ATTR_IFINDEX, radio.index);
  put_attribute(request, NL80211_ATTR_MAC, mac_address);
  std::int64_t byte_rate = 0;
  client_.send_query([&](const NetlinkAttributes& attributes) {
    byte_rate = parse_station_rate(NetlinkAttributes(attributes.get_bytes(NL80211_ATTR_STA_INFO)));
  });
  return byte_rate;
}

void Nl80211Client::receive_new_stations(const std::function<void(InterfaceIndex)>& handler) {
  if (!subscription_) return;
  // After an overrun, the periodic hellos find the stations whose notifications are lost.
  subscription_->receive_notifications([&](const nlmsghdr& message) {
    if (get_header<genlmsghdr>(message).cmd != NL80211_CMD_NEW_STATION) return;
    const NetlinkAttributes attributes(message, sizeof(genlmsghdr));
    handler(attributes.get_value<InterfaceIndex>(NL80211_ATTR_IFINDEX).value_or(0));
  });
}

}  // namespace vento
