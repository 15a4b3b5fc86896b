#include "gateway/session_server.hpp"

#include <fmt/core.h>

namespace vento {
namespace {

/// The host computes all its routes after the removal of a lease, so removals are collected for this long.
constexpr Duration kLeaseCheckInterval = 10min;
/// The withdrawal of an offer crosses the mesh, and makes every client renew, within this time.
constexpr Duration kDrainNoticeTime = 10s;
/// Times the number of correspondents. The two IP versions thus cause at most 100 renewals a second.
constexpr Duration kRenewalSpacing = 20ms;
/// A client that sees no offer renews every 40 s. Twice the renewal interval is added.
constexpr Duration kClientLifetime = 35s;
/// Each change of the announced load is a flood, so it follows the previous one after this time.
constexpr Duration kLoadAnnouncementInterval = 30s;

/// Returns whether the shares of the uplink that two loads leave differ by over a quarter.
bool is_large_change(std::uint32_t count, std::uint32_t other_count) {
  return 4 * (std::max(count, other_count) + kClientsPerTransfer) >
         5 * (std::min(count, other_count) + kClientsPerTransfer);
}

}  // namespace

void SessionServer::set_service(bool is_ipv4, const GatewayService& service) {
  endpoint_.output.has_changed_routes |=
      std::exchange(services_.at(is_ipv4 ? 1 : 0), service).availability != service.availability;
  endpoint_.directory.set_gateway(services_[0].availability == Availability::kAvailable);
}

void SessionServer::set_node_key(const NodeKey& node_key) {
  if (lease_table_.get_key() == node_key) return;
  lease_table_ = Ipv4LeaseTable(node_key);
  endpoint_.output.has_changed_routes = true;
}

void SessionServer::remove_denied_leases() {
  for (const StableId id : endpoint_.config.denied_client_ids)
    endpoint_.output.has_changed_routes |= lease_table_.remove_lease(id);
  for (const StableId id : endpoint_.config.policy.revoked_ids) {
    endpoint_.output.has_changed_routes |= lease_table_.remove_lease(id);
    client_table_.remove_client(id);
  }
}

bool SessionServer::is_drained(Instant now) const {
  return is_draining() && now >= drain_start_ + kDrainNoticeTime && client_table_.get_clients().empty();
}

bool SessionServer::is_full_for(StableId client_id, const SessionMessage& request) const {
  const std::uint32_t max_count = endpoint_.config.max_client_count;
  return max_count != 0 && client_table_.get_load() >= max_count && request.use != SessionUse::kConnections &&
         !client_table_.is_active(client_id);
}

void SessionServer::answer_request(Instant now, StableId client_id, SessionMessage message) {
  const GatewayService& service = get_service(message.is_ipv4);
  const bool is_denied = std::ranges::count(endpoint_.config.denied_client_ids, client_id) != 0 ||
                         std::ranges::binary_search(endpoint_.config.policy.revoked_ids, client_id);
  const Availability availability = is_denied ? Availability::kUnavailable : service.availability;
  if (availability == Availability::kUnknown) return;
  const bool is_full = availability == Availability::kAvailable && is_full_for(client_id, message);
  bool is_accepted = availability == Availability::kAvailable && !is_full;
  const Resolution resolution =
      endpoint_.directory.route_id(now, client_id, std::exchange(message.locator, std::nullopt));
  if (is_accepted && message.is_ipv4) {
    // The route leads only to a locator that the client has proven. Until then, the client repeats.
    if (resolution.state != Resolution::State::kResolved) return;
    message.ipv4_address = renew_lease(now, client_id, resolution.locator, message.use);
    is_accepted = message.ipv4_address != 0;
  }
  if (is_accepted) {
    const Duration interval =
        std::clamp(kRenewalSpacing * static_cast<std::int64_t>(endpoint_.directory.get_correspondent_count()),
                   kMinRenewalInterval, kMaxRenewalInterval);
    client_table_.record_request(client_id, message, now + kClientLifetime + 2 * interval);
    message.report = {service.rate_kbit, client_table_.get_load(), is_draining(), interval};
  }
  message.echo_address = service.echo_address;
  message.is_temporary = is_full || availability == Availability::kFailingHealthCheck;
  message.kind = is_accepted ? SessionMessageKind::kAcceptance : SessionMessageKind::kRefusal;
  endpoint_.send_message(client_id, message);
}

std::uint32_t SessionServer::renew_lease(Instant now, StableId client_id, const Ipv6Address& locator,
                                         SessionUse use) {
  const bool is_new = lease_table_.find_lease(client_id) == nullptr;
  Ipv4Lease* lease = lease_table_.renew_lease(now, client_id);
  if (lease == nullptr) return 0;
  // The probes of a failover come all at once, and only a route in use needs its path MTU read again.
  if (std::exchange(lease->locator, locator) != locator || use != SessionUse::kProbe)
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
  // Other nodes route the announced locator to this one.
  const Ipv6Address locator = endpoint_.directory.holds_locator() ? endpoint_.get_locator() : Ipv6Address{};
  OfferDetails details{locator, std::max(services_[0].rate_kbit, services_[1].rate_kbit),
                       announcements.details.client_count};
  if (now >= next_load_announcement_ && is_large_change(details.client_count, client_table_.get_load())) {
    next_load_announcement_ = now + kLoadAnnouncementInterval;
    details.client_count = client_table_.get_load();
  }
  const bool has_new_details = std::exchange(announcements.details, details) != details;
  return offer_mover_.poll(now, announcements) || has_new_epoch || has_new_details;
}

}  // namespace vento
