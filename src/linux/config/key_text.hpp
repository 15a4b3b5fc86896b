// The text forms of keys and certificates. An error never quotes its input, which may be a private key.
#pragma once

#include "config/config.hpp"

namespace vento {

/// These precede the Base64, so that neither is mistaken for a public key or a mesh key.
inline constexpr std::string_view kAuthorityKeyLabel = "vento-authority-key:";
inline constexpr std::string_view kCertificateLabel = "vento-certificate:";

std::string encode_base64(ByteSpan bytes);
std::optional<Bytes> decode_base64(std::string_view text);
/// Returns no value unless `text` has 32 bytes.
std::optional<std::array<std::uint8_t, 32>> decode_key(std::string_view text);

struct ContentLine {
  int number = 0;
  std::string_view text;
};
/// Returns the lines of a file without surrounding white space, except blank ones and those that start with
/// '#'.
std::vector<ContentLine> list_content_lines(std::string_view text);
/// Returns what follows `label` in a file that has no other content.
std::optional<std::string_view> find_labeled_value(std::string_view text, std::string_view label);

/// Both throw ConfigError.
PublicKey parse_public_key(const std::string& text);
Statement parse_certificate_file(std::string_view text, const std::string& path);

}  // namespace vento
