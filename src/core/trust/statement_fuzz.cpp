#include <cstdlib>

#include "trust/test_authority.hpp"
#include "trust/trust_exchange.hpp"

/// Takes the input as a statement, as the change to a valid one, as an introduction and as a neighbor's
/// update.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vento;
  const ByteSpan input(data, size);
  static const Bytes certificate = trust_test::certify_router(2, {Ipv6Prefix{}});
  trust_test::Router router(1);

  Bytes changed = certificate;
  for (std::size_t index = 0; index < std::min(size, changed.size()); ++index) changed[index] ^= input[index];
  const Admission admission =
      router.keyring.admit_certificate({}, 1, {.key_id = trust_test::get_key_id(2), .certificate = changed});
  if ((admission.keys != nullptr) != (changed == certificate)) std::abort();

  if (const auto statement = parse_statement(input)) TrustStore().restore_statement(*statement);
  router.store.add_statement(input);
  if (const auto introduction = decode_message<Introduction>(input)) {
    router.keyring.receive_revocation({}, 1, introduction->revocation_list);
    const Admission sender = router.keyring.admit_certificate({}, 1, *introduction);
    if (router.keyring.introduce_in_challenge(sender).refusal != sender.fault) std::abort();
    if (router.keyring.open_hello_key({.sealing_key = {1}}, *introduction)) std::abort();
  }
  if (const auto update = decode_message<TrustUpdate>(input)) {
    TrustExchange exchange(router.store);
    exchange.add_neighbor(1, false);
    exchange.receive_update(1, *update);
    exchange.poll({});
  }
  if (!router.store.get_revoked_ids().empty()) std::abort();
  return 0;
}
