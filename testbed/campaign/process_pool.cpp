#include "campaign/process_pool.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <memory>
#include <system_error>
#include <tuple>

namespace vento::sim {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

File create_temporary_file() {
  File file(std::tmpfile(), std::fclose);
  if (!file || std::setvbuf(file.get(), nullptr, _IONBF, 0) != 0)
    throw std::system_error(errno, std::generic_category(), "tmpfile");
  return file;
}

std::string read_contents(const File& file) {
  const int descriptor = fileno(file.get());
  std::string text(lseek(descriptor, 0, SEEK_END), '\0');
  if (pread(descriptor, text.data(), text.size(), 0) != std::ssize(text))
    throw std::system_error(errno, std::generic_category(), "pread");
  return text;
}

struct Child {
  std::size_t task_index = 0;
  File output = create_temporary_file();
  File standard_error = create_temporary_file();
};

/// `noexcept` terminates the child on an exception, which would otherwise unwind into the parent's code.
[[noreturn]] void run_child(const Child& child, rlim_t cpu_timeout_s,
                            const std::function<void(std::size_t, std::FILE*)>& run_task) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(fileno(child.standard_error.get()), STDERR_FILENO);
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CORE, &core_limit);
  if (cpu_timeout_s > 0) {
    const rlimit cpu_limit{cpu_timeout_s, cpu_timeout_s + 1};
    setrlimit(RLIMIT_CPU, &cpu_limit);
  }
  run_task(child.task_index, child.output.get());
  _exit(0);
}

}  // namespace

void run_in_processes(std::size_t task_count, const PoolLimits& limits,
                      const std::function<void(std::size_t, std::FILE*)>& run_task,
                      const std::function<void(std::size_t, const TaskResult&)>& consume_result) {
  std::map<pid_t, Child> children;
  for (std::size_t next_index = 0; next_index < task_count || !children.empty();) {
    if (next_index < task_count && children.size() < limits.job_count) {
      Child child{next_index++};
      std::ignore = std::fflush(stdout);
      const pid_t pid = fork();
      if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
      if (pid == 0) run_child(child, limits.cpu_timeout_s, run_task);
      children.emplace(pid, std::move(child));
      continue;
    }
    int status = 0;
    const pid_t pid = wait(&status);
    if (pid < 0 && errno != EINTR) throw std::system_error(errno, std::generic_category(), "wait");
    if (const auto entry = children.extract(pid)) {
      const Child& child = entry.mapped();
      consume_result(child.task_index, {read_contents(child.output), read_contents(child.standard_error),
                                        WIFSIGNALED(status) && WTERMSIG(status) == SIGXCPU});
    }
  }
}

}  // namespace vento::sim
