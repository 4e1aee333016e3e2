#include "processing/calibration/stage_renewal.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/nominal_gains.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"
#include "processing/calibration/thresholds.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
// Beyond these, a constant is a mistake, and the arithmetic could overflow.
constexpr float kLeastGain = 1e-6F;
constexpr float kLargestConstant = 1e6F;

std::uint16_t as_word(float value) {
  return std::isnan(value) ? 0 : static_cast<std::uint16_t>(std::clamp(value, 0.0F, 65535.0F));
}

// How many memory cells such a module has, or 0 if that is not known.
unsigned cells_of_module(const Shape& shape) {
  constexpr unsigned kAgipdCells = 352;
  constexpr std::size_t kAgipdPixels = std::size_t{512} * 128;
  if (shape.gain_stages == GainStages::jungfrau) return jungfrau::kCells;
  const bool is_agipd = shape.gain_stages == GainStages::agipd;
  return is_agipd && shape.frame_pixels() <= kAgipdPixels ? kAgipdCells : 0;
}

void renew_pedestals(const Shape& shape, FloatPlanes given, FloatPlanes& pedestal) {
  for (float& value : given.values) {
    if (!(std::abs(value) <= kLargestConstant)) value = kUnknown;
  }
  bool has_every_stage = given.cells == 1;
  for (unsigned stage = 0; stage < given.planes; ++stage) {
    has_every_stage = has_every_stage && has_values(given.at(0, stage));
  }
  if (has_every_stage || pedestal.cells == 0) {
    pedestal = std::move(given);
    return;
  }
  if (given.cells > 1) widen_to_cell(shape, pedestal, given.cells - 1, kUnknown);
  if (given.cells == 1 && pedestal.cells > 1) widen(pedestal, cells_of_module(shape), kUnknown);
  for (unsigned cell = 0; cell < pedestal.cells && given.covers(cell); ++cell) {
    for (unsigned stage = 0; stage < given.planes; ++stage) {
      const std::span values = given.at(cell, stage);
      if (has_values(values)) std::ranges::copy(values, pedestal.at(cell, stage).begin());
    }
  }
}

void renew_thresholds(const Shape& shape, const FloatPlanes& given, StageConstants& made) {
  auto& threshold = made.threshold;
  if (given.cells == 1 || threshold.cells == 0) {
    threshold.cells = given.cells;
    threshold.values.resize(given.values.size());
  } else {
    widen_to_cell(shape, threshold, given.cells - 1, kNoThreshold);
  }
  std::ranges::transform(given.values, threshold.values.begin(),
                         [](float it) { return std::isfinite(it) ? as_word(it) : kBadThreshold; });
  const unsigned cells = given.cells == 1 ? ConstantsPart::kEveryCell : given.cells;
  made.imported_threshold_cells = std::max(made.imported_threshold_cells, cells);
  for (unsigned cell = 0; cell < std::min(cells, made.level.cells); ++cell) {
    supersede_levels(made, cell);
  }
}

// Notes which dark runs' pedestals these replace.
void disown_levels(const FloatPlanes& pedestal, StageConstants& made) {
  for (unsigned cell = 0; cell < made.level.cells && pedestal.covers(cell); ++cell) {
    for (unsigned stage = 0; stage < pedestal.planes; ++stage) {
      made.level_origin.at(cell, stage).front().gave_pedestals &=
          !has_values(pedestal.at(cell, stage));
    }
  }
}

void set_offsets(const Shape& shape, const FloatPlanes& pedestal, StageConstants& made) {
  for (unsigned position = 0; position < shape.frames; ++position) {
    std::uint16_t* offsets = made.offsets.data() + position * shape.frame_words();
    const unsigned cell = made.cell_in(position);
    if (!pedestal.covers(cell)) continue;
    std::ranges::transform(pedestal.at(cell, 0), offsets,
                           [](float value) { return as_word(std::rint(value)); });
    if (shape.planes() == 1 || !made.threshold.covers(cell)) continue;
    std::ranges::copy(made.threshold.at(cell, 0), offsets + shape.frame_pixels());
  }
}

class PartList {
 public:
  PartList(std::span<const ConstantsPart> origins, RunId otherwise)
      : origins_(origins), otherwise_(otherwise) {}

  // Adds `part` for one cell of an array that has so many. Cells come in rising order.
  void add(ConstantsPart part, unsigned cell, unsigned cells) {
    const auto origin = std::ranges::find_if(origins_, [&](const ConstantsPart& it) {
      return it.kind == part.kind && it.high_gain == part.high_gain && it.stage == part.stage &&
             it.covers(cell);
    });
    part.run = otherwise_;
    if (origin != origins_.end()) part = *origin;
    if (!parts.empty() && parts.back().last_cell + 1U == cell) {
      part.first_cell = parts.back().first_cell;
      part.last_cell = parts.back().last_cell;
      if (part == parts.back()) {
        ++parts.back().last_cell;
        return;
      }
    }
    part.first_cell = cell;
    part.last_cell = cells == 1 ? ConstantsPart::kEveryCell : cell;
    parts.push_back(std::move(part));
  }

  std::vector<ConstantsPart> parts;

 private:
  std::span<const ConstantsPart> origins_;
  RunId otherwise_;
};

}  // namespace

template <class T>
void widen_to_cell(const Shape& shape, CellPlanes<std::vector<T>>& array, unsigned cell,
                   T unknown) {
  const unsigned all = cells_of_module(shape);
  // What stood for all cells goes on doing so, and what is of one cell must not stand for all.
  const unsigned least = all == 0 ? 1 : array.cells == 1 ? all : 2;
  widen(array, std::max({cell + 1, shape.frames, least}), unknown);
}
template void widen_to_cell(const Shape&, FloatPlanes&, unsigned, float);
template void widen_to_cell(const Shape&, CellPlanes<std::vector<std::uint16_t>>&, unsigned,
                            std::uint16_t);

bool ImportedArrays::gives_offsets() const {
  for (unsigned cell = 0; cell < pedestal.cells; ++cell) {
    if (has_values(pedestal.at(cell, 0))) return true;
  }
  return false;
}

void renew(const Shape& shape, ImportedArrays arrays, StageConstants& constants) {
  auto& mode = constants.modes[arrays.high_gain ? 1 : 0];
  if (arrays.gain.cells != 0) {
    mode = {std::move(mode.pedestal), std::move(arrays.gain), arrays.unit};
    for (float& value : mode.gain.values) {
      if (!(std::abs(value) >= kLeastGain && std::abs(value) <= kLargestConstant)) value = kUnknown;
    }
  }
  if (arrays.threshold.cells != 0) renew_thresholds(shape, arrays.threshold, constants);
  if (arrays.mask.cells != 0) {
    auto& mask = constants.file_mask;
    mask.cells = arrays.mask.cells;
    mask.values.resize(arrays.mask.values.size());
    std::ranges::transform(arrays.mask.values, mask.values.begin(),
                           [](float value) { return value == 0 ? 0 : 1; });
  }
  if (arrays.pedestal.cells != 0) {
    const bool gives_offsets = arrays.gives_offsets();
    disown_levels(arrays.pedestal, constants);
    renew_pedestals(shape, std::move(arrays.pedestal), mode.pedestal);
    if (gives_offsets) set_offsets(shape, mode.pedestal, constants);
  }
  // Thresholds that were given for all cells may be in force in only some.
  if (std::ranges::any_of(constants.level_origin.values, &LevelOrigin::gave_pedestals)) {
    widen_to_cell(shape, constants.threshold, constants.level.cells - 1, kNoThreshold);
  }
}

void choose_offsets(const Shape& shape, bool high_gain, StageConstants& constants) {
  set_offsets(shape, constants.modes[high_gain ? 1 : 0].pedestal, constants);
}

void set_nominal_gains(const Shape& shape, double adu_per_photon, std::span<const float> relative,
                       StageConstants& constants) {
  auto& mode = constants.modes[0];
  mode.nominal_adu_per_photon = static_cast<float>(adu_per_photon);
  mode.gain.cells = 1;
  mode.gain.values.resize(shape.stages() * shape.frame_pixels());
  const std::array nominal = nominal_gains(shape.gain_stages);
  for (unsigned stage = 0; stage < shape.stages(); ++stage) {
    const double usual = adu_per_photon * (nominal[stage] / nominal[0]);
    for (std::size_t i = 0; i < shape.frame_pixels(); ++i) {
      const float own = relative.empty() ? 1 : relative[i];
      mode.gain.at(0, stage)[i] = is_usable_gain(own) ? static_cast<float>(usual / own) : kUnknown;
    }
  }
}

std::vector<ConstantsPart> parts_of(const Shape& shape, const StageConstants& constants,
                                    std::span<const ConstantsPart> origins, RunId otherwise) {
  using enum ConstantsPart::Kind;
  PartList list(origins, otherwise);
  for (const bool high_gain : {false, true}) {
    const auto& mode = constants.modes[high_gain ? 1 : 0];
    for (unsigned cell = 0; cell < mode.gain.cells; ++cell) {
      list.add({.kind = gains, .high_gain = high_gain, .unit = mode.unit}, cell, mode.gain.cells);
    }
    for (unsigned stage = 0; stage < shape.stages(); ++stage) {
      for (unsigned cell = 0; cell < mode.pedestal.cells; ++cell) {
        if (!mode.has_pedestals(cell, stage)) continue;
        list.add({pedestals, high_gain, static_cast<std::uint8_t>(stage)}, cell,
                 mode.pedestal.cells);
      }
    }
  }
  for (std::uint8_t below = 0; below < 2; ++below) {
    const auto& threshold = constants.threshold;
    std::vector<unsigned> known;
    for (unsigned cell = 0; cell < threshold.cells; ++cell) {
      if (constants.knows_threshold(cell, below)) known.push_back(cell);
    }
    // A few dead cells are only masked.
    const auto is_alive = [&](unsigned cell) {
      return has_thresholds(thresholds_in_force(constants, cell, below));
    };
    if (2 * std::ranges::count_if(known, is_alive) < std::ssize(known)) continue;
    for (const unsigned cell : known)
      list.add({.kind = thresholds, .stage = below}, cell, threshold.cells);
  }
  const unsigned mask_cells = constants.file_mask.cells;
  for (unsigned cell = 0; cell < mask_cells; ++cell) list.add({mask}, cell, mask_cells);
  return std::move(list.parts);
}

void note_exposures(std::span<const ConstantsPart> parts, StageConstants& constants) {
  constants.exposures.clear();
  for (const ConstantsPart& it : parts) {
    if (it.exposure == 0) continue;
    constants.exposures.push_back({static_cast<std::uint16_t>(it.high_gain ? 1 : 0), it.stage,
                                   it.first_cell, it.last_cell, it.exposure});
  }
}

std::vector<ConstantsPart> inherited(std::vector<ConstantsPart> parts, RunId run) {
  for (ConstantsPart& part : parts) {
    if (part.run == RunId{}) part.run = run;
  }
  return parts;
}

}  // namespace trainline
