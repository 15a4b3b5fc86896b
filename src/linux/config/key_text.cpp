#include "config/key_text.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "config/text.hpp"

namespace vento {

std::string encode_base64(ByteSpan bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::optional<Bytes> decode_base64(std::string_view text) {
  Bytes bytes(text.size());
  std::size_t size = 0;
  if (text.empty() || sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size,
                                        nullptr, sodium_base64_VARIANT_ORIGINAL) != 0)
    return std::nullopt;
  bytes.resize(size);
  return bytes;
}

std::optional<std::array<std::uint8_t, 32>> decode_key(std::string_view text) {
  std::array<std::uint8_t, 32> key{};
  const std::optional<Bytes> bytes = decode_base64(text);
  if (!bytes || bytes->size() != key.size()) return std::nullopt;
  std::ranges::copy(*bytes, key.begin());
  return key;
}

std::vector<ContentLine> list_content_lines(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<ContentLine> lines;
  int number = 0;
  for (const std::string_view line : split_and_trim(text, '\n')) {
    ++number;
    if (!line.empty() && !line.starts_with('#')) lines.push_back({number, line});
  }
  return lines;
}

std::optional<std::string_view> find_labeled_value(std::string_view text, std::string_view label) {
  const std::vector<ContentLine> lines = list_content_lines(text);
  if (lines.size() != 1 || !lines.front().text.starts_with(label)) return std::nullopt;
  return lines.front().text.substr(label.size());
}

PublicKey parse_public_key(const std::string& text) {
  if (text.starts_with(kAuthorityKeyLabel))
    throw ConfigError(
        "expected a public key, got a private one; 'ventoctl authority public' prints the former");
  const std::optional<PublicKey> key = decode_key(split_and_trim(text, '\0').front());
  if (!key) throw ConfigError("expected a public key of 44 Base64 characters");
  if (crypto_core_ed25519_is_valid_point(key->data()) != 1)
    throw ConfigError("the value is no Ed25519 public key; it may be mistyped, or be a mesh key");
  return *key;
}

Statement parse_certificate_file(std::string_view text, const std::string& path) {
  const std::optional<Bytes> bytes = decode_base64(find_labeled_value(text, kCertificateLabel).value_or(""));
  std::optional<Statement> certificate = bytes ? parse_statement(*bytes) : std::nullopt;
  if (!certificate || !certificate->is_certificate()) {
    throw ConfigError(fmt::format(
        "certificate-file: {}: expected the whole line that 'ventoctl enroll' prints, which starts with '{}'",
        path, kCertificateLabel));
  }
  return std::move(*certificate);
}

}  // namespace vento
