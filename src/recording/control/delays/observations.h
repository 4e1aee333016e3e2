#pragma once

#include <array>
#include <map>

#include "catalog/phase_sums.h"
#include "protocol/storage_pace.h"

namespace trainline {

// What a control node has seen of the trains in a stretch of time. A train that is under way counts
// each time that its builder reports it.
struct Observations {
  using ByNode = std::map<NodeId, Duration>;
  using ByPhase = std::array<Duration, kTrainPhases>;

  WallTime ended{};
  unsigned late_trains = 0;
  ByPhase longest{};  // Of all trains.
  // Of the late ones: what each phase took beyond its due, by the node that they waited for.
  std::array<ByNode, kTrainPhases> excess;
  std::map<NodeId, unsigned> late_by_builder;
  std::map<NodeId, unsigned> on_time_by_builder;
  WaitsByNode storage_waits;
  ByNode pauses;

  void add(const WaitsByNode& waits);
  void add(const Observations& other);
};

}  // namespace trainline
