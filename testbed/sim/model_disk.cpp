#include "sim/model_disk.hpp"

#include "generate/sampling.hpp"

namespace vento::sim {

void corrupt_disk(ModelDisk& disk, Random& random) {
  Bytes& hint = disk.restart_hint;
  if (hint.empty() || draw_chance(random, 33)) {
    disk.node_id.reset();
    hint.resize(draw_between(random, 1, 256));
    for (std::uint8_t& byte : hint) byte = random.draw_below(256);
  } else if (draw_chance(random, 50)) {
    hint.resize(random.draw_below(hint.size()));
  } else {
    const std::size_t bit_index = random.draw_below(hint.size() * 8);
    hint[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

}  // namespace vento::sim
