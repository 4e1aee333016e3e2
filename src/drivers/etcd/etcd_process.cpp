#include "etcd/etcd_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <thread>

#include "base/process.h"
#include "base/time.h"

namespace trainline::etcd {
namespace {

constexpr Duration kTimerSlack = 1ms;

}  // namespace

EtcdProcess::EtcdProcess(const std::filesystem::path& program, std::vector<std::string> arguments,
                         const std::filesystem::path& folder, const std::filesystem::path& log,
                         std::unique_ptr<Gate> gate)
    : gate_(std::move(gate)) {
  // Not by its path, so that a folder that is mounted over it later is left alone.
  arguments.emplace_back("--data-dir=/proc/self/fd/3");
  // etcd would take ETCD_* settings and an HTTP proxy from an inherited environment.
  arguments.insert(
      arguments.begin(),
      {"/bin/sh", "-c", R"(exec "$@" 3<"$0")", folder.string(), "/usr/bin/env", "-i", "-C",
       (gate_ ? gate_->folder() : folder).string(), "GOMAXPROCS=1", absolute(program).string()});
  // Whenever etcd wakes, Go's monitor thread polls every 20 us. The child inherits this thread's
  // timer slack, which stretches those naps.
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  pid_ = start_process(std::move(arguments), log, Bond::dependent);
  prctl(PR_SET_TIMERSLACK, 0L);
}

// A leader that is asked to stop first hands over, but it would wait long for peers that are gone.
EtcdProcess::~EtcdProcess() {
  if (is_running()) kill(pid_, SIGTERM);
  for (int i = 0; i < 30 && is_running(); ++i) std::this_thread::sleep_for(10ms);
  if (!is_running()) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool EtcdProcess::is_walled_in() { return gate_ && gate_->has_lost_sockets(); }

bool EtcdProcess::is_running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

}  // namespace trainline::etcd
