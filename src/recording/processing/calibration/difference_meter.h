#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "processing/calibration/corrector.h"

namespace trainline {

// Gives the sums that a Corrector would, from a frame's differences from its offsets. Packed frames
// arrive as such differences, so the offsets, which no cache can hold, need not be read at all.
class DifferenceMeter {
 public:
  // Nothing unless every good pixel has a gain of 1 and there is no common mode to subtract.
  static std::optional<DifferenceMeter> for_plan(const Corrector::Plan& plan,
                                                 SimdPath path = best_simd_path());

  // It is right only for a frame whose raw values and offsets are all below this.
  [[nodiscard]] std::uint16_t limit() const { return limit_; }
  // `differences` is int16 (rows, cols). `bad_cells` are the frame's, as bad_cells_in gives them.
  [[nodiscard]] FrameSums measure(std::span<const std::byte> differences,
                                  std::span<const std::uint32_t> bad_cells = {}) const;

 private:
  // A bit for each pixel that counts, from pixel 32 * first_word on.
  struct Mask {
    std::size_t first_word = 0;
    std::vector<std::uint32_t> words;
  };

  DifferenceMeter(const Corrector::Plan& plan, SimdPath path);

  SimdPath path_;
  std::uint16_t limit_;
  std::int16_t lit_above_;
  Mask good_;
  std::vector<Mask> regions_;
};

}  // namespace trainline
