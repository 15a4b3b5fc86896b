// The only source of randomness in the protocol core: a ChaCha20 stream, so that a seed replays a run.
#pragma once

#include <array>

#include "base/types.hpp"

namespace vento {

class Random {
 public:
  using Seed = std::array<std::uint8_t, 32>;

  explicit Random(const Seed& seed) : seed_(seed) {}
  /// For tests and simulation. The daemon passes a full seed from the kernel.
  explicit Random(std::uint64_t seed);

  /// Returns a uniformly distributed non-zero value.
  std::uint64_t draw_id();
  /// Returns a value in [0, bound). `bound` must be positive.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_id() % bound; }
  /// Returns a duration between 75% and 125% of `interval`.
  Duration add_jitter(Duration interval);

 private:
  Seed seed_{};
  std::uint64_t block_count_ = 0;
  std::array<std::uint64_t, 8> block_{};
  std::size_t unread_count_ = 0;
};

}  // namespace vento
