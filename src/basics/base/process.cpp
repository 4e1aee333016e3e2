#include "base/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/descriptor.h"

namespace trainline {

pid_t start_process(std::vector<std::string> command, const std::filesystem::path& output,
                    Bond bond) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const std::string failure = fmt::format("cannot run {}\n", command.front());
  const Descriptor in(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null");
  const Descriptor out(::open(output.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                       output.c_str());
  const pid_t parent = ::getpid();

  // posix_spawn cannot set a parent-death signal. Other threads may hold locks at the fork, so the
  // child makes only system calls.
  const pid_t child = ::fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (child > 0) return child;

  if (bond == Bond::own_session) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    ::_exit(127);
  }
  ::dup2(in.get(), STDIN_FILENO);
  ::dup2(out.get(), STDOUT_FILENO);
  ::dup2(out.get(), STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::execv(arguments.front(), arguments.data());
  [[maybe_unused]] const auto written = ::write(STDERR_FILENO, failure.data(), failure.size());
  ::_exit(127);
}

std::string describe_end(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with {}", WEXITSTATUS(status));
  const char* name = ::sigabbrev_np(WTERMSIG(status));
  return fmt::format("was killed by SIG{}", name == nullptr ? "RT" : name);
}

std::filesystem::path this_program() {
  // Read once: the link's text changes when an upgrade replaces the file.
  static const std::filesystem::path kPath = std::filesystem::read_symlink("/proc/self/exe");
  return kPath;
}

std::filesystem::path bundled_program(const std::string& name) {
  std::filesystem::path path = this_program().parent_path().parent_path() / "libexec" / name;
  if (::access(path.c_str(), X_OK) != 0) {
    throw std::runtime_error(
        fmt::format("{} is missing; in a checkout, scripts/build puts it there", path.string()));
  }
  return path;
}

void raise_open_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace trainline
