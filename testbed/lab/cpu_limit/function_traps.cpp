#include "cpu_limit/function_traps.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <span>
#include <string_view>

namespace vento::lab {
namespace {

std::atomic<std::uint64_t> trapped_instruction_count = 0;

#ifdef __x86_64__

constexpr std::uint8_t kJumpOpcode = 0xe9;
constexpr std::uint8_t kBreakpointOpcode = 0xcc;

struct Trap {
  std::string_view function_name;
  /// On a MIPS router. See journal/lab-cpu-limit.md.
  std::uint64_t instruction_count;
  std::uint8_t* code = nullptr;
};

constinit std::array traps{Trap{"crypto_sign_detached", 600'000}, Trap{"crypto_sign_seed_keypair", 600'000},
                           Trap{"crypto_sign_verify_detached", 1'370'000},
                           // With the conversion of the Ed25519 key that precedes it.
                           Trap{"crypto_box_beforenm", 2'480'000}};

void handle_trap(int /*signal_number*/, siginfo_t* /*info*/, void* context) {
  greg_t& instruction_pointer = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  for (const Trap& trap : traps) {
    if (reinterpret_cast<greg_t>(trap.code) + 1 != instruction_pointer) continue;
    std::int32_t displacement = 0;
    std::memcpy(&displacement, trap.code + 1, sizeof displacement);
    instruction_pointer += static_cast<greg_t>(sizeof displacement) + displacement;
    trapped_instruction_count += trap.instruction_count;
    return;
  }
  std::abort();
}

void set_breakpoint(Trap& trap, std::uintptr_t address) {
  trap.code = reinterpret_cast<std::uint8_t*>(address);  // NOLINT(performance-no-int-to-ptr)
  std::uint8_t* const page = trap.code - address % getpagesize();
  if (*trap.code == kJumpOpcode && mprotect(page, 1, PROT_READ | PROT_WRITE | PROT_EXEC) == 0)
    *trap.code = kBreakpointOpcode;
}

void set_breakpoints(const char* program) {
  const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(program);
  const std::span sections(reinterpret_cast<const Elf64_Shdr*>(program + header.e_shoff), header.e_shnum);
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_type != SHT_SYMTAB) continue;
    const char* const names = program + sections[section.sh_link].sh_offset;
    for (const Elf64_Sym& symbol : std::span(reinterpret_cast<const Elf64_Sym*>(program + section.sh_offset),
                                             section.sh_size / sizeof(Elf64_Sym))) {
      for (Trap& trap : traps) {
        if (symbol.st_value != 0 && trap.function_name == names + symbol.st_name)
          set_breakpoint(trap, getauxval(AT_ENTRY) - header.e_entry + symbol.st_value);
      }
    }
  }
}

#endif

}  // namespace

void install_function_traps() {
#ifdef __x86_64__
  struct sigaction action {};
  action.sa_sigaction = handle_trap;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGTRAP, &action, nullptr);
  const int descriptor = open("/proc/self/exe", O_RDONLY | O_CLOEXEC);
  const off_t size = lseek(descriptor, 0, SEEK_END);
  void* const program = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (program == MAP_FAILED) std::abort();
  set_breakpoints(static_cast<const char*>(program));
  munmap(program, size);
  close(descriptor);
#endif
}

double take_trapped_instruction_count() { return static_cast<double>(trapped_instruction_count.exchange(0)); }

}  // namespace vento::lab
