#pragma once

#include <span>
#include <vector>

#include "base/geometry.h"
#include "base/pulses.h"
#include "processing/calibration/corrector.h"
#include "processing/spots/search_mask.h"
#include "processing/spots/spot_finder.h"

namespace trainline {

// Finds the spots in one module's frames, with its bad pixels and the edges of its chips left out.
// Any number of threads may use one at once.
class SpotSearch {
 public:
  SpotSearch(Corrector corrector, Sensor sensor, const SpotTuning& tuning,
             SearchMask left_out = {});

  // `counts` and `sums` are what the corrector made of the raw `frame`. It spoils the counts.
  [[nodiscard]] FoundSpots find(FrameWords frame, Pulse pulse, GainMode mode, const FrameSums& sums,
                                std::span<std::uint16_t> counts) const;

 private:
  Corrector corrector_;
  SpotTuning tuning_;
  std::vector<std::size_t> masked_;
  SearchMask left_out_;
};

}  // namespace trainline
