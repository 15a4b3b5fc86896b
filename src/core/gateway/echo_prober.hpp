// Chooses the address whose echo replies show that a gateway's kernel delivers packets while its daemon is
// silent. The silence of an address counts only if it has answered before, since a firewall may drop its
// requests.
#pragma once

#include <functional>

#include "address/announcement.hpp"
#include "base/types.hpp"

namespace vento {

class EchoProber {
 public:
  /// Returns the addresses that answer only while the gateway delivers packets, best first.
  using AddressLister = std::function<std::vector<Ipv6Address>()>;

  /// A change starts a verification.
  struct Subject {
    GatewayId gateway = 0;
    std::optional<Ipv6Address> health_check_host;
    GatewayId ipv6_gateway = 0;

    bool operator==(const Subject&) const = default;
  };

  /// Returns the destinations of the echo requests that are due. `is_needed` asks for the selected address.
  std::vector<Ipv6Address> poll(Instant now, const Subject& subject, bool is_needed,
                                const AddressLister& list_addresses);
  /// Returns whether `source` is the selected address.
  bool handle_reply(const Ipv6Address& source);

 private:
  Subject subject_;
  Instant verification_end_{};
  std::vector<Ipv6Address> addresses_;
  std::vector<Ipv6Address> verified_addresses_;
  /// The first of `addresses_` that is verified, or else the gateway's stable address.
  Ipv6Address selected_address_{};
};

}  // namespace vento
