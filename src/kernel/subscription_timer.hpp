// Decides when a new daemon subscribes to rtnetlink notifications, and when it polls the kernel until then.
//
// Each address or route change walks the subscribers of all network namespaces, mostly under the RTNL lock.
// The cost of a mass start on one host is therefore quadratic if every daemon subscribes at once. See
// journal/overloaded-hosts.md.
#pragma once

#include "base/types.hpp"

namespace vento {

class SubscriptionTimer {
 public:
  struct Inputs {
    /// The kernel has yet to activate a link-local address.
    bool is_interface_pending = false;
    bool is_locator_pending = false;
    bool has_active_locator = false;
    /// There is no mesh interface, or one needs a link change to become usable.
    bool expects_link_change = false;
  };

  enum class Action : std::uint8_t { kNone, kQueryActivations, kCheckLinks, kSubscribe };

  explicit SubscriptionTimer(Instant start_time);

  Action poll(Instant now, const Inputs& inputs);
  [[nodiscard]] Instant get_next_deadline() const { return next_deadline_; }

 private:
  Instant start_time_;
  Instant subscription_time_;
  Instant next_link_check_;
  Instant pending_since_ = kNever;
  Instant next_query_ = kNever;
  Instant next_deadline_ = start_time_;
};

}  // namespace vento
