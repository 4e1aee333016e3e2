#include "processing/calibration/stage_maps.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/nominal_gains.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/thresholds.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();

// The arrays follow in the order of `Stored`, each from a multiple of 64 bytes. Release 0.2.0 wrote
// zeros from `has_causes` on, and only the first four arrays. Releases up to 0.5.0 ended with the
// exposures.
struct alignas(64) Header {
  Supplement kind = Supplement::stage_maps;
  float nominal_adu_per_photon = 0;
  std::uint32_t pedestal_cells = 0;
  std::uint32_t gain_cells = 0;
  std::uint32_t threshold_cells = 0;
  std::uint32_t level_cells = 0;

  std::uint8_t has_causes = 1;
  std::uint8_t has_imported_thresholds = 0;
  std::array<GainUnit, 2> units{};
  std::uint32_t high_pedestal_cells = 0;
  std::uint32_t high_gain_cells = 0;
  std::uint32_t mask_cells = 0;
  std::array<std::uint32_t, 2> unmasked_gain_cells{};
  std::array<std::uint32_t, 2> hidden_gains{};
  std::uint32_t exposures = 0;
  std::uint32_t imported_threshold_cells = 0;  // 0 for all, if any were imported.
};
static_assert(sizeof(Header) == 64);

// A gain that a mask has replaced by NaN. So correction reads no mask, and none destroys a gain.
struct HiddenGain {
  std::uint32_t at;
  float value;
};

struct Stored {
  Header header;
  StageMaps maps;
  std::array<std::span<const HiddenGain>, 2> hidden;
  std::span<const std::uint16_t> given_thresholds;  // Empty if all are in force.
};

std::size_t padded(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

std::optional<Stored> stored_in(const Shape& shape, const Bytes& constants) {
  std::span<const std::byte> rest = supplement_in(shape, constants, Supplement::stage_maps);
  if (rest.empty()) return std::nullopt;
  Stored stored;
  auto& [header, maps, hidden, given_thresholds] = stored;
  check(rest.size() >= sizeof header, "stage maps have a header");
  std::memcpy(&header, rest.data(), sizeof header);
  rest = rest.subspan(sizeof header);
  const std::size_t pixels = shape.frame_pixels();
  const auto take = [&]<class T>(std::span<const T>& values, std::size_t count) {
    check(padded(count * sizeof(T)) <= rest.size(), "stage maps are whole");
    values = {reinterpret_cast<const T*>(rest.data()), count};
    rest = rest.subspan(padded(count * sizeof(T)));
  };
  const auto take_planes = [&](auto& array, unsigned cells, unsigned planes) {
    array = {cells, planes, pixels};
    take(array.values, pixels * cells * planes);
  };
  auto& [normal, high] = maps.modes;
  take_planes(normal.pedestal, header.pedestal_cells, shape.stages());
  take_planes(normal.gain, header.gain_cells, shape.stages());
  take_planes(maps.threshold, header.threshold_cells, 2);
  take_planes(maps.level, header.level_cells, shape.stages());
  take_planes(high.pedestal, header.high_pedestal_cells, shape.stages());
  take_planes(high.gain, header.high_gain_cells, shape.stages());
  take_planes(maps.file_mask, header.mask_cells, 1);
  take(maps.flaws, header.has_causes * pixels);
  for (unsigned mode = 0; mode < 2; ++mode) {
    take(hidden[mode], header.hidden_gains[mode]);
    maps.modes[mode].unit = header.units[mode];
  }
  take(maps.exposures, header.exposures);
  const unsigned cells_with_origins = rest.empty() ? 0 : header.level_cells;
  take_planes(maps.least_step, cells_with_origins, shape.stages());
  maps.level_origin = {cells_with_origins, shape.stages(), 1};
  take(maps.level_origin.values, std::size_t{cells_with_origins} * shape.stages());
  take(given_thresholds, rest.empty() ? 0 : maps.threshold.values.size());
  normal.nominal_adu_per_photon = header.nominal_adu_per_photon;
  if (header.has_imported_thresholds != 0) {
    const unsigned cells = header.imported_threshold_cells;
    maps.imported_threshold_cells = cells == 0 ? ConstantsPart::kEveryCell : cells;
  }
  if (header.has_causes == 0 && header.nominal_adu_per_photon == 0) {
    normal.unit = GainUnit::per_photon;
    maps.imported_threshold_cells = ConstantsPart::kEveryCell;
  }
  return stored;
}

// Clears `bit` for each pixel that has a number in the first stage of some cell.
void clear_where_known(const FloatPlanes& array, std::uint32_t bit, std::span<std::uint32_t> mask) {
  for (unsigned cell = 0; cell < array.cells; ++cell) {
    const std::span values = array.at(cell, 0);
    for (std::size_t i = 0; i < mask.size(); ++i) mask[i] &= std::isnan(values[i]) ? ~0U : ~bit;
  }
}

// Which of a pixel's stages its thresholds do not tell.
enum class Untold : std::uint8_t { none, later, all };

// An AGIPD's pixels whose thresholds cannot be right, by cell. With one cell if all are alike in
// that, so that the gains need no axis of cells to hide them.
using BadThresholds = CellPlanes<std::vector<Untold>>;

using Thresholds = CellPlanes<std::vector<std::uint16_t>>;

Thresholds all_in_force(const StageConstants& constants) {
  Thresholds all = constants.threshold;
  for (unsigned cell = 0; cell < all.cells; ++cell) {
    for (unsigned below = 0; below < 2; ++below) {
      std::ranges::copy(thresholds_in_force(constants, cell, below), all.at(cell, below).begin());
    }
  }
  return all;
}

BadThresholds bad_thresholds_in(const StageConstants& constants, const Thresholds& threshold) {
  const std::size_t pixels = threshold.pixels;
  BadThresholds bad{threshold.cells, 1, pixels, std::vector<Untold>(threshold.cells * pixels)};
  std::span<const Untold> usual;
  bool are_alike = true;
  for (unsigned cell = 0; cell < bad.cells; ++cell) {
    if (!constants.tells_stage(cell, 0)) continue;
    const auto flaw_of = [has_upper = constants.tells_stage(cell, 1)](auto lower, auto upper) {
      if (!are_sound(lower, upper)) return Untold::all;
      return has_upper && upper == kNoThreshold ? Untold::later : Untold::none;
    };
    std::ranges::transform(threshold.at(cell, 0), threshold.at(cell, 1), bad.at(cell, 0).begin(),
                           flaw_of);
    if (usual.empty()) usual = bad.at(cell, 0);
    are_alike = are_alike && std::ranges::equal(usual, bad.at(cell, 0));
  }
  if (!are_alike) return bad;
  return {usual.empty() ? 0U : 1U, 1, pixels, {usual.begin(), usual.end()}};
}

// Why a pixel is bad in every cell and mode.
std::vector<std::uint32_t> pixel_mask_of(const StageConstants& constants,
                                         const BadThresholds& bad) {
  std::vector<std::uint32_t> mask(constants.flaws.size(), kBadGain | kBadOffset);
  for (const auto& mode : constants.modes) {
    clear_where_known(mode.gain, kBadGain, mask);
    clear_where_known(mode.pedestal, kBadOffset, mask);
  }
  const bool has_pedestals = std::ranges::any_of(mask, [](auto it) { return !(it & kBadOffset); });
  const auto& file = constants.file_mask;
  for (std::size_t i = 0; i < mask.size(); ++i) {
    // A dark run keeps no pedestal of a pixel that it finds bad.
    if (constants.flaws[i] != 0 || !has_pedestals) mask[i] &= ~kBadOffset;
    mask[i] |= constants.flaws[i] | (has_pedestals ? 0 : kNoDark);
    unsigned cell = 0;
    while (cell < file.cells && file.at(cell, 0)[i] != 0) ++cell;
    if (cell != 0 && cell == file.cells) mask[i] |= kMaskedByFile;
    if (bad.cells == 1 && bad.values[i] == Untold::all) mask[i] |= kBadGain;
  }
  return mask;
}

std::vector<HiddenGain> hide_masked(const StageConstants& constants, const BadThresholds& bad,
                                    FloatPlanes& gain) {
  std::vector<HiddenGain> hidden;
  const auto hide = [&](std::size_t at) {
    hidden.push_back({static_cast<std::uint32_t>(at), std::exchange(gain.values[at], kUnknown)});
  };
  const auto& file = constants.file_mask;
  if (gain.cells == 1) widen(gain, file.cells > 1 ? file.cells : bad.cells, kUnknown);
  for (unsigned cell = 0; cell < gain.cells; ++cell) {
    for (std::size_t i = 0, at = gain.start_of(cell, 0); i < gain.pixels; ++i, ++at) {
      const bool is_named = file.cells != 0 && (!file.covers(cell) || file.at(cell, 0)[i] != 0);
      const Untold untold = bad.covers(cell) ? bad.at(cell, 0)[i] : Untold::none;
      if (constants.flaws[i] != 0 || is_named || untold == Untold::all) hide(at);
      // With no upper threshold, a pixel that has left the first stage is taken for the second.
      if (untold == Untold::later) hide(at + gain.pixels);
    }
  }
  return hidden;
}

template <class T>
CellPlanes<std::vector<T>> copy_of(const CellPlanes<ViewOf<T>>& view) {
  return {view.cells, view.planes, view.pixels, {view.values.begin(), view.values.end()}};
}

void copy_stored(const Stored& stored, StageConstants& made) {
  const StageMaps& maps = stored.maps;
  for (unsigned index = 0; index < 2; ++index) {
    const auto& mode = maps.modes[index];
    made.modes[index] = {copy_of(mode.pedestal), copy_of(mode.gain), mode.unit,
                         mode.nominal_adu_per_photon};
    if (stored.header.has_causes == 0) continue;
    FloatPlanes& gain = made.modes[index].gain;
    for (const auto [at, value] : stored.hidden[index]) gain.values.at(at) = value;
    gain.cells = stored.header.unmasked_gain_cells[index];
    gain.values.resize(gain.pixels * gain.planes * gain.cells);
  }
  made.threshold = copy_of(maps.threshold);
  std::ranges::copy(stored.given_thresholds, made.threshold.values.begin());
  made.level = copy_of(maps.level);
  made.least_step = copy_of(maps.least_step);
  made.level_origin = copy_of(maps.level_origin);
  made.imported_threshold_cells = maps.imported_threshold_cells;
  if (made.level_origin.cells == 0) recover_level_origins(made);
  made.file_mask = copy_of(maps.file_mask);
  // Releases up to 0.4.0 masked a pixel in all cells for a bad threshold in one.
  std::ranges::transform(maps.flaws, made.flaws.begin(), [](auto it) { return it & ~kBadGain; });
}

// Release 0.2.0 kept an imported mask only as gains of NaN.
void recover_file_mask(StageConstants& made) {
  const FloatPlanes& gain = made.modes[0].gain;
  if (made.modes[0].unit == GainUnit::nominal) return;
  auto& mask = made.file_mask;
  for (unsigned cell = 0; cell < gain.cells; ++cell) {
    for (const float value : gain.at(cell, 0)) mask.values.push_back(std::isnan(value) ? 1 : 0);
  }
  if (std::ranges::count(mask.values, 1) == 0) return mask.values.clear();
  mask.cells = gain.cells;
}

// From the offsets and pixel maps alone.
void make_one_stage(const Shape& shape, const Bytes& constants, double adu_per_photon,
                    StageConstants& made) {
  if (!has_dark_frames(shape, constants)) return;
  auto& mode = made.modes[0];
  // The pedestals of one named cell must not stand for all.
  unsigned cells = shape.frames;
  for (const unsigned cell : made.cells) {
    if (cell < kMostNamedCells) cells = std::max({cells, cell + 1, 2U});
  }
  widen(mode.pedestal, cells, kUnknown);
  const std::size_t pixels = shape.frame_pixels();
  for (unsigned row = 0; row < shape.frames; ++row) {
    if (made.cell_in(row) >= cells) continue;  // The dark run had no frame there.
    const std::span pedestal = mode.pedestal.at(made.cell_in(row), 0);
    std::copy_n(made.offsets.data() + row * pixels, pixels, pedestal.begin());
    for (const std::uint32_t at : bad_cells_in(shape, constants, row)) {
      pedestal[at % pixels] = kUnknown;
    }
  }
  mode.nominal_adu_per_photon = static_cast<float>(adu_per_photon);
  mode.gain.cells = 1;
  for (const float relative : pixel_maps_in(shape, constants).gain) {
    mode.gain.values.push_back(relative == 0 ? kUnknown : mode.nominal_adu_per_photon / relative);
  }
}

}  // namespace

bool has_values(std::span<const float> plane) {
  return !std::ranges::all_of(plane, [](float it) { return std::isnan(it); });
}

bool has_thresholds(std::span<const std::uint16_t> plane) {
  const auto is_none = [](std::uint16_t it) { return it == kBadThreshold || it == kNoThreshold; };
  return 2 * std::ranges::count_if(plane, is_none) <= std::ssize(plane);
}

template <template <class> class Array>
float ModeArrays<Array>::scale(GainStages kind, const Conversion& run) const {
  if (unit == GainUnit::per_photon) return 1;
  if (unit == GainUnit::per_kev)
    return static_cast<float>(nominal_gains(kind)[0] / run.adu_per_photon);
  const double wanted =
      run.nominal_adu_per_photon != 0 ? run.nominal_adu_per_photon : run.adu_per_photon;
  return nominal_adu_per_photon / static_cast<float>(wanted);
}
template struct ModeArrays<ViewOf>;

template <template <class> class Array>
ThresholdOrigin StageArrays<Array>::threshold_origin(unsigned cell, unsigned below) const {
  using enum ThresholdOrigin;
  if (!threshold.covers(cell)) return absent;
  const auto has_level = [&](unsigned stage) {
    if (level_origin.covers(cell) && level_origin.at(cell, stage).front().is_superseded) {
      return false;
    }
    return level.covers(cell) && level.at(cell, stage).front() != 0;
  };
  if (has_level(below) && has_level(below + 1)) return measured;
  const auto is_set = [](std::uint16_t it) { return it != kNoThreshold; };
  if (cell < imported_threshold_cells && std::ranges::any_of(threshold.at(cell, 0), is_set)) {
    return imported;
  }
  return has_level(below) && is_set(threshold.at(cell, below).front()) ? guessed : absent;
}

template <template <class> class Array>
bool StageArrays<Array>::tells_stage(unsigned cell, unsigned stage) const {
  if (stage == 0) return threshold_origin(cell, 0) != ThresholdOrigin::absent;
  return knows_threshold(cell, 0) && knows_threshold(cell, 1);
}
template struct StageArrays<ViewOf>;
template struct StageArrays<VectorOf>;

std::optional<unsigned> mode_index(const Shape& shape, GainMode mode) {
  if (shape.gain_stages != GainStages::jungfrau) return 0;
  if (!can_be_calibrated(mode)) return std::nullopt;
  return mode.high_gain ? 1 : 0;
}

bool StageMaps::fits_exposure(const Shape& shape, unsigned cell, unsigned stage,
                              GainMode mode) const {
  return std::ranges::none_of(exposures, [&](const PedestalExposure& it) {
    return !exposures_fit(it.exposure, mode.exposure) && it.stage == stage &&
           it.first_cell <= cell && cell <= it.last_cell && mode_index(shape, mode) == it.mode;
  });
}

const ModeArrays<ViewOf>* StageMaps::for_frame(const Shape& shape, unsigned cell,
                                               GainMode mode) const {
  const std::optional<unsigned> index = mode_index(shape, mode);
  if (!index || (shape.planes() == 2 && !tells_stage(cell, 0))) return nullptr;
  if (file_mask.cells != 0 && !file_mask.covers(cell)) return nullptr;
  if (!fits_exposure(shape, cell, 0, mode)) return nullptr;
  const ModeArrays<ViewOf>& arrays = modes[*index];
  return arrays.gain.covers(cell) && arrays.has_pedestals(cell, 0) ? &arrays : nullptr;
}

bool StageMaps::is_mostly_blind(const Shape& shape, unsigned cell, GainMode mode) const {
  const ModeArrays<ViewOf>& arrays = modes[mode_index(shape, mode).value()];
  const std::span pedestal = arrays.pedestal.at(cell, 0), gain = arrays.gain.at(cell, 0);
  const auto blind_are_over_one_in = [&](std::size_t parts, std::size_t step) {
    std::size_t wanted = 0, blind = 0;
    for (std::size_t i = 0; i < pedestal.size(); i += step) {
      if (file_mask.cells != 0 && file_mask.at(cell, 0)[i] != 0) continue;
      const bool is_told =
          shape.planes() == 1 || are_sound(threshold.at(cell, 0)[i], threshold.at(cell, 1)[i]);
      // A nominal gain is missing where the gain file masks the pixel.
      const bool has_gain = arrays.unit == GainUnit::nominal || !std::isnan(gain[i]);
      ++wanted;
      blind += is_told && has_gain && !std::isnan(pedestal[i]) ? 0 : 1;
    }
    return parts * blind > wanted;
  };
  // A sample settles it for nearly every frame. Its step takes it across the columns as well.
  constexpr std::size_t kSampledPixels = 61;
  return blind_are_over_one_in(4, (pedestal.size() / kSampledPixels) | 1U) &&
         blind_are_over_one_in(2, 1);
}

std::optional<StageMaps> stage_maps_in(const Shape& shape, const Bytes& constants) {
  const std::optional<Stored> stored = stored_in(shape, constants);
  return stored ? std::optional(stored->maps) : std::nullopt;
}

Bytes encode_constants(const Shape& shape, const StageConstants& constants, double adu_per_photon) {
  const auto& [normal, high] = constants.modes;
  std::array gains{normal.gain, high.gain};
  const Thresholds threshold = all_in_force(constants);
  std::span<const std::uint16_t> given_thresholds = constants.threshold.values;
  if (threshold.values == constants.threshold.values) given_thresholds = {};
  const BadThresholds bad = bad_thresholds_in(constants, threshold);
  const std::array hidden{hide_masked(constants, bad, gains[0]),
                          hide_masked(constants, bad, gains[1])};
  const std::vector<std::uint32_t> mask = pixel_mask_of(constants, bad);
  std::vector<float> relative_gain(mask.size());
  const double usual = adu_per_photon * normal.scale(shape.gain_stages, {adu_per_photon});
  for (std::size_t i = 0; normal.gain.cells != 0 && i < mask.size(); ++i) {
    const double gain = usual / normal.gain.at(0, 0)[i];
    if (mask[i] == 0 && !std::isnan(gain)) relative_gain[i] = static_cast<float>(gain);
  }
  const unsigned imported = constants.imported_threshold_cells;
  const Header header{
      .nominal_adu_per_photon = normal.nominal_adu_per_photon,
      .pedestal_cells = normal.pedestal.cells,
      .gain_cells = gains[0].cells,
      .threshold_cells = constants.threshold.cells,
      .level_cells = constants.level.cells,
      .has_imported_thresholds = imported != 0,
      .units = {normal.unit, high.unit},
      .high_pedestal_cells = high.pedestal.cells,
      .high_gain_cells = gains[1].cells,
      .mask_cells = constants.file_mask.cells,
      .unmasked_gain_cells = {normal.gain.cells, high.gain.cells},
      .hidden_gains = {static_cast<std::uint32_t>(hidden[0].size()),
                       static_cast<std::uint32_t>(hidden[1].size())},
      .exposures = static_cast<std::uint32_t>(constants.exposures.size()),
      .imported_threshold_cells = imported == ConstantsPart::kEveryCell ? 0 : imported};
  const auto bytes = [](const auto& values) { return std::as_bytes(std::span(values)); };
  const std::array parts{std::as_bytes(std::span(&header, 1)),
                         bytes(normal.pedestal.values),
                         bytes(gains[0].values),
                         bytes(threshold.values),
                         bytes(constants.level.values),
                         bytes(high.pedestal.values),
                         bytes(gains[1].values),
                         bytes(constants.file_mask.values),
                         bytes(constants.flaws),
                         bytes(hidden[0]),
                         bytes(hidden[1]),
                         bytes(constants.exposures),
                         bytes(constants.least_step.values),
                         bytes(constants.level_origin.values),
                         bytes(given_thresholds)};
  return join_constants(shape, constants.offsets, {relative_gain, constants.noise, mask}, parts);
}

StageConstants decode_constants(const Shape& shape, const Bytes& constants, double adu_per_photon,
                                std::vector<std::uint16_t> cells) {
  const std::size_t pixels = shape.frame_pixels();
  StageConstants made;
  made.cells = std::move(cells);
  for (auto& mode : made.modes) mode.pedestal = mode.gain = {0, shape.stages(), pixels};
  made.threshold = {0, 2, pixels};
  made.level = made.least_step = {0, shape.stages(), pixels};
  made.level_origin = {0, shape.stages(), 1};
  made.file_mask = {0, 1, pixels};
  made.flaws.resize(pixels);
  made.offsets.resize(shape.frames * shape.frame_words());
  made.noise.assign(pixels, kUnknown);
  if (constants.empty()) return made;

  const PixelMaps maps = pixel_maps_in(shape, constants);
  std::ranges::copy(offsets_in(shape, constants), made.offsets.begin());
  std::ranges::copy(maps.noise, made.noise.begin());
  const std::optional<Stored> stored = stored_in(shape, constants);
  stored ? copy_stored(*stored, made) : make_one_stage(shape, constants, adu_per_photon, made);
  if (stored && stored->header.has_causes != 0) return made;
  recover_file_mask(made);
  for (std::size_t i = 0; i < pixels; ++i) {
    if (!std::isnan(maps.noise[i])) made.flaws[i] = maps.mask[i] & (kBadOffset | kBadNoise);
  }
  return made;
}

}  // namespace trainline
