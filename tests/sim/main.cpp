// Plays a range of seeds in several processes, so that a seed that aborts stops only itself.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <charconv>
#include <chrono>
#include <csignal>
#include <cstring>
#include <map>
#include <new>

#include "sim/scenario.h"

namespace trainline::sim {
namespace {

constexpr unsigned kMostJobs = 256;
constexpr unsigned kHangAfterCpuSeconds = 300;

struct Options {
  std::uint64_t first = 1;
  std::uint64_t last = 1000;
  unsigned jobs = 1;
  std::uint64_t most_failures = 20;
  std::string symptom;
  Trace trace = Trace::off;
  Focus focus = Focus::all;
  Travel travel = Travel::singly;
};

// In memory that all the processes share.
struct Progress {
  std::atomic<std::uint64_t> next, played, failed, faults, simulated_ms, complete, partial, lost;
  std::array<std::atomic<std::uint64_t>, kMostJobs> playing;
};

void report_failure(Progress& progress, std::uint64_t seed, std::string_view failure) {
  ++progress.failed;
  fmt::print("seed {} FAILED: {}\n", seed, failure);
  std::fflush(stdout);
}

void work(const Options& options, Progress& progress, unsigned job) {
  while (progress.failed < options.most_failures) {
    const std::uint64_t seed = progress.playing[job] = progress.next++;
    if (seed > options.last) return;
    ++progress.played;
    const itimerval limit{.it_value = {.tv_sec = kHangAfterCpuSeconds}};
    setitimer(ITIMER_PROF, &limit, nullptr);
    const Result result = simulate(seed, options.trace, options.focus, options.travel);
    if (!result.failure.empty() && result.failure.find(options.symptom) != std::string::npos) {
      report_failure(progress, seed, result.failure);
    }
    progress.faults += result.faults;
    progress.simulated_ms += result.simulated / 1ms;
    progress.complete += result.trains.complete;
    progress.partial += result.trains.partial;
    progress.lost += result.trains.lost;
  }
}

void work_in_processes(const Options& options, Progress& progress) {
  std::map<pid_t, unsigned> jobs;
  const auto spawn = [&](unsigned job) {
    const pid_t child = fork();
    check(child >= 0, "a process can be started");
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      work(options, progress, job);
      std::exit(0);
    }
    jobs[child] = job;
  };
  for (unsigned job = 0; job < options.jobs; ++job) spawn(job);
  while (!jobs.empty()) {
    int status = 0;
    const unsigned job = jobs.extract(wait(&status)).mapped();
    if (status == 0) continue;
    report_failure(progress, progress.playing[job],
                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "a sanitizer objected");
    if (progress.playing[job] <= options.last) spawn(job);
  }
}

int play(const Options& options) {
  void* shared =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(shared != MAP_FAILED, "a page can be mapped");
  Progress& progress = *new (shared) Progress{.next = options.first};

  const auto began = std::chrono::steady_clock::now();
  if (options.first == options.last) {
    work(options, progress, 0);  // In this process, for a debugger's sake.
  } else {
    work_in_processes(options, progress);
  }
  fmt::print(
      "{} seeds, {} failed, in {:.1f} s: {} faults, {:.1f} simulated hours; "
      "{} trains complete, {} partial, {} lost\n",
      progress.played.load(), progress.failed.load(),
      to_seconds(std::chrono::steady_clock::now() - began), progress.faults.load(),
      static_cast<double>(progress.simulated_ms) / 3.6e6, progress.complete.load(),
      progress.partial.load(), progress.lost.load());
  if (progress.failed == 0) return 0;
  if (options.trace == Trace::off) fmt::print("To see why: --seeds SEED --trace events\n");
  return 1;
}

void parse_seeds(const std::string& text, Options& options) {
  const std::size_t dots = text.find("..");
  const std::string last = dots == std::string::npos ? text : text.substr(dots + 2);
  const auto parse = [](const std::string& digits, std::uint64_t& seed) {
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), seed);
    return error == std::errc{} && end == digits.data() + digits.size() && seed < (1ULL << 63U);
  };
  if (!parse(text.substr(0, dots), options.first) || !parse(last, options.last) ||
      options.first > options.last) {
    throw CLI::ValidationError("--seeds", "expected a number, or a rising range such as 1..1000");
  }
}

}  // namespace
}  // namespace trainline::sim

int main(int argc, char** argv) {
  using namespace trainline::sim;
  Options options;
  CLI::App app("Runs Trainline's protocol code under seeded faults, and checks every promise.");
  app.add_option_function<std::string>(
      "--seeds", [&](const std::string& text) { parse_seeds(text, options); },
      "One seed, or FIRST..LAST (default 1..1000)");
  app.add_option("--jobs", options.jobs, "Processes")->check(CLI::Range(1U, kMostJobs));
  app.add_option("--symptom", options.symptom, "Count only the failures that have this text");
  app.add_option("--most-failures", options.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber);
  const std::map<std::string, Trace> levels{
      {"events", Trace::events}, {"messages", Trace::messages}, {"all", Trace::all}};
  app.add_option("--trace", options.trace, "Print what happens")
      ->transform(CLI::CheckedTransformer(levels));
  app.add_flag_callback(
      "--outages", [&] { options.focus = Focus::outages; },
      "Play only stories in which control disks are lost");
  app.add_flag_callback(
      "--storms", [&] { options.focus = Focus::storms; }, "Play only overlapping faults");
  app.add_flag_callback(
      "--machines", [&] { options.focus = Focus::machines; },
      "Play only halls whose storage nodes share machines");
  app.add_flag_callback(
      "--triggers", [&] { options.focus = Focus::triggers; },
      "Play only detectors with IDs, counters and clocks of their own");
  app.add_flag_callback(
      "--queues", [&] { options.focus = Focus::queues; }, "Queue further runs behind each");
  app.add_flag_callback(
      "--sources", [&] { options.focus = Focus::sources; }, "Play only halls with further sources");
  app.add_flag_callback(
      "--blocks", [&] { options.travel = Travel::in_blocks; },
      "Let trains travel in blocks of up to 8. It combines with any of those");
  CLI11_PARSE(app, argc, argv);
  return play(options);
}
