#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "files/reading/reading_index.h"

namespace trainline {

// What one DA02 file of a fetched folder says of its trains' frames.
struct LedgerFrames {
  TrainId first{};
  std::uint64_t step = 1;
  std::vector<std::uint32_t> counts;  // By row: how many each module has stored.
  std::vector<std::uint32_t> pulses;  // Of a whole train. None in runs of 0.2.0 and 0.1.0.

  [[nodiscard]] std::optional<std::uint32_t> count_of(TrainId train) const;
};

// Of the file that has `train`. Throws std::runtime_error if that is missing or damaged.
LedgerFrames read_ledger_frames(const ReadingIndex& index, Processing processing, TrainId train);

}  // namespace trainline
