#pragma once

#include <cstdint>
#include <vector>

#include "processing/calibration/stage_maps.h"

// An AGIPD's threshold holds for a pixel only if the dark frames of the stages on both sides lie
// clear of it. That is worked out from what each dark run measured, so their order cannot matter.
namespace trainline {

// While the next stage's level is not known, a gain signal this far above a stage's has left it.
inline constexpr int kGuessedStep = 300;

// How far a level with this RMS must be from that of another stage.
std::uint16_t least_step_for(float noise);
// Whether the level of the next stage is far enough above that of `below`, for the RMS of both.
bool are_apart(const StageConstants& constants, unsigned cell, unsigned below, std::size_t pixel);
// Puts them midway between the levels.
void measure_thresholds(StageConstants& constants, unsigned cell, unsigned below);
// The thresholds above a stage, without the imported ones that a dark run in use speaks against.
// A measured lower one lies close above stage 0 unless the upper one bears out stage 1's level.
std::vector<std::uint16_t> thresholds_in_force(const StageConstants& constants, unsigned cell,
                                               unsigned below);
// For the levels of a cell whose thresholds have just been imported.
void supersede_levels(StageConstants& constants, unsigned cell);
// For constants of releases up to 0.5.0, which kept only the levels and the verdicts.
void recover_level_origins(StageConstants& constants);
// Drops what an earlier release's dark runs gave, if most cells show that one of them was not held
// in its stage. The next dark runs then begin as if they were the first.
void forget_unheld_dark_runs(StageConstants& constants);

// The cells in which some pixel has a threshold although it did not switch in the dark runs. Only
// constants of releases up to 0.4.0 have such, and only until they are renewed. It reads them all.
CellPlanes<std::vector<std::uint8_t>> cells_with_baseless_thresholds(const StageMaps& maps);
// The same constants, with those pixels masked. That takes a copy, unless there are none.
Bytes without_baseless_thresholds(const Shape& shape, const Bytes& constants,
                                  double adu_per_photon);

}  // namespace trainline
