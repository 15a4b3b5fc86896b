#include "gateway/gateway_sessions.hpp"

namespace vento {

void GatewaySessions::set_config(SessionConfig config) {
  endpoint_.config = std::move(config);
  idle_versions_ = {};
  apply_revocations();
}

void GatewaySessions::apply_revocations() {
  const TrustStore& store = node_.get_trust_service().get_store();
  trust_version_ = store.get_version();
  std::vector<GatewayId>& ids = endpoint_.config.policy.revoked_ids;
  ids.clear();
  for (const NodeId id : store.get_revoked_ids()) ids.push_back(to_stable_id(id));
  server_.remove_denied_leases();
  if (!ids.empty()) next_poll_ = {};
}

void GatewaySessions::receive_message(Instant now, StableId sender, ByteSpan payload) {
  const auto message = decode_message<SessionMessage>(payload);
  if (!message) return;
  if (message->kind == SessionMessageKind::kRequest) {
    server_.answer_request(now, sender, *message);
  } else if (!message->is_ipv4 || message->kind == SessionMessageKind::kRefusal ||
             kIpv4LeaseSpace.contains(make_ipv4_host_prefix(message->ipv4_address))) {
    if (get_client(message->is_ipv4).handle_reply(now, sender, *message)) next_poll_ = now;
  }
}

bool GatewaySessions::poll(Instant now, const InputReader& read_input) {
  if (node_.get_trust_service().get_store().get_version() != trust_version_) apply_revocations();
  server_.poll(now);
  if (now < next_poll_) return false;
  next_poll_ = now + kSelectorPollInterval;
  for (SessionClient& client : clients_) {
    const ClientInput input = read_input(client.is_ipv4());
    // Only traffic, a route or a setting makes an idle client act.
    std::optional<std::uint64_t>& idle_version = idle_versions_.at(client.is_ipv4() ? 1 : 0);
    const bool is_idle =
        input.is_enabled && client.is_idle(now) && !input.traffic.value_or(TrafficChanges{}).has_sent;
    const std::optional version = is_idle ? std::optional(node_.get_gateway_version()) : std::nullopt;
    if (std::exchange(idle_version, version) == version && is_idle) continue;
    GatewayView view = input.is_enabled ? node_.find_gateways(client.is_ipv4()) : GatewayView{};
    if (!client.is_ipv4() && input.is_enabled) routed_gateway_ = view.routed_gateway;
    client.poll(now, input, std::move(view));
  }
  return true;
}

void GatewaySessions::handle_moves(Instant now, const std::vector<StableId>& moved_ids) {
  // The selector must tell the packets before a change of the hop-by-hop route from those after it.
  if (has_seen_gateway() && !clients_[0].get_selector().is_confirmed() &&
      std::exchange(routed_version_, node_.get_gateway_version()) != node_.get_gateway_version()) {
    const std::optional<GatewayId> id = node_.find_gateways(false).routed_gateway;
    if (std::exchange(routed_gateway_, id) != id) next_poll_ = {};
  }
  if (moved_ids.empty()) return;
  for (const StableId id : moved_ids) server_.handle_move(now, id);
  for (SessionClient& client : clients_) client.handle_moves(now, moved_ids);
}

Instant GatewaySessions::get_next_deadline() const {
  const bool is_idle = clients_[0].get_selector().is_idle() && clients_[1].get_selector().is_idle();
  return std::min(server_.get_next_deadline(), is_idle && next_poll_ != Instant{} ? kNever : next_poll_);
}

}  // namespace vento
