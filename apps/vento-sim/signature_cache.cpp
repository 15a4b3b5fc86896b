// Verifies each distinct signature once for all simulated nodes. The linker option --wrap sends the protocol
// core's calls here. Verification is a pure function, so the cache changes only the CPU time.
#include <sodium.h>

#include <array>
#include <atomic>
#include <cstdint>

namespace vento::sim {

using VerifyFunction = decltype(crypto_sign_verify_detached);
VerifyFunction verify_signature __asm__("__real_crypto_sign_verify_detached");
[[gnu::used]] VerifyFunction verify_signature_once __asm__("__wrap_crypto_sign_verify_detached");

int verify_signature_once(const unsigned char* signature, const unsigned char* message,
                          unsigned long long message_size, const unsigned char* public_key) {
  static constinit std::array<std::atomic<std::uint64_t>, 1U << 18U> valid_digests{};
  std::array<std::uint64_t, 2> digest{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, sizeof digest);
  crypto_generichash_update(&state, signature, crypto_sign_BYTES);
  crypto_generichash_update(&state, public_key, crypto_sign_PUBLICKEYBYTES);
  crypto_generichash_update(&state, message, message_size);
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest.data()), sizeof digest);

  std::atomic<std::uint64_t>& entry = valid_digests[digest[0] % valid_digests.size()];
  if (entry == digest[1]) return 0;
  const int result = verify_signature(signature, message, message_size, public_key);
  if (result == 0) entry = digest[1];
  return result;
}

}  // namespace vento::sim
