#include "processing/calibration/stage_darks.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <stdexcept>

#include "processing/calibration/bad_cells.h"
#include "processing/calibration/bad_pixels.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"
#include "processing/calibration/stage_renewal.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::size_t kMostDarkBytes = 1'500'000'000;
constexpr std::size_t kMostStageDarkTrains = 1500;
// Until the next stage has had its dark run, a gain signal this far above a stage's level has left
// that stage.
constexpr int kGuessedStep = 300;
// A threshold needs two levels that are so far apart, in ADU and in the gain signal's RMS.
constexpr float kLeastStep = 30;
constexpr float kLeastStepInNoise = 6;
constexpr float kSwitchInNoise = 3;  // Levels that are nearer than this are of one stage.
// A cell's frames in one mode and stage are strays if they are fewer than this, and the run has so
// many times more of others.
constexpr std::size_t kEnoughFrames = 8;
constexpr std::size_t kStrayRatio = 4;

// Over the frames of one cell in one stage. They are integers, so that all machines agree.
struct Sums {
  std::size_t frames = 0;
  std::vector<std::uint32_t> samples;
  std::vector<std::uint64_t> adc, squares, gain_signal, signal_squares;

  [[nodiscard]] double mean(const std::vector<std::uint64_t>& sums, std::size_t i) const {
    return samples[i] == 0 ? kUnknown : static_cast<double>(sums[i]) / samples[i];
  }
  // The variance of the ADC values, times the square of their number.
  [[nodiscard]] std::uint64_t spread(std::size_t i) const {
    return squares[i] * samples[i] - adc[i] * adc[i];
  }
  [[nodiscard]] float noise(std::size_t i) const {
    return static_cast<float>(std::sqrt(static_cast<double>(spread(i))) / std::max(samples[i], 1U));
  }
  [[nodiscard]] float signal_noise(std::size_t i) const {
    const std::uint64_t spread = signal_squares[i] * frames - gain_signal[i] * gain_signal[i];
    return static_cast<float>(std::sqrt(static_cast<double>(spread)) / static_cast<double>(frames));
  }
};

// The frames of a dark run that are in one gain mode.
struct Series {
  std::map<unsigned, std::vector<Bytes>> by_cell;
  std::map<unsigned, unsigned> cell_by_position;  // The last train's, as the catalog records.
};

// Renews the pedestals of one gain mode, and what follows from them.
class Renewal {
 public:
  Renewal(const Shape& shape, const StageDark& dark, unsigned mode, StageConstants& made,
          std::vector<ConstantsPart>& measured, RenewedConstants& renewed)
      : shape_(shape),
        dark_(dark),
        pixels_(shape.frame_pixels()),
        high_gain_(mode == 1),
        made_(made),
        pedestal_(made.modes.at(mode).pedestal),
        measured_(measured),
        renewed_(renewed),
        levels_(pixels_),
        squares_(pixels_),
        samples_(pixels_) {}

  // True if there were frames in the first stage, which give the noise and the bad pixels.
  // `most_frames` is of any one cell and mode of the run.
  bool apply(const Series& series, std::size_t most_frames) {
    const unsigned last_cell = series.by_cell.rbegin()->first;
    widen_to_cell(shape_, pedestal_, last_cell, kUnknown);
    if (shape_.planes() == 2) {
      widen_to_cell<std::uint16_t>(shape_, made_.threshold, last_cell, kNoThreshold);
      widen_to_cell<std::uint16_t>(shape_, made_.level, last_cell, 0);
    }
    for (const auto& [cell, frames] : series.by_cell) measure(cell, frames, most_frames);
    // A few dead cells do not put the run in doubt.
    if (2 * std::size_t{renewed_.unswitched_cells} <= series.by_cell.size())
      renewed_.unswitched_cells = 0;
    if (bad_by_cell_.empty()) return false;
    for (const auto& [position, cell] : series.cell_by_position) set_offsets(position, cell);
    mask_bad_pixels();
    return true;
  }

 private:
  // kNoStage if a JUNGFRAU's word is no measurement.
  static unsigned stage_of_word(std::uint16_t word) {
    return jungfrau::is_unknown(word, {}) ? jungfrau::kNoStage : jungfrau::stage_of(word);
  }

  // The stage that most of a JUNGFRAU's pixels are in. The rest are faulty, or have had light.
  [[nodiscard]] unsigned stage_of(std::span<const std::uint16_t> frame) const {
    if (shape_.gain_stages != GainStages::jungfrau) return dark_.agipd_stage;
    std::array<std::size_t, 4> counts{};
    for (const std::uint16_t word : frame) ++counts[stage_of_word(word)];
    const auto* most = std::max_element(counts.begin(), counts.begin() + 3);
    return *most == 0 ? jungfrau::kNoStage : most - counts.begin();
  }

  void measure(unsigned cell, const std::vector<Bytes>& chunks, std::size_t most_frames) {
    const bool is_jungfrau = shape_.gain_stages == GainStages::jungfrau;
    std::map<unsigned, Sums> by_stage;
    std::vector<std::uint16_t> frame(shape_.frame_words());
    for (const Bytes& chunk : chunks) {
      if (!decode_chunk(chunk.span(), frame)) {
        throw std::runtime_error("a frame of the dark run does not decode");
      }
      const unsigned stage = stage_of(frame);
      if (stage == jungfrau::kNoStage) continue;
      Sums& sums = by_stage[stage];
      ++sums.frames;
      sums.samples.resize(pixels_);
      for (auto* sum : {&sums.adc, &sums.squares, &sums.gain_signal, &sums.signal_squares})
        sum->resize(pixels_);
      for (std::size_t i = 0; i < pixels_; ++i) {
        if (is_jungfrau && stage_of_word(frame[i]) != stage) continue;
        const std::uint64_t adc = is_jungfrau ? frame[i] & jungfrau::kAdcBits : frame[i];
        ++sums.samples[i];
        sums.adc[i] += adc;
        sums.squares[i] += adc * adc;
        if (shape_.planes() == 1) continue;
        const std::uint64_t signal = frame[pixels_ + i];
        sums.gain_signal[i] += signal;
        sums.signal_squares[i] += signal * signal;
      }
    }
    for (const auto& [stage, sums] : by_stage) {
      const bool is_stray = sums.frames < kEnoughFrames && sums.frames * kStrayRatio <= most_frames;
      if (!is_stray || (sums.frames > 1 && lacks_pedestals(cell, stage))) take(cell, stage, sums);
    }
  }

  [[nodiscard]] bool lacks_pedestals(unsigned cell, unsigned stage) const {
    return std::ranges::all_of(pedestal_.at(cell, stage), [](float it) { return std::isnan(it); });
  }

  void take(unsigned cell, unsigned stage, const Sums& sums) {
    ConstantsPart& part = measured_.emplace_back(ConstantsPart{.high_gain = high_gain_});
    part.stage = stage;
    part.first_cell = part.last_cell = cell;
    const std::span pedestal = pedestal_.at(cell, stage);
    for (std::size_t i = 0; i < pixels_; ++i) {
      pedestal[i] = static_cast<float>(sums.mean(sums.adc, i));
    }
    stage == 0 ? take_noise(cell, sums) : take_later_noise(stage, sums);
    if (shape_.planes() == 2) take_levels(cell, stage, sums);
  }

  void take_noise(unsigned cell, const Sums& sums) {
    std::vector<float> noise(pixels_);
    for (std::size_t i = 0; i < pixels_; ++i) {
      if (sums.samples[i] == 0) continue;
      levels_[i] += sums.adc[i];
      samples_[i] += sums.samples[i];
      squares_[i] += sums.spread(i) / sums.samples[i];
      noise[i] = sums.noise(i);
    }
    bad_by_cell_[cell] = find_bad_cells(noise, sums.frames);
    if (sums.frames >= kLeastFramesForCellNoise) {
      renewed_.cell_noise.at(high_gain_ ? 1 : 0)[cell] = noise_level_of(std::move(noise));
    }
  }

  // That of the noisiest cell.
  void take_later_noise(unsigned stage, const Sums& sums) {
    if (sums.frames < 2) return;
    std::vector<float> noise(pixels_);
    for (std::size_t i = 0; i < pixels_; ++i) noise[i] = sums.noise(i);
    float& level = renewed_.later_noise[stage + (high_gain_ ? 3 : 0)];
    level = std::max(level, noise_level_of(std::move(noise)));
  }

  // An AGIPD's frames do not tell their stage, so their gain signal must bear out the user's word.
  void take_levels(unsigned cell, unsigned stage, const Sums& sums) {
    std::ranges::transform(
        std::views::iota(std::size_t{0}, pixels_), made_.level.at(cell, stage).begin(),
        [&](std::size_t i) { return std::max(std::lrint(sums.mean(sums.gain_signal, i)), 1L); });
    bool has_switched = true;
    for (unsigned below = stage == 2 ? 1 : 0; below <= std::min(stage, 1U); ++below) {
      if (made_.threshold_origin(cell, below) == ThresholdOrigin::measured) {
        has_switched &= measure_thresholds(cell, below, sums);
      } else if (made_.knows_threshold(cell, below)) {
        has_switched &= check_levels(cell, stage, below);
      } else if (below == stage) {
        std::ranges::transform(
            made_.level.at(cell, stage), made_.threshold.at(cell, below).begin(),
            [](int level) { return std::min(level + kGuessedStep, kNoThreshold - 1); });
      }
    }
    if (!has_switched) ++renewed_.unswitched_cells;
  }

  // False if most pixels have not switched.
  bool measure_thresholds(unsigned cell, unsigned below, const Sums& sums) {
    ConstantsPart& part = measured_.emplace_back(ConstantsPart{ConstantsPart::Kind::thresholds});
    part.stage = below;
    part.first_cell = part.last_cell = cell;
    const std::span threshold = made_.threshold.at(cell, below);
    std::size_t switched = 0;
    for (std::size_t i = 0; i < pixels_; ++i) {
      const int lower = made_.level.at(cell, below)[i];
      const int upper = made_.level.at(cell, below + 1)[i];
      const auto are_apart = [&](float in_noise) {
        return static_cast<float>(upper - lower) >=
               std::max(kLeastStep, in_noise * sums.signal_noise(i));
      };
      const std::uint16_t none = below == 0 ? kBadThreshold : kNoThreshold;
      threshold[i] = are_apart(kLeastStepInNoise) ? (lower + upper) / 2 : none;
      switched += are_apart(kSwitchInNoise) ? 1 : 0;
    }
    return 2 * switched >= pixels_;
  }

  // A pixel that an imported threshold puts in another stage has given no pedestal of this one.
  // False if that is so of most.
  bool check_levels(unsigned cell, unsigned stage, unsigned below) {
    std::size_t strays = 0;
    for (std::size_t i = 0; i < pixels_; ++i) {
      const std::uint16_t threshold = made_.threshold.at(cell, below)[i];
      const bool is_above = made_.level.at(cell, stage)[i] > threshold;
      if (threshold == kBadThreshold || is_above == (stage > below)) continue;
      pedestal_.at(cell, stage)[i] = kUnknown;
      ++strays;
    }
    return 2 * strays <= pixels_;
  }

  void set_offsets(unsigned position, unsigned cell) {
    std::uint16_t* offsets = made_.offsets.data() + position * shape_.frame_words();
    std::ranges::transform(pedestal_.at(cell, 0), offsets, [](float pedestal) {
      return std::isnan(pedestal) ? 0 : std::lrint(pedestal);
    });
    if (shape_.planes() == 2) std::ranges::copy(made_.level.at(cell, 0), offsets + pixels_);
  }

  // A bad pixel also loses these cells' pedestals, and so stays masked in them when a later dark
  // run is of other cells, or of the other mode.
  void mask_bad_pixels() {
    std::vector<float> levels(pixels_);
    std::vector<std::uint32_t> mask(pixels_);
    for (std::size_t i = 0; i < pixels_; ++i) {
      const double samples = std::max(samples_[i], 1U);
      levels[i] = static_cast<float>(static_cast<double>(levels_[i]) / samples);
      made_.noise[i] = static_cast<float>(std::sqrt(static_cast<double>(squares_[i]) / samples));
      if (samples_[i] == 0) mask[i] = kBadOffset;
    }
    mask_dark_outliers(levels, made_.noise, mask);
    std::ranges::copy(mask, made_.flaws.begin());
    for (const auto& [cell, bad] : bad_by_cell_) {
      const std::span pedestal = pedestal_.at(cell, 0);
      for (const std::uint32_t pixel : bad) pedestal[pixel] = kUnknown;
      for (std::size_t i = 0; i < pixels_; ++i) {
        if (mask[i] != 0) pedestal[i] = kUnknown;
      }
    }
  }

  const Shape& shape_;
  const StageDark& dark_;
  std::size_t pixels_;
  bool high_gain_;
  StageConstants& made_;
  FloatPlanes& pedestal_;
  std::vector<ConstantsPart>& measured_;
  RenewedConstants& renewed_;
  // Of the first stage, by pixel and over all cells. The squares are about each cell's mean.
  std::vector<std::uint64_t> levels_, squares_;
  std::vector<std::uint32_t> samples_;
  std::map<unsigned, std::vector<std::uint32_t>> bad_by_cell_;  // Of each cell that had that stage.
};

}  // namespace

unsigned most_stage_dark_trains(const Shape& shape) {
  return std::clamp<std::size_t>(kMostDarkBytes / shape.fragment_bytes(), kMostDarkTrains,
                                 kMostStageDarkTrains);
}

RenewedConstants compute_stage_constants(const Shape& shape, const StageDark& dark) {
  const std::vector<DarkFrame> frames = dark_frames_in(shape, dark.pieces);
  std::map<unsigned, Series> by_mode;
  std::size_t most_frames = 0;
  for (const auto& [chunk, bytes] : frames) {
    const std::optional<unsigned> mode = mode_index(shape, chunk.mode);
    if (!mode) continue;
    std::vector<Bytes>& of_cell = by_mode[*mode].by_cell[chunk.cell()];
    of_cell.push_back(bytes);
    most_frames = std::max(most_frames, of_cell.size());
    by_mode[*mode].cell_by_position[chunk.row()] = chunk.cell();
  }
  RenewedConstants renewed{.only_fixed_gain = by_mode.empty() && !frames.empty()};
  StageConstants made = decode_constants(shape, dark.earlier, dark.adu_per_photon);
  std::vector<ConstantsPart> origins;
  for (const auto& [mode, series] : by_mode) {
    if (Renewal(shape, dark, mode, made, origins, renewed).apply(series, most_frames)) {
      renewed.noise_in_high_gain = mode == 1;
    }
  }
  if (made.modes[0].unit == GainUnit::nominal) {
    set_nominal_gains(shape, dark.adu_per_photon, dark.relative_gain, made);
  }
  const ExposureTime exposure = exposure_of_dark(shape, dark.pieces);
  for (ConstantsPart& measured : origins) measured.exposure = exposure;
  std::ranges::copy(inherited(dark.earlier_parts, dark.earlier_run), std::back_inserter(origins));
  renewed.parts = parts_of(shape, made, origins, dark.earlier_run);
  note_exposures(renewed.parts, made);
  renewed.constants = encode_constants(shape, made, dark.adu_per_photon);
  return renewed;
}

}  // namespace trainline
