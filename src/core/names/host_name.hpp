// The syntax of names. A host name is one DNS label, which many nodes may share. The unique name of a node is
// its host name, a hyphen and its stable ID, so it needs no lookup and cannot collide.
#pragma once

#include <string>

#include "directory/record.hpp"

namespace vento {

/// The unique name must fit the 63 bytes of a DNS label.
inline constexpr std::size_t kMaxHostNameSize = 48;

/// Returns whether `name` has 1 to kMaxHostNameSize lowercase letters, digits and inner hyphens, and is not a
/// unique name.
bool is_host_name(std::string_view name);
/// Returns whether `name` is a host name or a unique name.
bool is_node_name(std::string_view name);
/// Converts the first label of `text`, such as the system's host name. The result is empty if nothing
/// remains.
std::string make_host_name(std::string_view text);
/// `host_name` may be empty.
std::string format_unique_name(std::string_view host_name, StableId id);
/// Ignores the host name, so a unique name still works after a node is renamed.
std::optional<StableId> parse_unique_name(std::string_view name);

}  // namespace vento
