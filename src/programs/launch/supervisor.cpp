#include "launch/supervisor.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/process.h"
#include "launch/down.h"
#include "launch/lock.h"
#include "launch/node.h"

namespace trainline {
namespace {

constexpr std::uintmax_t kOutputBytes = 10'000'000;
constexpr std::streamsize kQuotedBytes = 2000;

Instant now() { return std::chrono::steady_clock::now(); }

sigset_t watched_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGCHLD, kLeaveDown}) ::sigaddset(&signals, number);
  // A signal that is blocked is queued even if `nohup` has had it ignored.
  struct sigaction on_hang_up {};
  ::sigaction(SIGHUP, nullptr, &on_hang_up);
  if (on_hang_up.sa_handler != SIG_IGN) ::sigaddset(&signals, SIGHUP);
  return signals;
}

// Whether somebody asked the node to stop, or another process has become that node.
bool ended_on_purpose(int status) {
  if (WIFSIGNALED(status)) return WTERMSIG(status) == SIGTERM || WTERMSIG(status) == SIGINT;
  return WEXITSTATUS(status) == 0 || WEXITSTATUS(status) == kExitAlreadyRunning;
}

std::string read_from(const std::filesystem::path& file, std::uintmax_t offset) {
  std::ifstream in(file);
  in.seekg(static_cast<std::streamoff>(offset));
  std::string text(kQuotedBytes, '\0');
  text.resize(in.read(text.data(), kQuotedBytes).gcount());
  return boost::trim_copy(text);
}

}  // namespace

Supervisor::Supervisor(const Config& config, bool restart) : config_(config), restart_(restart) {
  const sigset_t signals = watched_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
  // A killed control node's servers come here to be reaped, which a container's init may not do.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  register_supervisor(config);
}

Supervisor::~Supervisor() {
  restart_ = false;
  std::erase_if(children_, [](const auto& entry) { return !entry.second.pid; });
  for (const auto& [node, child] : children_) ask_to_stop(child.pid.value());
  const Instant deadline = now() + kStopGrace;
  while (!children_.empty() && now() < deadline + kStopGrace) {
    if (now() > deadline) {
      for (const auto& [node, child] : children_) force_to_stop(child.pid.value());
    }
    await_signals(50ms);
    reap();
  }
}

void Supervisor::start(NodeId node) {
  const std::filesystem::path output = output_of(node);
  std::filesystem::create_directories(output.parent_path());
  std::error_code absent;
  std::uintmax_t size = std::filesystem::file_size(output, absent);
  if (absent || size > kOutputBytes) {
    std::filesystem::remove(output);
    size = 0;
  }
  const pid_t pid =
      start_process({this_program(), "node", node_name(node), "--config", config_.file}, output,
                    Bond::own_session);
  Child& child = children_[node];
  child.pid = pid;
  child.start = now();
  child.output_from = size;
}

void Supervisor::forget(NodeId node) { children_.erase(node); }

std::vector<Supervisor::Crash> Supervisor::tend(Duration patience) {
  for (const auto& [node, child] : children_) {
    if (!child.pid) patience = std::clamp<Duration>(child.start - now(), 0s, patience);
  }
  await_signals(patience);
  std::vector<Crash> crashes = reap();
  for (auto& [node, child] : children_) {
    if (told_to_stop_ || child.pid || now() < child.start) continue;
    try {
      start(node);
    } catch (const std::exception& error) {
      spdlog::error("cannot restart {}: {}", node_name(node), error.what());
      child.start = now() + child.backoff.after_life_of(0s);
    }
  }
  return crashes;
}

void Supervisor::await_signals(Duration patience) {
  const sigset_t signals = watched_signals();
  timespec timeout{.tv_sec = patience / 1s, .tv_nsec = (patience % 1s).count()};
  siginfo_t sent{};
  for (int number = 0; (number = ::sigtimedwait(&signals, &sent, &timeout)) > 0; timeout = {}) {
    if (number != SIGCHLD && number != kLeaveDown) told_to_stop_ = true;
    if (number != kLeaveDown || sent.si_code != SI_QUEUE) continue;
    dismiss(sent.si_value.sival_int);
    if (sent.si_pid > 0) ::kill(sent.si_pid, kLeaveDown);
  }
}

void Supervisor::dismiss(int code) {
  const auto found = std::ranges::find_if(
      children_, [&](const auto& entry) { return signal_code(entry.first) == code; });
  if (found == children_.end()) return;
  auto& [node, child] = *found;
  if (!child.pid) return forget(node);
  child.is_dismissed = true;
  // `down` cannot find one that has yet to take its lock.
  if (running_pid(config_, node) != child.pid) ask_to_stop(child.pid.value());
}

std::vector<Supervisor::Crash> Supervisor::reap() {
  std::vector<Crash> crashes;
  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto found =
        std::ranges::find_if(children_, [&](const auto& entry) { return entry.second.pid == pid; });
    if (found == children_.end()) continue;
    auto& [node, child] = *found;
    const bool crashed = !ended_on_purpose(status);
    if (crashed) {
      const std::string said = read_from(output_of(node), child.output_from);
      crashes.push_back({node, WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL,
                         fmt::format("{} {}{}{}", node_name(node), describe_end(status),
                                     said.empty() ? "" : ": ", said)});
    }
    if (crashed && restart_ && !child.is_dismissed) {
      child.pid.reset();
      child.start = now() + child.backoff.after_life_of(now() - child.start);
    } else {
      children_.erase(found);
    }
  }
  return crashes;
}

std::filesystem::path Supervisor::output_of(NodeId node) const {
  return config_.node_dir(node) / "stderr.log";
}

}  // namespace trainline
