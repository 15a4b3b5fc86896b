#include "gateway/session_server.hpp"

#include <fmt/core.h>

namespace vento {
namespace {

/// The host computes all its routes after the removal of a lease, so removals are collected for this long.
constexpr Duration kLeaseCheckInterval = 10min;
/// The withdrawal of an offer crosses the mesh, and makes every client renew, within this time.
constexpr Duration kDrainNoticeTime = 10s;

}  // namespace

void SessionServer::set_service(bool is_ipv4, const GatewayService& service) {
  endpoint_.output.has_changed_routes |=
      std::exchange(services_.at(is_ipv4 ? 1 : 0), service).availability != service.availability;
}

void SessionServer::set_node_key(const NodeKey& node_key) {
  if (lease_table_.get_key() == node_key) return;
  lease_table_ = Ipv4LeaseTable(node_key);
  endpoint_.output.has_changed_routes = true;
}

void SessionServer::remove_denied_leases() {
  for (const StableId id : endpoint_.config.denied_client_ids)
    endpoint_.output.has_changed_routes |= lease_table_.remove_lease(id);
}

bool SessionServer::is_drained(Instant now) const {
  return is_draining() && now >= drain_start_ + kDrainNoticeTime && client_table_.get_clients().empty();
}

Availability SessionServer::get_availability(StableId client_id, const SessionMessage& request) const {
  if (std::ranges::count(endpoint_.config.denied_client_ids, client_id) != 0)
    return Availability::kUnavailable;
  return get_service(request.is_ipv4).availability;
}

void SessionServer::answer_request(Instant now, StableId client_id, SessionMessage message) {
  const Availability availability = get_availability(client_id, message);
  if (availability == Availability::kUnknown) return;
  const GatewayService& service = get_service(message.is_ipv4);
  bool is_accepted = availability == Availability::kAvailable;
  if (is_accepted && message.is_ipv4) {
    // The route leads only to a locator that the client has proven. Until then, the client repeats.
    const Resolution resolution = endpoint_.directory.resolve_id(now, client_id);
    if (resolution.state != Resolution::State::kResolved) return;
    message.ipv4_address = renew_lease(now, client_id, resolution.locator);
    is_accepted = message.ipv4_address != 0;
  }
  if (is_accepted) {
    client_table_.record_request(now, client_id, message);
    message.report = {service.rate_kbit, client_table_.get_load(), is_draining()};
  }
  message.echo_address = service.echo_address;
  message.is_temporary = availability == Availability::kFailingHealthCheck;
  message.kind = is_accepted ? SessionMessageKind::kAcceptance : SessionMessageKind::kRefusal;
  endpoint_.send_message(client_id, message);
}

std::uint32_t SessionServer::renew_lease(Instant now, StableId client_id, const Ipv6Address& locator) {
  const bool is_new = lease_table_.find_lease(client_id) == nullptr;
  Ipv4Lease* lease = lease_table_.renew_lease(now, client_id);
  if (lease == nullptr) return 0;
  lease->locator = locator;
  endpoint_.output.lease_ids.push_back(client_id);
  if (is_new) {
    endpoint_.output.events.push_back(
        {"ipv4_lease",
         fmt::format("{} to {}", format_ip_address(make_ipv4_host_prefix(lease->address).address),
                     format_address(get_stable_address(client_id)))});
  }
  return lease->address;
}

void SessionServer::handle_move(Instant now, StableId client_id) {
  Ipv4Lease* lease = lease_table_.find_lease(client_id);
  if (lease == nullptr) return;
  const Resolution resolution = endpoint_.directory.resolve_id(now, client_id);
  if (resolution.state != Resolution::State::kResolved) return;
  lease->locator = resolution.locator;
  endpoint_.output.lease_ids.push_back(client_id);
}

void SessionServer::poll(Instant now) {
  client_table_.remove_expired_sessions(now);
  if (now < next_lease_check_) return;
  next_lease_check_ = now + kLeaseCheckInterval;
  endpoint_.output.has_changed_routes |= lease_table_.remove_expired_leases(now);
}

bool SessionServer::poll_announcements(Instant now, GatewayAnnouncements& announcements) {
  const std::pair offers(announcements.offers_ipv6, announcements.offers_ipv4);
  const bool has_new_offers = std::exchange(offers_, offers) != offers;
  if (!offers.first && !offers.second) return offer_mover_.poll(now, announcements);
  const std::uint32_t epoch = endpoint_.compute_epoch();
  const bool has_new_epoch = std::exchange(announcements.epoch, epoch) != epoch;
  if (has_new_offers || has_new_epoch) offer_mover_.schedule_move(now);
  return offer_mover_.poll(now, announcements) || has_new_epoch;
}

}  // namespace vento
