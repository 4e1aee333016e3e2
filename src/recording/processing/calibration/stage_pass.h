#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "processing/calibration/corrector.h"

// The short way through correct_by_stage (stage_correction.h), in one pass of AVX2 or AVX-512. It
// leaves to the caller the few pixels whose photons may be unknown.
namespace trainline {

// A frame and the constants of its cell.
struct StageInput {
  const std::byte* analog = nullptr;
  const std::byte* gain_signal = nullptr;  // AGIPD only, as are the thresholds.
  std::array<const float*, 3> pedestal{}, gain{};
  std::array<const std::uint16_t*, 2> threshold{};
  float scale = 1;  // Makes the gains follow the energy of the run's photons.
};

// In ADU. A lit pixel adds no more than this to a sum.
inline constexpr float kMostLitAdu = 2e9F;

struct StagePass {
  static constexpr std::size_t kTilePixels = 4096;

  StageInput in;
  GainStages kind = GainStages::none;
  std::uint16_t limit = 0;  // A pixel whose ADC value is this or more is left out.
  float lit_above = 0;      // In photons.
  float adu_per_photon = 0;
  std::uint16_t* photons = nullptr;  // Of the whole frame. Either may be null.
  float* calibrated = nullptr;
  SimdPath path = SimdPath::avx2;
  // So many frames with the same constants take each tile in turn, and share the fetching of those.
  unsigned turns = 1;
  unsigned turn = 0;
  bool is_crowded = false;  // Of the last pixels that were done, many were in later stages.

  struct Result {
    FrameSums sums;
    std::size_t left_out = 0;
  };
  // Does up to 65,536 pixels from `first` on, and lists those that it leaves out, whose outputs it
  // may overwrite. Nothing if they do not fit the list.
  [[nodiscard]] std::optional<Result> run(std::size_t first, std::size_t count,
                                          std::span<std::uint32_t> left_out);
};

}  // namespace trainline
