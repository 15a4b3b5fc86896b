#include "node/trust_service.hpp"

#include <fmt/core.h>

#include "group/gateway_routes.hpp"

namespace vento {
namespace {

struct TrustMessage : TrustUpdate {
  static constexpr MessageType kType = MessageType::kTrustUpdate;
};

}  // namespace

TrustService::TrustService(Context& context, LinkLayer& links, Relay& relay, const RouteScope& routes,
                           std::function<void()> refresh_routes)
    : context_(context),
      links_(links),
      relay_(relay),
      routes_(routes),
      refresh_routes_(std::move(refresh_routes)) {}

void TrustService::set_config(Instant now, TrustConfig config) {
  if (config == config_ || (!keyring_ && config.authorities.empty())) return;
  context_.now = now;
  if (!keyring_) {
    keyring_ = std::make_unique<Keyring>(store_, context_.random, config.node_key);
    store_.set_observer([this] { next_deadline_ = context_.now; });
    relay_.set_hop_handler<TrustMessage>([this](NeighborId neighbor, const TrustUpdate& update, const Path&) {
      receive_update(neighbor, update);
    });
  } else if (config.node_key != config_.node_key) {
    keyring_->set_node_key(config.node_key);
  }
  config_ = std::move(config);
  store_.set_authorities(config_.authorities);
  store_.add_statement(config_.certificate);
  revoked_count_ = store_.get_revoked_ids().size();
  keyring_->set_certificate(config_.certificate);
  // A former neighbor may have lost its authority.
  keyring_->replace_hello_key();
  links_.apply_keyring(now, *keyring_);
  refresh_routes_();
  for (const NeighborStatus& neighbor : links_.get_neighbors()) {
    exchange_.add_neighbor(neighbor.id, true);
    uninformed_neighbors_.insert(neighbor.id);
  }
  next_deadline_ = now;
}

void TrustService::add_neighbor(NeighborId neighbor) {
  if (!keyring_) return;
  exchange_.add_neighbor(neighbor, false);
  uninformed_neighbors_.insert(neighbor);
  next_deadline_ = context_.now;
}

void TrustService::remove_neighbor(NeighborId neighbor) {
  if (!keyring_) return;
  exchange_.remove_neighbor(neighbor);
  uninformed_neighbors_.erase(neighbor);
}

void TrustService::receive_update(NeighborId neighbor, const TrustUpdate& update) {
  if ((update.introduction && links_.receive_introduction(neighbor, *update.introduction)) ||
      update.requests_digest)
    uninformed_neighbors_.insert(neighbor);
  exchange_.receive_update(neighbor, update);
  next_deadline_ = context_.now;
}

void TrustService::apply_store() {
  applied_version_ = store_.get_version();
  refresh_routes_();
  const std::size_t count = store_.get_revoked_ids().size();
  if (std::exchange(revoked_count_, count) == count) return;
  context_.log_event("revocations", fmt::format("{} routers are revoked", count),
                     static_cast<std::int64_t>(count));
  links_.apply_keyring(context_.now, *keyring_);
  if (!keyring_->replace_exposed_hello_key()) return;
  for (const NeighborStatus& neighbor : links_.get_neighbors()) uninformed_neighbors_.insert(neighbor.id);
}

void TrustService::poll() {
  if (store_.get_version() != applied_version_) apply_store();
  for (auto& [neighbor, update, is_bulk] : exchange_.poll(context_.now))
    send_update(neighbor, std::move(update), is_bulk ? Priority::kDirectory : Priority::kControl);
  while (!uninformed_neighbors_.empty()) send_update(*uninformed_neighbors_.begin(), {}, Priority::kControl);
  next_deadline_ = exchange_.get_next_deadline();
}

void TrustService::send_update(NeighborId neighbor, TrustUpdate update, Priority priority) {
  if (priority == Priority::kControl && uninformed_neighbors_.erase(neighbor) != 0)
    update.introduction = links_.make_introduction(neighbor);
  // Nothing repeats an update, except the start of the next adjacency.
  if (!links_.send_message(neighbor, priority,
                           encode_message(Envelope{TrustMessage::kType, encode_message(update)})))
    links_.abort_adjacency(neighbor);
}

bool TrustService::allows_announcement(GatewayId id, const Ipv6Prefix& prefix) const {
  return !store_.has_authorities() || store_.allows_announcement(id, prefix)
                                          .value_or(config_.has_mesh_key && !store_.is_stable_id_revoked(id));
}

bool TrustService::is_route_allowed(const Route& route) const {
  return !store_.has_authorities() ||
         is_gateway_route_allowed(route, [this](GatewayId id, const Ipv6Prefix& prefix) {
           return allows_announcement(id, prefix);
         });
}

std::set<GatewayId> TrustService::list_uncertified_origins() const {
  std::set<GatewayId> origins;
  for (const Route* route : routes_.list_routes(DestinationKind::kGateway)) {
    is_gateway_route_allowed(*route, [&](GatewayId id, const Ipv6Prefix& prefix) {
      if (route->next_hop != 0 && !store_.allows_announcement(id, prefix)) origins.insert(id);
      return true;
    });
  }
  return origins;
}

}  // namespace vento
