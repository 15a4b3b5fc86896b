#include "config/mesh_key.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "config/text.hpp"

namespace vento {
namespace {

constexpr int kBase64Variant = sodium_base64_VARIANT_ORIGINAL;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
/// Each further key costs one more tag computation for every packet that fails authentication.
constexpr std::size_t kMaxKeyCount = 4;

}  // namespace

std::string generate_mesh_key() {
  MeshKey key{};
  randombytes_buf(key.data(), key.size());
  std::array<char, sodium_base64_ENCODED_LEN(sizeof(key), kBase64Variant)> text{};
  return sodium_bin2base64(text.data(), text.size(), key.data(), key.size(), kBase64Variant);
}

std::vector<MeshKey> parse_mesh_keys(std::string_view text, const std::string& path) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<MeshKey> keys;
  int line_number = 0;
  for (const std::string_view line : split_and_trim(text, '\n')) {
    ++line_number;
    if (line.empty() || line.starts_with('#')) continue;
    MeshKey& key = keys.emplace_back();
    std::size_t size = 0;
    if (sodium_base642bin(key.data(), key.size(), line.data(), line.size(), nullptr, &size, nullptr,
                          kBase64Variant) != 0 ||
        size != key.size()) {
      throw ConfigError(
          fmt::format("key-file: {}:{}: expected 32 bytes in Base64, as 'ventoctl keygen' prints them", path,
                      line_number));
    }
  }
  if (keys.empty() || keys.size() > kMaxKeyCount) {
    throw ConfigError(fmt::format("key-file: {}: expected 1 to {} keys, got {}{}", path, kMaxKeyCount,
                                  keys.size(), keys.empty() ? "; 'ventoctl keygen' prints a new one" : ""));
  }
  return keys;
}

}  // namespace vento
