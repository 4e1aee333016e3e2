#include "processing/stage_darks.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <stdexcept>

#include "processing/bad_pixels.h"
#include "processing/constants.h"
#include "processing/jungfrau.h"
#include "processing/piece.h"
#include "processing/stage_maps.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::size_t kMostDarkBytes = 1'500'000'000;
constexpr std::size_t kMostStageDarkTrains = 1500;
// Each stage's nominal gain, as a share of the first stage's.
constexpr std::array kJungfrauGains{1.0, -1.439 / 41, -0.1145 / 41};
constexpr std::array kAgipdGains{1.0, 1 / 35.0, 1 / 35.0 / 4.5};
// Until the next stage has had its dark run, a gain signal this far above a stage's level counts as
// that next stage, whose photons are then unknown.
constexpr int kLeastLevelStep = 300;

// Over the frames of one cell in one stage. They are integers, so that all machines agree.
struct Sums {
  std::vector<std::uint32_t> samples;
  std::vector<std::uint64_t> adc, squares, gain_signal;

  [[nodiscard]] double mean(const std::vector<std::uint64_t>& sums, std::size_t i) const {
    return samples[i] == 0 ? kUnknown : static_cast<double>(sums[i]) / samples[i];
  }
};

class Renewal {
 public:
  Renewal(const Shape& shape, const StageDark& dark)
      : shape_(shape),
        dark_(dark),
        pixels_(shape.frame_pixels()),
        levels_(pixels_),
        squares_(pixels_),
        samples_(pixels_) {}

  Bytes make() {
    std::map<unsigned, std::vector<Bytes>> by_cell;
    std::map<unsigned, unsigned> cell_by_position;
    for (const DarkFrame& frame : dark_frames_in(shape_, dark_.pieces)) {
      by_cell[frame.chunk.cell()].push_back(frame.bytes);
      cell_by_position.try_emplace(frame.chunk.position, frame.chunk.cell());
    }
    start_from_earlier(std::max(shape_.frames, by_cell.empty() ? 0 : by_cell.rbegin()->first + 1));
    for (const auto& [cell, frames] : by_cell) measure(cell, frames);
    if (has_first_stage_) {
      for (const auto& [position, cell] : cell_by_position) set_offsets(position, cell);
      mask_bad_pixels();
    }
    if (!made_.has_imported_gains()) set_nominal_gains();
    return encode_constants(shape_, made_, dark_.adu_per_photon);
  }

 private:
  template <class T>
  CellPlanes<std::vector<T>> widened(const CellPlanes<ViewOf<T>>& earlier, unsigned cells,
                                     unsigned planes, T unknown) const {
    cells = std::max(cells, earlier.cells);
    CellPlanes<std::vector<T>> array{cells, planes, pixels_,
                                     std::vector<T>(pixels_ * planes * cells, unknown)};
    for (unsigned cell = 0; cell < cells && earlier.covers(cell); ++cell) {
      std::copy_n(earlier.at(cell, 0).data(), planes * pixels_, array.at(cell, 0).data());
    }
    return array;
  }

  void start_from_earlier(unsigned cells) {
    const auto maps = dark_.earlier.empty() ? std::nullopt : stage_maps_in(shape_, dark_.earlier);
    const StageMaps earlier = maps.value_or(StageMaps{});
    if (!maps || !maps->has_imported_gains()) {
      made_.nominal_adu_per_photon = static_cast<float>(dark_.adu_per_photon);
    }
    made_.pedestal = widened(earlier.pedestal, cells, shape_.stages(), kUnknown);
    made_.gain = widened(earlier.gain, 1, shape_.stages(), kUnknown);
    if (shape_.planes() == 2) {
      made_.threshold = widened<std::uint16_t>(earlier.threshold, cells, 2, UINT16_MAX);
      made_.level = widened<std::uint16_t>(earlier.level, cells, shape_.stages(), 0);
    }
    made_.offsets.resize(shape_.frames * shape_.frame_words());
    made_.noise.resize(pixels_);
    made_.mask.assign(pixels_, kNoDark);
    if (!maps) return;
    const PixelMaps pixel_maps = pixel_maps_in(shape_, dark_.earlier);
    std::ranges::copy(offsets_in(shape_, dark_.earlier), made_.offsets.begin());
    std::ranges::copy(pixel_maps.noise, made_.noise.begin());
    std::ranges::copy(pixel_maps.mask, made_.mask.begin());
  }

  // The stage that most of a JUNGFRAU's pixels are in. The rest are faulty, or have had light.
  [[nodiscard]] unsigned stage_of(std::span<const std::uint16_t> frame) const {
    if (shape_.gain_stages != GainStages::jungfrau) return dark_.agipd_stage;
    std::array<std::size_t, 4> counts{};
    for (const std::uint16_t word : frame) ++counts[jungfrau::stage_of(word)];
    return std::max_element(counts.begin(), counts.begin() + 3) - counts.begin();
  }

  void measure(unsigned cell, const std::vector<Bytes>& chunks) {
    const bool is_jungfrau = shape_.gain_stages == GainStages::jungfrau;
    std::map<unsigned, Sums> by_stage;
    std::vector<std::uint16_t> frame(shape_.frame_words());
    for (const Bytes& chunk : chunks) {
      if (!decode_chunk(chunk.span(), frame)) {
        throw std::runtime_error("a frame of the dark run does not decode");
      }
      const unsigned stage = stage_of(frame);
      Sums& sums = by_stage[stage];
      sums.samples.resize(pixels_);
      for (auto* sum : {&sums.adc, &sums.squares, &sums.gain_signal}) sum->resize(pixels_);
      for (std::size_t i = 0; i < pixels_; ++i) {
        if (is_jungfrau && jungfrau::stage_of(frame[i]) != stage) continue;
        const std::uint64_t adc = is_jungfrau ? frame[i] & jungfrau::kAdcBits : frame[i];
        ++sums.samples[i];
        sums.adc[i] += adc;
        sums.squares[i] += adc * adc;
        if (shape_.planes() == 2) sums.gain_signal[i] += frame[pixels_ + i];
      }
    }
    for (const auto& [stage, sums] : by_stage) take(cell, stage, sums);
  }

  void take(unsigned cell, unsigned stage, const Sums& sums) {
    const std::span pedestal = made_.pedestal.at(cell, stage);
    for (std::size_t i = 0; i < pixels_; ++i) {
      pedestal[i] = static_cast<float>(sums.mean(sums.adc, i));
      if (stage != 0 || sums.samples[i] == 0) continue;
      levels_[i] += sums.adc[i];
      samples_[i] += sums.samples[i];
      const std::uint64_t spread = sums.squares[i] * sums.samples[i] - sums.adc[i] * sums.adc[i];
      squares_[i] += spread / sums.samples[i];
    }
    has_first_stage_ |= stage == 0;
    if (shape_.planes() == 1) return;
    for (std::size_t i = 0; i < pixels_; ++i) {
      const auto level = static_cast<int>(std::lrint(sums.mean(sums.gain_signal, i)));
      made_.level.at(cell, stage)[i] = std::max(level, 1);
      for (unsigned below = 0; below < 2; ++below) set_threshold(cell, below, i);
    }
  }

  void set_threshold(unsigned cell, unsigned below, std::size_t i) {
    const int lower = made_.level.at(cell, below)[i];
    const int upper = made_.level.at(cell, below + 1)[i];
    std::uint16_t& threshold = made_.threshold.at(cell, below)[i];
    if (lower != 0 && upper != 0) {
      threshold = (lower + upper) / 2;
    } else if (lower != 0 && !made_.has_imported_gains()) {
      threshold = std::min(lower + kLeastLevelStep, int{UINT16_MAX});
    }
  }

  void set_offsets(unsigned position, unsigned cell) {
    std::uint16_t* offsets = made_.offsets.data() + position * shape_.frame_words();
    std::ranges::transform(made_.pedestal.at(cell, 0), offsets, [](float pedestal) {
      return std::isnan(pedestal) ? 0 : std::lrint(pedestal);
    });
    if (shape_.planes() == 2) std::ranges::copy(made_.level.at(cell, 0), offsets + pixels_);
  }

  void mask_bad_pixels() {
    std::vector<float> levels(pixels_);
    for (std::size_t i = 0; i < pixels_; ++i) {
      const double samples = std::max(samples_[i], 1U);
      levels[i] = static_cast<float>(static_cast<double>(levels_[i]) / samples);
      made_.noise[i] = static_cast<float>(std::sqrt(static_cast<double>(squares_[i]) / samples));
      made_.mask[i] &= made_.has_imported_gains() ? kBadGain | kMaskedByFile : 0;
      if (samples_[i] == 0) made_.mask[i] |= kBadOffset;
    }
    mask_dark_outliers(levels, made_.noise, made_.mask);
    for (unsigned cell = 0; cell < made_.pedestal.cells; ++cell) {
      const std::span pedestal = made_.pedestal.at(cell, 0);
      for (std::size_t i = 0; i < pixels_; ++i) {
        if (made_.mask[i] != 0) pedestal[i] = kUnknown;
      }
    }
  }

  void set_nominal_gains() {
    const auto& shares = shape_.gain_stages == GainStages::jungfrau ? kJungfrauGains : kAgipdGains;
    for (std::size_t i = 0; i < pixels_; ++i) {
      const float relative = dark_.relative_gain.empty() ? 1 : dark_.relative_gain[i];
      if (!is_usable_gain(relative)) made_.mask[i] |= kBadGain;
      for (unsigned stage = 0; stage < shape_.stages(); ++stage) {
        made_.gain.at(0, stage)[i] =
            is_usable_gain(relative)
                ? static_cast<float>(dark_.adu_per_photon * shares[stage] / relative)
                : kUnknown;
      }
    }
  }

  const Shape& shape_;
  const StageDark& dark_;
  std::size_t pixels_;
  StageConstants made_;
  // Of the first stage, by pixel and over all cells. The squares are about each cell's mean.
  std::vector<std::uint64_t> levels_, squares_;
  std::vector<std::uint32_t> samples_;
  bool has_first_stage_ = false;
};

}  // namespace

unsigned most_stage_dark_trains(const Shape& shape) {
  return std::clamp<std::size_t>(kMostDarkBytes / shape.fragment_bytes(), kMostDarkTrains,
                                 kMostStageDarkTrains);
}

Bytes compute_stage_constants(const Shape& shape, const StageDark& dark) {
  return Renewal(shape, dark).make();
}

}  // namespace trainline
