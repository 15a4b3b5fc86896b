#include "kernel/locator_table.hpp"

#include <algorithm>

#include "os/clock.hpp"

namespace vento {
namespace {

/// A lifetime is relative, so a pause between reading the clock and the netlink call extends it. This bound
/// leaves half of the 30 s reuse margin for clock drift and for late expiry in the kernel.
constexpr Duration kInstallTimeout = 15s;
/// A lifetime is extended only by more than this fraction of itself, since each write takes the RTNL lock.
constexpr int kMinExtensionDivisor = 32;
/// A lifetime is rounded down to this unit.
constexpr Duration kLifetimeResolution = 1s;
/// Covers the rounding of a lifetime when it is written and when it is read.
constexpr Duration kMaxLifetimeError = 3s;

bool needs_update(const Locator& installed, const Locator& locator) {
  const Duration extension = locator.deadline - installed.deadline;
  return installed.preferred != locator.preferred || extension < Duration{} ||
         extension > std::max((installed.deadline - read_clock()) / kMinExtensionDivisor, Duration{});
}

bool is_installable(const Locator& locator) { return locator.deadline >= read_clock() + kLifetimeResolution; }

}  // namespace

bool KernelLocatorTable::is_locator(const AddressEntry& entry) {
  return entry.interface_index == kLoopbackIndex && entry.prefix_length == 128 &&
         kLocatorSpace.contains({entry.address, 128});
}

std::vector<Locator> KernelLocatorTable::adopt_locators(Instant dumped_at,
                                                        const std::vector<AddressEntry>& installed) {
  for (const AddressEntry& entry : installed) {
    // No daemon installed an address without a lifetime, so it proves no lease.
    if (!is_locator(entry) || entry.valid_seconds == kInfiniteLifetime || entry.valid_seconds <= 1) continue;
    // The kernel rounds the remaining lifetime up.
    const Locator locator{.address = entry.address,
                          .deadline = dumped_at + std::chrono::seconds(entry.valid_seconds - 1),
                          .preferred = entry.preferred_seconds > 0};
    locators_.insert(locator.preferred ? locators_.begin() : locators_.end(), locator);
    inherited_deadlines_[locator.address] = locator.deadline;
  }
  prefer_installable_locator(locators_);
  std::ranges::stable_partition(locators_, &Locator::preferred);
  return locators_;
}

bool KernelLocatorTable::has_locator(const Ipv6Address& address) const {
  return std::any_of(locators_.begin(), locators_.end(),
                     [&](const Locator& locator) { return locator.address == address; });
}

bool KernelLocatorTable::is_entry_expected(const AddressEntry& entry) const {
  const auto locator = std::ranges::find(locators_, entry.address, &Locator::address);
  const Instant expires_at = read_clock() + std::chrono::seconds(entry.valid_seconds);
  return locator != locators_.end() && entry.valid_seconds != kInfiniteLifetime &&
         entry.preferred_seconds == (locator->preferred ? entry.valid_seconds : 0) &&
         expires_at > get_trusted_deadline(*locator) - kMaxLifetimeError &&
         expires_at < locator->deadline + kMaxLifetimeError;
}

Instant KernelLocatorTable::get_preferred_deadline() const {
  const auto preferred = std::ranges::find(locators_, true, &Locator::preferred);
  const bool is_active = preferred != locators_.end() && !pending_activations_.contains(preferred->address);
  return is_active ? get_trusted_deadline(*preferred) : Instant{};
}

Ipv6Address KernelLocatorTable::get_preferred_address() const {
  const auto preferred = std::ranges::find(locators_, true, &Locator::preferred);
  const bool is_installed = preferred != locators_.end() && is_installable(*preferred) &&
                            !absent_locators_.contains(preferred->address);
  return is_installed ? preferred->address : Ipv6Address{};
}

bool KernelLocatorTable::can_become_preferred(const Locator& locator) const {
  return get_trusted_deadline(locator) >= read_clock() + kLifetimeResolution;
}

// If all installed locators were deprecated, the kernel would choose the stable address as the source of
// packets to locators.
void KernelLocatorTable::prefer_installable_locator(std::vector<Locator>& locators) const {
  const auto preferred = std::ranges::find(locators, true, &Locator::preferred);
  if (preferred != locators.end() && is_installable(*preferred)) return;
  const auto substitute = std::ranges::find_if(
      locators, [this](const Locator& locator) { return can_become_preferred(locator); });
  if (substitute == locators.end()) return;
  if (preferred != locators.end()) preferred->preferred = false;
  substitute->preferred = true;
}

Instant KernelLocatorTable::get_substitution_time() const {
  const auto preferred = std::ranges::find(locators_, true, &Locator::preferred);
  if (preferred == locators_.end()) return kNever;
  const bool has_substitute = std::ranges::any_of(locators_, [&](const Locator& other) {
    return other.deadline > preferred->deadline && can_become_preferred(other);
  });
  return has_substitute ? preferred->deadline - kLifetimeResolution : kNever;
}

void KernelLocatorTable::poll(Instant now) {
  if (now >= get_substitution_time()) set_locators(locators_);
}

void KernelLocatorTable::set_locators(std::vector<Locator> locators) {
  prefer_installable_locator(locators);
  const std::vector<Locator> previous = std::exchange(locators_, std::move(locators));
  for (const Locator& locator : previous) {
    if (has_locator(locator.address)) continue;
    pending_removals_.insert(locator.address);
    pending_activations_.erase(locator.address);
  }

  for (Locator& locator : locators_) {
    const auto installed = std::ranges::find(previous, locator.address, &Locator::address);
    if (installed != previous.end() && !needs_update(*installed, locator)) {
      locator.deadline = installed->deadline;
      continue;
    }
    if (installed == previous.end()) pending_activations_.insert(locator.address);
    install_locator(locator);
  }

  installation_handler_();
  remove_pending_locators();
}

void KernelLocatorTable::reconcile_locators(const std::vector<AddressEntry>& installed) {
  std::vector<Locator> missing = locators_;
  absent_locators_.clear();
  for (const Locator& locator : locators_) absent_locators_.insert(locator.address);
  for (const AddressEntry& entry : installed) {
    if (!is_locator(entry)) continue;
    absent_locators_.erase(entry.address);
    // Only adding the address again restores a flushed local route. For a tentative address, that would
    // restart the activation.
    if (!has_locator(entry.address) || (!entry.is_tentative && !rtnetlink_.is_local_address(entry.address))) {
      pending_removals_.insert(entry.address);
    } else if (is_entry_expected(entry)) {
      std::erase_if(missing, [&](const Locator& locator) { return locator.address == entry.address; });
    }
  }
  remove_pending_locators();
  for (const Locator& locator : missing) install_locator(locator);
  remove_pending_locators();
  query_activations();
}

// A stalled installation may have extended an inherited lifetime. Writing it again unreduced would let the
// extensions of successive daemons add up to more than the reuse margin.
Instant KernelLocatorTable::get_trusted_deadline(const Locator& locator) const {
  const auto inherited = inherited_deadlines_.find(locator.address);
  const bool is_inherited = inherited != inherited_deadlines_.end() && inherited->second == locator.deadline;
  return is_inherited ? locator.deadline - kInstallTimeout : locator.deadline;
}

void KernelLocatorTable::install_locator(const Locator& locator) {
  const KillGuard guard(kInstallTimeout);
  const auto lifetime = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      (get_trusted_deadline(locator) - read_clock()) / 1s, 0, kInfiniteLifetime - 1));
  if (lifetime == 0) {
    pending_activations_.erase(locator.address);
    if (!is_installable(locator)) pending_removals_.insert(locator.address);
    return;
  }
  pending_removals_.erase(locator.address);
  rtnetlink_.queue_change(Change::kReplace,
                          AddressEntry{.interface_index = kLoopbackIndex,
                                       .address = locator.address,
                                       .preferred_seconds = locator.preferred ? lifetime : 0,
                                       .valid_seconds = lifetime});
  if (rtnetlink_.commit_changes()) absent_locators_.erase(locator.address);
}

/// The kernel adds the local route of a new address from a work queue, even without duplicate address
/// detection.
void KernelLocatorTable::query_activations() {
  std::erase_if(pending_activations_, [this](const Ipv6Address& address) {
    const auto locator = std::ranges::find(locators_, address, &Locator::address);
    return locator == locators_.end() || !is_installable(*locator) || rtnetlink_.is_local_address(address);
  });
}

void KernelLocatorTable::remove_pending_locators() {
  for (const Ipv6Address& address : pending_removals_) {
    rtnetlink_.queue_change(Change::kRemove, AddressEntry{kLoopbackIndex, address});
  }
  if (rtnetlink_.commit_changes()) pending_removals_.clear();
}

}  // namespace vento
