#include "sim/traffic.hpp"

#include <fmt/format.h>

#include <cmath>

#include "generate/sampling.hpp"

namespace vento::sim {
namespace {

constexpr std::size_t kHopLimit = 255;
/// The traditional default of net.ipv6.icmp.ratelimit, for each destination.
constexpr Duration kErrorInterval = 1s;

Duration get_packet_interval(double rate_pps) {
  return Duration(std::llround(std::clamp(1e6 / rate_pps, 1.0, 1e15)));
}

}  // namespace

Traffic::Traffic(Mesh& mesh, std::uint64_t seed)
    : mesh_(mesh),
      random_(derive_random(seed, RandomStream::kTraffic)),
      is_under_load_(!mesh.get_scenario().segments.empty() ||
                     std::ranges::any_of(mesh.get_scenario().flows, &ScenarioFlow::is_internet)) {
  mesh.get_recorder().add_observer([this](const RecordEntry& entry) {
    if (const auto* address = std::get_if<AddressEntry>(&entry.body))
      probe_sources_by_mover_.try_emplace(address->node);
  });
}

void Traffic::schedule_flow(Duration start, Duration interval, std::uint32_t flow_index, SendFunction send) {
  mesh_.get_scheduler().schedule_periodic_action(start, interval, [this, flow_index, send] {
    const NodeIndex source = mesh_.get_scenario().flows[flow_index].source;
    const Duration time = mesh_.get_network().get_region_stalls().get_stall_end(source, mesh_.get_time());
    if (time == mesh_.get_time()) {
      (this->*send)(flow_index);
    } else {
      mesh_.get_scheduler().schedule_action(time, [this, flow_index, send] { (this->*send)(flow_index); });
    }
  });
}

void Traffic::start_sending() {
  Scheduler& scheduler = mesh_.get_scheduler();
  const std::vector<ScenarioFlow>& flows = mesh_.get_scenario().flows;
  for (std::uint32_t index = 0; index < flows.size(); ++index) {
    if (flows[index].rate_pps <= 0) continue;
    const Duration interval = get_packet_interval(flows[index].rate_pps);
    Duration start = mesh_.get_time() + flows[index].start + Duration(random_.draw_below(interval.count()));
    if (is_under_load_) start += kSendTimeUnit - start % kSendTimeUnit;
    if (flows[index].is_internet) {
      schedule_flow(start, interval, index, &Traffic::send_internet_packet);
      continue;
    }
    schedule_flow(start, interval, index, &Traffic::send_flow_packet);
    schedule_flow(start, std::max(interval, get_packet_interval(kMaxStableRatePps)), index,
                  &Traffic::send_stable_packet);
  }
  scheduler.schedule_periodic_action(mesh_.get_time() + kProbeInterval, kProbeInterval, [this] {
    probe_movers();
    probe_sampled_pair();
  });
}

Traffic::PathEnd Traffic::follow_routes(NodeIndex source, const Ipv6Address& destination, PacketKind kind) {
  const bool is_default = kind == PacketKind::kDefaultRoute;
  const bool is_tunneled = kind == PacketKind::kTunnel;
  const bool takes_airtime = kind == PacketKind::kFlow || is_default || (is_tunneled && is_under_load_);
  const std::size_t byte_count = kFlowPayloadSize + kPacketOverhead + (is_tunneled ? kTunnelHeaderSize : 0);
  NodeIndex node = source;
  // A looping packet is lost at once. It would otherwise occupy one queue a hundred times in the same
  // instant.
  for (std::vector<NodeIndex> path;
       path.size() <= kHopLimit && std::ranges::find(path, node) == path.end();) {
    path.push_back(node);
    Host& host = mesh_.get_host(node);
    const ModelKernel& kernel = host.get_kernel();
    if (is_default ? mesh_.get_scenario().nodes[node].is_gateway : kernel.has_address(destination))
      return {node, true};
    const InterfaceIndex index =
        is_default ? kernel.find_default_interface() : kernel.find_output_interface(destination);
    if (index == 0) return {.node = node, .has_route = false};
    Port& port = mesh_.get_network().get_port(node, index);
    if (takes_airtime && port.interface.has_carrier()) {
      host.count_user_packet(index);
      if (!port.interface.enqueue_frame(mesh_.get_time(), byte_count)) {
        mesh_.get_recorder().record_entry(
            EventEntry{node, "queue_overflow",
                       fmt::format("towards node {}", mesh_.get_scenario().nodes[port.peer].id)});
        break;
      }
    }
    if (!port.interface.is_delivering()) break;
    node = port.peer;
  }
  return {node};
}

bool Traffic::forward_packet(NodeIndex source, NodeIndex target, const Ipv6Address& destination,
                             PacketKind kind) {
  const PathEnd end = follow_routes(source, destination, kind);
  if (!end.has_route && kind == PacketKind::kTunnel && end.node != source)
    return_unreachable_error(end.node, source, target);
  return end.is_delivered && end.node == target;
}

void Traffic::return_unreachable_error(NodeIndex router, NodeIndex source, NodeIndex target) {
  Duration& next_error_time = next_error_times_[{router, source}];
  const Duration now = mesh_.get_time();
  if (now < next_error_time || mesh_.get_host(router).get_kernel().get_locators().empty()) return;
  next_error_time = now + kErrorInterval;
  mesh_.get_scheduler().schedule_action(now + 1ms, [this, router, source, target] {
    const auto& address = mesh_.get_host(target).get_tunnel().get_address();
    if (address && forward_to_any_locator(router, source))
      mesh_.get_host(source).handle_unreachable_error(*address);
  });
}

void Traffic::send_flow_packet(std::uint32_t flow_index) {
  const ScenarioFlow& flow = mesh_.get_scenario().flows[flow_index];
  const std::vector<Locator>& locators = mesh_.get_host(flow.target).get_kernel().get_locators();
  const bool is_delivered = !locators.empty() && forward_packet(flow.source, flow.target,
                                                                locators.front().address, PacketKind::kFlow);
  mesh_.get_recorder().record_entry(FlowEntry{flow_index, 1, is_delivered ? 0U : 1U});
}

std::optional<bool> Traffic::forward_through_tunnel(NodeIndex source, NodeIndex target) {
  const Host& sender = mesh_.get_host(source);
  const ModelTunnel& receiver = mesh_.get_host(target).get_tunnel();
  if (!sender.get_tunnel().is_configured() || !receiver.get_address()) return false;
  const auto locator = sender.get_tunnel().find_locator(*receiver.get_address());
  if (!locator) return std::nullopt;
  return !sender.get_kernel().get_locators().empty() &&
         forward_packet(source, target, *locator, PacketKind::kTunnel) && receiver.is_configured();
}

std::optional<bool> Traffic::send_to_stable_address(NodeIndex source, NodeIndex target) {
  const std::optional<bool> is_delivered = forward_through_tunnel(source, target);
  if (!is_delivered) {
    Host& host = mesh_.get_host(source);
    host.capture_packet(
        {.source = host.get_tunnel().get_id(), .destination = mesh_.get_host(target).get_tunnel().get_id()});
  }
  return is_delivered;
}

bool Traffic::is_sent_to_original(NodeIndex source, NodeIndex node) const {
  const Host& host = mesh_.get_host(node);
  if (!host.get_disk().node_id || host.get_disk().node_id != host.get_disk().cloned_node_id) return false;
  for (NodeIndex other = 0; other < mesh_.get_hosts().size(); ++other) {
    const ModelTunnel& tunnel = mesh_.get_host(other).get_tunnel();
    if (other != node && tunnel.is_configured() && tunnel.get_address() == host.get_tunnel().get_address()) {
      const auto locator = mesh_.get_host(source).get_tunnel().find_locator(*tunnel.get_address());
      if (locator && mesh_.get_host(other).get_kernel().has_address(*locator)) return true;
    }
  }
  return false;
}

template <typename Handler>
void Traffic::send_with_lookup(NodeIndex source, NodeIndex target, Handler handle_outcome) {
  if (const auto is_delivered = send_to_stable_address(source, target); is_delivered.has_value()) {
    handle_outcome(is_delivered);
    return;
  }
  // The daemon releases its buffered packets when it installs the route.
  mesh_.get_scheduler().schedule_action(
      mesh_.get_time() + kMaxStableDelay,
      [this, source, target, handle_outcome] { handle_outcome(forward_through_tunnel(source, target)); });
}

void Traffic::send_stable_packet(std::uint32_t flow_index) {
  const ScenarioFlow& flow = mesh_.get_scenario().flows[flow_index];
  const auto record_outcome = [this, flow_index, flow](std::optional<bool> is_delivered) {
    // The packet belongs to the original. The clone has an outage until it has an address of its own.
    if (is_delivered == false && is_sent_to_original(flow.source, flow.target)) is_delivered.reset();
    mesh_.get_recorder().record_entry(FlowEntry{.flow = flow_index,
                                                .lost_count = is_delivered == false ? 1U : 0U,
                                                .late_count = is_delivered.has_value() ? 0U : 1U,
                                                .is_stable = true});
  };
  send_with_lookup(flow.source, flow.target, record_outcome);
}

std::optional<NodeIndex> Traffic::forward_to_gateway(NodeIndex client) {
  Host& host = mesh_.get_host(client);
  if (!host.get_tunnel().is_configured()) return std::nullopt;
  host.count_internet_request();
  const Ipv6Address& locator = host.get_sessions().get_gateway_locator();
  const bool has_session = locator != Ipv6Address{};
  if (has_session && host.get_kernel().get_locators().empty()) return std::nullopt;
  const PathEnd end =
      follow_routes(client, locator, has_session ? PacketKind::kTunnel : PacketKind::kDefaultRoute);
  return end.is_delivered && mesh_.get_scenario().nodes[end.node].is_gateway ? std::optional(end.node)
                                                                             : std::nullopt;
}

void Traffic::send_internet_packet(std::uint32_t flow_index) {
  const NodeIndex client = mesh_.get_scenario().flows[flow_index].source;
  const auto record_outcome = [this, flow_index](bool is_delivered) {
    mesh_.get_recorder().record_entry(
        InternetFlowEntry{.flow = flow_index, .lost_count = is_delivered ? 0U : 1U});
  };
  const std::optional<NodeIndex> gateway = forward_to_gateway(client);
  if (!gateway || gateway == client) {
    record_outcome(gateway.has_value());
    return;
  }
  send_with_lookup(*gateway, client, [=, this](std::optional<bool> outcome) {
    const bool is_delivered = outcome.value_or(false);
    if (is_delivered)
      mesh_.get_host(client).count_internet_reply(mesh_.get_host(*gateway).get_tunnel().get_id());
    record_outcome(is_delivered);
  });
}

std::vector<NodeIndex> Traffic::list_island(NodeIndex start) const {
  std::vector<NodeIndex> nodes{start};
  std::vector<bool> is_listed(mesh_.get_hosts().size());
  is_listed[start] = true;
  ModelNetwork& network = mesh_.get_network();
  for (std::size_t node_index = 0; node_index < nodes.size(); ++node_index) {
    const NodeIndex node = nodes[node_index];
    for (InterfaceIndex index = 1; index <= network.get_interface_count(node); ++index) {
      const Port& port = network.get_port(node, index);
      if (is_listed[port.peer] || !port.interface.is_delivering() || !mesh_.get_host(port.peer).is_running())
        continue;
      is_listed[port.peer] = true;
      nodes.push_back(port.peer);
    }
  }
  return nodes;
}

void Traffic::start_merge_probes(const Operation& operation) {
  if (operation.kind != OperationKind::kLinkUp || operation.links.empty()) return;
  const ScenarioLink& link = mesh_.get_scenario().links[operation.links.front().link];
  const std::vector<NodeIndex> first = list_island(link.source);
  const std::vector<NodeIndex> second = list_island(link.target);
  if (std::ranges::count(first, link.target) + std::ranges::count(second, link.source) > 0) return;
  const std::vector<std::uint32_t> first_order = draw_permutation(random_, first.size());
  const std::vector<std::uint32_t> second_order = draw_permutation(random_, second.size());
  const std::size_t pair_count =
      std::min({first.size(), second.size(), mesh_.get_scenario().stable_pair_count});
  for (std::size_t index = 0; index < pair_count; ++index) {
    StableProbeEntry probe{first[first_order[index]], second[second_order[index]]};
    if (index % 2 == 1) std::swap(probe.source, probe.target);
    mesh_.get_recorder().record_entry(probe);
    send_merge_probe(probe.source, probe.target);
  }
}

void Traffic::send_merge_probe(NodeIndex source, NodeIndex target) {
  if (send_to_stable_address(source, target).value_or(false)) {
    mesh_.get_recorder().record_entry(StableProbeEntry{source, target, true});
    return;
  }
  mesh_.get_scheduler().schedule_action(mesh_.get_time() + kMergeProbeInterval,
                                        [this, source, target] { send_merge_probe(source, target); });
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
