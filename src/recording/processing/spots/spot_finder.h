#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/simd.h"
#include "base/spots.h"

namespace trainline {

struct FoundSpots {
  std::vector<Spot> spots;
  std::optional<FrameReason> doubt;  // Why the frame may have more.

  bool operator==(const FoundSpots&) const = default;
};

// The spots in one module's photon counts, of which kUnknownCount is masked, in the order of their
// first pixels. docs/guide/spots.md has the arithmetic, and every
// path gives the same results. The pixels in `uncounted`, which rise, are known only to be bright,
// so a spot with one of them has NaN photons.
FoundSpots find_spots(std::span<const std::uint16_t> counts, std::size_t cols,
                      const SpotTuning& tuning, SimdPath path = best_simd_path(),
                      std::span<const std::size_t> uncounted = {});

// If there are more than `most`, drops those with the fewest photons. NaN is the most.
void keep_strongest(std::vector<Spot>& spots, std::size_t most);

}  // namespace trainline
