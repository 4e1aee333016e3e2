#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/constants_part.h"
#include "catalog/keys.h"

namespace trainline {

struct ModuleConstants {
  static constexpr std::uint16_t kNoCell = UINT16_MAX;

  Digest digest;                  // Size 0 until they are computed.
  std::uint32_t dark_trains = 0;  // 0 if the dark run lacks the module.
  std::optional<float> noise;     // In ADU, that most pixels stay within. Unknown from one train.
  std::uint32_t gain_crc = 0;     // Of all modules' gains, as the computing node read them. Or 0.
  std::string gain_error;         // Why that node could not read them.
  std::vector<ConstantsPart> parts;  // Empty without stage maps, and from releases up to 0.2.0.
  bool noise_in_high_gain = false;
  bool only_fixed_gain = false;  // All the dark run's frames were in a mode that has no constants.
  std::vector<std::uint16_t>
      cells;  // Of each row of offsets. Empty unless the detector named them.
  bool offsets_in_high_gain = false;
  LaterNoise later_noise;
  ExposureTime offsets_exposure = 0;
  CellNoise noisy_cells;  // The others have about the module's noise.
  CellNoise noisy_cells_in_high_gain;
  // An AGIPD's cells whose gain signal, in this dark run, was not that of the stage it was given.
  std::uint16_t unswitched_cells = 0;
};

// An operator has put a dark run in use.
struct DarkChoice {
  std::uint32_t number = 0;  // Counts the hall's choices. 0 if the run was never chosen.
  RunId over{};              // No dark run up to this one replaces it.
};

}  // namespace trainline
