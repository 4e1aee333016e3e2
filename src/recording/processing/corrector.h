#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/simd.h"
#include "base/tuning.h"

namespace trainline {

struct FrameSums {
  std::uint32_t lit = 0;
  std::uint32_t clipped = 0;  // Pixels at the detector's ceiling, or too large for an output.
  std::uint64_t adu = 0;      // In lit pixels.
  std::array<std::uint64_t, Tuning::kMostRegions> regions{};  // The same.

  bool operator==(const FrameSums&) const = default;
};

// Corrects and measures one module's frames (docs/guide/processing.md has the arithmetic). It works
// on one row of chips at a time, which stays in L1 cache. Every path gives the same results.
class Corrector {
 public:
  // `stored` decides which values are too large, and whether common mode is subtracted.
  Corrector(const Shape& shape, unsigned module, Bytes constants, Processing stored,
            const Conversion& conversion, const Tuning& tuning, SimdPath path = best_simd_path());

  // The frame may have any alignment. `corrected` (ADU, or kMaskedPixel) and `photons` (counts, or
  // kUnknownCount) are each filled, unless they are empty.
  [[nodiscard]] FrameSums correct(std::span<const std::byte> frame, unsigned position,
                                  std::span<std::int16_t> corrected = {},
                                  std::span<std::uint16_t> photons = {}) const;

  struct Plan {
    Shape shape;
    Bytes constants;
    Processing stored{};
    Conversion conversion;
    bool common_mode = false;
    std::int32_t lit_above = 0;
    float photons_per_adu = 0;
    std::vector<Region> regions;
    std::vector<std::uint32_t> unit_gains;  // See glance.h. It may be empty.
  };
  [[nodiscard]] const Plan& plan() const { return plan_; }

 private:
  Plan plan_;
  SimdPath path_;
};

}  // namespace trainline
