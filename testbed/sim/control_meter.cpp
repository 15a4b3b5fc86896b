#include "sim/control_meter.hpp"

namespace vento::sim {

ControlMeter::ControlMeter(Mesh& mesh)
    : mesh_(mesh),
      cold_start_packet_count_(mesh.get_network().get_totals().packet_count),
      previous_packet_count_(cold_start_packet_count_),
      last_unsettled_time_(mesh.get_time()),
      idle_start_time_(mesh.get_time()) {}

void ControlMeter::add_step(bool was_settled) {
  const ControlTotals& totals = mesh_.get_network().get_totals();
  if (!was_settled) {
    settling_packet_count_ += totals.packet_count - previous_packet_count_;
    last_unsettled_time_ = mesh_.get_time();
  }
  previous_packet_count_ = totals.packet_count;
  if (mesh_.get_time() - last_unsettled_time_ <= kIdleDelay) {
    idle_start_time_ = mesh_.get_time();
    idle_start_byte_count_ = totals.byte_count;
  }
}

std::uint64_t ControlMeter::count_live_directions() const {
  std::uint64_t direction_count = 0;
  ModelNetwork& network = mesh_.get_network();
  for (NodeIndex node = 0; node < mesh_.get_hosts().size(); ++node) {
    if (!mesh_.get_host(node).is_running()) continue;
    for (InterfaceIndex index = 1; index <= network.get_interface_count(node); ++index) {
      const Port& port = network.get_port(node, index);
      if (port.interface.has_carrier() && port.daemon_index == index) ++direction_count;
    }
  }
  return direction_count;
}

void ControlMeter::record_metrics() const {
  const ControlTotals& totals = mesh_.get_network().get_totals();
  const auto record_mean = [&](const char* name, std::uint64_t packet_count) {
    mesh_.get_recorder().record_entry(
        MetricEntry{name, static_cast<double>(packet_count) / static_cast<double>(mesh_.get_hosts().size())});
  };
  record_mean("messages_per_node", totals.packet_count);
  record_mean("cold_start_messages_per_node", cold_start_packet_count_);
  record_mean("settling_messages_per_node", settling_packet_count_);
  if (const Duration idle_duration = mesh_.get_time() - idle_start_time_; idle_duration >= kIdleDelay) {
    mesh_.get_recorder().record_entry(
        IdleControlEntry{totals.byte_count - idle_start_byte_count_, count_live_directions(), idle_duration});
  }
}

}  // namespace vento::sim
