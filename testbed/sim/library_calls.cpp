// The costly library functions of the protocol core, whose calls the linker option --wrap sends here. Each
// adds its instructions on a MIPS router to the work counter. CMakeLists.txt wraps every name in this file.
#include <sodium.h>
#include <zlib.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "sim/work_counter.hpp"

namespace vento::sim {
namespace {

/// Measured with the libsodium of the router build.
constexpr Instructions kSignatureCost = 600'000;
constexpr Instructions kVerificationCost = 1'370'000;
constexpr Instructions kKeyAgreementCost = 1'240'000;
/// For each BLAKE2b block. A key takes one.
constexpr Instructions kHashBlockCost = 7'700;
/// Estimates, for a message of a few hundred bytes and a full dictionary.
constexpr Instructions kCompressionCost = 150'000;
constexpr Instructions kDecompressionCost = 30'000;

}  // namespace

decltype(crypto_sign_detached) sign_message __asm__("__real_crypto_sign_detached");
[[gnu::used]] decltype(crypto_sign_detached) count_signature __asm__("__wrap_crypto_sign_detached");
decltype(crypto_sign_verify_detached) verify_signature __asm__("__real_crypto_sign_verify_detached");
[[gnu::used]] decltype(crypto_sign_verify_detached) verify_signature_once __asm__(
    "__wrap_crypto_sign_verify_detached");
decltype(crypto_box_beforenm) agree_on_key __asm__("__real_crypto_box_beforenm");
[[gnu::used]] decltype(crypto_box_beforenm) count_key_agreement __asm__("__wrap_crypto_box_beforenm");
decltype(crypto_generichash) compute_hash __asm__("__real_crypto_generichash");
[[gnu::used]] decltype(crypto_generichash) count_hash __asm__("__wrap_crypto_generichash");
decltype(deflateEnd) end_compression __asm__("__real_deflateEnd");
[[gnu::used]] decltype(deflateEnd) count_compression __asm__("__wrap_deflateEnd");
decltype(inflateEnd) end_decompression __asm__("__real_inflateEnd");
[[gnu::used]] decltype(inflateEnd) count_decompression __asm__("__wrap_inflateEnd");

int count_signature(unsigned char* signature, unsigned long long* signature_size,
                    const unsigned char* message, unsigned long long message_size,
                    const unsigned char* secret_key) {
  add_library_work(kSignatureCost);
  return sign_message(signature, signature_size, message, message_size, secret_key);
}

/// Verifies each distinct signature once for all simulated nodes. Verification is a pure function, so the
/// cache changes only the simulator's own CPU time.
int verify_signature_once(const unsigned char* signature, const unsigned char* message,
                          unsigned long long message_size, const unsigned char* public_key) {
  add_library_work(kVerificationCost);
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

int count_key_agreement(unsigned char* shared_key, const unsigned char* public_key,
                        const unsigned char* secret_key) {
  add_library_work(kKeyAgreementCost);
  return agree_on_key(shared_key, public_key, secret_key);
}

int count_hash(unsigned char* hash, std::size_t hash_size, const unsigned char* message,
               unsigned long long message_size, const unsigned char* key, std::size_t key_size) {
  constexpr std::size_t kBlockSize = 128;
  const std::size_t block_count = (message_size + kBlockSize - 1) / kBlockSize + (key_size > 0 ? 1 : 0);
  add_library_work(kHashBlockCost * static_cast<Instructions>(block_count));
  return compute_hash(hash, hash_size, message, message_size, key, key_size);
}

int count_compression(z_streamp stream) {
  add_library_work(kCompressionCost);
  return end_compression(stream);
}

int count_decompression(z_streamp stream) {
  add_library_work(kDecompressionCost);
  return end_decompression(stream);
}

}  // namespace vento::sim
