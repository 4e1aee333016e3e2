#include "processing/stage_maps.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "processing/constants.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
// Beyond these, a constant is a mistake, and the arithmetic could overflow.
constexpr float kLeastGain = 1e-6F;
constexpr float kLargestConstant = 1e6F;

// The arrays follow in this order, each from a multiple of 64 bytes.
struct alignas(64) Header {
  Supplement kind = Supplement::stage_maps;
  float nominal_adu_per_photon = 0;
  std::uint32_t pedestal_cells = 0;
  std::uint32_t gain_cells = 0;
  std::uint32_t threshold_cells = 0;
  std::uint32_t level_cells = 0;
  std::array<std::uint32_t, 10> unused{};
};

std::size_t padded(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

std::uint16_t as_word(float value) {
  return std::isnan(value) ? 0 : static_cast<std::uint16_t>(std::clamp(value, 0.0F, 65535.0F));
}

void repeat_for_cells(CellPlanes<std::vector<float>>& array, unsigned cells) {
  if (array.cells != 1) return;
  const std::size_t one = array.values.size();
  array.values.resize(one * cells);
  for (std::size_t at = one; at < array.values.size(); at += one) {
    std::copy_n(array.values.data(), one, array.values.data() + at);
  }
  array.cells = cells;
}

// A mask lives on as gains of NaN, so that dark runs, which keep the gains, keep it too.
void apply_mask(const CellPlanes<std::vector<float>>& mask, StageConstants& made) {
  if (mask.cells == 0) return;
  repeat_for_cells(made.gain, mask.cells);
  std::vector<unsigned> masked_cells(mask.pixels);
  for (unsigned cell = 0; cell < made.gain.cells; ++cell) {
    const std::span gain = made.gain.at(cell, 0);
    for (std::size_t i = 0; i < gain.size(); ++i) {
      if (mask.covers(cell) && mask.at(cell, 0)[i] == 0) continue;
      gain[i] = kUnknown;
      if (++masked_cells[i] == made.gain.cells) made.mask[i] = kMaskedByFile;
    }
  }
}

}  // namespace

std::optional<StageMaps> stage_maps_in(const Shape& shape, const Bytes& constants) {
  std::span<const std::byte> rest = supplement_in(shape, constants, Supplement::stage_maps);
  if (rest.empty()) return std::nullopt;
  Header header;
  check(rest.size() >= sizeof header, "stage maps have a header");
  std::memcpy(&header, rest.data(), sizeof header);
  rest = rest.subspan(sizeof header);
  const auto take = [&]<class T>(CellPlanes<ViewOf<T>>& array, unsigned cells, unsigned planes) {
    const std::size_t count = std::size_t{cells} * planes * shape.frame_pixels();
    check(padded(count * sizeof(T)) <= rest.size(), "stage maps are whole");
    array = {cells, planes, shape.frame_pixels(), {reinterpret_cast<const T*>(rest.data()), count}};
    rest = rest.subspan(padded(count * sizeof(T)));
  };
  StageMaps maps{.nominal_adu_per_photon = header.nominal_adu_per_photon};
  take(maps.pedestal, header.pedestal_cells, shape.stages());
  take(maps.gain, header.gain_cells, shape.stages());
  take(maps.threshold, header.threshold_cells, 2);
  take(maps.level, header.level_cells, shape.stages());
  return maps;
}

Bytes encode_constants(const Shape& shape, const StageConstants& constants, double adu_per_photon) {
  const std::size_t pixels = shape.frame_pixels();
  std::vector<float> relative_gain(pixels);
  for (std::size_t i = 0; i < pixels; ++i) {
    const double gain = adu_per_photon / constants.gain.at(0, 0)[i];
    if (constants.mask[i] == 0 && !std::isnan(gain)) relative_gain[i] = static_cast<float>(gain);
  }
  const Header header{.nominal_adu_per_photon = constants.nominal_adu_per_photon,
                      .pedestal_cells = constants.pedestal.cells,
                      .gain_cells = constants.gain.cells,
                      .threshold_cells = constants.threshold.cells,
                      .level_cells = constants.level.cells};
  const std::array<std::span<const std::byte>, 5> parts{
      std::as_bytes(std::span(&header, 1)), std::as_bytes(std::span(constants.pedestal.values)),
      std::as_bytes(std::span(constants.gain.values)),
      std::as_bytes(std::span(constants.threshold.values)),
      std::as_bytes(std::span(constants.level.values))};
  return join_constants(shape, constants.offsets, {relative_gain, constants.noise, constants.mask},
                        parts);
}

StageConstants constants_from(const Shape& shape, ImportedArrays arrays) {
  const std::size_t pixels = shape.frame_pixels();
  StageConstants made;
  made.pedestal = std::move(arrays.pedestal);
  made.gain = std::move(arrays.gain);
  made.noise.assign(pixels, kUnknown);
  made.mask.resize(pixels);
  for (float& value : made.pedestal.values) {
    if (!(std::abs(value) <= kLargestConstant)) value = kUnknown;
  }
  for (float& value : made.gain.values) {
    if (!(std::abs(value) >= kLeastGain && std::abs(value) <= kLargestConstant)) value = kUnknown;
  }

  const auto& threshold = arrays.threshold;
  made.threshold = {threshold.cells, 2, pixels,
                    std::vector<std::uint16_t>(threshold.values.size())};
  std::ranges::transform(threshold.values, made.threshold.values.begin(), as_word);
  for (std::size_t at = 0; at < threshold.values.size(); ++at) {
    if (std::isnan(threshold.values[at])) made.mask[at % pixels] |= kBadGain;
  }
  apply_mask(arrays.mask, made);

  for (std::size_t i = 0; i < pixels; ++i) {
    const auto is_never_known = [i](const auto& array) {
      for (unsigned cell = 0; cell < array.cells; ++cell) {
        if (!std::isnan(array.at(cell, 0)[i])) return false;
      }
      return true;
    };
    if (made.mask[i] == 0 && is_never_known(made.gain)) made.mask[i] = kBadGain;
    if (is_never_known(made.pedestal)) made.mask[i] |= kBadOffset;
    if ((made.mask[i] & kBadGain) == 0) continue;
    for (unsigned cell = 0; cell < made.gain.cells; ++cell) made.gain.at(cell, 0)[i] = kUnknown;
  }
  for (unsigned position = 0; position < shape.frames; ++position) {
    for (const float pedestal : made.pedestal.at(position, 0)) {
      made.offsets.push_back(as_word(std::rint(pedestal)));
    }
    if (shape.planes() == 1) continue;
    std::ranges::copy(made.threshold.at(position, 0), std::back_inserter(made.offsets));
  }
  return made;
}

}  // namespace trainline
