// Measures repair beside a run for journal/repair-speed.md, and prints a line for each case.
// Copy it to tests/sim/sweep_test.cpp, and run: CASE=N test_sim --gtest_filter=Sim/Sweep.Play/SEED

#include <fmt/core.h>

#include "sim/script.h"

namespace trainline::sim {
namespace {

struct Case {
  double load = 0;            // Of a storage node's link. 0 for no run.
  bool stays_dead = false;    // Otherwise the node comes back empty.
  bool caps_builders = true;  // Otherwise pieces come in bursts, as in bench/scale.
};
const std::vector<Case> kCases{{0.5},       {0.85},      {0.5, false, false}, {0.85, false, false},
                               {0.5, true}, {0.7, true}, {0.5, true, false},  {0.7, true, false},
                               {0},         {0, true}};

using Sweep = Script;

TEST_P(Sweep, Play) {
  const Case& chosen = kCases.at(std::stoi(std::getenv("CASE")));
  Plan plan = small_hall();
  plan.config.detector.shape = {.modules = 16, .frames = 4, .rows = 16, .cols = 32};
  const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
  plan.config.hall.builders = 24;
  plan.config.hall.storage = 8;
  plan.config.hall.trains_per_file = 40;
  plan.config.hall.builder_memory_bytes = 20 * train_bytes;
  plan.config.hall.storage_memory_bytes = 27 * train_bytes / 10;
  plan.config.network.port_queue_bytes = 512;
  plan.config.recovery.repair_after = 1s;
  plan.config.recovery.scrub_bytes_per_s = 0;
  plan.network.latency = 100us;
  plan.job_time = 200us;
  Hall& hall = open(plan);
  const auto& old = start(320);
  rest();
  hall.plan.config.hall.trains_per_file = 256;
  const double piece_bytes = static_cast<double>(old.stored_bytes) / 320 / 16;
  const double share = piece_bytes * 19 / 8 * 10;
  const double link = share / (chosen.load == 0 ? 1 : chosen.load);
  for (const NodeId node : hall.config.nodes()) {
    if (node.role == Role::storage) hall.machine(node).byte_time = from_seconds(1 / link);
    if (node.role == Role::builder && chosen.caps_builders) {
      hall.machine(node).byte_time = from_seconds(0.85 / share);
    }
  }

  double repaired = 0;
  const auto count = [&] {
    double bytes = 0;
    for (const unsigned node : hall.storage_up().members()) {
      for (const auto& [name, file] : hall.disks[node].image().files) {
        for (const auto& [key, record] : file.records) {
          if (name.range.run == RunId{1} && is_of_train(key.part)) {
            bytes += static_cast<double>(record.piece.bytes.size());
          }
        }
      }
    }
    return bytes - std::exchange(repaired, bytes);
  };
  const auto strike = [&] {
    const Fault fault = swap_disk(hall, 3, {});
    if (!chosen.stays_dead) fault.heal();
  };
  const trainline::Run* run = nullptr;
  const auto slowest = [&](unsigned from, unsigned to) {
    std::vector<double> waits;
    for (TrainId train = run->first + from; train < run->first + to; ++train) {
      waits.push_back(to_seconds(hall.checker.trains().at({run->id, train}).committed -
                                 run->settings.beat.trigger_of(train)));
    }
    std::ranges::sort(waits);
    return std::pair(waits[waits.size() / 2], waits[waits.size() - 2]);
  };

  if (std::getenv("NO_REPAIR") != nullptr) {
    hall.client().mirror().propose({DeleteRun{old.id, old.uid}}, 0);
  }
  hall.wait(10s);
  strike();
  hall.wait(1500ms);
  if (chosen.load != 0) run = &start(200);
  hall.wait(chosen.load == 0 ? 2s : 10s);
  count();
  hall.wait(8s);
  const double rate = count() / 8;
  fmt::print("load {:.2f} {} {}: {:.2f} of a link, {:.2f} of the spare", chosen.load,
             chosen.stays_dead ? "dead  " : "refill", chosen.caps_builders ? "smooth" : "bursts",
             rate / link, rate / link / (1 - chosen.load * (chosen.stays_dead ? 8.0 / 7 : 1)));
  if (run != nullptr) {
    until([&] { return run->all_decided(); });
    const auto [median, worst] = slowest(30, 200);
    fmt::print("; p50 {:.3f}, p99 {:.3f}; {} complete", median, worst, run->tally.complete);
  }
  fmt::print("\n");
}

INSTANTIATE_TEST_SUITE_P(Sim, Sweep, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
