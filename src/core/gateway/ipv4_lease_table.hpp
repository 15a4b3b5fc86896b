// The IPv4 addresses that a gateway has leased to its clients. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "address/ipv4.hpp"
#include "directory/limits.hpp"
#include "gateway/session_message.hpp"

namespace vento {

/// The shared address space of RFC 6598.
inline constexpr Ipv6Prefix kIpv4LeaseSpace = make_ipv4_prefix({100, 64, 0, 0}, 10);
/// The source of a gateway's ICMP errors (RFC 7600). Its other addresses may be those of a client too.
inline constexpr Ipv6Prefix kIpv4ErrorSource = make_ipv4_prefix({192, 0, 0, 8}, 32);
inline constexpr std::size_t kMaxIpv4LeaseCount = kMaxCorrespondents;

/// Returns the host prefix of `address`, which is in host byte order.
Ipv6Prefix make_ipv4_host_prefix(std::uint32_t address);
/// Returns `address` in host byte order, or 0 if it is outside kIpv4LeaseSpace.
std::uint32_t parse_lease_address(const Ipv6Address& address);

struct Ipv4Lease {
  std::uint32_t address = 0;
  Ipv6Address locator{};
  std::uint32_t mtu = 0;
  Instant expiry;
};

class Ipv4LeaseTable {
 public:
  /// An address is a keyed hash of the client's ID. It is thus the same after a restart, and no client can
  /// choose one that the gateway's upstream uses.
  explicit Ipv4LeaseTable(const NodeKey& key) : key_(key) {}

  /// Creates or extends the lease of `client_id`. A full table drops its longest idle lease, and returns
  /// null if none is idle.
  Ipv4Lease* renew_lease(Instant now, std::uint64_t client_id);
  /// Returns null if `client_id` has no lease.
  Ipv4Lease* find_lease(std::uint64_t client_id);
  /// Returns false if `client_id` has no lease.
  bool remove_lease(std::uint64_t client_id);
  /// Returns true if it has removed any, or renew_lease has since the previous call.
  bool remove_expired_leases(Instant now);
  [[nodiscard]] const std::map<std::uint64_t, Ipv4Lease>& get_leases() const { return leases_; }
  [[nodiscard]] const NodeKey& get_key() const { return key_; }

 private:
  /// Returns false if no lease is idle.
  bool remove_idle_lease(Instant now);

  NodeKey key_;
  std::map<std::uint64_t, Ipv4Lease> leases_;
  std::set<std::uint32_t> addresses_;
  /// The expiry and client of each lease.
  std::set<std::pair<Instant, std::uint64_t>> expiries_;
  bool has_removed_lease_ = false;
};

}  // namespace vento
