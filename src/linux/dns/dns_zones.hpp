// The two zones of the mesh: the names of nodes, and the reverse names of their stable addresses.
#pragma once

#include "dns/dns_message.hpp"
#include "names/name_service.hpp"

namespace vento {

inline constexpr std::string_view kMeshZone = "vento.internal";

bool is_mesh_dns_name(std::string_view name);
/// Returns the label of a node, for `name` with or without kMeshZone and a final dot, in lowercase.
std::string to_node_label(std::string_view name);
/// Returns the address of a complete name under ip6.arpa.
std::optional<Ipv6Address> parse_reverse_name(std::string_view name);
/// Requires is_mesh_dns_name. Returns no value while the lookup is pending.
std::optional<DnsAnswer> answer_mesh_query(Instant now, const DnsQuery& query, NameService& names,
                                           const Ipv6Address& client = {});

}  // namespace vento
