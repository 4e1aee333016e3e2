#include "net/process_meter.h"

#include <unistd.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <utility>

namespace trainline::net {
namespace {

constexpr Duration kUsualLateness = 10ms;

}  // namespace

// A loop that was at work is late too, and was not paused.
void ProcessMeter::note_wake(Duration lateness) {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration running = 1s * time.tv_sec + 1ns * time.tv_nsec;
  const Duration idle = lateness - (running - std::exchange(loop_running_, running));
  if (idle > kUsualLateness) overslept_ += idle;
}

ProcessMeter::ByThread ProcessMeter::read_threads() {
  ByThread threads;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end;
       !error && task != end; task.increment(error)) {
    Duration::rep running = 0;
    Duration::rep queued = 0;
    if (!(std::ifstream(task->path() / "schedstat") >> running >> queued)) continue;
    threads[task->path().filename()] = {Duration(running), Duration(queued)};
  }
  return threads;
}

Host::CpuUse ProcessMeter::take() {
  const std::string loop = std::to_string(gettid());
  ByThread before = std::exchange(last_, read_threads());
  const Duration overslept = std::exchange(overslept_, {});
  Host::CpuUse use;
  for (const auto& [id, now] : last_) {
    const Times since{now.running - before[id].running, now.queued - before[id].queued};
    if (id == loop) use.paused = std::max(overslept - since.queued, 0ns);
    if (since.running + since.queued <= use.running + use.queued) continue;
    use.running = since.running;
    use.queued = since.queued;
  }
  return use;
}

void ProcessMeter::describe(nlohmann::json& status) {
  std::map<std::string, double> running_s;
  Duration queued{};
  for (const auto& [id, times] : read_threads()) {
    std::string name = "loop";
    if (id != std::to_string(gettid())) std::ifstream("/proc/self/task/" + id + "/comm") >> name;
    running_s[name] += to_seconds(times.running);
    queued += times.queued;
  }
  status.update({{"thread_cpu_s", running_s}, {"cpu_wait_s", to_seconds(queued)}});
}

}  // namespace trainline::net
