#include "launch/up.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "base/descriptor.h"
#include "base/process.h"
#include "launch/preflight.h"
#include "launch/readiness.h"

namespace trainline {
namespace {

using Announce = std::function<void(const StartReport&)>;

// Nodes that did start keep running when another fails: a hall is built to work without some.
bool supervise(const Config& config, const UpOptions& options, const Announce& announce) {
  Readiness readiness;
  ::unsetenv(Readiness::kVariable);  // This process speaks for its nodes.
  Supervisor supervisor(config, options.restart);
  const StartReport report = start_nodes(config, options.nodes, supervisor);
  announce(report);
  readiness.announce();
  while (!supervisor.idle() && !supervisor.told_to_stop()) {
    for (const Supervisor::Crash& crash : supervisor.tend(1min)) spdlog::warn("{}", crash.story);
  }
  return report.failures.empty();
}

// Lets go of the caller's terminal and pipes, whose readers wait for every writer to close them.
void leave_caller(const Config& config) {
  std::fflush(nullptr);
  const Descriptor null(::open("/dev/null", O_RDWR | O_CLOEXEC), "/dev/null");
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(null.get(), fd);
  std::ignore = std::freopen((config.hall.data_dir / "up.log").c_str(), "ae", stdout);
  std::filesystem::current_path("/");
}

[[noreturn]] void supervise_detached(const Config& config, const UpOptions& options,
                                     const Announce& announce, int verdict_pipe) {
  constexpr int kVerdict = STDERR_FILENO + 1;
  ::setsid();
  ::dup2(verdict_pipe, kVerdict);
  ::closefrom(kVerdict + 1);
  try {
    supervise(config, options, [&](const StartReport& report) {
      announce(report);
      leave_caller(config);
      const char succeeded = report.failures.empty() ? 1 : 0;
      std::ignore = ::write(kVerdict, &succeeded, 1);
      ::close(kVerdict);
    });
  } catch (const std::exception& error) {
    fmt::print(stderr, "trainline: {}\n", error.what());
  }
  std::fflush(nullptr);
  ::_exit(0);
}

}  // namespace

bool bring_up(const Config& config, const UpOptions& options, const Announce& announce) {
  raise_open_file_limit();
  prepare_to_start(config, options.nodes);
  if (!options.detach) return supervise(config, options, announce);

  std::array<int, 2> ends{-1, -1};
  std::ignore = ::pipe2(ends.data(), O_CLOEXEC);
  const Descriptor reader(ends[0], "pipe");
  std::fflush(nullptr);
  const pid_t child = ::fork();
  if (child == 0) supervise_detached(config, options, announce, ends[1]);
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot detach");
  ::close(ends[1]);
  char succeeded = 0;
  return ::read(reader.get(), &succeeded, 1) == 1 && succeeded == 1;
}

}  // namespace trainline
