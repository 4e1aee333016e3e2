#pragma once

#include <cstdint>
#include <string>

#include "catalog/run.h"
#include "sim/world.h"

namespace trainline::sim {

struct Result {
  std::string failure;  // Empty if every promise held.
  std::uint64_t fingerprint = 0;
  Duration simulated{};
  Tally trains;
  unsigned faults = 0;
};

enum class Focus : std::uint8_t {
  all,
  outages,   // Only rounds that lose control disks, each amid other faults.
  storms,    // Only storms and overloads, without the rounds that may follow them.
  machines,  // Only halls whose storage nodes share machines.
  triggers,  // Only detectors with IDs, counters and clocks of their own.
  sources,   // Only halls with further sources, whose programs have faults of their own.
  queues,    // Runs have others queued behind them.
};

enum class Travel : std::uint8_t { singly, in_blocks };

// Draws a hall, its runs and its faults from the seed, and plays them out.
Result simulate(std::uint64_t seed, Trace trace = Trace::off, Focus focus = Focus::all,
                Travel travel = Travel::singly);

}  // namespace trainline::sim
