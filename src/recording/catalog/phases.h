#pragma once

// Where a run's trains spent their time. See docs/operations/delays.md.

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace trainline {

// The first five follow each other, and add up to `saved`. Stored: add only at the end.
enum class TrainPhase : std::uint8_t {
  offer,       // From the trigger until the builder that saved the train began.
  transfer,    // Until that builder had all modules.
  processing,  // What it then computed while storage had nothing to do.
  storage,     // Until storage had acknowledged every piece.
  verdict,     // Until a control node gave the verdict to the log.
  saved,
  commit,  // What the log then takes.
};
inline constexpr unsigned kTrainPhases = 7;

// A builder's account of one train. It travels with the verdict, and is no part of the ledger.
struct TrainTimes {
  WallTime began{};  // Zero if the verdict is not a builder's.
  Duration transfer{};
  Duration processing{};
  Duration storage{};
  Duration least{};   // What the builder needs to take in a train when all front-ends keep up.
  Duration commit{};  // Of the last entry that `control` has written.
  std::uint32_t builder = 0;
  std::uint8_t control = 0;  // The one that has proposed it.
  std::uint8_t offered_by = 0;
  std::uint8_t last_storage = 0;
  std::optional<std::uint8_t> straggler;  // The last module, if it was far behind most.
};

struct PhaseFigures {
  std::uint64_t trains = 0;
  Duration p50{};
  Duration p90{};
  Duration p99{};
  Duration max{};
  NodeId slowest;  // The node for which trains waited longest in all.
};

// One phase of one run. Its size does not depend on the number of trains.
struct PhaseRecord {
  PhaseFigures figures;  // Read them with figures_of (phase_sums.h).
  // These two are kept only while trains are still to be decided.
  std::map<std::uint16_t, std::uint64_t> bins;
  std::map<NodeId, Duration> waits;
};

// Stored: add only at the end.
enum class DelayCause : std::uint8_t {
  link,
  disk,
  pauses,
  silent,
  cpu,     // Its threads wait for cores.
  thread,  // One of its threads computes all the time.
  work,    // It is slow at its own part, and its machine shows no reason.
};

// A time in which one node held a run's trains up.
struct Delay {
  TrainPhase phase{};
  NodeId node;
  DelayCause cause{};
  bool is_shared = false;     // Other nodes of its role were about as slow.
  bool is_late = false;       // Otherwise the hall made up for it.
  bool falls_behind = false;  // The trains took ever longer.
  WallTime from{};
  WallTime until{};
  Duration longest{};  // That a train took.
};

struct RunPhases {
  std::vector<PhaseRecord> records;  // By TrainPhase. Empty until a builder has saved a train.
  std::vector<Delay> delays;         // The worst first.
};

}  // namespace trainline
