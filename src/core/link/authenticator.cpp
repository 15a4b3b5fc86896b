#include "link/authenticator.hpp"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "link/packet.hpp"

namespace vento::link_detail {
namespace {

using Tag = std::array<std::uint8_t, kTagSize>;
static_assert(kTagSize == crypto_shorthash_siphash24_BYTES &&
              sizeof(TagKey) == crypto_shorthash_siphashx24_BYTES);

TagKey derive_link_key(ByteSpan mesh_key) {
  constexpr std::string_view kContext = "vento link authentication";
  TagKey key{};
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const std::uint8_t*>(kContext.data()),
                     kContext.size(), mesh_key.data(), mesh_key.size());
  return key;
}

Tag compute_tag(const TagKey& link_key, const Ipv6Address& source, ByteSpan payload,
                std::uint64_t session_id) {
  std::array<std::uint8_t, sizeof(source) + sizeof(session_id)> context{};
  std::ranges::copy(source, context.begin());
  boost::endian::store_little_u64(&context[source.size()], session_id);
  TagKey source_key{};
  crypto_shorthash_siphashx24(source_key.data(), context.data(),
                              session_id != 0 ? context.size() : source.size(), link_key.data());
  Tag tag{};
  crypto_shorthash_siphash24(tag.data(), payload.data(), payload.size() - kTagSize, source_key.data());
  return tag;
}

}  // namespace

void write_tag(const TagKey& key, const Ipv6Address& source, std::span<std::uint8_t> payload,
               std::uint64_t session_id) {
  const Tag tag = compute_tag(key, source, payload, session_id);
  std::copy_backward(tag.begin(), tag.end(), payload.end());
}

bool has_tag(const TagKey& key, const Ipv6Address& source, ByteSpan payload, std::uint64_t session_id) {
  return payload.size() > kTagSize && payload.size() <= kMaxPacketSize &&
         sodium_memcmp(compute_tag(key, source, payload, session_id).data(), payload.last(kTagSize).data(),
                       kTagSize) == 0;
}

Authenticator::Authenticator(const std::vector<MeshKey>& mesh_keys) : has_mesh_key_(!mesh_keys.empty()) {
  for (const MeshKey& mesh_key : mesh_keys) {
    link_keys_.push_back(derive_link_key(mesh_key));
  }
  if (link_keys_.empty()) {
    link_keys_.push_back(derive_link_key({}));
  }
}

void Authenticator::sign_packet(const Ipv6Address& source, Bytes& payload, std::uint64_t session_id) const {
  write_tag(link_keys_.front(), source, payload, session_id);
}

bool Authenticator::verify_packet(const Ipv6Address& source, ByteSpan payload,
                                  std::uint64_t session_id) const {
  return std::ranges::any_of(link_keys_,
                             [&](const TagKey& key) { return has_tag(key, source, payload, session_id); });
}

}  // namespace vento::link_detail
