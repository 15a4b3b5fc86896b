#include "config/mesh_key.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "config/key_text.hpp"

namespace vento {
namespace {

/// Each further key costs one more tag computation for every packet that fails authentication.
constexpr std::size_t kMaxKeyCount = 4;

}  // namespace

std::string generate_mesh_key() {
  MeshKey key{};
  randombytes_buf(key.data(), key.size());
  return encode_base64(key);
}

std::vector<MeshKey> parse_mesh_keys(std::string_view text, const std::string& path) {
  std::vector<MeshKey> keys;
  for (const auto& [line_number, line] : list_content_lines(text)) {
    const std::optional<MeshKey> key = decode_key(line);
    if (!key) {
      throw ConfigError(
          fmt::format("key-file: {}:{}: expected 32 bytes in Base64, as 'ventoctl keygen' prints them", path,
                      line_number));
    }
    keys.push_back(*key);
  }
  if (keys.empty() || keys.size() > kMaxKeyCount) {
    throw ConfigError(fmt::format("key-file: {}: expected 1 to {} keys, got {}{}", path, kMaxKeyCount,
                                  keys.size(), keys.empty() ? "; 'ventoctl keygen' prints a new one" : ""));
  }
  return keys;
}

}  // namespace vento
