#include "membership.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <charconv>

#include "config/key_text.hpp"
#include "config/options.hpp"
#include "control/control_client.hpp"
#include "os/files.hpp"
#include "trust/authority.hpp"

namespace vento {
namespace {

/// Returns the result of `parse`, and reports its errors as those of the argument `name`.
template <typename Parser>
auto parse_argument(std::string_view name, Parser parse) {
  try {
    return parse();
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(fmt::format("{}: {}", name, error.what()));
  }
}

Authority load_authority(std::string_view argument_name, const std::string& path) {
  return parse_argument(argument_name, [&] {
    constexpr std::size_t kMaxKeyFileSize = 64 << 10;
    const std::string text = read_file(path, kMaxKeyFileSize);
    const auto key = decode_key(find_labeled_value(text, kAuthorityKeyLabel).value_or(""));
    if (!key) {
      throw ConfigError(fmt::format(
          "{}: expected the whole line that 'ventoctl authority keygen' prints, which starts with '{}'", path,
          kAuthorityKeyLabel));
    }
    return Authority(*key);
  });
}

PublicKey parse_router_key(const std::string& text, const Authority& authority) {
  const PublicKey key = parse_argument("PUBLIC_KEY", [&] { return parse_public_key(text); });
  if (key == authority.get_public_key())
    throw std::invalid_argument("PUBLIC_KEY: expected the key of a router, got that of the authority");
  return key;
}

/// Takes a public key, or the node ID that derives from it.
NodeId parse_revoked_id(const std::string& text, const Authority& authority) {
  NodeId id = 0;
  const char* const end = text.data() + text.size();
  if (text.size() == 2 * sizeof(id) && std::from_chars(text.data(), end, id, 16).ptr == end) return id;
  return derive_key_id(parse_router_key(text, authority));
}

}  // namespace

Json generate_authority_key() {
  AuthorityKey key{};
  randombytes_buf(key.data(), key.size());
  return {{"private_key", std::string(kAuthorityKeyLabel) + encode_base64(key)}};
}

Json read_authority_public_key(const Invocation& invocation) {
  return {
      {"public_key", encode_base64(load_authority("FILE", invocation.authority_key_path).get_public_key())}};
}

Json enroll_router(const Invocation& invocation) {
  const Authority authority = load_authority("--authority-key", invocation.authority_key_path);
  const PublicKey public_key = parse_router_key(invocation.public_keys.at(0), authority);
  const std::optional<Statement> certificate = authority.sign_certificate(
      public_key,
      parse_argument("--announce", [&] { return parse_announced_prefixes(invocation.announced_prefixes); }));
  if (!certificate) {
    throw std::invalid_argument(
        fmt::format("--announce: expected at most {} prefixes, of which 'default' is two; one also allows "
                    "those inside it",
                    kMaxCertifiedPrefixCount));
  }
  return {{"certificate", std::string(kCertificateLabel) + encode_base64(certificate->bytes)}};
}

Json revoke_routers(const Invocation& invocation) {
  const Authority authority = load_authority("--authority-key", invocation.authority_key_path);
  std::vector<NodeId> ids;
  ids.reserve(invocation.public_keys.size());
  for (const std::string& text : invocation.public_keys) ids.push_back(parse_revoked_id(text, authority));

  const auto send_request = [&](const std::string& request) {
    return ControlClient(invocation.socket_path, request).read_reply();
  };
  const Json state = send_request("revocations");
  if (const Json name = encode_base64(authority.get_public_key());
      std::ranges::count(state.at("authorities"), name) == 0)
    throw std::runtime_error(
        fmt::format("the authority {} is not in this router's authorities", format_value(name)));
  std::vector<Statement> known_lists;
  for (const Json& text : state.at("lists")) {
    if (auto list = parse_statement(decode_base64(text.get<std::string>()).value_or(Bytes())))
      known_lists.push_back(std::move(*list));
  }
  for (const Statement& list : authority.sign_revocations(ids, known_lists))
    send_request("revoke " + encode_base64(list.bytes));
  // This request makes the daemon write its file.
  if (const Json error = send_request("revocations").at("storage_error"); !error.is_null()) {
    throw std::runtime_error(
        fmt::format("the revocation is in force and spreads, but this router {}", format_value(error)));
  }
  return {{"revoked_node_ids", format_ids(ids)}};
}

}  // namespace vento
