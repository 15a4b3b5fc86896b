// Which announcements of gateways a node accepts.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "address/ipv6.hpp"

namespace vento {

/// The usual allocation of a provider.
inline constexpr int kMinAnnouncedLength = 32;

/// A fixed prefix overrides every default route, so a short one would take the Internet traffic of nodes
/// that have their own uplink. The default prefix and unique local prefixes cannot.
inline bool is_too_short_to_announce(const Ipv6Prefix& prefix) {
  return prefix.length != 0 && prefix.length < kMinAnnouncedLength && !Ipv6Prefix{{0xfc}, 7}.contains(prefix);
}

/// The 56 bits that identify the stable /64 of a gateway. 0 if it is unknown.
using GatewayId = std::uint64_t;

/// The route destinations that the default gateways of one IP version share for their offers.
inline constexpr std::uint64_t kOfferDestinationCount = 32;

/// What a client would otherwise need a search and a first contact to learn. It is an unproven hint.
struct OfferDetails {
  Ipv6Address locator{};
  /// As in the gateway's acceptances, but they follow only large changes.
  std::uint32_t rate_kbit = 0;
  std::uint32_t client_count = 0;

  bool operator==(const OfferDetails&) const = default;
};

/// A busy node, which need not be a gateway, has rebooted. See directory/reboot_announcer.hpp.
struct RebootNotice {
  /// The 56 bits that identify its stable /64.
  std::uint64_t owner = 0;
  std::uint64_t incarnation = 0;
  Ipv6Address locator{};
  std::uint32_t correspondent_count = 0;

  bool operator==(const RebootNotice&) const = default;
};

struct GatewayAnnouncements {
  GatewayId gateway_id = 0;
  std::vector<Ipv6Prefix> prefixes;
  /// The node accepts sessions as a default gateway.
  bool offers_ipv6 = false;
  bool offers_ipv4 = false;
  /// Changes when the gateway moves or restarts, which its idle clients would not notice otherwise.
  std::uint32_t epoch = 0;
  /// See GatewayPrefix.
  bool needs_locator = false;
  /// Shifts the search for the destination of an offer.
  std::uint64_t offer_offset = 0;
  /// Each offer has a second destination, which then replaces the first.
  bool is_moving_offers = false;
  /// Not announced without a locator.
  OfferDetails details;
};

/// A prefix that another node announces.
struct GatewayPrefix {
  Ipv6Prefix prefix;
  /// The gateway has no route to stable addresses.
  bool needs_locator = false;

  bool operator==(const GatewayPrefix&) const = default;
};

/// The other default gateways for one IP version.
struct GatewayView {
  /// Those that accept sessions, nearest first.
  std::vector<GatewayId> candidates;
  /// The origin of the hop-by-hop default route.
  std::optional<GatewayId> routed_gateway;
  /// Of the candidates.
  std::map<GatewayId, std::uint32_t> epochs;
  std::map<GatewayId, std::uint32_t> costs;
  /// The candidates whose offer has crossed a suspect link, on which not even the kernel answers.
  std::vector<GatewayId> suspect_ids;
  /// Version 0.3.0 neither announces these nor passes them on.
  std::map<GatewayId, OfferDetails> details;
  /// For IPv6, the learned prefixes that need a locator, and the others inside those. An inner one precedes.
  std::vector<GatewayPrefix> prefixes;
};

/// An empty list accepts everything.
struct GatewayPolicy {
  /// The default prefix accepts only itself, and any other also the prefixes inside it.
  std::vector<Ipv6Prefix> prefixes;
  std::vector<GatewayId> gateway_ids;
  /// In ascending order. They are refused whatever `gateway_ids` has.
  std::vector<GatewayId> revoked_ids;

  [[nodiscard]] bool accepts_prefix(const Ipv6Prefix& prefix) const {
    return prefixes.empty() || std::ranges::any_of(prefixes, [&](const Ipv6Prefix& accepted) {
             return accepted.length == 0 ? prefix.length == 0 : accepted.contains(prefix);
           });
  }
  [[nodiscard]] bool accepts_gateway(GatewayId id) const {
    return (gateway_ids.empty() || std::ranges::find(gateway_ids, id) != gateway_ids.end()) &&
           !std::ranges::binary_search(revoked_ids, id);
  }
  bool operator==(const GatewayPolicy&) const = default;
};

}  // namespace vento
