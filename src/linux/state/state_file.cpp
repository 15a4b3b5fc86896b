#include "state/state_file.hpp"

#include <sodium.h>

#include <algorithm>

#include "trust/statement.hpp"

namespace vento {
namespace {

using Hash = std::array<std::uint8_t, 16>;

constexpr std::array<std::uint8_t, 6> kHeader{'v', 'e', 'n', 't', 'o', 1};
constexpr std::size_t kHintOffset = sizeof(kHeader) + sizeof(NodeKey) + sizeof(Hash);

Hash compute_hash(ByteSpan bytes) {
  Hash hash{};
  crypto_generichash(hash.data(), hash.size(), bytes.data(), bytes.size(), nullptr, 0);
  return hash;
}

void append_with_checksum(Bytes& content, ByteSpan field) {
  content.insert(content.end(), field.begin(), field.end());
  const Hash checksum = compute_hash(content);
  content.insert(content.end(), checksum.begin(), checksum.end());
}

bool ends_with_checksum(ByteSpan content) {
  const Hash checksum = compute_hash(content.first(content.size() - sizeof(Hash)));
  return std::equal(checksum.rbegin(), checksum.rend(), content.rbegin());
}

}  // namespace

NodeId derive_node_id(const NodeKey& node_key) { return derive_key_id(derive_public_key(node_key)); }

Bytes encode_state(const PersistentState& state) {
  Bytes content(kHeader.begin(), kHeader.end());
  append_with_checksum(content, state.node_key);
  append_with_checksum(content, state.restart_hint);
  return content;
}

std::optional<PersistentState> decode_state(ByteSpan content) {
  if (content.size() < kHintOffset || !ends_with_checksum(content.first(kHintOffset))) return std::nullopt;
  PersistentState state;
  std::copy_n(content.begin() + kHeader.size(), state.node_key.size(), state.node_key.begin());
  if (content.size() >= kHintOffset + sizeof(Hash) &&
      std::equal(kHeader.begin(), kHeader.end(), content.begin()) && ends_with_checksum(content)) {
    state.restart_hint.assign(content.begin() + kHintOffset, content.end() - sizeof(Hash));
  }
  return state;
}

}  // namespace vento
