// A benchmark of the simulated hall at its full size. See tests/sim/README.md.

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <map>
#include <string_view>

#include "sim/full_hall/trial.h"

namespace trainline::sim {
namespace {

void print(std::string_view name, const std::vector<double>& times) {
  if (times.empty()) return;
  fmt::print(" | {} in W: p50 {:.2f} p99 {:.2f} slowest {:.2f}", name, times[times.size() / 2],
             times[times.size() * 99 / 100], times.back());
}

void print(const Figures& it, bool every_share) {
  fmt::print("W {:.2f} s, {:.1f} Hz | lost {} partial {}", it.w_s, it.rate_hz, it.lost, it.partial);
  print("saved", it.saved_w);
  print("entering", it.entering_w);
  print("storing", it.storing_w);
  fmt::print(" | attempts {:.2f} parkings {}", it.attempts, it.parkings);
  if (!it.failure.empty()) return fmt::print(" | FAILED: {}\n", it.failure);
  fmt::print(" | sent: front-ends {:.2f} builders {:.2f} storage {:.2f}", it.from_frontends,
             it.from_builders, it.from_storage);
  fmt::print(" | shares {:.2f} to {:.2f} | sealed {:.2f} W, gathered {:.2f} W | files {:.2f}\n",
             std::ranges::min(it.shares), std::ranges::max(it.shares), it.sealed_w, it.gathered_w,
             it.files);
  if (every_share) fmt::print("shares: {:.2f}\n", fmt::join(it.shares, " "));
}

int run(int argc, char** argv) {
  CLI::App app("Records one run in a large simulated hall, and prints what it cost.");
  app.option_defaults()->always_capture_default();
  Trial trial;
  app.add_option("--modules", trial.modules)->check(CLI::Range(1, 128));
  app.add_option("--builders", trial.builders)->check(CLI::PositiveNumber);
  app.add_option("--storage", trial.storage)->check(CLI::Range(4, 128));
  app.add_option("--trains", trial.trains)->check(CLI::PositiveNumber);
  app.add_option("--trains-per-file", trial.trains_per_file)->check(CLI::PositiveNumber);
  app.add_option("--gbit", trial.gbit_s, "A link's speed")->check(CLI::PositiveNumber);
  app.add_flag("--bright", trial.bright, "Pieces of 39 MB instead of 20");
  app.add_flag("--dark", trial.dark, "Records a dark run, which is sealed once it is usable");
  app.add_option("--load", trial.load, "Of the storage links")->check(CLI::PositiveNumber);
  app.add_option("--buffer", trial.buffer_w, "How many W a front-end's buffer lasts");
  const std::map<std::string, Trial::Links> links{{"equal", Trial::Links::equal},
                                                  {"uneven", Trial::Links::uneven},
                                                  {"halves", Trial::Links::halves},
                                                  {"varying", Trial::Links::varying},
                                                  {"all-varying", Trial::Links::all_varying}};
  app.add_option("--links", trial.links)->transform(CLI::CheckedTransformer(links));
  app.add_option("--queue", trial.queue_s, "The most seconds that a message waits at a port");
  app.add_option("--lose-storage", trial.lost_storage)->check(CLI::Range(0, 2));
  app.add_option("--lose-builders", trial.lost_builders);
  app.add_option("--lose-control", trial.lost_control)->check(CLI::Range(0, 1));
  app.add_option("--slow-storage", trial.slowed_storage, "These keep a third of their speed");
  app.add_option("--silences", trial.silences_hz,
                 "How often a second a builder hears nothing from some storage node for 1 s");
  app.add_flag_callback(
      "--faults",
      [&] {
        trial.lost_storage = 2;
        trial.lost_builders = trial.lost_control = 1;
      },
      "Loses two storage nodes, a builder and the coordinator");
  app.add_option("--faults-at", trial.faults_at, "The train at which they begin");
  app.add_option("--seed", trial.seed);
  bool every_share = false;
  bool traces = false;
  app.add_flag("--shares", every_share, "Prints each storage node's share");
  app.add_flag("--trace", traces, "Prints the simulation's events");
  app.callback([&] {
    if (trial.slowed_storage > trial.storage) {
      throw CLI::ValidationError("--slow-storage", "there are not so many storage nodes");
    }
  });
  CLI11_PARSE(app, argc, argv);

  const Figures figures = play(trial, traces ? Trace::events : Trace::off);
  print(figures, every_share);
  return figures.failure.empty() ? 0 : 1;
}

}  // namespace
}  // namespace trainline::sim

int main(int argc, char** argv) { return trainline::sim::run(argc, argv); }
