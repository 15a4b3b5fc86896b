#include "sim/work_counter.hpp"

#include <array>
#include <numeric>

// Instrumented code has no argument through which to reach a counter.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
extern "C" {
[[gnu::used]] thread_local constinit std::array<std::uint64_t, 16> vento_instruction_counts{};
}

namespace vento::sim {
namespace {

thread_local constinit Instructions library_work = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

/// MIPS instructions for each counted one. It includes the C library and 64-bit arithmetic, which are not
/// counted. journal/cpu-model.md has the calibration.
constexpr Instructions kInstructionFactor = 3;

}  // namespace

Instructions read_work_counter() {
  return std::reduce(vento_instruction_counts.begin(), vento_instruction_counts.end()) * kInstructionFactor +
         library_work;
}

void add_library_work(Instructions instructions) { library_work += instructions; }

}  // namespace vento::sim
