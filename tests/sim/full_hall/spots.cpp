// A benchmark of a run that keeps spots, in the simulated hall at its full size. See
// tests/sim/README.md.

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "sim/crystal_run.h"

namespace trainline::sim {
namespace {

constexpr double kBrightGbitS = 39e6 * 8 * 10 / 1e9;  // All frames of one module.

struct Options {
  unsigned modules = 56;
  unsigned builders = 112;
  unsigned storage = 56;
  unsigned seconds = 30;
  double gbit_s = 2.2;
  double frontend_s = 0;
  double control_s = 0;
  double fault_at = 11;
  std::uint64_t seed = 1;
  bool traces = false;
};

void play(const Options& options) {
  const Crystals scene;
  World world(options.seed, options.traces ? Trace::events : Trace::off);
  Hall hall(world, crystal_hall(options.modules, options.builders, options.storage));
  hall.checker.expects_shortage = true;
  hall.await_rest(900s);
  hall.wait(600ms);
  CrystalRun recording(hall, kBrightGbitS / options.gbit_s,
                       {.trains = 10 * options.seconds, .audited_per_million = kMillion / 100});
  for (const double second : {2.0, 6.5}) {
    recording.until_second(second);
    recording.lose_builder();
    recording.retune(options.modules / 2 - 1, 3 + second / 10);
  }
  recording.until_second(options.fault_at);
  if (options.frontend_s > 0) recording.lose_frontend(from_seconds(options.frontend_s));
  if (options.control_s > 0) recording.lose_control(from_seconds(options.control_s));
  const CrystalRun::Figures it = recording.finish();
  const Run& run = recording.run();
  fmt::print(
      "lost {} partial {} | hits kept {} of {} | unjudged kept {} shed {} | of the raw bytes: "
      "front-ends {:.3f} storage {:.3f} | attempts {:.2f} | slowest {:.1f} s\n",
      run.tally.lost, run.tally.partial, it.kept_hits, it.hits, it.kept_unjudged,
      run.harvest.shed_frames, it.from_frontends, it.to_storage, it.attempts,
      to_seconds(it.slowest));
}

int run(int argc, char** argv) {
  CLI::App app("Keeps the hits of a bright scene in a large simulated hall, while builders die.");
  app.option_defaults()->always_capture_default();
  Options options;
  app.add_option("--modules", options.modules)->check(CLI::Range(4, 128));
  app.add_option("--builders", options.builders)->check(CLI::Range(3, 128));
  app.add_option("--storage", options.storage)->check(CLI::Range(4, 128));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--gbit", options.gbit_s, "A link's speed")->check(CLI::PositiveNumber);
  app.add_option("--lose-frontend", options.frontend_s, "For so many seconds");
  app.add_option("--lose-control", options.control_s, "All control nodes, for so many seconds");
  app.add_option("--at", options.fault_at, "The second at which those begin");
  app.add_option("--seed", options.seed);
  app.add_flag("--trace", options.traces, "Prints the simulation's events");
  CLI11_PARSE(app, argc, argv);
  try {
    play(options);
  } catch (const std::runtime_error& error) {
    fmt::print("FAILED: {}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace
}  // namespace trainline::sim

int main(int argc, char** argv) { return trainline::sim::run(argc, argv); }
