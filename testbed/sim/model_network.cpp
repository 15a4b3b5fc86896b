#include "sim/model_network.hpp"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <map>

#include "sim/settings.hpp"

namespace vento::sim {

Ipv6Address get_link_local_address(NodeIndex node) {
  Ipv6Address address{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  boost::endian::store_big_u32(&address[12], node);
  return address;
}

ModelNetwork::ModelNetwork(const Scenario& scenario, std::uint64_t seed, Executor& executor)
    : scenario_(scenario), seed_(seed), executor_(executor), endpoints_(scenario.nodes.size()) {
  for (const ScenarioSegment& segment : scenario.segments)
    shared_segments_.try_emplace(segment.id, segment,
                                 derive_random(seed, RandomStream::kSegment, segment.id));
  std::map<std::pair<std::uint32_t, NodeIndex>, InterfaceIndex> first_segment_ports;
  for (LinkIndex link_index = 0; link_index < scenario.links.size(); ++link_index) {
    const ScenarioLink& link = scenario.links[link_index];
    const auto segment = shared_segments_.find(link.segment);
    ModelMedium* const medium = segment == shared_segments_.end() ? nullptr : &segment->second;
    const auto add_port = [&](NodeIndex node, NodeIndex peer, InterfaceIndex peer_interface_index) {
      const Random random =
          derive_random(seed, RandomStream::kLink, scenario.nodes[node].id, scenario.nodes[peer].id);
      const InterfaceIndex index = get_interface_count(node) + 1;
      const InterfaceIndex daemon_index =
          link.segment == 0 ? index
                            : first_segment_ports.try_emplace({link.segment, node}, index).first->second;
      endpoints_[node].ports.push_back(
          {link_index, peer, peer_interface_index, ModelInterface(link, random, medium), daemon_index});
      if (link.segment != 0) get_port(node, daemon_index).segment_ports.push_back(index);
    };
    add_port(link.source, link.target, get_interface_count(link.target) + 1);
    add_port(link.target, link.source, get_interface_count(link.source));
  }
}

InterfaceConfig get_interface_config(NodeIndex node, InterfaceIndex index) {
  InterfaceConfig config{
      .index = index, .link_local_address = get_link_local_address(node), .mac_address = {2}};
  boost::endian::store_big_u32(&config.mac_address[2], node);
  return config;
}

std::size_t ModelNetwork::count_daemon_interfaces(NodeIndex node) const {
  return std::ranges::count_if(endpoints_[node].ports, [this](const Port& port) {
    return scenario_.links[port.link].segment == 0 || !port.segment_ports.empty();
  });
}

std::optional<Duration> ModelNetwork::enqueue_frame(NodeIndex sender, Port& port, std::size_t byte_count) {
  if (!port.interface.has_carrier()) return {};
  ++endpoints_[sender].totals.packet_count;
  endpoints_[sender].totals.byte_count += byte_count;
  if (scenario_.links[port.link].rate_kbit > 0)
    executor_.get_recorder(sender).record_entry(ControlEntry{sender, port.link, byte_count});
  return port.interface.enqueue_frame(executor_.get_scheduler(sender).get_time(), byte_count);
}

ModelInterface::ArrivalTimes ModelNetwork::draw_arrivals(Port& port, std::optional<Duration> sent_at,
                                                         bool is_multicast) const {
  if (!sent_at) return {};
  auto arrivals = port.interface.draw_arrivals(*sent_at, is_multicast);
  for (Duration& arrival : arrivals) arrival = get_region_stall_end(port, get_stall_end(port.link, arrival));
  return arrivals;
}

Duration ModelNetwork::get_stall_end(LinkIndex link, Duration time) const {
  constexpr Duration kStallInterval = 10s;
  const std::int64_t stall_index = time / kStallInterval;
  const Duration end = stall_index * kStallInterval + stall_time_;
  if (stall_index == 0 || time >= end) return time;
  return derive_random(seed_, RandomStream::kLinkStall, link, stall_index).draw_below(3) == 0 ? end : time;
}

Duration ModelNetwork::get_region_stall_end(const Port& port, Duration time) const {
  const NodeIndex sender = scenario_.links[port.link].get_peer(port.peer);
  return region_stalls_.get_stall_end(port.peer, region_stalls_.get_stall_end(sender, time));
}

template <typename Action>
void ModelNetwork::send_echo_frame(NodeIndex sender, InterfaceIndex index, Action handle_arrival) {
  Port& port = get_port(sender, index);
  // An ICMPv6 echo header is as long as a UDP header.
  const auto arrivals = draw_arrivals(port, enqueue_frame(sender, port, kPacketOverhead), false);
  if (arrivals.empty()) return;
  executor_.schedule_arrival(sender, port.peer, arrivals.front(), [&port, handle_arrival] {
    if (port.interface.is_delivering()) handle_arrival(port);
  });
}

void ModelNetwork::send_echo_request(NodeIndex sender, const PeerAddress& peer) {
  const InterfaceIndex index = find_port(sender, peer);
  if (index == 0) return;
  send_echo_frame(sender, index, [this](const Port& outbound) {
    const EchoAnswer answer = endpoints_[outbound.peer].listener->get_echo_answer();
    if (answer == EchoAnswer::kNone) return;
    send_echo_frame(outbound.peer, outbound.peer_interface_index,
                    [this, answer, source = outbound.peer](const Port& inbound) {
                      endpoints_[inbound.peer].listener->handle_echo_answer(
                          {get_receiving_index(inbound), get_link_local_address(source)}, answer);
                    });
  });
}

InterfaceIndex ModelNetwork::find_port(NodeIndex node, const PeerAddress& peer) const {
  const std::vector<Port>& ports = endpoints_[node].ports;
  if (peer.first == 0 || peer.first > ports.size()) return 0;
  const auto leads_to_peer = [&](InterfaceIndex index) {
    return get_link_local_address(ports[index - 1].peer) == peer.second;
  };
  if (leads_to_peer(peer.first)) return peer.first;
  const std::vector<InterfaceIndex>& segment_ports = ports[peer.first - 1].segment_ports;
  const auto index = std::ranges::find_if(segment_ports, leads_to_peer);
  return index == segment_ports.end() ? 0 : *index;
}

void ModelNetwork::send_packet(NodeIndex sender, Packet packet) {
  Port& port = get_port(sender, packet.interface_index);
  if (port.segment_ports.empty()) {
    send_on_port(sender, port, std::move(packet));
  } else if (packet.destination == kLinkMulticastGroup) {
    send_segment_multicast(sender, port, packet);
  } else if (const InterfaceIndex index = find_port(sender, {packet.interface_index, packet.destination})) {
    send_on_port(sender, get_port(sender, index), std::move(packet));
  }
}

void ModelNetwork::send_segment_multicast(NodeIndex sender, Port& first_port, const Packet& packet) {
  const std::size_t byte_count = packet.payload.size() + kPacketOverhead;
  const ControlTotals totals = endpoints_[sender].totals;
  std::optional<Duration> sent_at;
  for (const InterfaceIndex index : first_port.segment_ports) {
    Port& port = get_port(sender, index);
    if (&port == &first_port || !port.interface.is_shared())
      sent_at = enqueue_frame(sender, port, byte_count);
    deliver_packet(sender, port, sent_at, packet);
  }
  // The copies are one frame.
  endpoints_[sender].totals = {totals.packet_count + 1, totals.byte_count + byte_count};
}

void ModelNetwork::send_on_port(NodeIndex sender, Port& port, Packet packet) {
  const auto sent_at = enqueue_frame(sender, port, packet.payload.size() + kPacketOverhead);
  deliver_packet(sender, port, sent_at, std::move(packet));
}

void ModelNetwork::deliver_packet(NodeIndex sender, Port& port, std::optional<Duration> sent_at,
                                  Packet packet) {
  const bool is_multicast = packet.destination == kLinkMulticastGroup;
  const auto arrivals = draw_arrivals(port, sent_at, is_multicast);
  if (arrivals.empty() || (!is_multicast && packet.destination != get_link_local_address(port.peer))) return;
  if (arrivals.size() > 1) schedule_delivery(arrivals.back(), sender, port, packet.payload);
  schedule_delivery(arrivals.front(), sender, port, std::move(packet.payload));
}

void ModelNetwork::schedule_delivery(Duration time, NodeIndex sender, const Port& port, Bytes payload) {
  executor_.schedule_arrival(
      sender, port.peer, time, [this, time, sender, &port, payload = std::move(payload)]() mutable {
        if (!port.interface.is_delivering()) return;
        endpoints_[port.peer].listener->handle_packet(
            {get_receiving_index(port), get_link_local_address(sender), std::move(payload), time});
      });
}

void ModelNetwork::send_datagram(NodeIndex sender, InterfaceIndex index, RoutedDatagram datagram) {
  Port& port = get_port(sender, index);
  if (!port.interface.has_carrier()) return;
  const std::size_t byte_count = datagram.payload.size() + kPacketOverhead;
  if (scenario_.links[port.link].rate_kbit > 0 && !datagram.is_encapsulated)
    executor_.get_recorder(sender).record_entry(ControlEntry{sender, port.link, byte_count});
  const Duration now = executor_.get_scheduler(sender).get_time();
  const auto arrivals = port.interface.transmit_frame(now, byte_count, false);
  if (arrivals.empty()) return;
  executor_.schedule_arrival(sender, port.peer, get_region_stall_end(port, arrivals.front()),
                             [this, &port, datagram = std::move(datagram)] {
                               if (port.interface.is_delivering())
                                 endpoints_[port.peer].listener->handle_datagram(datagram);
                             });
}

ControlTotals ModelNetwork::get_totals() const {
  ControlTotals totals;
  for (const Endpoint& endpoint : endpoints_) {
    totals.packet_count += endpoint.totals.packet_count;
    totals.byte_count += endpoint.totals.byte_count;
  }
  return totals;
}

void ModelNetwork::apply_operation(const Operation& operation) {
  for (const auto& [link, sender] : operation.links) {
    const std::vector<Port>& ports = endpoints_[sender].ports;
    const auto port = std::ranges::lower_bound(ports, link, {}, &Port::link);
    apply_to_port(sender, port - ports.begin() + 1, operation.kind);
    if (operation.kind != OperationKind::kLinkCut || !operation.one_way) {
      apply_to_port(port->peer, port->peer_interface_index, operation.kind);
    }
  }
}

void ModelNetwork::apply_to_port(NodeIndex node, InterfaceIndex index, OperationKind kind) {
  ModelInterface& interface = get_port(node, index).interface;
  const bool had_carrier = interface.has_carrier();
  interface.apply_operation(kind);
  if (interface.has_carrier() != had_carrier) endpoints_[node].listener->handle_carrier_change(index);
}

}  // namespace vento::sim
