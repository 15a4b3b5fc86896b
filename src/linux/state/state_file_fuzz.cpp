#include <cstdlib>

#include "state/state_file.hpp"

/// Decodes the input as a file, and as the tail of a file with an intact key, which the fuzzer cannot forge.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const vento::ByteSpan input(data, size);
  vento::decode_state(input);

  const vento::PersistentState state{.node_key = {1}, .restart_hint = {input.begin(), input.end()}};
  if (vento::decode_state(vento::encode_state(state)) != state) std::abort();

  vento::Bytes damaged = vento::encode_state({.node_key = state.node_key});
  damaged.resize(damaged.size() - size % 17);
  damaged.insert(damaged.end(), input.begin(), input.begin() + static_cast<std::ptrdiff_t>(size / 2));
  const auto recovered = vento::decode_state(damaged);
  if (!recovered || recovered->node_key != state.node_key) std::abort();
  return 0;
}
