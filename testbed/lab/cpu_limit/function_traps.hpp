// Counts the calls of libsodium's public-key functions, which ventod links statically.
//
// Each of them is a jump to its implementation. A breakpoint replaces that jump, and the signal handler
// completes it. This needs the program's symbol table and an x86-64 host; otherwise nothing is counted.
#pragma once

namespace vento::lab {

void install_function_traps();

/// Returns the router instructions of the calls since the previous call of this function.
double take_trapped_instruction_count();

}  // namespace vento::lab
