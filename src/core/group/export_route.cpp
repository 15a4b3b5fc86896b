#include "group/export_route.hpp"

namespace vento {
namespace {

/// `key` has the number of positions in its lowest byte, and above it the positions, top level first.
std::optional<Prefix> append_positions(Prefix prefix, std::uint64_t key) {
  const auto position_count = static_cast<std::uint8_t>(key);
  if (position_count == 0 || position_count > prefix.level) return std::nullopt;
  for (int index = 0; index < position_count; ++index)
    prefix = prefix.get_child(static_cast<Position>(key >>= 8));
  return key >> 8 == 0 ? std::optional(prefix) : std::nullopt;
}

}  // namespace

Route make_export_route(const Prefix& prefix, int scope_level) {
  const int end_level = std::min(scope_level, kTopLevel);
  std::uint64_t key = 0;
  for (int level = prefix.level; level < end_level; ++level) key = key << 8 | prefix.get_position(level);
  key = key << 8 | (end_level - prefix.level);
  // Network IDs are random, so the keys of different networks do not collide.
  const NetworkId network_id = scope_level == kGlobalLevel ? prefix.network_id : 0;
  return {.destination = {DestinationKind::kExport, key ^ network_id},
          .value = network_id,
          .is_exported_locator = prefix.level == 0};
}

std::optional<Prefix> parse_export_route(const Route& route, const Prefix& scope) {
  return append_positions(scope, route.destination.id);
}

std::optional<Prefix> parse_global_export_route(const Route& route) {
  return append_positions(Prefix{route.value}, route.destination.id ^ route.value);
}

}  // namespace vento
