#include "gateway/echo_prober.hpp"

#include "directory/limits.hpp"
#include "directory/record.hpp"

namespace vento {
namespace {

bool has_address(const std::vector<Ipv6Address>& addresses, const Ipv6Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

}  // namespace

std::vector<Ipv6Address> EchoProber::poll(Instant now, const Subject& subject, bool is_needed,
                                          const AddressLister& list_addresses) {
  if (subject.gateway != subject_.gateway) *this = {};
  // The first echo request through a new gateway may wait for a lookup.
  if (std::exchange(subject_, subject) != subject) verification_end_ = now + kLookupTimeout;
  if (subject.gateway == 0 || (!is_needed && now >= verification_end_)) return {};
  addresses_ = list_addresses();
  std::erase_if(verified_addresses_,
                [this](const Ipv6Address& address) { return !has_address(addresses_, address); });
  std::vector<Ipv6Address> destinations;
  selected_address_ = get_stable_address(subject.gateway);
  for (const Ipv6Address& address : addresses_) {
    if (has_address(verified_addresses_, address)) {
      selected_address_ = address;
      break;
    }
    if (now < verification_end_) destinations.push_back(address);
  }
  if (is_needed) destinations.push_back(selected_address_);
  return destinations;
}

bool EchoProber::handle_reply(const Ipv6Address& source) {
  if (has_address(addresses_, source) && !has_address(verified_addresses_, source))
    verified_addresses_.push_back(source);
  return source == selected_address_;
}

}  // namespace vento
