#include "kernel/source_selector.hpp"

#include <algorithm>

#include "kernel/locator_table.hpp"
#include "os/special_prefixes.hpp"

namespace vento {

void KernelSourceSelector::set_addresses(const std::vector<AddressEntry>& installed) {
  addresses_.clear();
  for (const AddressEntry& entry : installed) update_address(entry, true);
}

void KernelSourceSelector::update_address(const AddressEntry& entry, bool is_present) {
  if (KernelLocatorTable::is_locator(entry) || kLinkLocalSpace.contains({entry.address, 128}) ||
      entry.address == kLoopbackAddress)
    return;
  if (is_present) {
    addresses_.emplace(entry.interface_index, entry.address);
  } else {
    addresses_.erase({entry.interface_index, entry.address});
  }
}

PreferredSources KernelSourceSelector::select_sources(const Ipv6Address& locator) const {
  std::optional<Ipv6Address> stable_address;
  for (const auto& [index, address] : addresses_) {
    if (tunnel_monitor_.has_device(index) && kStableSpace.contains({address, 128})) stable_address = address;
  }
  // Without another address the kernel chooses the locator itself, and a move need not rewrite every route.
  // That choice costs each packet from a LAN 6,000 instructions, so the LAN's address counts as another.
  const bool has_other_address = std::ranges::any_of(addresses_, [&](const auto& entry) {
    return entry.second != stable_address || !tunnel_monitor_.has_device(entry.first);
  });
  const Ipv6Address locator_source = has_other_address ? locator : Ipv6Address{};
  return {.to_locators = locator_source, .to_external_prefixes = stable_address.value_or(locator_source)};
}

}  // namespace vento
