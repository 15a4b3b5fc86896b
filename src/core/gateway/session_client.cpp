#include "gateway/session_client.hpp"

#include <fmt/core.h>

#include "gateway/ipv4_lease_table.hpp"

namespace vento {
namespace {

/// A hop-by-hop default route that is absent for this long is not just converging.
constexpr Duration kDefaultRouteTimeout = 5s;

std::string format_gateway(GatewayId id) { return id == 0 ? "none" : format_address(get_stable_address(id)); }

}  // namespace

SessionClient::SessionClient(SessionEndpoint& endpoint, bool is_ipv4)
    : endpoint_(endpoint),
      is_ipv4_(is_ipv4),
      selector_(is_ipv4, endpoint.random.draw_id()),
      review_(endpoint.random.draw_id()) {}

void SessionClient::adopt_gateway(Instant now, GatewayId id, std::uint32_t slot) {
  session_.gateway_id = id;
  selector_.adopt_gateway(now, id, slot);
  has_seen_gateway_ = true;
  adoption_end_ = now + kRouteRetentionTime;
}

void SessionClient::adopt_former_gateway(GatewayId id) {
  former_session_.gateway_id = id;
  selector_.adopt_former_gateway(id);
}

bool SessionClient::accepts_gateway(Instant now, GatewayId id) const {
  return endpoint_.config.policy.accepts_gateway(id) &&
         (now < adoption_end_ ||
          endpoint_.trust.allows_announcement(id, is_ipv4_ ? kIpv4Space : Ipv6Prefix{}));
}

GatewaySelector::Input SessionClient::make_selector_input(Instant now, const TrafficChanges& traffic,
                                                          GatewayView& view) {
  const GatewayPolicy& policy = endpoint_.config.policy;
  std::erase_if(view.candidates, [&](GatewayId id) { return !policy.accepts_gateway(id); });
  std::erase_if(view.costs, [&](const auto& entry) { return !policy.accepts_gateway(entry.first); });
  has_offer_ = !view.candidates.empty();
  // The routes to other gateways may hide a listed one.
  std::vector<GatewayId> hidden_gateways;
  for (const GatewayId id : policy.gateway_ids) {
    if (std::ranges::count(view.candidates, id) == 0 && id != endpoint_.directory.get_id() &&
        accepts_gateway(now, id))
      hidden_gateways.push_back(id);
  }
  std::ranges::copy(hidden_gateways, std::back_inserter(view.candidates));
  has_seen_gateway_ |= !view.candidates.empty();
  // A relay that refuses the nearest gateway passes on no default route, so no packet can start a session.
  route_deadline_ = view.routed_gateway || view.candidates.empty()
                        ? kNever
                        : std::min(route_deadline_, now + kDefaultRouteTimeout);
  std::uint32_t max_client_count = 0;
  for (const auto& [id, details] : details_)
    max_client_count = std::max(max_client_count, details.client_count);
  return {.candidates = view.candidates,
          .hidden_gateways = std::move(hidden_gateways),
          .routed_gateway = view.routed_gateway,
          .needs_locator = std::ranges::count(view.prefixes, Ipv6Prefix{}, &GatewayPrefix::prefix) != 0,
          .has_sent = traffic.has_sent,
          .has_received =
              traffic.has_received && (traffic.has_received_from_gateway || !selector_.is_confirmed()),
          .has_former_traffic = traffic.has_former_traffic,
          .is_required = is_ipv4_ || !policy.gateway_ids.empty() || now >= route_deadline_,
          .epoch = endpoint_.compute_epoch() ^ view.epochs[selector_.get_gateway()] ^
                   view.epochs[selector_.get_former_gateway().id],
          .is_first_contact = details_.contains(selector_.get_gateway()) &&
                              std::ranges::count(unresolved_ids_, selector_.get_gateway()) != 0,
          .costs = view.costs,
          .suspect_ids = view.suspect_ids,
          .max_client_count = max_client_count};
}

void SessionClient::poll(Instant now, const ClientInput& input, GatewayView view) {
  has_offer_ = false;
  trial_source_ = input.trial_source;
  if (!input.is_enabled || !endpoint_.config.policy.accepts_prefix({})) {
    selector_.forget_gateway();
    update_sessions(now);
    return;
  }
  details_ = std::move(view.details);
  std::erase_if(unresolved_ids_, [&](GatewayId id) {
    return selector_.is_idle() || (id != selector_.get_gateway() && !view.epochs.contains(id));
  });
  selector_.apply_policy(now, [&](GatewayId id) { return accepts_gateway(now, id); });
  const TrafficChanges traffic = input.traffic.value_or(TrafficChanges{});
  const GatewaySelector::Input selector_input = make_selector_input(now, traffic, view);
  if (!input.traffic) selector_.forget_gateway();
  for (const GatewayId id : selector_.poll(now, selector_input)) send_request(now, id);
  const GatewayReview::Input review_input{.gateway = selector_.is_confirmed() ? selector_.get_gateway() : 0,
                                          .former_gateway = selector_.get_former_gateway().id,
                                          .costs = std::move(view.costs),
                                          .has_sent = traffic.has_sent,
                                          .has_received = selector_input.has_received,
                                          .has_former_traffic = traffic.has_former_traffic,
                                          .details = details_};
  if (const std::optional<GatewayId> id = review_.poll(now, review_input)) send_request(now, *id);
  poll_trial(now, selector_input, traffic.has_received);
  update_sessions(now);
}

void SessionClient::poll_trial(Instant now, const GatewaySelector::Input& input, bool has_received) {
  GatewayTrial::Input trial_input{
      .gateway = selector_.is_confirmed() && !selector_.is_bypassed() ? selector_.get_gateway() : 0,
      .alternatives = input.candidates,
      .has_sent = input.has_sent,
      .has_received = has_received,
      .is_health_checked = is_health_checked()};
  std::vector<GatewayId>& alternatives = trial_input.alternatives;
  std::erase(alternatives, trial_input.gateway);
  // A return to the former gateway displaces no connections.
  const auto former = std::ranges::find(alternatives, selector_.get_former_gateway().id);
  if (former != alternatives.end()) std::rotate(alternatives.begin(), former, former + 1);
  if (const std::optional<GatewayId> id = trial_.poll(now, trial_input)) send_request(now, *id);
}

bool SessionClient::handle_reply(Instant now, GatewayId sender, const SessionMessage& reply) {
  const bool is_poll_due = selector_.handle_reply(now, sender, reply);
  if (reply.kind == SessionMessageKind::kAcceptance && reply.nonce == selector_.make_request(now).nonce) {
    if (sender == selector_.get_gateway() || sender == selector_.get_standby())
      endpoint_.directory.persist_ticket(sender);
    if (review_.handle_acceptance(now, sender, reply) && selector_.is_confirmed() &&
        selector_.get_gateway() != sender)
      change_gateway(now, sender, reply.ipv4_address);
    send_trial_copies(now, {sender, reply.ipv4_address});
  }
  update_sessions(now, {sender});
  return is_poll_due;
}

void SessionClient::change_gateway(Instant now, GatewayId id, std::uint32_t ipv4_address) {
  selector_.replace_gateway(now, id, ipv4_address);
  send_request(now, id);
  send_request(now, selector_.get_former_gateway().id);
}

void SessionClient::send_request(Instant now, GatewayId id) {
  SessionMessage request = selector_.make_request(now);
  if (id != selector_.get_gateway()) {
    const bool has_connections = id == selector_.get_former_gateway().id && review_.uses_former_gateway(now);
    request.use = has_connections ? SessionUse::kConnections : SessionUse::kProbe;
  }
  if (endpoint_.get_locator() != Ipv6Address{}) request.locator = endpoint_.get_locator();
  // The requests that the directory buffered would all reach a late gateway.
  if (endpoint_.directory.route_id(now, id, find_announced_locator(id)).state !=
      Resolution::State::kResolved) {
    if (std::ranges::count(unresolved_ids_, id) == 0) unresolved_ids_.push_back(id);
    return;
  }
  std::erase(unresolved_ids_, id);
  endpoint_.send_message(id, request);
}

std::optional<Ipv6Address> SessionClient::find_announced_locator(GatewayId id) const {
  const auto found = details_.find(id);
  return found == details_.end() ? std::nullopt : std::optional(found->second.locator);
}

void SessionClient::handle_moves(Instant now, const std::vector<StableId>& moved_ids) {
  for (const GatewayId id : std::vector(unresolved_ids_)) {
    if (std::ranges::count(moved_ids, id) != 0) send_request(now, id);
  }
  update_sessions(now, moved_ids);
}

void SessionClient::update_sessions(Instant now, const std::vector<StableId>& contacted_ids) {
  SessionOutput& output = endpoint_.output;
  const auto make_session = [&](GatewayId id, std::uint32_t ipv4_address) {
    if (id == 0) return GatewaySession{};
    GatewaySession session{id};
    if (id == session_.gateway_id) session = session_;
    if (id == former_session_.gateway_id) session = former_session_;
    session.ipv4_address = ipv4_address;
    if (session.locator != Ipv6Address{} && std::ranges::count(contacted_ids, id) == 0) return session;
    const Resolution resolution = endpoint_.directory.resolve_id(now, id);
    if (resolution.state == Resolution::State::kResolved) session.locator = resolution.locator;
    if (is_ipv4_ && session.locator != Ipv6Address{}) output.ipv4_gateway_locators.push_back(session.locator);
    return session;
  };
  const GatewaySession session =
      make_session(selector_.is_confirmed() ? selector_.get_gateway() : 0, selector_.get_ipv4_address());
  review_.set_gateway(now, session.gateway_id);
  const GatewaySession former_session =
      make_session(selector_.get_former_gateway().id, selector_.get_former_gateway().ipv4_address);
  if (session.gateway_id != session_.gateway_id) {
    output.has_changed_ipv6_gateway |= !is_ipv4_;
    output.events.push_back(
        {"gateway_selected", fmt::format("IPv{} {}", get_ip_version(), format_gateway(session.gateway_id))});
  }
  output.has_changed_routes |= std::exchange(former_session_, former_session) != former_session;
  output.has_changed_routes |= std::exchange(session_, session) != session;
  output.has_changed_routes |=
      std::exchange(is_bypassed_, selector_.is_bypassed()) != selector_.is_bypassed();
}

void SessionClient::handle_received_packet(Instant now, const SampledPacket& packet) {
  if (packet.destination != get_copy_source()) return;
  const std::optional<GatewayTrial::Alternative> winner = trial_.handle_reply(now, packet.source);
  if (!winner) return;
  endpoint_.output.warnings.push_back(
      fmt::format("nothing returns from the IPv{} Internet through {}, unlike through {}", get_ip_version(),
                  format_gateway(selector_.get_gateway()), format_gateway(winner->id)));
  review_.record_dead_line(now, selector_.get_gateway());
  change_gateway(now, winner->id, winner->ipv4_address);
  update_sessions(now);
}

Ipv6Address SessionClient::get_copy_source() const {
  return is_ipv4_ ? make_ipv4_host_prefix(trial_.get_alternative().ipv4_address).address : trial_source_;
}

void SessionClient::send_trial_copies(Instant now, const GatewayTrial::Alternative& alternative) {
  for (const SampledPacket& packet : trial_.handle_acceptance(now, alternative)) {
    const Resolution resolution = endpoint_.directory.resolve_id(now, alternative.id);
    if (resolution.state != Resolution::State::kResolved) return;
    endpoint_.output.trial_copies.push_back({resolution.locator, replace_source(packet, get_copy_source())});
  }
}

std::vector<Ipv6Address> SessionClient::poll_echo_prober(Instant now, GatewayId ipv6_gateway,
                                                         const EchoProber::AddressLister& list_addresses) {
  std::vector<Ipv6Address> addresses =
      echo_prober_.poll(now, {session_.gateway_id, selector_.get_echo_address(), ipv6_gateway},
                        selector_.needs_echo_request(now), list_addresses);
  if (selector_.needs_kernel_probe()) {
    const Ipv6Address address = get_stable_address(session_.gateway_id);
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

void SessionClient::handle_echo_reply(Instant now, const Ipv6Address& source) {
  if (source == get_stable_address(session_.gateway_id)) selector_.handle_kernel_reply();
  if (echo_prober_.handle_reply(source)) selector_.handle_echo_reply(now, session_.gateway_id);
}

bool SessionClient::is_health_checked() const {
  const std::optional<Ipv6Address>& host = selector_.get_echo_address();
  return host && is_ipv4_prefix({*host, 128}) == is_ipv4_;
}

std::string_view SessionClient::get_internet_state(Instant now) const {
  if (selector_.has_failed(now)) return "gateway_failed";
  if (!has_offer_ && !selector_.is_confirmed()) return "no_gateway";
  const GatewayTrial::Verdict verdict = trial_.get_verdict(now);
  if (verdict == GatewayTrial::Verdict::kUnanswered)
    return is_health_checked() ? "destination_unanswered" : "unanswered";
  return verdict == GatewayTrial::Verdict::kAnswered ? "answered" : "untested";
}

}  // namespace vento
