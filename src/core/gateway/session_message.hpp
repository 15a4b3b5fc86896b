// The messages between a gateway and its clients. They are UDP datagrams between stable addresses, so they
// test the tunnel that the clients' packets take, and the directory follows the moves of both ends.
#pragma once

#include "address/announcement.hpp"
#include "wire/codec.hpp"

namespace vento {

/// An idle client renews its session at this interval, and a gateway keeps an IPv4 lease for over two of
/// them.
inline constexpr Duration kSessionRenewalInterval = 6h;
inline constexpr Duration kIpv4LeaseLifetime = 2 * kSessionRenewalInterval + 1h;

/// A translator keeps an idle TCP connection for this long (RFC 5382).
inline constexpr Duration kConnectionLifetime = 124min;
/// A client with traffic tells its former gateway at this interval whether it still has connections there.
inline constexpr Duration kFormerGatewayProbeInterval = 20s;

/// The bounds of GatewayReport::renewal_interval.
inline constexpr Duration kMinRenewalInterval = 5s;
inline constexpr Duration kMaxRenewalInterval = 120s;

/// Returns whether a path of `cost` is longer than one of `other_cost` by a link of 1 Mbit/s or less. Such a
/// link cannot carry the clients of a gateway.
inline bool is_distant(std::uint64_t cost, std::uint64_t other_cost) {
  constexpr std::uint64_t kSlowLinkCost = 128;
  return cost >= 2 * other_cost + kSlowLinkCost;
}

enum class SessionMessageKind : std::uint8_t { kRequest, kAcceptance, kRefusal };

/// What a client uses the gateway for. Version 0.3.0 does not say, and so counts as kSelected.
enum class SessionUse : std::uint8_t { kSelected, kProbe, kConnections };

/// For an uplink without `interface-rate`.
inline constexpr std::uint32_t kDefaultUplinkRateKbit = 100'000;

/// One in this many active clients transfers data at any moment.
inline constexpr std::uint64_t kClientsPerTransfer = 10;

struct GatewayReport {
  /// Of the uplink, or 0 if it is unknown.
  std::uint32_t rate_kbit = 0;
  /// The clients that have selected the gateway and have traffic.
  std::uint32_t client_count = 0;
  /// Clients must open their new connections through another gateway.
  bool is_draining = false;
  /// For a client with traffic. Its other intervals are multiples, so that the rate of all requests does not
  /// grow with the number of clients.
  Duration renewal_interval{};

  [[nodiscard]] Duration get_renewal_interval() const {
    return std::clamp(renewal_interval, kMinRenewalInterval, kMaxRenewalInterval);
  }
  VENTO_FIELDS(rate_kbit, client_count, is_draining, renewal_interval)
};

/// A reply repeats the other fields of its request.
struct SessionMessage {
  SessionMessageKind kind{};
  bool is_ipv4 = false;
  std::uint64_t nonce = 0;
  /// The client's clock at the request.
  Duration timestamp{};
  /// The leased address, in the acceptance of an IPv4 request.
  std::uint32_t ipv4_address = 0;
  /// In an acceptance, a host on the Internet that answers the gateway's health check.
  std::optional<Ipv6Address> echo_address;
  /// In a refusal: only the health check fails, as it does on an overloaded uplink, or the gateway has
  /// its maximum of clients. It still forwards.
  bool is_temporary = false;
  SessionUse use{};
  /// In an acceptance.
  std::optional<GatewayReport> report;
  /// In a request: where the gateway can ask the client to prove its locator, without a search.
  std::optional<Ipv6Address> locator;

  [[nodiscard]] bool is_valid() const { return kind <= SessionMessageKind::kRefusal; }
  VENTO_FIELDS(kind, is_ipv4, nonce, timestamp, ipv4_address, echo_address, is_temporary, use, report,
               locator)
};

}  // namespace vento
