#include <cstdlib>

#include "config/key_text.hpp"
#include "state/statement_file.hpp"
#include "trust/test_authority.hpp"

/// Takes the input as each text that names a key, and as damage before an intact line of the stored
/// statements.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vento;
  const std::string text(data, data + size);
  try {
    if (size % 2 == 0) parse_public_key(text);
    parse_certificate_file(std::string(kCertificateLabel) + text, "certificate");
  } catch (const ConfigError&) {  // NOLINT(bugprone-empty-catch): a refusal is the expected result
  }
  static const std::string intact_line = [] {
    trust_test::Router router(1);
    trust_test::revoke_ids(router.store, {7});
    return encode_statements(router.store);
  }();
  TrustStore store;
  store.set_authorities({trust_test::get_authority().get_public_key()});
  restore_statements(text + '\n' + intact_line, store);
  if (!store.is_revoked(7)) std::abort();
  return 0;
}
