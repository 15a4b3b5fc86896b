#include "check/kernel_model.hpp"

#include <algorithm>

namespace vento {
namespace {

constexpr std::size_t kMaxLoggedLocatorCount = 32;

}  // namespace

void KernelModel::replace_route(PrefixKey prefix, LinkIndex link) {
  const auto entry = std::ranges::lower_bound(prefixes_, prefix);
  const auto index = entry - prefixes_.begin();
  if (entry != prefixes_.end() && *entry == prefix) {
    links_[index] = link;
    return;
  }
  prefixes_.insert(entry, prefix);
  links_.insert(links_.begin() + index, link);
}

void KernelModel::remove_route(PrefixKey prefix) {
  const auto entry = std::ranges::lower_bound(prefixes_, prefix);
  if (entry == prefixes_.end() || *entry != prefix) return;
  links_.erase(links_.begin() + (entry - prefixes_.begin()));
  prefixes_.erase(entry);
}

LinkIndex KernelModel::find_link(PrefixKey destination) const {
  auto end = prefixes_.end();
  while (true) {
    end = std::upper_bound(prefixes_.begin(), end, destination);
    if (end == prefixes_.begin()) return kNoLink;
    --end;
    if (end->contains(destination)) return links_[end - prefixes_.begin()];
    // A matching route sorts before this predecessor, so it contains the predecessor too.
    destination = destination.get_common_ancestor(*end);
  }
}

std::size_t KernelModel::get_route_count() const {
  return prefixes_.end() - std::ranges::upper_bound(prefixes_, PrefixKey());
}

void KernelModel::set_locator(PrefixKey address, bool preferred) {
  auto locator = std::ranges::find(locators_, address, &HeldLocator::address);
  if (locator == locators_.end()) {
    const auto logged = std::ranges::find(logged_locators_, address, &HeldLocator::address);
    locator = locators_.insert(locator, logged == logged_locators_.end() ? HeldLocator{address} : *logged);
  }
  if (locator->preferred == preferred) return;
  locator->preferred = preferred;
  if (preferred) {
    std::rotate(locators_.begin(), locator, locator + 1);
  } else {
    std::rotate(locator, locator + 1,
                std::ranges::find(locator + 1, locators_.end(), false, &HeldLocator::preferred));
  }
}

void KernelModel::remove_locator(PrefixKey address) {
  std::erase_if(locators_, [&](const HeldLocator& locator) { return locator.address == address; });
}

void KernelModel::set_group_ids(PrefixKey address, const GroupIds& group_ids) {
  const auto held = std::ranges::find(locators_, address, &HeldLocator::address);
  if (held != locators_.end()) {
    held->group_ids = group_ids;
    if (group_ids != GroupIds{}) held->owner_ids = group_ids;
  }
  std::erase_if(logged_locators_, [&](const HeldLocator& locator) { return locator.address == address; });
  if (logged_locators_.size() == kMaxLoggedLocatorCount) logged_locators_.erase(logged_locators_.begin());
  logged_locators_.push_back({.address = address, .group_ids = group_ids, .owner_ids = group_ids});
}

std::optional<PrefixKey> KernelModel::get_preferred_locator() const {
  if (locators_.empty()) return std::nullopt;
  return locators_.front().address;
}

bool KernelModel::is_inside(PrefixKey prefix) const {
  for (const HeldLocator& locator : locators_) {
    if (prefix.contains(locator.address)) return true;
  }
  if (prefix.get_level() == 0) return false;
  const auto successor = std::ranges::upper_bound(prefixes_, prefix);
  return successor != prefixes_.end() && prefix.contains(*successor);
}

}  // namespace vento
