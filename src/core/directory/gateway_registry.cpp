#include "directory/gateway_registry.hpp"

#include "group/gateway_routes.hpp"

namespace vento {
namespace {

/// Further gateways take turns.
constexpr std::size_t kMaxQueriedGateways = 8;
constexpr std::ptrdiff_t kMaxRegistrationsPerOwner = 2;

}  // namespace

void GatewayRegistry::observe_routes() {
  if (std::exchange(route_version_, global_routes_.get_version()) != global_routes_.get_version())
    schedule_update();
}

void GatewayRegistry::schedule_update() {
  if (next_update_ == kNever) next_update_ = endpoint_.context.now + kRouteSettlingTime;
}

void GatewayRegistry::update_gateways() {
  std::vector<const Route*> routes = global_routes_.list_routes(DestinationKind::kGateway);
  std::ranges::stable_sort(routes, {}, &Route::cost);
  gateways_.clear();
  for (const Route* route : routes) {
    // A late daemon makes a route suspect while its kernel still forwards.
    const std::optional<Prefix> locator = parse_gateway_locator(*route);
    if (!locator || route->cost >= kMaxShortcutCost) continue;
    const Gateway gateway{route->path.empty() ? endpoint_.context.self : route->path.back(),
                          locator->to_ipv6().address};
    if (!contains(gateways_, gateway)) gateways_.push_back(gateway);
  }
  const Registration registration{endpoint_.signer.get_id(), endpoint_.context.self,
                                  endpoint_.signer.get_record().locator};
  if (gateways_.empty() || !endpoint_.signer.has_locator()) {
    registrar_ = {};
    next_registration_ = kNever;
  } else if (registration != registration_ || !contains(gateways_, registrar_)) {
    if (!contains(gateways_, registrar_)) registrar_ = gateways_.front();
    registration_ = registration;
    backoff_.reset();
    // All nodes see a change of their gateway at once.
    next_registration_ =
        endpoint_.context.now + Duration(endpoint_.context.random.draw_below(kRouteSettlingTime.count()));
  }
}

void GatewayRegistry::poll() {
  Context& context = endpoint_.context;
  if (context.now >= next_update_) {
    next_update_ = kNever;
    update_gateways();
  }
  if (context.now < next_registration_) return;
  next_registration_ = context.now + context.random.add_jitter(backoff_.take_interval());
  if (registrar_.incarnation == context.self) {
    handle_registration(registration_);
  } else {
    endpoint_.send_datagram(registrar_.locator, {.registration = registration_});
  }
}

void GatewayRegistry::query_gateways(const Query& query) {
  if (query.attempt < kFirstExtendedAttempt || gateways_.empty()) return;
  const std::size_t stride = (gateways_.size() + kMaxQueriedGateways - 1) / kMaxQueriedGateways;
  for (std::size_t index = query.attempt % stride; index < gateways_.size(); index += stride) {
    if (gateways_[index].incarnation == endpoint_.context.self) {
      forward_query(query);
    } else {
      endpoint_.send_datagram(gateways_[index].locator, {.registry_query = query});
    }
  }
}

void GatewayRegistry::handle_registration(const Registration& registration) {
  if (std::ranges::count(gateways_, endpoint_.context.self, &Gateway::incarnation) == 0) return;
  const std::pair key(registration.owner, registration.incarnation);
  entries_.erase(key);
  const auto first = entries_.lower_bound({registration.owner, 0});
  const auto last = entries_.lower_bound({registration.owner + 1, 0});
  if (std::distance(first, last) >= kMaxRegistrationsPerOwner) {
    entries_.erase(std::min_element(first, last, [](const auto& left, const auto& right) {
      return left.second.expiry < right.second.expiry;
    }));
  } else if (entries_.size() >= kMaxCorrespondents) {
    // IDs are hashes, so the next one is a random victim.
    entries_.erase(last == entries_.end() ? entries_.begin() : last);
  }
  entries_[key] = {registration.locator, endpoint_.context.now + kRecordLifetime};
}

void GatewayRegistry::forward_query(const Query& query) {
  for (auto entry = entries_.lower_bound({query.target, 0});
       entry != entries_.end() && entry->first.first == query.target; ++entry) {
    if (endpoint_.context.now < entry->second.expiry)
      endpoint_.send_datagram(entry->second.locator, {.query = query});
  }
}

}  // namespace vento
