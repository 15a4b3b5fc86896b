// The locators on the loopback interface. Each has a valid lifetime, so the kernel removes it at its deadline
// even if the daemon is paused or dead.
#pragma once

#include <map>
#include <set>

#include "address/kernel_state.hpp"
#include "kernel/rtnetlink.hpp"

namespace vento {

class KernelLocatorTable {
 public:
  /// set_locators calls `installation_handler` after it installs locators and before it removes others.
  KernelLocatorTable(Rtnetlink& rtnetlink, std::function<void()> installation_handler)
      : rtnetlink_(rtnetlink), installation_handler_(std::move(installation_handler)) {}

  static bool is_locator(const AddressEntry& entry);

  /// Takes over the locators of a previous daemon, and returns them. `dumped_at` must precede the dump.
  std::vector<Locator> adopt_locators(Instant dumped_at, const std::vector<AddressEntry>& installed);
  /// Installs `locators`, preferred first, then removes all others.
  void set_locators(std::vector<Locator> locators);
  /// Corrects every difference from `installed`, a dump of the kernel's addresses.
  void reconcile_locators(const std::vector<AddressEntry>& installed);
  /// Prefers another locator once get_substitution_time has been reached.
  void poll(Instant now);

  /// Returns when the kernel may expire the preferred locator, or kNever if no other could replace it.
  [[nodiscard]] Instant get_substitution_time() const;
  [[nodiscard]] bool has_locator(const Ipv6Address& address) const;
  /// Returns the locators with the deadlines of their lifetimes in the kernel.
  [[nodiscard]] const std::vector<Locator>& get_locators() const { return locators_; }
  /// Returns true if `entry` is one of the locators, with the expected lifetimes.
  [[nodiscard]] bool is_entry_expected(const AddressEntry& entry) const;
  /// Returns the locators that the kernel may still hold, because their removal has failed so far.
  [[nodiscard]] const std::set<Ipv6Address>& get_pending_removals() const { return pending_removals_; }
  /// Call when the kernel has added the local route of `address`.
  void record_activation(const Ipv6Address& address) { pending_activations_.erase(address); }
  /// While true, the kernel does not yet deliver packets to a new locator.
  [[nodiscard]] bool is_activation_pending() const { return !pending_activations_.empty(); }
  [[nodiscard]] const std::set<Ipv6Address>& get_pending_activations() const { return pending_activations_; }
  /// Returns until when the kernel has an active locator that is not deprecated, or time zero.
  [[nodiscard]] Instant get_preferred_deadline() const;
  /// Returns all zero if no locator is preferred, or if the kernel may have expired it.
  [[nodiscard]] Ipv6Address get_preferred_address() const;

 private:
  /// Returns the deadline from which a lifetime for `locator` may be computed.
  [[nodiscard]] Instant get_trusted_deadline(const Locator& locator) const;
  [[nodiscard]] bool can_become_preferred(const Locator& locator) const;
  void prefer_installable_locator(std::vector<Locator>& locators) const;
  void install_locator(const Locator& locator);

  void query_activations();
  void remove_pending_locators();

  Rtnetlink& rtnetlink_;
  std::function<void()> installation_handler_;
  std::vector<Locator> locators_;
  std::map<Ipv6Address, Instant> inherited_deadlines_;
  std::set<Ipv6Address> pending_removals_;
  std::set<Ipv6Address> pending_activations_;
  /// The locators that the kernel lacked at the last reconciliation, until they are installed again.
  std::set<Ipv6Address> absent_locators_;
};

}  // namespace vento
