#include "sim/model_sessions.hpp"

namespace vento::sim {

void ModelSessions::attach_node(Instant now, Node& node, const NodeKey& key, const Random::Seed& seed) {
  node_ = &node;
  sessions_ = std::make_unique<GatewaySessions>(node, key, seed);
  if (route_.locator != Ipv6Address{}) {
    sessions_->get_client(false).adopt_gateway(now, route_.gateway_id, route_slot_);
    sessions_->get_client(false).adopt_locator(false, route_.locator);
  }
  if (!is_gateway_) return;
  sessions_->get_server().set_service(false, {.availability = Availability::kAvailable});
  announcements_ = {.prefixes = {Ipv6Prefix{}}, .offers_ipv6 = true};
}

void ModelSessions::detach_node() {
  sessions_.reset();
  node_ = nullptr;
  effects_ = {};
}

ClientInput ModelSessions::read_client_input(bool is_ipv4) {
  if (is_ipv4 || is_gateway_) return {};
  if (sessions_->has_seen_gateway()) ++effects_.netlink_call_count;
  return {.is_enabled = true, .traffic = std::exchange(traffic_, {})};
}

void ModelSessions::poll_sessions(Instant now) {
  const StableId own_id = node_->get_directory().get_id();
  if (sessions_->poll(now, [this](bool is_ipv4) { return read_client_input(is_ipv4); })) {
    const auto list_no_addresses = [] { return std::vector<Ipv6Address>(); };
    for (const Ipv6Address& address :
         sessions_->get_client(false).poll_echo_prober(now, 0, list_no_addresses))
      effects_.packets.push_back(
          {StablePacket::Kind::kEchoRequest, own_id, parse_stable_id(address).value_or(0)});
  }
  if (!is_gateway_) return;
  const bool has_new_id = std::exchange(announcements_.gateway_id, own_id) != own_id;
  if (sessions_->get_server().poll_announcements(now, announcements_) || has_new_id)
    node_->set_announcements(announcements_);
}

void ModelSessions::receive_packet(Instant now, const StablePacket& packet) {
  if (packet.kind == StablePacket::Kind::kEchoReply) {
    sessions_->get_client(false).handle_echo_reply(now, get_stable_address(packet.source));
  } else {
    sessions_->receive_message(now, packet.source, packet.payload);
  }
}

ModelSessions::Effects ModelSessions::take_effects() {
  SessionOutput output = sessions_->take_output();
  effects_.events = std::move(output.events);
  for (SessionDatagram& message : output.messages) {
    effects_.packets.push_back({StablePacket::Kind::kSessionMessage, node_->get_directory().get_id(),
                                message.id, std::move(message.payload)});
  }
  if (output.has_changed_routes) {
    ++effects_.netlink_call_count;
    route_ = sessions_->get_client(false).get_session();
    route_slot_ = sessions_->get_client(false).get_selector().get_slot();
  }
  return std::exchange(effects_, {});
}

void ModelSessions::count_received_packet(StableId gateway_id) {
  traffic_.has_received = true;
  traffic_.has_received_from_gateway |= gateway_id == route_.gateway_id;
}

}  // namespace vento::sim
