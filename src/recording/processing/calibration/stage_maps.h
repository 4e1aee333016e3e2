#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/constants_part.h"
#include "base/gain_mode.h"
#include "base/shape.h"
#include "base/tuning.h"

// Constants for each gain mode, gain stage and memory cell. A detector with gain stages has them,
// and so has any detector whose constants were imported. They follow the offsets and pixel maps of
// constants.h, which lossless runs go on using.
namespace trainline {

// An array of (cells, planes, pixels). With one cell, that cell stands for all.
template <class Values>
struct CellPlanes {
  unsigned cells = 0;
  unsigned planes = 0;
  std::size_t pixels = 0;
  Values values;

  [[nodiscard]] bool covers(unsigned cell) const { return cells == 1 || cell < cells; }
  [[nodiscard]] std::size_t start_of(unsigned cell, unsigned plane) const {
    return (std::size_t{cells == 1 ? 0 : cell} * planes + plane) * pixels;
  }
  [[nodiscard]] auto at(unsigned cell, unsigned plane) const {
    return std::span(values).subspan(start_of(cell, plane), pixels);
  }
  [[nodiscard]] auto at(unsigned cell, unsigned plane) {
    return std::span(values).subspan(start_of(cell, plane), pixels);
  }
};

template <class T>
using ViewOf = std::span<const T>;
template <class T>
using VectorOf = std::vector<T>;
using FloatPlanes = CellPlanes<std::vector<float>>;

// Gives the array at least so many cells. Those that it did not cover are filled with `unknown`.
template <class T>
void widen(CellPlanes<std::vector<T>>& array, unsigned cells, T unknown) {
  if (cells <= array.cells) return;
  const std::size_t one = array.planes * array.pixels;
  array.values.resize(one * cells, unknown);
  for (unsigned cell = 1; array.cells == 1 && cell < cells; ++cell) {
    std::copy_n(array.values.data(), one, array.values.data() + cell * one);
  }
  array.cells = cells;
}

// Whether any pixel of that plane has a number.
bool has_values(std::span<const float> plane);

// A pixel has (ADC value - pedestal) / gain * scale photons, with the constants of its stage. NaN
// marks a constant that is bad or unknown. In the first stage it masks the pixel for that cell.
template <template <class> class Array>
struct ModeArrays {
  CellPlanes<Array<float>> pedestal;  // In ADU, by stage.
  CellPlanes<Array<float>> gain;      // By stage.
  GainUnit unit = GainUnit::nominal;
  float nominal_adu_per_photon = 0;  // What nominal gains were made for.

  // With gains in ADU a keV, the run's ADU a photon are the nominal gain times the photons' energy.
  [[nodiscard]] float scale(GainStages kind, const Conversion& run) const;
  [[nodiscard]] bool has_pedestals(unsigned cell, unsigned stage) const {
    return pedestal.covers(cell) && has_values(pedestal.at(cell, stage));
  }
};

// The exposure time of some pedestals. Stored as it is.
struct PedestalExposure {
  std::uint16_t mode = 0;  // See mode_index.
  std::uint16_t stage = 0;
  std::uint16_t first_cell = 0;
  std::uint16_t last_cell = 0;
  ExposureTime exposure = 0;
};

// A guess lies a little above the one level that has been measured. It shows which pixels are still
// in that stage, but not where the others are.
enum class ThresholdOrigin : std::uint8_t { absent, guessed, measured, imported };
// Two values that are no thresholds: of a pixel whose stages cannot be told apart, and none yet.
inline constexpr std::uint16_t kBadThreshold = 0;
inline constexpr std::uint16_t kNoThreshold = UINT16_MAX;
inline bool are_sound(std::uint16_t lower, std::uint16_t upper) {
  return lower != kBadThreshold && lower < upper;
}
// Whether most pixels of that plane have a threshold.
bool has_thresholds(std::span<const std::uint16_t> plane);

// Of one cell's levels in one stage. Stored as it is.
struct LevelOrigin {
  bool is_trusted = false;      // A dark run measured them, and later ones are judged by them.
  bool gave_pedestals = false;  // Those in use are from the same frames.
  bool is_superseded = false;   // Thresholds were imported since, so these make none.

  static LevelOrigin of_dark_run() { return {.is_trusted = true, .gave_pedestals = true}; }
};

template <template <class> class Array>
struct StageArrays {
  std::array<ModeArrays<Array>, 2> modes;  // Normal gain, and a JUNGFRAU's high gain.
  // AGIPD only. A pixel's stage is the number of these two that its gain signal is above.
  CellPlanes<Array<std::uint16_t>> threshold;
  // AGIPD only: the gain signal in each stage's dark run, or 0 if none bears on the thresholds.
  CellPlanes<Array<std::uint16_t>> level;
  CellPlanes<Array<std::uint16_t>> least_step;  // For each level. See thresholds.h.
  CellPlanes<Array<LevelOrigin>> level_origin;  // One for each plane of them.
  unsigned imported_threshold_cells = 0;  // So many of the first, or ConstantsPart::kEveryCell.
  // Why pixels are masked, which renewing one of the causes needs to know.
  Array<std::uint8_t> flaws;  // By pixel: the mask bits from the last dark run.
  CellPlanes<Array<std::uint8_t>> file_mask;
  Array<PedestalExposure> exposures;  // Pedestals that are not listed fit any.

  // Of the threshold above the stage `below`.
  [[nodiscard]] ThresholdOrigin threshold_origin(unsigned cell, unsigned below) const;
  [[nodiscard]] bool knows_threshold(unsigned cell, unsigned below) const {
    return threshold_origin(cell, below) >= ThresholdOrigin::measured;
  }
  // Whether the pixels that an AGIPD's thresholds put in this stage are known to be in it.
  [[nodiscard]] bool tells_stage(unsigned cell, unsigned stage) const;
};

// As builders use them. Every masked pixel has a gain of NaN in the first stage.
struct StageMaps : StageArrays<ViewOf> {
  // Null if there are no constants for such frames.
  [[nodiscard]] const ModeArrays<ViewOf>* for_frame(const Shape& shape, unsigned cell,
                                                    GainMode mode) const;
  [[nodiscard]] bool fits_exposure(const Shape& shape, unsigned cell, unsigned stage,
                                   GainMode mode) const;
  // Whether most pixels of a frame that they fit are masked for want of a sound constant.
  // Those that the user has masked do not count.
  [[nodiscard]] bool is_mostly_blind(const Shape& shape, unsigned cell, GainMode mode) const;
};

// One module's constants while they are made. The masks have not been applied to the gains, and
// imported thresholds are as they were given.
struct StageConstants : StageArrays<VectorOf> {
  std::vector<std::uint16_t> offsets;  // By frame position, for every word of a frame.
  std::vector<float> noise;            // By pixel, in the first stage.
  // The cell of each row of the offsets, which the catalog keeps. Empty if it is the row's number.
  std::vector<std::uint16_t> cells;

  [[nodiscard]] unsigned cell_in(unsigned row) const {
    return row < cells.size() ? cells[row] : row;
  }
};

// Which of the two sets of constants frames of this mode need. Nothing in fixed gain.
std::optional<unsigned> mode_index(const Shape& shape, GainMode mode);

// Nothing for constants that have only offsets and pixel maps.
std::optional<StageMaps> stage_maps_in(const Shape& shape, const Bytes& constants);

Bytes encode_constants(const Shape& shape, const StageConstants& constants, double adu_per_photon);
// The reverse, for constants of any kind and release. From no bytes it gives constants that have
// nothing yet.
StageConstants decode_constants(const Shape& shape, const Bytes& constants, double adu_per_photon,
                                std::vector<std::uint16_t> cells = {});

}  // namespace trainline
