#include "gateway/ipv4_lease_table.hpp"

#include <sodium.h>

namespace vento {
namespace {

constexpr std::uint32_t kFirstLeaseAddress = 100U << 24 | 64U << 16;
constexpr std::uint32_t kLeaseAddressCount = 1U << (128 - kIpv4LeaseSpace.length);

}  // namespace

Ipv6Prefix make_ipv4_host_prefix(std::uint32_t address) {
  std::array<std::uint8_t, 4> bytes{};
  boost::endian::store_big_u32(bytes.data(), address);
  return make_ipv4_prefix(bytes, 32);
}

std::uint32_t parse_lease_address(const Ipv6Address& address) {
  if (!kIpv4LeaseSpace.contains(Ipv6Prefix{address, 128})) return 0;
  return boost::endian::load_big_u32(&address.at(address.size() - sizeof(std::uint32_t)));
}

Ipv4Lease* Ipv4LeaseTable::renew_lease(Instant now, std::uint64_t client_id) {
  Ipv4Lease* lease = find_lease(client_id);
  if (lease == nullptr) {
    if (leases_.size() >= kMaxIpv4LeaseCount && !remove_idle_lease(now)) return nullptr;
    std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
    boost::endian::store_big_u64(hash.data(), client_id);
    lease = &leases_[client_id];
    // The first address is the source of the forwarding probe.
    while (lease->address <= kFirstLeaseAddress || !addresses_.insert(lease->address).second) {
      const auto input = hash;
      crypto_generichash(hash.data(), hash.size(), input.data(), input.size(), key_.data(), key_.size());
      lease->address = kFirstLeaseAddress + boost::endian::load_big_u32(hash.data()) % kLeaseAddressCount;
    }
  }
  expiries_.erase({std::exchange(lease->expiry, now + kIpv4LeaseLifetime), client_id});
  expiries_.emplace_hint(expiries_.end(), lease->expiry, client_id);
  return lease;
}

bool Ipv4LeaseTable::remove_idle_lease(Instant now) {
  const auto [expiry, client_id] = *expiries_.begin();
  return now >= expiry - kIpv4LeaseLifetime + kMaxRenewalInterval * 3 / 2 && remove_lease(client_id);
}

bool Ipv4LeaseTable::remove_lease(std::uint64_t client_id) {
  const auto lease = leases_.extract(client_id);
  if (!lease) return false;
  addresses_.erase(lease.mapped().address);
  expiries_.erase({lease.mapped().expiry, client_id});
  return has_removed_lease_ = true;
}

Ipv4Lease* Ipv4LeaseTable::find_lease(std::uint64_t client_id) {
  const auto found = leases_.find(client_id);
  return found == leases_.end() ? nullptr : &found->second;
}

bool Ipv4LeaseTable::remove_expired_leases(Instant now) {
  while (!expiries_.empty() && expiries_.begin()->first <= now) remove_lease(expiries_.begin()->second);
  return std::exchange(has_removed_lease_, false);
}

}  // namespace vento
