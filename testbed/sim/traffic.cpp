#include "sim/traffic.hpp"

#include <cmath>

namespace vento::sim {
namespace {

constexpr std::size_t kHopLimit = 255;

}  // namespace

Traffic::Traffic(Mesh& mesh, std::uint64_t seed)
    : mesh_(mesh), random_(derive_random(seed, RandomStream::kTraffic)) {
  mesh.get_recorder().add_observer([this](const RecordEntry& entry) {
    if (const auto* address = std::get_if<AddressEntry>(&entry.body))
      probe_sources_by_mover_.try_emplace(address->node);
  });
}

void Traffic::start_sending() {
  Scheduler& scheduler = mesh_.get_scheduler();
  const std::vector<ScenarioFlow>& flows = mesh_.get_scenario().flows;
  for (std::uint32_t index = 0; index < flows.size(); ++index) {
    if (flows[index].rate_pps <= 0) continue;
    const Duration interval(std::llround(std::clamp(1e6 / flows[index].rate_pps, 1.0, 1e15)));
    scheduler.schedule_periodic_action(mesh_.get_time() + Duration(random_.draw_below(interval.count())),
                                       interval, [this, index] { send_flow_packet(index); });
  }
  scheduler.schedule_periodic_action(mesh_.get_time() + kProbeInterval, kProbeInterval, [this] {
    probe_movers();
    probe_sampled_pair();
  });
}

bool Traffic::forward_packet(NodeIndex source, NodeIndex target, const Ipv6Address& destination,
                             PacketKind kind) {
  NodeIndex node = source;
  // A looping packet is lost at once. It would otherwise occupy one queue a hundred times in the same
  // instant.
  for (std::vector<NodeIndex> path;
       path.size() <= kHopLimit && std::ranges::find(path, node) == path.end();) {
    path.push_back(node);
    Host& host = mesh_.get_host(node);
    if (host.get_kernel().has_address(destination)) return node == target;
    const InterfaceIndex index = host.get_kernel().find_output_interface(destination);
    if (index == 0) return false;
    Port& port = mesh_.get_network().get_port(node, index);
    if (kind == PacketKind::kFlow && port.interface.has_carrier()) {
      host.count_user_packet(index);
      if (!port.interface.enqueue_frame(mesh_.get_time(), kFlowPayloadSize + kPacketOverhead)) return false;
    }
    if (!port.interface.is_delivering()) return false;
    node = port.peer;
  }
  return false;
}

void Traffic::send_flow_packet(std::uint32_t flow_index) {
  const ScenarioFlow& flow = mesh_.get_scenario().flows[flow_index];
  const std::vector<Locator>& locators = mesh_.get_host(flow.target).get_kernel().get_locators();
  const bool is_delivered = !locators.empty() && forward_packet(flow.source, flow.target,
                                                                locators.front().address, PacketKind::kFlow);
  mesh_.get_recorder().record_entry(FlowEntry{flow_index, 1, is_delivered ? 0U : 1U});
}

bool Traffic::can_probe(NodeIndex node) const {
  const Host& host = mesh_.get_host(node);
  return host.is_running() && !host.get_kernel().get_locators().empty();
}

bool Traffic::forward_to_any_locator(NodeIndex source, NodeIndex target) {
  return std::ranges::any_of(mesh_.get_host(target).get_kernel().get_locators(), [&](const Locator& locator) {
    return forward_packet(source, target, locator.address, PacketKind::kProbe);
  });
}

bool Traffic::probe_round_trip(NodeIndex first, NodeIndex second) {
  return forward_to_any_locator(first, second) && forward_to_any_locator(second, first);
}

void Traffic::probe_movers() {
  struct Round {
    NodeIndex mover;
    std::optional<NodeIndex> source;
    /// A node of another island may not have a route yet, so it must reach the mover once to become the
    /// source.
    NodeIndex candidate;
    bool has_answered_source = false;
    bool has_answered_candidate = false;
  };
  std::vector<Round> rounds;
  rounds.reserve(probe_sources_by_mover_.size());
  for (auto& [mover, source] : probe_sources_by_mover_) {
    if (source && !(can_probe(*source) && mesh_.get_host(mover).is_running())) source.reset();
    rounds.push_back({mover, source, static_cast<NodeIndex>(random_.draw_below(mesh_.get_hosts().size()))});
  }
  mesh_.visit_in_parallel(rounds.size(), [&](std::size_t index) {
    Round& round = rounds[index];
    round.has_answered_source = round.source && probe_round_trip(*round.source, round.mover);
    round.has_answered_candidate = round.candidate != round.mover && can_probe(round.candidate) &&
                                   probe_round_trip(round.candidate, round.mover);
  });
  for (const Round& round : rounds) {
    if (round.source)
      mesh_.get_recorder().record_entry(
          MoverProbeEntry{*round.source, round.mover, round.has_answered_source});
    if (round.has_answered_candidate) probe_sources_by_mover_[round.mover] = round.candidate;
  }
  std::erase_if(probe_sources_by_mover_, [&](const auto& entry) {
    return mesh_.get_host(entry.first).get_kernel().get_locators().size() < 2;
  });
}

void Traffic::probe_sampled_pair() {
  const NodeIndex source = random_.draw_below(mesh_.get_hosts().size());
  const NodeIndex target = random_.draw_below(mesh_.get_hosts().size());
  if (source == target || !can_probe(source) || !can_probe(target)) return;
  const Ipv6Address destination = mesh_.get_host(target).get_kernel().get_locators().front().address;
  mesh_.get_recorder().record_entry(
      ProbeEntry{source, target, forward_packet(source, target, destination, PacketKind::kProbe)});
}

}  // namespace vento::sim
