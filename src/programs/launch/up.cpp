#include "launch/up.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <future>

#include "base/descriptor.h"
#include "launch/boot.h"
#include "launch/machine.h"
#include "launch/readiness.h"

namespace trainline {
namespace {

using Announce = std::function<void(const StartReport&)>;

// Keeps looking up the hosts whose names did not resolve. A look-up can take seconds, so it runs
// beside the supervisor.
class LateNames {
 public:
  LateNames(const Config& config, std::vector<NodeId> nodes) : config_(config) {
    look_up(std::move(nodes));
  }

  [[nodiscard]] bool any() const { return lookup_.valid(); }

  void start_those_here(Supervisor& supervisor) {
    if (!any() || lookup_.wait_for(0s) != std::future_status::ready) return;
    NodesFound found = lookup_.get();
    for (const NodeId node : found.here) {
      try {
        require_mounted(config_.node_dir(node));
        supervisor.start(node);
      } catch (const std::exception& error) {
        spdlog::warn("cannot start {} yet: {}", node_name(node), error.what());
        found.unknown.push_back(node);
      }
    }
    look_up(std::move(found.unknown));
  }

 private:
  void look_up(std::vector<NodeId> nodes) {
    if (nodes.empty()) return;
    lookup_ = begin_to_locate(config_, std::move(nodes));
  }

  const Config& config_;
  std::future<NodesFound> lookup_;
};

// Nodes that did start keep running when another fails: a hall is built to work without some.
bool supervise(const Config& config, const UpOptions& options, const Announce& announce) {
  Readiness readiness;
  ::unsetenv(Readiness::kVariable);  // This process speaks for its nodes.
  Supervisor supervisor(config, options.restart);
  const StartReport report = start_nodes(config, options.nodes, supervisor);
  announce(report);
  readiness.announce();
  LateNames late(config, options.unplaced);
  while (!supervisor.idle() && !supervisor.told_to_stop()) {
    for (const Supervisor::Crash& crash : supervisor.tend(late.any() ? 1s : 60s)) {
      spdlog::warn("{}", crash.story);
    }
    late.start_those_here(supervisor);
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
