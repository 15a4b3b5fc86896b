// Distributions over Random. Those of <random> differ between standard libraries, which would break seeds.
#pragma once

#include <cmath>
#include <numbers>
#include <numeric>
#include <vector>

#include "base/random.hpp"

namespace vento::sim {

/// Returns a value in [0, 1).
inline double draw_fraction(Random& random) { return static_cast<double>(random.draw_id() >> 11U) * 0x1p-53; }

/// Returns true with a probability of `percent` in 100.
inline bool draw_chance(Random& random, double percent) {
  return percent > 0 && draw_fraction(random) * 100 < percent;
}

/// Returns a value in [minimum, maximum].
inline std::uint32_t draw_between(Random& random, std::uint32_t minimum, std::uint32_t maximum) {
  return minimum + static_cast<std::uint32_t>(random.draw_below(maximum - minimum + 1));
}

/// Returns a value of the standard normal distribution.
inline double draw_normal(Random& random) {
  const double radius = std::sqrt(-2 * std::log1p(-draw_fraction(random)));
  return radius * std::cos(2 * std::numbers::pi * draw_fraction(random));
}

/// Returns an index below `size`. A log-uniform rank approximates Zipf's law.
inline std::size_t draw_zipf_rank(Random& random, std::size_t size) {
  return static_cast<std::size_t>(std::pow(size, draw_fraction(random))) - 1;
}

/// Returns a whole number of milliseconds in [minimum, maximum].
inline Duration draw_duration(Random& random, Duration minimum, Duration maximum) {
  return 1ms * draw_between(random, minimum / 1ms, maximum / 1ms);
}

/// `values` must not be empty.
template <typename Container>
auto draw_element(Random& random, const Container& values) {
  return values[random.draw_below(values.size())];
}

inline std::vector<std::uint32_t> draw_permutation(Random& random, std::size_t size) {
  std::vector<std::uint32_t> values(size);
  std::iota(values.begin(), values.end(), 0);
  for (; size > 1; --size) std::swap(values[size - 1], values[random.draw_below(size)]);
  return values;
}

}  // namespace vento::sim
