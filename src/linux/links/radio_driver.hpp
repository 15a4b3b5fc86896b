// Tells the link layer what the kernel knows about the stations of the radios below the mesh interfaces.
#pragma once

#include "device/nl80211.hpp"
#include "kernel/kernel.hpp"
#include "link/link_layer.hpp"
#include "log/logger.hpp"
#include "os/event_loop.hpp"

namespace vento {

class RadioDriver {
 public:
  RadioDriver(LinkLayer& link_layer, Kernel& kernel, EventLoop& event_loop, Logger& logger)
      : link_layer_(link_layer), kernel_(kernel), event_loop_(event_loop), logger_(logger) {}

  void poll(Instant now);
  /// Reports the rate of a new neighbor, before a packet train gives it another cost.
  void update_neighbor(Instant now, const NeighborInfo& neighbor);
  [[nodiscard]] Instant get_next_deadline() const { return radios_.empty() ? kNever : next_read_time_; }
  /// Returns whether 802.11s forwards the frames to some station of the mesh interface `index`.
  [[nodiscard]] bool has_relayed_station(InterfaceIndex index) const;

 private:
  struct UsedRadio {
    Radio radio;
    /// The mesh interfaces among the radio itself and the bridges, bonds and VLANs on top of it.
    std::set<InterfaceIndex> mesh_indexes;
    bool has_relayed_station = false;
  };

  void update_radios();
  void report_new_station(InterfaceIndex radio_index);

  LinkLayer& link_layer_;
  Kernel& kernel_;
  EventLoop& event_loop_;
  Logger& logger_;
  /// Exists once the host has had a link that may be a radio.
  std::optional<Nl80211Client> client_;
  std::vector<UsedRadio> radios_;
  std::uint64_t link_version_ = 0;
  Instant next_read_time_{};
};

}  // namespace vento
