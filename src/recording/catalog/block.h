#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "base/trigger.h"
#include "catalog/reason.h"

// Consecutive trains of a run travel and are stored together, as a *block*. It is the unit of
// offer, piece, parity, write and verdict, and goes by its first train's ID. See journal/blocks.md.
// All of this is stored, and can gain fields as base/fields.h says.
namespace trainline {

// Consecutive trains of a block. Its first train has the offset 0, and the run's next train 1.
struct BlockSpan {
  std::uint32_t offset = 0;
  std::uint32_t count = 0;

  [[nodiscard]] bool contains(std::uint32_t at) const {
    return at >= offset && at - offset < count;
  }
  auto operator<=>(const BlockSpan&) const = default;
};

// Trains of a block that some modules lack. No two gaps have a module of a train in common.
struct BlockGap {
  BlockSpan trains;
  ModuleSet modules;
  Reason reason = Reason::none;
  std::uint32_t lost_packets = 0;  // By each of the modules, in each of the trains.
  std::string detail;              // As in Verdict.
  // If not empty, the gap is of one module, whose frames are stored but out of step. By train.
  std::vector<FrameHeader> headers;
  auto operator<=>(const BlockGap&) const = default;
};

// As the fields of these names in the Verdict of a single train.
struct BlockTrain {
  std::uint32_t frames = 0;
  WallTime triggered_at{};
  TimeQuality time_quality = TimeQuality::scheduled;
  std::uint32_t shed_frames = 0;
  auto operator<=>(const BlockTrain&) const = default;
};

struct TrainBlock {
  std::uint32_t count = 0;         // Of trains. 0 stands for a single train, and no block.
  std::vector<BlockTrain> trains;  // By offset. A lost block has them only for their times.
  std::vector<BlockGap> gaps;      // Where several are in one train, the first gives its reason.
  auto operator<=>(const TrainBlock&) const = default;
};

}  // namespace trainline
