// The seeds of the core's random numbers.
#pragma once

#include <sodium.h>

#include "base/random.hpp"

namespace vento {

inline Random::Seed draw_seed() {
  Random::Seed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

}  // namespace vento
