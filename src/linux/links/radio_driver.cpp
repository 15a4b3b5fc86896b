#include "links/radio_driver.hpp"

#include <algorithm>

#include "os/clock.hpp"

namespace vento {
namespace {

constexpr Duration kStationReadInterval = 3s;

}  // namespace

void RadioDriver::poll(Instant now) {
  try {
    if (std::exchange(link_version_, kernel_.get_link_version()) != kernel_.get_link_version())
      update_radios();
  } catch (const std::system_error& error) {
    logger_.log_warning(std::string("cannot read the stations of radios: ") + error.what());
  }
  if (!client_ || now < get_next_deadline()) return;
  next_read_time_ = now + kStationReadInterval;
  for (UsedRadio& used : radios_) {
    const std::optional<StationMap> stations = client_->read_stations(used.radio);
    if (!stations) continue;
    if (stations->empty()) link_layer_.report_no_station(used.radio.index);
    used.has_relayed_station = false;
    for (const auto& [mac_address, station] : *stations) {
      used.has_relayed_station |= station.is_relayed;
      for (const InterfaceIndex index : used.mesh_indexes)
        link_layer_.report_station_rate(now, index, mac_address, station.byte_rate);
    }
  }
}

void RadioDriver::update_neighbor(Instant now, const NeighborInfo& neighbor) {
  for (const UsedRadio& used : radios_) {
    if (!client_ || !used.mesh_indexes.contains(neighbor.interface_index)) continue;
    if (const std::int64_t byte_rate = client_->read_station_rate(used.radio, neighbor.mac_address))
      link_layer_.report_station_rate(now, neighbor.interface_index, neighbor.mac_address, byte_rate);
  }
}

bool RadioDriver::has_relayed_station(InterfaceIndex index) const {
  return std::ranges::any_of(radios_, [index](const UsedRadio& used) {
    return used.has_relayed_station && used.mesh_indexes.contains(index);
  });
}

void RadioDriver::update_radios() {
  const auto& links = kernel_.get_links();
  if (!client_) {
    if (std::ranges::none_of(links, [](const auto& entry) { return entry.second.is_hardware; })) return;
    client_.emplace();
  }
  event_loop_.remove_watch(client_->get_descriptor());
  radios_.clear();
  for (const Radio& radio : client_->list_radios()) {
    std::set<InterfaceIndex> indexes = kernel_.list_mesh_interfaces_above({radio.index});
    if (!indexes.empty()) radios_.push_back({radio, std::move(indexes)});
  }
  if (client_->get_descriptor() < 0) return;
  event_loop_.set_watch(client_->get_descriptor(), POLLIN, [this] {
    client_->receive_new_stations(std::bind_front(&RadioDriver::report_new_station, this));
  });
}

void RadioDriver::report_new_station(InterfaceIndex radio_index) {
  for (const UsedRadio& used : radios_) {
    if (used.radio.index != radio_index) continue;
    for (const InterfaceIndex index : used.mesh_indexes) link_layer_.report_new_station(read_clock(), index);
  }
}

}  // namespace vento
