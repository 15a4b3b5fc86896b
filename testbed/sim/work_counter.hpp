// Counts the instructions that the protocol core would execute on a MIPS router.
//
// The simulator links a build of the core in which each basic block adds its length to a counter; see
// cmake/instruction-counter. Library functions that take long add a constant; see library_calls.cpp.
#pragma once

#include <cstdint>

namespace vento::sim {

/// A number of MIPS instructions.
using Instructions = std::uint64_t;

/// False in a build without the counter, in which only library functions and system calls take time.
inline constexpr bool kCountsInstructions = VENTO_COUNTS_INSTRUCTIONS;

/// Returns the total of the calling thread.
Instructions read_work_counter();
void add_library_work(Instructions instructions);

}  // namespace vento::sim
