#include "kernel/subscription_timer.hpp"

#include <algorithm>

namespace vento {
namespace {

/// A host that activates all link-local addresses within this time is not starting many daemons.
constexpr Duration kFastStartTime = 20ms;
constexpr Duration kMaxSubscriptionDelay = 30s;
/// Most nodes of a mass start move once more within this time after their first locator.
constexpr Duration kSubscriptionDelayAfterJoin = 5s;
constexpr Duration kLinkCheckInterval = 1s;
/// Within these bounds, the interval between queries is half of the time that an activation has taken.
constexpr Duration kMinQueryInterval = 500us;
constexpr Duration kMaxQueryInterval = 100ms;

}  // namespace

SubscriptionTimer::SubscriptionTimer(Instant start_time)
    : start_time_(start_time),
      subscription_time_(start_time + kMaxSubscriptionDelay),
      next_link_check_(start_time + kLinkCheckInterval) {}

SubscriptionTimer::Action SubscriptionTimer::poll(Instant now, const Inputs& inputs) {
  if (inputs.has_active_locator)
    subscription_time_ = std::min(subscription_time_, now + kSubscriptionDelayAfterJoin);
  const bool is_fast_start = !inputs.is_interface_pending && now <= start_time_ + kFastStartTime;
  if (is_fast_start || inputs.expects_link_change || now >= subscription_time_) return Action::kSubscribe;

  Action action = Action::kNone;
  if (!inputs.is_interface_pending && !inputs.is_locator_pending) {
    pending_since_ = next_query_ = kNever;
  } else if (pending_since_ == kNever || now >= next_query_) {
    pending_since_ = std::min(pending_since_, now);
    next_query_ = now + std::clamp((now - pending_since_) / 2, kMinQueryInterval, kMaxQueryInterval);
    action = Action::kQueryActivations;
  }
  if (now >= next_link_check_) {
    next_link_check_ = now + kLinkCheckInterval;
    action = Action::kCheckLinks;
  }
  next_deadline_ = std::min({subscription_time_, next_query_, next_link_check_});
  return action;
}

}  // namespace vento
