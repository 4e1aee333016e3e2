#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "catalog/run.h"

// What the parts of a dark run's constants (base/constants_part.h) mean for the runs that use them.
namespace trainline {

// A gain of the dark run that is in this unit, or null.
const ConstantsPart* gains_in_unit(const Run& dark, GainUnit unit);

// Whether a gain in ADU a photon that was measured at the one holds at the other.
bool is_same_wavelength(double one, double other);

// Why some of the dark run's gains do not count photons of this wavelength. Empty if all do.
std::string why_wavelength_misfits(const Run& dark, const std::optional<Geometry>& geometry);

// Why the run's values would not be photons, for that or any other cause. Empty if they would.
std::string why_gains_misfit(const Run& dark, const RunSettings& run);

// Why an AGIPD's thresholds may miscount pixels: releases up to 0.4.0 did not check that a pixel
// switched in its dark runs. Empty if none of this dark run's are that old.
std::string why_thresholds_are_unchecked(const std::map<RunId, Run>& runs, const Run& dark);

// The cells that a train named, or else the run's, in rising order.
std::vector<unsigned> cells_in_use(const RunSettings& run, const FramePattern& sent);

// Why a module's frames do not fit its pedestals. Empty if they do.
std::string why_exposure_misfits(unsigned module, ExposureTime frames, ExposureTime pedestals,
                                 unsigned stage = 0);

// Why a `photons` run would lose counts of the frames that a module sends in these rising cells,
// in the first `stages` gain stages. Empty if it would not.
std::string why_counts_are_lost(const Run& dark, unsigned module, GainMode mode,
                                std::span<const unsigned> cells, unsigned stages);

// The configured conversion, with the ADU that a photon of the geometry's wavelength gives at
// nominal gain. That applies if the configuration `follows_wavelength`, or gains are in ADU a keV.
// Modules with nominal gains keep a configured value.
Conversion conversion_for(Conversion configured, bool follows_wavelength, const Shape& shape,
                          const std::optional<Geometry>& geometry, const Run* dark);

// What is missing to count every photon in these rising cells, such as "pedestals of stage 2 in
// cells 12-15". Empty if nothing is.
std::string what_is_missing(const Shape& shape, std::span<const ConstantsPart> parts,
                            unsigned stages, bool high_gain, std::span<const unsigned> cells);

}  // namespace trainline
