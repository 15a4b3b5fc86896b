#include "gateway/gateway_selector.hpp"

#include "directory/limits.hpp"

namespace vento {
namespace {

/// Five probes must be lost while packets wait for an answer. Twice the round trip is added.
constexpr Duration kTrafficTimeout = 900ms;
/// Without such packets, the gateway's daemon has time to restart.
constexpr Duration kIdleTimeout = 10s;
/// Other gateways are probed this long before the timeout. One must have answered for half of that time, so
/// that the end of the client's own outage causes no change.
constexpr Duration kSearchLeadTime = 600ms;
/// While packets leave, the nearest other gateway is probed at this interval, or three of its renewal
/// intervals. A failover then needs no key agreement, lookup or new route.
constexpr Duration kStandbyProbeInterval = 60s;
/// For a gateway whose offer is hidden by that of another, so that the client does not see its epoch.
constexpr Duration kUnlistedRenewalInterval = 40s;
constexpr Duration kFormerGatewayRetryInterval = 1s;
/// The interval between probes is this fraction of the time since the timeout, or since the offers changed.
constexpr int kProbeBackoffDivisor = 8;
/// The part of a busy gateway's renewal interval over which its clients spread the requests that one event
/// causes, and the part after which they repeat one.
constexpr int kSpreadDivisor = 4;
constexpr int kRetryDivisor = 20;
/// The first probes of a standby gateway cost a key agreement each, so they are spread this much further.
constexpr int kFirstStandbyFactor = 12;
/// They also wait for about this long per other client, so that they follow a burst of new sessions.
constexpr Duration kFirstStandbySpacing = 500ms;
/// Fewer clients neither make a gateway late nor fill a slow link.
constexpr std::uint32_t kMinCrowdSize = 32;
/// The nearest alternatives are in every search, and the others take turns.
constexpr std::size_t kNearestAlternativeCount = 2;

bool has_gateway(const std::vector<GatewayId>& ids, GatewayId id) {
  return std::ranges::find(ids, id) != ids.end();
}

/// Returns whether the routed gateway accepts no sessions, and so is usable only without a tunnel.
bool is_routed_without_session(const GatewaySelector::Input& input) {
  return input.routed_gateway && !has_gateway(input.candidates, *input.routed_gateway);
}

}  // namespace

void GatewaySelector::adopt_gateway(Instant now, GatewayId id, std::uint32_t slot) {
  select_gateway(now, id, State::kConfirmed);
  slot_ = slot;
  last_traffic_time_ = now;
}

void GatewaySelector::adopt_leases(std::uint32_t address, std::uint32_t former_address) {
  ipv4_address_ = address;
  if (former_gateway_.id != 0) former_gateway_.ipv4_address = former_address;
}

void GatewaySelector::forget_gateway() {
  // The connections are still marked with the slot if the same gateway returns.
  slot_ = std::exchange(*this, GatewaySelector(is_ipv4_, nonce_)).slot_;
}

void GatewaySelector::apply_policy(Instant now, const std::function<bool(GatewayId)>& is_accepted) {
  if (former_gateway_.id != 0 && !is_accepted(former_gateway_.id)) former_gateway_ = {};
  if (gateway_ != 0 && !is_accepted(gateway_) && !restore_former_gateway(now)) forget_gateway();
}

bool GatewaySelector::restore_former_gateway(Instant now) {
  const FormerGateway former = former_gateway_;
  if (former.id == 0) return false;
  select_gateway(now, former.id, State::kConfirmed);
  former_gateway_ = {};
  ipv4_address_ = former.ipv4_address;
  // If it is still silent, the search for another gateway starts at once.
  if (former.failure_time != kNever) failure_time_ = former.failure_time - kRouteRetentionTime;
  return true;
}

void GatewaySelector::end_session(Instant now) {
  is_bypassed_ = false;
  if (!restore_former_gateway(now)) state_ = State::kProvisional;
}

void GatewaySelector::select_gateway(Instant now, GatewayId id, State state) {
  if (is_confirmed()) {
    former_gateway_ = {gateway_, ipv4_address_, now, now + kRouteRetentionTime};
    slot_ ^= 1;
  }
  gateway_ = id;
  state_ = state;
  selection_time_ = now;
  last_sample_.reset();
  echo_address_.reset();
  // All clients of a failed gateway change at once, so its interval applies until the next one answers.
  if (state != State::kConfirmed) renewal_interval_ = kMinRenewalInterval;
  next_renewal_ = now + get_spread();
  is_renewal_pending_ = true;
  clear_suspicion();
}

void GatewaySelector::replace_gateway(Instant now, GatewayId id, std::uint32_t ipv4_address) {
  select_gateway(now, id, State::kConfirmed);
  ipv4_address_ = ipv4_address;
}

void GatewaySelector::clear_suspicion() {
  failure_time_ = silence_start_ = kNever;
  next_probe_ = {};
  echo_extension_ = {};
  has_refused_ = is_bypassed_ = false;
  alternatives_.clear();
  refusing_ids_.clear();
}

Duration GatewaySelector::get_timeout() const { return kTrafficTimeout + 2 * round_trip_; }

Duration GatewaySelector::get_spread() const {
  return (renewal_interval_ - kMinRenewalInterval) / kSpreadDivisor * static_cast<int>(nonce_ % 1024) / 1024;
}

Duration GatewaySelector::get_retry_interval() const {
  return (renewal_interval_ - kMinRenewalInterval) / kRetryDivisor;
}

std::vector<GatewayId> GatewaySelector::poll(Instant now, const Input& input) {
  if (input.has_sent || input.is_required || (input.has_former_traffic && !is_idle()))
    last_traffic_time_ = now;
  if (is_idle() ? last_traffic_time_ != now : now > last_traffic_time_ + kConnectionLifetime) {
    // No connection is left, and slot 0 needs no marks.
    if (!is_idle()) slot_ = 0;
    forget_gateway();
    idle_routed_gateway_ = input.routed_gateway.value_or(0);
    return {};
  }
  const bool is_new_epoch = std::exchange(epoch_, input.epoch) != input.epoch;
  const bool has_offer_changed =
      has_gateway(candidates_, gateway_) != has_gateway(input.candidates, gateway_);
  if (is_new_epoch || has_offer_changed) {
    // After a withdrawal, the refusal is urgent.
    const bool is_withdrawn = !has_gateway(input.candidates, gateway_);
    next_renewal_ = std::min(next_renewal_, is_withdrawn ? now : now + get_spread());
    repetition_end_ = now + get_timeout();
    is_renewal_pending_ = true;
  }
  if (!std::ranges::is_permutation(candidates_, input.candidates)) {
    next_probe_ = {};
    offer_change_time_ = now;
  }
  candidates_ = input.candidates;
  hidden_gateways_ = input.hidden_gateways;
  if (!is_confirmed()) update_provisional_gateway(now, input);
  if (is_idle()) return {};
  observe_traffic(now, input);
  // A gateway queues its key agreements. Asking the others would make each of them do the same work.
  const bool is_queued = !is_confirmed() && input.is_first_contact && has_offer(gateway_) &&
                         !has_gateway(input.suspect_ids, gateway_);
  if (is_queued && failure_time_ != kNever && now < selection_time_ + kLookupTimeout)
    failure_time_ = std::max(failure_time_, now + get_timeout());
  if (failure_time_ != kNever) silence_start_ = std::min(silence_start_, now);
  if (now >= failure_time_) handle_failure(now, input);
  std::vector<GatewayId> targets = list_probe_targets(now, input);
  if (is_queued && targets.size() > 1) {
    const std::vector<GatewayId> ids = list_eligible_gateways(now, input);
    const std::int64_t turn = std::max<std::int64_t>((now - selection_time_) / kLookupTimeout - 1, 0);
    targets = {ids[turn % ids.size()], gateway_};
  }
  if (input.has_sent && poll_standby(now) && !has_gateway(targets, standby_)) targets.push_back(standby_);
  if (poll_former_gateway(now, input.has_sent, is_new_epoch) && !has_gateway(targets, former_gateway_.id))
    targets.push_back(former_gateway_.id);
  return targets;
}

std::vector<GatewayId> GatewaySelector::list_eligible_gateways(Instant now, const Input& input) const {
  std::vector<GatewayId> ids = candidates_;
  std::erase(ids, gateway_);
  if (std::max(client_count_, input.max_client_count) < kMinCrowdSize) return ids;
  // Near gateways may be slow because all clients of a failed one arrive at once. They get one to two
  // timeouts of a lookup. The extension by echo replies counts towards that, which keeps an outage under 12
  // s.
  if (failure_time_ != kNever &&
      now + echo_extension_ >= failure_time_ + kLookupTimeout * static_cast<int>(1024 + nonce_ % 1024) / 1024)
    return ids;
  std::uint32_t min_cost = UINT32_MAX;
  for (const auto& [id, cost] : input.costs) {
    // A late gateway is worth the wait, but not a dead one.
    if (has_gateway(input.suspect_ids, id)) continue;
    if (id == gateway_ ? input.is_first_contact && !is_confirmed() : !has_gateway(refusing_ids_, id))
      min_cost = std::min(min_cost, cost);
  }
  std::erase_if(ids, [&](GatewayId id) {
    return input.costs.contains(id) && is_distant(input.costs.at(id), min_cost);
  });
  return ids;
}

Duration GatewaySelector::get_standby_delay() const {
  return std::min<Duration>(client_count_ * kFirstStandbySpacing, kStandbyProbeInterval) *
         static_cast<int>(1024 + nonce_ % 1024) / 2048;
}

bool GatewaySelector::poll_standby(Instant now) {
  const auto nearest = std::ranges::find_if(candidates_, [this](GatewayId id) { return id != gateway_; });
  if (!is_confirmed() || nearest == candidates_.end()) return false;
  if (next_standby_probe_ == Instant{})
    next_standby_probe_ = now + kFirstStandbyFactor * get_spread() + get_standby_delay();
  if (now < next_standby_probe_) return false;
  next_standby_probe_ = now + kStandbyProbeInterval;
  standby_ = *nearest;
  return true;
}

bool GatewaySelector::has_offer(GatewayId id) const {
  return has_gateway(candidates_, id) && !has_gateway(hidden_gateways_, id);
}

bool GatewaySelector::poll_former_gateway(Instant now, bool has_traffic, bool is_renewal_due) {
  if (now >= former_gateway_.failure_time) former_gateway_ = {};
  // Without its offer, no epoch shows a restart of the former gateway.
  const bool is_active =
      has_traffic || former_gateway_.failure_time != kNever || !has_offer(former_gateway_.id);
  if (former_gateway_.id == 0 || (!is_renewal_due && (!is_active || now < former_gateway_.next_probe)))
    return false;
  former_gateway_.next_probe = now + kFormerGatewayRetryInterval;
  former_gateway_.failure_time = std::min(former_gateway_.failure_time, now + kRouteRetentionTime);
  return true;
}

void GatewaySelector::update_provisional_gateway(Instant now, const Input& input) {
  // The first packets have left before this poll, and so before a change of the route that caused it.
  if (is_idle() && has_gateway(candidates_, idle_routed_gateway_))
    select_gateway(now, idle_routed_gateway_, State::kProvisional);
  if (candidates_.empty() || is_routed_without_session(input)) {
    forget_gateway();
  } else if (const GatewayId id = input.routed_gateway.value_or(candidates_.front()); id != gateway_) {
    // The first connections are already translated by the routed gateway, and stay there if the route
    // changes.
    if (!input.is_required && !has_refused_ && now < failure_time_ && has_gateway(candidates_, gateway_)) {
      state_ = State::kConfirmed;
    } else {
      select_gateway(now, id, State::kProvisional);
    }
  }
}

void GatewaySelector::observe_traffic(Instant now, const Input& input) {
  if (input.has_sent || input.has_received)
    next_renewal_ = std::min(next_renewal_, last_reply_time_ + renewal_interval_);
  if (input.has_received && !has_refused_ && !is_bypassed_) {
    clear_suspicion();
  } else if (input.has_sent || (now >= next_renewal_ && input.is_required && !is_confirmed())) {
    if (failure_time_ > now + get_timeout()) next_probe_ = {};
    failure_time_ = std::min(failure_time_, now + get_timeout());
  } else if (now >= next_renewal_) {
    failure_time_ = std::min(failure_time_, now + kIdleTimeout + 4 * get_retry_interval());
  }
  if (now >= next_renewal_) is_renewal_pending_ = true;
}

void GatewaySelector::handle_failure(Instant now, const Input& input) {
  const std::vector<GatewayId> eligible_ids = list_eligible_gateways(now, input);
  for (const GatewayId id : eligible_ids) {
    const auto found = alternatives_.find(id);
    if (found == alternatives_.end() || now > found->second.last_reply_time + get_timeout()) continue;
    if (!has_refused_ && now < found->second.first_reply_time + kSearchLeadTime / 2 + round_trip_) continue;
    const std::uint32_t ipv4_address = found->second.ipv4_address;
    // The routed gateway has IPv6 connections before its first answer, so it becomes the former one.
    if (!is_ipv4_ && !has_refused_ && input.routed_gateway == gateway_) state_ = State::kConfirmed;
    replace_gateway(now, id, ipv4_address);
    return;
  }
  // The routes confirm the failure, and the hop-by-hop route needs no answer from behind a lossy path.
  if (!is_ipv4_ && is_confirmed() && !has_refused_ && !has_gateway(candidates_, gateway_) &&
      has_gateway(eligible_ids, input.routed_gateway.value_or(0)) &&
      now >= std::max(failure_time_, offer_change_time_) + kLookupTimeout) {
    replace_gateway(now, input.routed_gateway.value_or(0), 0);
    return;
  }
  const bool is_retained = now < failure_time_ + kRouteRetentionTime;
  if (is_retained && !is_routed_without_session(input)) return;
  // Yielding ends one of two sessions. An offer and its default route expire and return separately, so only
  // the route itself proves that there are no sessions.
  if (is_retained && former_gateway_.id != 0 && !input.needs_locator) return;
  if (former_gateway_.failure_time != kNever) former_gateway_ = {};
  is_bypassed_ = is_retained && is_confirmed() && former_gateway_.id == 0;
  if (!is_bypassed_) end_session(now);
}

std::vector<GatewayId> GatewaySelector::list_probe_targets(Instant now, const Input& input) {
  if (failure_time_ == kNever) {
    if (now < next_renewal_) return {};
    // Traffic arrives, so an unanswered renewal is no failure.
    last_reply_time_ = now;
    next_renewal_ = now + (now < repetition_end_ ? Duration{} : kMinRenewalInterval) + get_retry_interval();
    return {gateway_};
  }
  const bool is_searching = now + kSearchLeadTime >= failure_time_;
  if (now < next_probe_ || (!is_searching && (needs_kernel_probe() || now < next_retry_))) return {};
  next_retry_ = now + get_retry_interval();
  next_probe_ = now + std::min((now - std::max(failure_time_, offer_change_time_)) / kProbeBackoffDivisor,
                               has_refused_ ? renewal_interval_ : kUnlistedRenewalInterval);
  std::vector<GatewayId> targets =
      is_searching ? list_alternatives(now, list_eligible_gateways(now, input)) : std::vector<GatewayId>();
  targets.push_back(gateway_);
  return targets;
}

std::vector<GatewayId> GatewaySelector::list_alternatives(Instant now, std::vector<GatewayId> ids) {
  // The other gateways would need a key agreement with each client of a busy one.
  if (is_gateway_busy() && has_gateway(ids, standby_) && now < failure_time_ + kSearchLeadTime)
    ids = {standby_};
  // The requests of all those clients take a gateway several polls.
  if (now < next_search_) return {};
  if (is_gateway_busy()) next_search_ = now + kSearchLeadTime / 2;
  if (ids.size() > kNearestAlternativeCount) {
    const std::size_t index = search_count_++ % (ids.size() - kNearestAlternativeCount);
    ids[kNearestAlternativeCount] = ids[kNearestAlternativeCount + index];
    ids.resize(kNearestAlternativeCount + 1);
  }
  // An answer counts for the timeout.
  std::erase_if(ids, [&](GatewayId id) {
    const auto found = alternatives_.find(id);
    return found != alternatives_.end() && now < found->second.last_reply_time + kSearchLeadTime;
  });
  return ids;
}

bool GatewaySelector::needs_kernel_probe() const {
  return is_gateway_busy() && is_confirmed() && failure_time_ != kNever && !is_renewal_pending_ &&
         !has_refused_ && !is_bypassed_;
}

void GatewaySelector::handle_kernel_reply() {
  if (needs_kernel_probe()) clear_suspicion();
}

bool GatewaySelector::needs_echo_request(Instant now) const {
  return is_confirmed() && !is_bypassed_ && !has_refused_ && silence_start_ < now &&
         now < silence_start_ + kIdleTimeout && failure_time_ <= now + get_timeout();
}

void GatewaySelector::handle_echo_reply(Instant now, GatewayId sender) {
  if (sender != gateway_ || !needs_echo_request(now)) return;
  echo_extension_ += now + get_timeout() - failure_time_;
  failure_time_ = now + get_timeout();
}

SessionMessage GatewaySelector::make_request(Instant now) const {
  return {SessionMessageKind::kRequest, is_ipv4_, nonce_, now.time_since_epoch()};
}

// A withdrawal causes a probe to the former gateway too, whose answer may arrive after the refusal.
bool GatewaySelector::is_former_gateway_usable(Instant now) const {
  const auto& former = former_gateway_;
  return former.id != 0 &&
         (former.failure_time == kNever ||
          (former.has_accepted && now < former.failure_time - kRouteRetentionTime + kLookupTimeout));
}

bool GatewaySelector::handle_refusal(Instant now, bool is_temporary) {
  if (!is_temporary) {
    end_session(now);
    if (is_confirmed()) return true;
  } else if (const FormerGateway former = former_gateway_; is_former_gateway_usable(now)) {
    replace_gateway(now, former.id, former.ipv4_address);
    return true;
  }
  failure_time_ = std::min(failure_time_, now);
  return !std::exchange(has_refused_, true);
}

bool GatewaySelector::handle_reply(Instant now, GatewayId sender, const SessionMessage& reply) {
  if (is_idle() || reply.nonce != nonce_) return false;
  const bool is_accepted = reply.kind == SessionMessageKind::kAcceptance;
  const Duration interval = reply.report.value_or(GatewayReport{}).get_renewal_interval();
  if (sender == standby_ && sender != gateway_)
    next_standby_probe_ = std::max(next_standby_probe_, now + 3 * interval);
  if (sender == former_gateway_.id && !reply.is_temporary) {
    former_gateway_ = is_accepted ? FormerGateway{sender, reply.ipv4_address,
                                                  now + std::max(kFormerGatewayProbeInterval, interval)}
                                  : FormerGateway{};
  }
  if (sender == former_gateway_.id) former_gateway_.has_accepted = is_accepted;
  if (sender != gateway_) {
    if (failure_time_ == kNever || !has_gateway(candidates_, sender)) return false;
    std::erase(refusing_ids_, sender);
    if (!is_accepted) {
      refusing_ids_.push_back(sender);
      return false;
    }
    Alternative& alternative = alternatives_[sender];
    if (now > alternative.last_reply_time + get_timeout()) alternative.first_reply_time = now;
    alternative.last_reply_time = now;
    alternative.ipv4_address = reply.ipv4_address;
    next_probe_ = {};
    return has_refused_;
  }
  // One sample may include a lookup or a busy daemon, so the first is repeated and the lower of two counts.
  const Duration sample =
      std::clamp(now.time_since_epoch() - reply.timestamp, Duration::zero(), kLookupTimeout);
  const std::optional<Duration> previous_sample = std::exchange(last_sample_, sample);
  round_trip_ = std::min(sample, previous_sample.value_or(sample));
  if (!is_accepted) return handle_refusal(now, reply.is_temporary);
  state_ = State::kConfirmed;
  ipv4_address_ = reply.ipv4_address;
  echo_address_ = reply.echo_address;
  last_reply_time_ = now;
  renewal_interval_ = interval;
  client_count_ = std::max(reply.report.value_or(GatewayReport{}).client_count, 1U) - 1;
  is_renewal_pending_ = false;
  next_renewal_ =
      now + (has_offer(gateway_) ? kSessionRenewalInterval : std::max(kUnlistedRenewalInterval, interval));
  if (!previous_sample) next_renewal_ = now + get_spread();
  clear_suspicion();
  return false;
}

}  // namespace vento
