// The format of the state file. The key has its own checksum, because it cannot be replaced and the hint can:
//
//   | "vento" | version | 32-byte node key | checksum | restart hint | checksum |
//
// Each checksum is the BLAKE2b-128 hash of all bytes before it. Every version keeps the layout up to the
// first one.
#pragma once

#include <array>
#include <optional>

#include "base/types.hpp"

namespace vento {

struct PersistentState {
  NodeKey node_key{};
  Bytes restart_hint;

  bool operator==(const PersistentState&) const = default;
};

/// Returns the first 64 bits of the hash of the public key.
NodeId derive_node_id(const NodeKey& node_key);

Bytes encode_state(const PersistentState& state);
/// Returns no value if the key is damaged. A hint that is damaged, or of another version, is dropped.
std::optional<PersistentState> decode_state(ByteSpan content);

}  // namespace vento
