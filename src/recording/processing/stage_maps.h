#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/shape.h"

// Constants for each gain stage and memory cell. A detector with gain stages has them, and so has
// any detector whose constants were imported. They follow the offsets and pixel maps of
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

// A pixel has (ADC value - pedestal) / gain photons, with the constants of its stage. NaN marks a
// constant that is bad or unknown. In the first stage it masks the pixel for that cell.
template <template <class> class Array>
struct StageArrays {
  CellPlanes<Array<float>> pedestal;  // In ADU, by stage.
  CellPlanes<Array<float>> gain;      // In ADU a photon, by stage.
  // AGIPD only. A pixel's stage is the number of these two that its gain signal is above.
  CellPlanes<Array<std::uint16_t>> threshold;
  // AGIPD only: the gain signal in each stage's dark run, or 0 if there has been none.
  CellPlanes<Array<std::uint16_t>> level;
  // Unless the gains were imported, they are nominal ones for so many ADU a photon. Else it is 0.
  float nominal_adu_per_photon = 0;

  [[nodiscard]] bool has_imported_gains() const { return nominal_adu_per_photon == 0; }
};

template <class T>
using ViewOf = std::span<const T>;
template <class T>
using VectorOf = std::vector<T>;
using StageMaps = StageArrays<ViewOf>;

// One module's constants while they are made.
struct StageConstants : StageArrays<VectorOf> {
  std::vector<std::uint16_t> offsets;  // By frame position, for every word of a frame.
  std::vector<float> noise;            // By pixel, in the first stage.
  std::vector<std::uint32_t> mask;     // By pixel: why it is bad in every cell.
};

// Nothing for constants that have only offsets and pixel maps.
std::optional<StageMaps> stage_maps_in(const Shape& shape, const Bytes& constants);

Bytes encode_constants(const Shape& shape, const StageConstants& constants, double adu_per_photon);

// What a file gives for one module. Thresholds are for an AGIPD, and the mask may have no cells.
struct ImportedArrays {
  CellPlanes<std::vector<float>> pedestal, gain, threshold, mask;
};
StageConstants constants_from(const Shape& shape, ImportedArrays arrays);

}  // namespace trainline
