#include "base/random.hpp"

#include <sodium.h>

#include <cstring>

namespace vento {

Random::Random(std::uint64_t seed) { std::memcpy(seed_.data(), &seed, sizeof seed); }

std::uint64_t Random::draw_id() {
  std::uint64_t value = 0;
  while (value == 0) {
    if (unread_count_ == 0) {
      ++block_count_;
      crypto_stream_chacha20(reinterpret_cast<unsigned char*>(block_.data()), sizeof block_,
                             reinterpret_cast<const unsigned char*>(&block_count_), seed_.data());
      unread_count_ = block_.size();
    }
    value = block_[--unread_count_];
  }
  return value;
}

Duration Random::add_jitter(Duration interval) {
  return interval * 3 / 4 + Duration(draw_below(interval.count() / 2 + 1));
}

}  // namespace vento
