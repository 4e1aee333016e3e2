#include "processing/calibration/stage_darks.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <stdexcept>
#include <utility>

#include "base/nominal_gains.h"
#include "processing/calibration/bad_cells.h"
#include "processing/calibration/bad_pixels.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"
#include "processing/calibration/stage_renewal.h"
#include "processing/calibration/thresholds.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::size_t kMostDarkBytes = 1'500'000'000;
constexpr std::size_t kMostStageDarkTrains = 1500;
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
  // That most pixels stay within.
  [[nodiscard]] float noise_level() const {
    std::vector<float> all(samples.size());
    for (std::size_t i = 0; i < all.size(); ++i) all[i] = noise(i);
    return noise_level_of(std::move(all));
  }
  [[nodiscard]] float signal_noise(std::size_t i) const {
    const std::uint64_t spread = signal_squares[i] * frames - gain_signal[i] * gain_signal[i];
    return static_cast<float>(std::sqrt(static_cast<double>(spread)) / static_cast<double>(frames));
  }
};

// kNoStage if a JUNGFRAU's word is no measurement.
unsigned stage_of_word(std::uint16_t word) {
  return jungfrau::is_unknown(word, {}) ? jungfrau::kNoStage : jungfrau::stage_of(word);
}

// The stage that most of a JUNGFRAU's pixels are in. The rest are faulty, or have had light.
unsigned stage_of_most(std::span<const std::uint16_t> frame) {
  std::array<std::size_t, 4> counts{};
  for (const std::uint16_t word : frame) ++counts[stage_of_word(word)];
  const auto* most = std::max_element(counts.begin(), counts.begin() + 3);
  return *most == 0 ? jungfrau::kNoStage : most - counts.begin();
}

std::size_t bytes_of_sums(const Shape& shape) {
  return shape.frame_pixels() *
         (sizeof(std::uint32_t) + 2 * shape.planes() * sizeof(std::uint64_t));
}

// The frames of one cell in one gain mode.
struct CellFrames {
  std::size_t count = 0;
  std::vector<Bytes> chunks;  // Those that are not in the sums yet.
  std::size_t chunk_bytes = 0;
  std::map<unsigned, Sums> by_stage;

  void add_up(const Shape& shape, unsigned agipd_stage) {
    const bool is_jungfrau = shape.gain_stages == GainStages::jungfrau;
    const std::size_t pixels = shape.frame_pixels();
    std::vector<std::uint16_t> frame(shape.frame_words());
    chunk_bytes = 0;
    for (const Bytes& chunk : std::exchange(chunks, {})) {
      if (!decode_chunk(chunk.span(), frame)) {
        throw std::runtime_error("a frame of the dark run does not decode");
      }
      const unsigned stage = is_jungfrau ? stage_of_most(frame) : agipd_stage;
      if (stage == jungfrau::kNoStage) continue;
      Sums& sums = by_stage[stage];
      ++sums.frames;
      sums.samples.resize(pixels);
      for (auto* sum : {&sums.adc, &sums.squares}) sum->resize(pixels);
      for (auto* sum : {&sums.gain_signal, &sums.signal_squares}) {
        sum->resize(shape.planes() == 1 ? 0 : pixels);
      }
      for (std::size_t i = 0; i < pixels; ++i) {
        if (is_jungfrau && stage_of_word(frame[i]) != stage) continue;
        const std::uint64_t adc = is_jungfrau ? frame[i] & jungfrau::kAdcBits : frame[i];
        ++sums.samples[i];
        sums.adc[i] += adc;
        sums.squares[i] += adc * adc;
        if (shape.planes() == 1) continue;
        const std::uint64_t signal = frame[pixels + i];
        sums.gain_signal[i] += signal;
        sums.signal_squares[i] += signal * signal;
      }
    }
  }
};

// The frames of a dark run that are in one gain mode.
struct Series {
  std::map<unsigned, CellFrames> by_cell;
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
  bool apply(Series& series, std::size_t most_frames) {
    const unsigned last_cell = series.by_cell.rbegin()->first;
    widen_to_cell(shape_, pedestal_, last_cell, kUnknown);
    if (shape_.planes() == 2) {
      widen_to_cell<std::uint16_t>(shape_, made_.threshold, last_cell, kNoThreshold);
      widen_to_cell<std::uint16_t>(shape_, made_.level, last_cell, 0);
      widen(made_.least_step, made_.level.cells, least_step_for(0));
      widen(made_.level_origin, made_.level.cells, {});
    }
    for (auto& [cell, frames] : series.by_cell) measure(cell, std::move(frames), most_frames);
    // A few dead cells do not put the run in doubt.
    renewed_.unswitched_cells = spoilt_cells_;
    if (2 * (failed_cells_ + spoilt_cells_) > series.by_cell.size()) {
      renewed_.unswitched_cells += failed_cells_;
    }
    if (bad_by_cell_.empty()) return false;
    for (const auto& [position, cell] : series.cell_by_position) set_offsets(position, cell);
    mask_bad_pixels();
    return true;
  }

 private:
  void measure(unsigned cell, CellFrames frames, std::size_t most_frames) {
    frames.add_up(shape_, dark_.agipd_stage);
    for (const auto& [stage, sums] : frames.by_stage) {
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
    const bool renews = !lacks_pedestals(cell, stage);
    const std::span pedestal = pedestal_.at(cell, stage);
    for (std::size_t i = 0; i < pixels_; ++i) {
      pedestal[i] = static_cast<float>(sums.mean(sums.adc, i));
    }
    stage == 0 ? take_noise(cell, sums) : take_later_noise(stage, sums);
    if (shape_.planes() == 2) judge_levels(cell, stage, sums, renews);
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
    float& level = renewed_.later_noise[stage + (high_gain_ ? 3 : 0)];
    level = std::max(level, sums.noise_level());
  }

  // An AGIPD's frames do not tell their stage, so their gain signal must bear out the user's word.
  void judge_levels(unsigned cell, unsigned stage, const Sums& sums, bool renews) {
    const bool is_first = !made_.level_origin.at(cell, stage).front().is_trusted;
    const std::vector<std::uint8_t> before = told_stages(cell);
    const bool has_switched = take_levels(cell, stage, sums);
    const std::vector<std::uint8_t> after = told_stages(cell);
    const auto& mask = made_.file_mask;
    const bool is_worse = holds_for_most([&](std::size_t i) {
      return after[i] < before[i] && !(mask.covers(cell) && mask.at(cell, 0)[i] != 0);
    });
    // The catalog compares the noise of later runs with this one's.
    const bool is_lit = is_first && stage != 0 && sums.frames >= kLeastFramesForCellNoise &&
                        sums.noise_level() > kSuspectLaterNoiseAdu;
    if (is_lit || (is_worse && renews)) {
      ++spoilt_cells_;
    } else if (is_worse || !has_switched) {
      ++failed_cells_;
    }
  }

  [[nodiscard]] bool holds_for_most(auto holds) const {
    const std::size_t some =
        std::ranges::count_if(std::views::iota(std::size_t{0}, pixels_), holds);
    return 2 * some > pixels_;
  }

  // How many of each pixel's stages its thresholds tell.
  [[nodiscard]] std::vector<std::uint8_t> told_stages(unsigned cell) const {
    std::vector<std::uint8_t> told(pixels_);
    if (!made_.tells_stage(cell, 0)) return told;
    const bool tells_later = made_.tells_stage(cell, 1);
    std::ranges::transform(thresholds_in_force(made_, cell, 0), thresholds_in_force(made_, cell, 1),
                           told.begin(), [&](std::uint16_t lower, std::uint16_t upper) {
                             if (!are_sound(lower, upper)) return 0;
                             return tells_later && upper != kNoThreshold ? 3 : 1;
                           });
    return told;
  }

  // False if most pixels were in another stage.
  bool take_levels(unsigned cell, unsigned stage, const Sums& sums) {
    const std::span level = made_.level.at(cell, stage);
    const std::span least_step = made_.least_step.at(cell, stage);
    for (std::size_t i = 0; i < pixels_; ++i) {
      level[i] = std::max(std::lrint(sums.mean(sums.gain_signal, i)), 1L);
      least_step[i] = least_step_for(sums.signal_noise(i));
    }
    made_.level_origin.at(cell, stage).front() = LevelOrigin::of_dark_run();
    bool has_switched = true;
    for (unsigned below = stage == 2 ? 1 : 0; below <= std::min(stage, 1U); ++below) {
      const std::span threshold = made_.threshold.at(cell, below);
      if (made_.threshold_origin(cell, below) == ThresholdOrigin::measured) {
        ConstantsPart& part =
            measured_.emplace_back(ConstantsPart{ConstantsPart::Kind::thresholds});
        part.stage = below;
        part.first_cell = part.last_cell = cell;
        measure_thresholds(made_, cell, below);
        has_switched &= !fails_to_rise(cell, below, below + 1, sums);
      } else if (made_.knows_threshold(cell, below)) {
        has_switched &= !holds_for_most([&](std::size_t i) {
          return threshold[i] != kBadThreshold && (level[i] > threshold[i]) != (stage > below);
        });
      } else if (below == stage) {
        std::ranges::transform(level, threshold.begin(), [](int it) {
          return std::min(it + kGuessedStep, kNoThreshold - 1);
        });
      }
    }
    // With no thresholds between them, the outer stages can still be compared.
    if (stage != 1 && !made_.knows_threshold(cell, 0) && !made_.knows_threshold(cell, 1)) {
      has_switched &= !fails_to_rise(cell, 0, 2, sums);
    }
    return has_switched;
  }

  // Levels under half the least step apart are of one stage.
  [[nodiscard]] bool fails_to_rise(unsigned cell, unsigned from, unsigned to,
                                   const Sums& sums) const {
    const auto is_trusted = [&](unsigned stage) {
      return made_.level_origin.at(cell, stage).front().is_trusted;
    };
    return is_trusted(from) && is_trusted(to) && holds_for_most([&](std::size_t i) {
             return made_.level.at(cell, to)[i] - made_.level.at(cell, from)[i] <
                    least_step_for(sums.signal_noise(i) / 2);
           });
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
  // An AGIPD's cells whose frames are not dark ones of the stage: those that may just be dead, and
  // those that had light or did better with the pedestals that these replace.
  std::size_t failed_cells_ = 0, spoilt_cells_ = 0;
};

}  // namespace

struct StageFrames::State {
  Shape shape;
  unsigned agipd_stage = 0;
  std::map<unsigned, Series> by_mode;
  std::size_t most_frames = 0;  // Of any one cell and mode.
  bool has_any = false;

  // Null if the frame's mode has no constants.
  CellFrames* take(const Chunk& chunk, const Bytes& bytes) {
    has_any = true;
    const std::optional<unsigned> mode = mode_index(shape, chunk.mode);
    if (!mode) return nullptr;
    Series& series = by_mode[*mode];
    series.cell_by_position[chunk.row()] = chunk.cell();
    CellFrames& cell = series.by_cell[chunk.cell()];
    most_frames = std::max(most_frames, ++cell.count);
    cell.chunks.push_back(bytes);
    cell.chunk_bytes += bytes.size();
    return &cell;
  }
};

StageFrames::StageFrames(const Shape& shape, unsigned agipd_stage)
    : state_(std::make_unique<State>(State{shape, agipd_stage})) {}

StageFrames::~StageFrames() = default;

void StageFrames::add(const Bytes& piece) {
  const Shape& shape = state_->shape;
  for (const auto& [chunk, bytes] : dark_frames_in(shape, {&piece, 1})) {
    const Bytes own = Bytes::allocate(bytes.size());
    std::ranges::copy(bytes.span(), own.data());
    CellFrames* cell = state_->take(chunk, own);
    if (cell != nullptr && (!cell->by_stage.empty() || cell->chunk_bytes > bytes_of_sums(shape))) {
      cell->add_up(shape, state_->agipd_stage);
    }
  }
}

unsigned most_stage_dark_trains(const Shape& shape) {
  return std::clamp<std::size_t>(kMostDarkBytes / shape.fragment_bytes(), kMostDarkTrains,
                                 kMostStageDarkTrains);
}

RenewedConstants compute_stage_constants(const Shape& shape, const StageDark& dark) {
  StageFrames none(shape, dark.agipd_stage);
  StageFrames::State& frames = (dark.before == nullptr ? none : *dark.before).state();
  for (const auto& [chunk, bytes] : dark_frames_in(shape, dark.pieces)) frames.take(chunk, bytes);
  RenewedConstants renewed{.only_fixed_gain = frames.by_mode.empty() && frames.has_any};
  StageConstants made = decode_constants(shape, dark.earlier, dark.adu_per_photon);
  forget_unheld_dark_runs(made);
  std::vector<ConstantsPart> origins;
  for (auto& [mode, series] : frames.by_mode) {
    if (Renewal(shape, dark, mode, made, origins, renewed).apply(series, frames.most_frames)) {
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
