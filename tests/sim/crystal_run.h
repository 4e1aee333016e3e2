#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "sim/hall.h"

namespace trainline::sim {

// A hall for the scene of Crystals at 10 Hz, with the default buffers.
Plan crystal_hall(unsigned modules, unsigned builders, unsigned storage);

// A run that keeps spots, on links that need `link_load` of their time for all of a module's
// frames.
class CrystalRun {
 public:
  struct Figures {
    std::uint64_t hits = 0;  // That the detector saw.
    std::uint64_t kept_hits = 0;
    std::uint64_t kept_unjudged = 0;
    // Shares of the raw bytes, of the complete trains outside bursts.
    double from_frontends = 0;
    double to_storage = 0;
    Duration slowest{};
    double attempts = 0;  // For a train.
  };

  // It takes a dark run, measures a piece, and starts. A burst of 3 s comes every 15 s from the
  // 5th.
  CrystalRun(Hall& hall, double link_load, StartRequest request);
  ~CrystalRun() { hall_.network.tap = nullptr; }
  CrystalRun(const CrystalRun&) = delete;
  CrystalRun& operator=(const CrystalRun&) = delete;

  [[nodiscard]] const Run& run() const { return *run_; }
  void until_second(double second);
  // From a second on.
  void retune(unsigned min_spots, double sigma);
  // Switches off the one that pulled last.
  void lose_builder();
  void lose_frontend(Duration time);
  void lose_control(Duration time);
  // Waits for the last verdict.
  Figures finish();

 private:
  const Run& record(const StartRequest& request);
  void count(NodeId from, NodeId to, const Message& message);

  Hall& hall_;
  const Run* run_ = nullptr;
  // Both by the first train of a block.
  std::map<TrainId, std::uint64_t> pulled_;
  std::map<TrainId, std::uint64_t> stored_;
  std::set<std::pair<TrainId, NodeId>> attempts_;
  NodeId last_builder_;
};

}  // namespace trainline::sim
