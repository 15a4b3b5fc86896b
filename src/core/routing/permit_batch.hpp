// The messages by which two neighbors agree that one forwards a prefix to the other. See permit_table.hpp.
#pragma once

#include <limits>

#include "address/prefix.hpp"
#include "wire/codec.hpp"

namespace vento {

/// Falls strictly along the next hops of a prefix. It is no distance, and may be negative.
using Rank = std::int64_t;
inline constexpr Rank kInfiniteRank = std::numeric_limits<Rank>::max();
/// The absolute value of a finite rank is below this limit.
inline constexpr Rank kRankLimit = Rank{1} << 52;

struct PrefixRank {
  Ipv6Prefix prefix;
  Rank rank = kInfiniteRank;

  bool operator==(const PrefixRank&) const = default;
};

/// A PrefixRank on the wire.
struct PermitRecord {
  /// 0 if it is that of the previous record of the list.
  NetworkId network_id = 0;
  /// The positions, top level first, and then three bits with the level.
  std::uint64_t positions = 0;
  /// 0 for kInfiniteRank, otherwise one more than the ZigZag encoding.
  std::uint64_t rank = 0;

  [[nodiscard]] bool is_valid() const;
  VENTO_FIELDS(network_id, positions, rank)
};

/// The receiver applies the lists in the order of their declaration.
struct PermitBatch {
  /// The sender neither forwards these prefixes to the receiver nor waits to do so. Without ranks.
  std::vector<PermitRecord> releases;
  /// Each asks for a permit below its rank.
  std::vector<PermitRecord> requests;
  /// The same for prefixes that the sender forwards to the receiver already, as it did before this adjacency.
  std::vector<PermitRecord> renewals;
  std::vector<PermitRecord> permits;
  /// Counts the batches with permits on this adjacency. 0 in any other.
  std::uint32_t sequence = 0;
  /// With `releases`: the latest `sequence` that the sender has received.
  std::uint32_t acknowledged_sequence = 0;
  /// The sender has renewed all the permits that it still uses from earlier adjacencies.
  bool is_complete = false;
  /// Only in the first batch: the sender honors no permit of an earlier adjacency, as after a reboot.
  bool voids_permits = false;

  VENTO_FIELDS(releases, requests, renewals, permits, sequence, acknowledged_sequence, is_complete,
               voids_permits)
};

/// Each prefix must be that of a locator or a group.
std::vector<PermitRecord> encode_permit_records(std::span<const PrefixRank> items);
std::vector<PrefixRank> decode_permit_records(std::span<const PermitRecord> records);

}  // namespace vento
