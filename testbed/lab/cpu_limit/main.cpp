// vento-lab-cpu-limit.so, preloaded into a single-threaded daemon, gives it the speed of a router's CPU.
//
// It converts the daemon's work into router instructions, and sleeps until that CPU would have finished them
// whenever the daemon reads the clock, receives, sends or waits. Socket calls have fixed costs, because their
// CPU time on the host includes other nodes' work and contention for locks. All other work costs in
// proportion to its CPU time. journal/lab-cpu-limit.md has the calibration.
//
// $VENTO_CPU_PROFILE names a file that vento_lab/cpu_limit.py has created: a ProfileHeader and the bins.
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bitset>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <utility>

#include "cpu_limit/emulated_cpu.hpp"
#include "cpu_limit/function_traps.hpp"

namespace vento::lab {
namespace {

// Router instructions.
constexpr double kWaitCost = 30'000;
constexpr double kSocketCallCost = 3'000;
constexpr double kSentPacketCost = 25'000;
constexpr double kReceivedPacketCost = 12'000;
constexpr double kNetlinkRequestCost = 30'000;
constexpr double kNetlinkRequestByteCost = 150;
constexpr double kNetlinkReplyByteCost = 30;
/// Per second of CPU time on the reference host, after an idle period and once the caches are warm.
constexpr double kColdInstructionRate = 0.6e9;
constexpr double kWarmInstructionRate = 3e9;
/// The CPU time after an idle period for which the caches count as cold.
constexpr double kColdDurationS = 400e-6;
/// A shorter sleep would cost the host more than the work that it stands for.
constexpr double kMinSleepS = 1e-3;
/// A shorter wait found its input ready, so the daemon was not idle.
constexpr double kMinIdleDurationS = 50e-6;
/// Reading the clock accounts for the work so far only after this long, since that needs a system call.
constexpr double kMaxUnchargedDurationS = 50e-6;

struct ProfileHeader {
  /// The CLOCK_BOOTTIME value at which the first bin starts.
  double origin_s;
  double bin_duration_s;
  /// The speed of this host relative to the reference host.
  double host_speed;
  /// 0 while the CPU is unlimited. The lab may change it at any time.
  volatile double cpu_mips;
};

#define VENTO_CALL_ORIGINAL(name, ...)                                                       \
  [&] {                                                                                      \
    static const auto original = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return original(__VA_ARGS__);                                                            \
  }()

double to_seconds(const timespec& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

timespec to_timespec(double time_s) {
  const auto seconds = static_cast<time_t>(time_s);
  return {seconds, static_cast<long>((time_s - static_cast<double>(seconds)) * 1e9)};
}

double read_clock(clockid_t clock) {
  timespec time{};
  VENTO_CALL_ORIGINAL(clock_gettime, clock, &time);
  return to_seconds(time);
}

class CpuLimit {
 public:
  CpuLimit(const ProfileHeader& header, std::span<ProfileBin> bins)
      : header_(header), cpu_(bins, header.bin_duration_s) {
    end_wait(0);
  }

  [[nodiscard]] double get_time() const { return read_clock(CLOCK_BOOTTIME) - header_.origin_s; }
  [[nodiscard]] bool is_charge_due() const { return get_time() > charge_time_s_ + kMaxUnchargedDurationS; }

  /// Charges the CPU time since the previous charge, and `extra_instruction_count`.
  void charge_cpu_time(Activity activity, double extra_instruction_count = 0) {
    const double previous_s = std::exchange(cpu_time_s_, read_clock(CLOCK_THREAD_CPUTIME_ID));
    const double duration_s = (cpu_time_s_ - previous_s) * header_.host_speed;
    const double cold_s = std::min(duration_s, remaining_cold_s_);
    remaining_cold_s_ -= cold_s;
    add_instructions(activity, cold_s * kColdInstructionRate + (duration_s - cold_s) * kWarmInstructionRate +
                                   take_trapped_instruction_count() + extra_instruction_count);
  }

  /// Charges `instruction_count` in place of the CPU time since the previous charge.
  void charge_instructions(Activity activity, double instruction_count) {
    cpu_time_s_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
    add_instructions(activity, instruction_count);
  }

  void end_wait(double start_s) {
    if (const double now_s = get_time(); now_s > start_s + kMinIdleDurationS)
      cpu_.add_idle_period(start_s, now_s);
    remaining_cold_s_ = kColdDurationS;
    charge_instructions(Activity::kCompute, kWaitCost);
  }

 private:
  void add_instructions(Activity activity, double instruction_count) {
    charge_time_s_ = get_time();
    const double cpu_mips = header_.cpu_mips;
    if (cpu_mips == 0) return cpu_.add_idle_period(0, charge_time_s_);
    cpu_.add_work(activity, instruction_count / cpu_mips / 1e6, charge_time_s_);
    if (cpu_.get_finish_time_s() < charge_time_s_ + kMinSleepS) return;
    const timespec end = to_timespec(header_.origin_s + cpu_.get_finish_time_s());
    clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &end, nullptr);
    cpu_time_s_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
    charge_time_s_ = get_time();
  }

  const ProfileHeader& header_;
  EmulatedCpu cpu_;
  /// The thread's CPU time and the elapsed time at the previous charge.
  double cpu_time_s_ = 0;
  double charge_time_s_ = 0;
  double remaining_cold_s_ = 0;
};

constinit std::optional<CpuLimit> limit;
constinit std::bitset<65536> netlink_descriptors;

[[gnu::constructor]] void open_profile() {
  const char* const path = std::getenv("VENTO_CPU_PROFILE");  // NOLINT(concurrency-mt-unsafe)
  const int descriptor = path != nullptr ? open(path, O_RDWR | O_CLOEXEC) : -1;
  const off_t size = lseek(descriptor, 0, SEEK_END);
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) {
    std::perror("vento-lab-cpu-limit: cannot map $VENTO_CPU_PROFILE");
    std::abort();
  }
  close(descriptor);
  install_function_traps();
  auto* const header = static_cast<ProfileHeader*>(memory);
  limit.emplace(*header, std::span(reinterpret_cast<ProfileBin*>(header + 1),
                                   (size - sizeof *header) / sizeof(ProfileBin)));
}

bool is_netlink(int descriptor) { return netlink_descriptors[descriptor % netlink_descriptors.size()]; }

/// Charges the work before `call`, and then `get_cost(result)` for the call itself.
template <typename Call, typename CostFunction>
auto charge_call(Activity activity, const Call& call, const CostFunction& get_cost) {
  limit->charge_cpu_time(Activity::kCompute);
  const auto result = call();
  const int error = errno;
  limit->charge_instructions(activity,
                             kSocketCallCost + (result < 0 ? 0 : get_cost(static_cast<double>(result))));
  errno = error;
  return result;
}

template <typename Call>
ssize_t charge_send(int descriptor, const Call& call) {
  if (!is_netlink(descriptor))
    return charge_call(Activity::kSend, call, [](double) { return kSentPacketCost; });
  return charge_call(Activity::kNetlink, call,
                     [](double size) { return kNetlinkRequestCost + size * kNetlinkRequestByteCost; });
}

template <typename Call>
ssize_t charge_receive(int descriptor, const Call& call) {
  if (!is_netlink(descriptor))
    return charge_call(Activity::kCompute, call, [](double) { return kReceivedPacketCost; });
  return charge_call(Activity::kNetlink, call, [](double size) { return size * kNetlinkReplyByteCost; });
}

/// Calls `wait` with what is left of `timeout_s` once the work before it is finished.
template <typename Wait>
int charge_wait(double timeout_s, const Wait& wait) {
  const double deadline_s = limit->get_time() + timeout_s;
  limit->charge_cpu_time(Activity::kCompute);
  const double start_s = limit->get_time();
  const int result = wait(std::max(0.0, deadline_s - start_s));
  const int error = errno;
  limit->end_wait(start_s);
  errno = error;
  return result;
}

}  // namespace

}  // namespace vento::lab

using namespace vento::lab;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (limit && limit->is_charge_due()) limit->charge_cpu_time(Activity::kCompute);
  return VENTO_CALL_ORIGINAL(clock_gettime, clock, time);
}

int socket(int domain, int type, int protocol) noexcept {
  const int descriptor = VENTO_CALL_ORIGINAL(socket, domain, type, protocol);
  if (descriptor >= 0) netlink_descriptors[descriptor % netlink_descriptors.size()] = domain == AF_NETLINK;
  return descriptor;
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  return charge_send(descriptor, [&] { return VENTO_CALL_ORIGINAL(sendmsg, descriptor, message, flags); });
}

ssize_t sendto(int descriptor, const void* data, size_t size, int flags, const sockaddr* address,
               socklen_t address_size) {
  return charge_send(descriptor, [&] {
    return VENTO_CALL_ORIGINAL(sendto, descriptor, data, size, flags, address, address_size);
  });
}

ssize_t send(int descriptor, const void* data, size_t size, int flags) {
  return sendto(descriptor, data, size, flags, nullptr, 0);
}

// The packets leave one by one, as they do on a router.
int sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  limit->charge_cpu_time(Activity::kCompute, kSocketCallCost);
  int sent_count = 0;
  for (mmsghdr& message : std::span(messages, count)) {
    if (VENTO_CALL_ORIGINAL(sendmmsg, descriptor, &message, 1, flags) < 0)
      return sent_count > 0 ? sent_count : -1;
    limit->charge_instructions(Activity::kSend, kSentPacketCost);
    ++sent_count;
  }
  return sent_count;
}

ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  return charge_receive(descriptor, [&] { return VENTO_CALL_ORIGINAL(recvmsg, descriptor, message, flags); });
}

ssize_t recvfrom(int descriptor, void* data, size_t size, int flags, sockaddr* address,
                 socklen_t* address_size) {
  return charge_receive(descriptor, [&] {
    return VENTO_CALL_ORIGINAL(recvfrom, descriptor, data, size, flags, address, address_size);
  });
}

ssize_t recv(int descriptor, void* data, size_t size, int flags) {
  return recvfrom(descriptor, data, size, flags, nullptr, nullptr);
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  return charge_call(
      Activity::kCompute,
      [&] { return VENTO_CALL_ORIGINAL(recvmmsg, descriptor, messages, count, flags, timeout); },
      [](double packet_count) { return packet_count * kReceivedPacketCost; });
}

int fsync(int descriptor) {
  limit->charge_cpu_time(Activity::kCompute);
  const int result = VENTO_CALL_ORIGINAL(fsync, descriptor);
  limit->charge_cpu_time(Activity::kDisk);
  return result;
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signals) {
  return charge_wait(timeout != nullptr ? to_seconds(*timeout) : 0, [&](double remaining_s) {
    const timespec remaining = to_timespec(remaining_s);
    return VENTO_CALL_ORIGINAL(ppoll, descriptors, count, timeout != nullptr ? &remaining : nullptr, signals);
  });
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
