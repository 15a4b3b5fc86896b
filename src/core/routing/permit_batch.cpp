#include "routing/permit_batch.hpp"

#include <protozero/varint.hpp>

namespace vento {
namespace {

constexpr int kLevelBitCount = 3;

int get_level(const PermitRecord& record) {
  return static_cast<int>(record.positions % (1U << kLevelBitCount));
}

}  // namespace

bool PermitRecord::is_valid() const {
  const int level = get_level(*this);
  return level <= kTopLevel && positions >> (kLevelBitCount + 8 * (kTopLevel - level)) == 0 &&
         rank < 2 * static_cast<std::uint64_t>(kRankLimit);
}

std::vector<PermitRecord> encode_permit_records(std::span<const PrefixRank> items) {
  std::vector<PermitRecord> records;
  records.reserve(items.size());
  NetworkId network_id = 0;
  for (const auto& [ipv6_prefix, rank] : items) {
    const Prefix prefix = Prefix::from_ipv6(ipv6_prefix).value_or(Prefix{});
    std::uint64_t positions = 0;
    for (int level = kTopLevel - 1; level >= prefix.level; --level)
      positions = positions << 8 | prefix.get_position(level);
    records.push_back({std::exchange(network_id, prefix.network_id) != prefix.network_id ? network_id : 0,
                       positions << kLevelBitCount | prefix.level,
                       rank == kInfiniteRank ? 0 : protozero::encode_zigzag64(rank) + 1});
  }
  return records;
}

std::vector<PrefixRank> decode_permit_records(std::span<const PermitRecord> records) {
  std::vector<PrefixRank> items;
  items.reserve(records.size());
  NetworkId network_id = 0;
  for (const PermitRecord& record : records) {
    if (record.network_id != 0) network_id = record.network_id;
    Prefix prefix{network_id};
    for (int index = kTopLevel - get_level(record) - 1; index >= 0; --index)
      prefix = prefix.get_child(static_cast<Position>(record.positions >> (kLevelBitCount + 8 * index)));
    items.push_back(
        {prefix.to_ipv6(), record.rank == 0 ? kInfiniteRank : protozero::decode_zigzag64(record.rank - 1)});
  }
  return items;
}

}  // namespace vento
