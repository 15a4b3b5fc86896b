#include "cpu_limit/function_traps.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <array>

namespace vento::lab {
namespace {

#ifdef __x86_64__
TEST(FunctionTrapsTest, SignaturesAreCountedAndStillWork) {
  std::array<std::uint8_t, crypto_sign_SEEDBYTES> seed{};
  std::array<std::uint8_t, crypto_sign_PUBLICKEYBYTES> public_key{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret_key{};
  std::array<std::uint8_t, crypto_sign_BYTES> signature{};
  crypto_sign_seed_keypair(public_key.data(), secret_key.data(), seed.data());
  install_function_traps();

  crypto_sign_detached(signature.data(), nullptr, seed.data(), seed.size(), secret_key.data());
  const double signing_cost = take_trapped_instruction_count();
  EXPECT_GT(signing_cost, 0);
  EXPECT_EQ(crypto_sign_verify_detached(signature.data(), seed.data(), seed.size(), public_key.data()), 0);
  EXPECT_GT(take_trapped_instruction_count(), signing_cost);
  EXPECT_EQ(take_trapped_instruction_count(), 0);
  EXPECT_EQ(crypto_sign_verify_detached(signature.data(), seed.data(), 1, public_key.data()), -1);
}
#endif

}  // namespace
}  // namespace vento::lab
