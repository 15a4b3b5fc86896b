// The key file: one Base64 key per line. Blank lines and lines that start with '#' are ignored.
#pragma once

#include "config/config.hpp"

namespace vento {

/// Returns a new random key in Base64.
std::string generate_mesh_key();
/// Throws ConfigError, which names `path` and the line but never quotes key material.
std::vector<MeshKey> parse_mesh_keys(std::string_view text, const std::string& path);

}  // namespace vento
