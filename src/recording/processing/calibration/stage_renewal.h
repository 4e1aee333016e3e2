#pragma once

#include <span>
#include <vector>

#include "processing/calibration/stage_maps.h"

// Changes to one part of a module's constants, which leave the other parts as they are.
namespace trainline {

// What files give for one module and gain mode. An array that they lack has no cells, and a plane
// of pedestals that is all NaN is not given either. Thresholds are for an AGIPD.
struct ImportedArrays {
  FloatPlanes pedestal, gain, threshold, mask;
  GainUnit unit = GainUnit::per_photon;
  bool high_gain = false;

  // Whether there are pedestals of the first stage, which become the offsets.
  [[nodiscard]] bool gives_offsets() const;
};
void renew(const Shape& shape, ImportedArrays arrays, StageConstants& constants);
// Makes the offsets from the pedestals of that mode.
void choose_offsets(const Shape& shape, bool high_gain, StageConstants& constants);

// Makes room for the values of single cells, up to this one.
template <class T>
void widen_to_cell(const Shape& shape, CellPlanes<std::vector<T>>& array, unsigned cell, T unknown);

// `relative` is by pixel, or empty for 1. High gain has no nominal gains.
void set_nominal_gains(const Shape& shape, double adu_per_photon, std::span<const float> relative,
                       StageConstants& constants);

// What the constants have. Each has the origin of the first of `origins` that covers it, and
// failing that comes from the run `otherwise`.
std::vector<ConstantsPart> parts_of(const Shape& shape, const StageConstants& constants,
                                    std::span<const ConstantsPart> origins, RunId otherwise);
// Puts the parts' exposure times in the constants, for readers that have no catalog.
void note_exposures(std::span<const ConstantsPart> parts, StageConstants& constants);
// The parts of this run's constants, as later ones name them.
std::vector<ConstantsPart> inherited(std::vector<ConstantsPart> parts, RunId run);

}  // namespace trainline
