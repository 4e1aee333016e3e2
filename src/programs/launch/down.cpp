#include "launch/down.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <map>
#include <thread>

#include "launch/lock.h"

namespace trainline {
namespace {

constexpr Duration kPoll = 20ms;
constexpr Duration kGiveUp = 30s;
constexpr Duration kReapPatience = 1s;
constexpr Duration kRestartWithin = 2s;
constexpr Duration kAnswerWithin = 2s;

Instant now() { return std::chrono::steady_clock::now(); }

// A supervisor in the foreground may share its group with strangers, such as the script that ran
// it.
void signal_with_group(pid_t pid, int number) {
  ::kill(::getpgid(pid) == pid ? -pid : pid, number);
}

// A process gives up its lock a moment before it, and the servers that die with it, are gone.
void await_reaping(const std::map<pid_t, Instant>& pids) {
  const Instant deadline = now() + kReapPatience;
  for (const auto& [pid, asked] : pids) {
    while ((::kill(pid, 0) == 0 || ::kill(-pid, 0) == 0) && now() < deadline) {
      std::this_thread::sleep_for(kPoll);
    }
  }
}

// A node that has crashed has no process to stop. Signals of one kind merge, so each is awaited.
void cancel_restarts(pid_t supervisor, const std::vector<NodeId>& nodes) {
  static std::atomic<bool> has_answered = false;
  std::signal(kLeaveDown, [](int /*number*/) { has_answered = true; });
  for (const NodeId node : nodes) {
    has_answered = false;
    if (::sigqueue(supervisor, kLeaveDown, {.sival_int = signal_code(node)}) != 0) return;
    const Instant deadline = now() + kAnswerWithin;
    while (!has_answered) {
      if (now() > deadline || ::kill(supervisor, 0) != 0) return;
      std::this_thread::sleep_for(1ms);
    }
  }
}

}  // namespace

void ask_to_stop(pid_t leader) {
  ::kill(leader, SIGTERM);
  signal_with_group(leader, SIGCONT);
}

void force_to_stop(pid_t leader) { signal_with_group(leader, SIGKILL); }

std::size_t stop_hall(const Config& config, const std::vector<NodeId>& only) {
  const auto find_nodes = [&] {
    if (only.empty()) return running_nodes(config);
    std::vector<pid_t> pids;
    for (const NodeId node : only) {
      if (const auto pid = running_pid(config, node)) pids.push_back(*pid);
    }
    return pids;
  };
  const std::size_t count = find_nodes().size();
  for (const pid_t supervisor : running_supervisors(config)) cancel_restarts(supervisor, only);
  const Instant start = now();
  std::map<pid_t, Instant> asked;
  Instant watch_until = start;
  while (true) {
    // Every pid is looked up afresh, so none can have passed to a stranger. Supervisors come first,
    // so that they restart nothing.
    const std::vector<pid_t> supervisors =
        only.empty() ? running_supervisors(config) : std::vector<pid_t>{};
    const std::vector<pid_t> nodes = find_nodes();
    std::vector<pid_t> all = supervisors;
    all.insert(all.end(), nodes.begin(), nodes.end());
    if (all.empty() && now() >= watch_until) break;

    for (const pid_t pid : all) {
      if (::kill(pid, 0) != 0 && errno == EPERM) {
        throw std::runtime_error(fmt::format("process {} belongs to another user", pid));
      }
      if (asked.try_emplace(pid, now()).second) ask_to_stop(pid);
    }
    for (const pid_t pid : nodes) {
      if (now() - asked.at(pid) <= kStopGrace) continue;
      force_to_stop(pid);
      // A supervisor that is left running takes this for a crash, and starts the node again.
      if (!only.empty()) watch_until = now() + kRestartWithin;
    }
    const Duration waited = now() - start;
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
