#include "launch/down.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "launch/lock.h"

namespace trainline {
namespace {

constexpr Duration kPoll = 20ms;
constexpr Duration kGiveUp = 30s;
constexpr Duration kReapPatience = 1s;

Instant now() { return std::chrono::steady_clock::now(); }

// A supervisor in the foreground may share its group with strangers, such as the script that ran
// it.
void signal_with_group(pid_t pid, int number) {
  ::kill(::getpgid(pid) == pid ? -pid : pid, number);
}

// A process gives up its lock a moment before it, and the servers that die with it, are gone.
void await_reaping(const std::set<pid_t>& pids) {
  const Instant deadline = now() + kReapPatience;
  for (const pid_t pid : pids) {
    while ((::kill(pid, 0) == 0 || ::kill(-pid, 0) == 0) && now() < deadline) {
      std::this_thread::sleep_for(kPoll);
    }
  }
}

}  // namespace

void ask_to_stop(pid_t leader) {
  ::kill(leader, SIGTERM);
  signal_with_group(leader, SIGCONT);
}

void force_to_stop(pid_t leader) { signal_with_group(leader, SIGKILL); }

std::size_t stop_hall(const Config& config) {
  const Instant start = now();
  const std::size_t count = running_nodes(config).size();
  std::set<pid_t> asked;
  while (true) {
    // Every pid is looked up afresh, so none can have passed to a stranger. Supervisors come first,
    // so that they restart nothing.
    const std::vector<pid_t> supervisors = running_supervisors(config);
    const std::vector<pid_t> nodes = running_nodes(config);
    std::vector<pid_t> all = supervisors;
    all.insert(all.end(), nodes.begin(), nodes.end());
    if (all.empty()) break;

    for (const pid_t pid : all) {
      if (::kill(pid, 0) != 0 && errno == EPERM) {
        throw std::runtime_error(fmt::format("process {} belongs to another user", pid));
      }
      if (asked.insert(pid).second) ask_to_stop(pid);
    }
    const Duration waited = now() - start;
    if (waited > kStopGrace) std::ranges::for_each(nodes, force_to_stop);
    if (waited > 2 * kStopGrace) {
      for (const pid_t pid : supervisors) ::kill(pid, SIGKILL);
    }
    if (waited > kGiveUp) {
      throw std::runtime_error(fmt::format(
          "processes {} outlast SIGKILL; they may be waiting for a disk", fmt::join(all, ", ")));
    }
    std::this_thread::sleep_for(kPoll);
  }
  await_reaping(asked);
  return count;
}

}  // namespace trainline
