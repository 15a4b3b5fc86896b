#include "dns/dns_zones.hpp"

#include <fmt/core.h>

#include <charconv>

namespace vento {
namespace {

using NameState = NameResolution::State;

constexpr std::string_view kReverseSuffix = "ip6.arpa";
/// That of kStableSpace.
constexpr std::string_view kReverseZone = "c.f.ip6.arpa";
/// 32 digits, each with a dot.
constexpr std::size_t kReverseNameSize = 64 + kReverseSuffix.size();

bool is_in_zone(std::string_view name, std::string_view zone) {
  return name == zone || (name.ends_with(zone) && name[name.size() - zone.size() - 1] == '.');
}

/// `get_data(node)` returns the record of a resolved name if the query has `type`.
template <typename DataFunction>
std::optional<DnsAnswer> make_answer(const DnsQuery& query, const NameResolution& resolution, ns_type type,
                                     DataFunction get_data) {
  switch (resolution.state) {
    case NameState::kPending:
      return std::nullopt;
    case NameState::kResolved:
      return DnsAnswer{.record_data = query.type == type ? get_data(resolution.nodes.front()) : Bytes()};
    case NameState::kAmbiguous:
      return DnsAnswer{
          ns_r_nxdomain, {}, "several nodes have this name; 'ventoctl resolve' lists their unique names"};
    case NameState::kIncomplete:
      return DnsAnswer{ns_r_servfail, {}, "a part of the mesh did not reply"};
    default:
      return DnsAnswer{ns_r_nxdomain};
  }
}

}  // namespace

bool is_mesh_dns_name(std::string_view name) {
  return is_in_zone(name, kMeshZone) || is_in_zone(name, kReverseZone);
}

std::string to_node_label(std::string_view name) {
  std::string label(name.substr(0, name.size() - (name.ends_with('.') ? 1 : 0)));
  std::ranges::transform(label, label.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (label != kMeshZone && is_in_zone(label, kMeshZone)) label.resize(label.size() - kMeshZone.size() - 1);
  return label;
}

std::optional<Ipv6Address> parse_reverse_name(std::string_view name) {
  if (name.size() != kReverseNameSize || !name.ends_with(kReverseSuffix)) return std::nullopt;
  Ipv6Address address{};
  for (std::size_t index = 0; index < 2 * address.size(); ++index) {
    std::uint8_t digit = 0;
    const char* const end = &name[2 * index + 1];
    if (*end != '.' || std::from_chars(&name[2 * index], end, digit, 16).ptr != end) return std::nullopt;
    address.at(address.size() - 1 - index / 2) |= digit << (4 * (index % 2));
  }
  return address;
}

std::optional<DnsAnswer> answer_mesh_query(Instant now, const DnsQuery& query, NameService& names,
                                           const Ipv6Address& client) {
  // These names have no record, but NXDOMAIN would deny the names below them.
  const bool is_reverse = is_in_zone(query.name, kReverseZone);
  if (is_reverse ? query.name.size() < kReverseNameSize : query.name == kMeshZone) return DnsAnswer{};
  if (!is_reverse) {
    return make_answer(query, names.resolve_name(now, to_node_label(query.name), client), ns_t_aaaa,
                       [](const NamedNode& node) {
                         const Ipv6Address address = get_stable_address(node.id);
                         return node.lacks_address ? Bytes() : Bytes(address.begin(), address.end());
                       });
  }
  const Ipv6Address address = parse_reverse_name(query.name).value_or(Ipv6Address{});
  const std::optional<StableId> id = parse_stable_id(address);
  if (!id || get_stable_address(*id) != address) return DnsAnswer{ns_r_nxdomain};
  return make_answer(query, names.resolve_owner(now, *id, client), ns_t_ptr, [](const NamedNode& node) {
    return encode_dns_name(fmt::format("{}.{}", format_unique_name(node.host_name, node.id), kMeshZone));
  });
}

}  // namespace vento
