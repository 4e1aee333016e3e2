#include "processing/calibration/stage_correction.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "processing/calibration/ceiling.h"
#include "processing/calibration/common_mode.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/jungfrau.h"
#include "processing/calibration/stage_pass.h"

// The loops are plain C++ that the compiler vectorises, once for each path. No multiply is fused
// with an add, and sums are of integers, so every path gives the same results.
#define TRAINLINE_INLINE [[gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();
// Most blocks have only pixels in the first stage, and need no other stage's constants.
constexpr std::size_t kBlock = 64;
constexpr std::size_t kPrefetchAhead = 2048;                 // In pixels.
constexpr std::size_t kMostWaiting = 8;                      // Blocks.
constexpr std::size_t kTilePixels = StagePass::kTilePixels;  // They cannot overflow a sum.
// With more unknown pixels than this, a tile is done faster whole than pixel by pixel.
constexpr std::size_t kMostLeftOut = 96;
constexpr std::size_t kMostTurns = 16;  // The tiles of so many frames fit L2 cache.
constexpr float kLargest = 32767;
constexpr float kCommonModeSteps = 64;  // Common mode is found in so many parts of a photon.

// What is known of a pixel besides its value. As wide as the value, which suits the vector loops.
enum class State : std::int32_t { first_stage, later_stage, bad, unknown };

TRAINLINE_INLINE std::int32_t word_at(const std::byte* words, std::size_t index) {
  std::uint16_t word = 0;
  std::memcpy(&word, words + 2 * index, 2);
  return word;
}

// To the nearest integer, and ties to even. The value's magnitude must be under 2^22.
TRAINLINE_INLINE std::int32_t nearest(float value) {
  return std::bit_cast<std::int32_t>(value + 12582912.0F) - 0x4B400000;
}

// In bits, because GCC may turn a chain of `?:` into branches, and then does not vectorise the
// loop.
template <class T>
TRAINLINE_INLINE T choose(bool condition, T if_true, T if_false) {
  const std::int32_t mask = -static_cast<std::int32_t>(condition);
  return std::bit_cast<T>((std::bit_cast<std::int32_t>(if_true) & mask) |
                          (std::bit_cast<std::int32_t>(if_false) & ~mask));
}

TRAINLINE_INLINE float between(float value, float least, float most) {
  value = value < least ? least : value;
  return value > most ? most : value;
}

template <class T>
TRAINLINE_INLINE void prefetch_block(const T* values, std::size_t first) {
  for (std::size_t at = 0; at < kBlock * sizeof(T); at += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(values + first) + at, 0, 2);
  }
}

struct Input : StageInput {
  std::int32_t ceiling = 0;

  [[nodiscard]] TRAINLINE_INLINE bool is_bad(std::size_t i) const {
    return std::isnan(pedestal[0][i] + gain[0][i]);
  }
  template <GainStages kKind>
  [[nodiscard]] TRAINLINE_INLINE bool is_saturated(std::int32_t word) const {
    return kKind == GainStages::jungfrau ? jungfrau::is_saturated(word, ceiling) : word >= ceiling;
  }
  template <GainStages kKind>
  [[nodiscard]] TRAINLINE_INLINE static bool is_invalid(std::int32_t word) {
    return kKind == GainStages::jungfrau && jungfrau::is_invalid(word);
  }

  template <GainStages kKind>
  [[nodiscard]] TRAINLINE_INLINE std::int32_t stage(std::size_t i) const {
    if constexpr (kKind == GainStages::jungfrau) {
      return static_cast<std::int32_t>(jungfrau::stage_of(word_at(analog, i)));
    } else if constexpr (kKind == GainStages::agipd) {
      const std::int32_t signal = word_at(gain_signal, i);
      return (signal > threshold[0][i] ? 1 : 0) + (signal > threshold[1][i] ? 1 : 0);
    } else {
      return 0;
    }
  }

  template <GainStages kKind>
  TRAINLINE_INLINE void prefetch_first_stage(std::size_t first) const {
    prefetch_block(reinterpret_cast<const std::uint16_t*>(analog), first);
    prefetch_block(pedestal[0], first);
    prefetch_block(gain[0], first);
    if constexpr (kKind == GainStages::agipd) {
      prefetch_block(reinterpret_cast<const std::uint16_t*>(gain_signal), first);
      prefetch_block(threshold[0], first);
      prefetch_block(threshold[1], first);
    }
  }

  // Not 0 if the pixel is in a later stage, or saturated.
  template <GainStages kKind>
  [[nodiscard]] TRAINLINE_INLINE std::uint16_t excess(std::size_t i) const {
    const auto word = static_cast<std::uint16_t>(word_at(analog, i));
    if constexpr (kKind == GainStages::jungfrau) return word >= jungfrau::kAdcBits ? 1 : 0;
    return stage<kKind>(i) | (word >= static_cast<std::uint16_t>(ceiling) ? 1 : 0);
  }
};

// For pixels that are all in the first stage, and not saturated.
TRAINLINE_INLINE void calibrate_plain_block(const Input in, std::size_t first,
                                            float* __restrict values, State* __restrict states) {
  for (std::size_t i = 0, at = first; i < kBlock; ++i, ++at) {
    const auto adc = static_cast<float>(word_at(in.analog, at));
    const float value = (adc - in.pedestal[0][at]) / in.gain[0][at] * in.scale;
    values[i] = std::isnan(value) ? 0 : value;
    states[i] = std::isnan(value) ? State::bad : State::first_stage;
  }
}

template <GainStages kKind>
TRAINLINE_INLINE void calibrate_block(const Input in, std::size_t first, std::size_t count,
                                      float* __restrict values, State* __restrict states) {
  for (std::size_t i = 0, at = first; i < count; ++i, ++at) {
    const std::int32_t word = word_at(in.analog, at);
    const std::int32_t stage = in.stage<kKind>(at);
    const auto of_stage = [&](const std::array<const float*, 3>& planes)
        __attribute__((always_inline)) {
      return choose(stage == 0, planes[0][at], choose(stage == 1, planes[1][at], planes[2][at]));
    };
    constexpr bool kIsJungfrau = kKind == GainStages::jungfrau;
    const auto adc = static_cast<float>(kIsJungfrau ? word & jungfrau::kAdcBits : word);
    float value = (adc - of_stage(in.pedestal)) / of_stage(in.gain) * in.scale;
    value = choose(Input::is_invalid<kKind>(word), kNoValue, value);
    const bool is_bad = in.is_bad(at);
    State state = choose(stage == 0, State::first_stage, State::later_stage);
    state = choose(std::isnan(value), State::unknown, state);
    state = choose(in.is_saturated<kKind>(word), State::unknown, state);
    values[i] = choose(is_bad, 0.0F, choose(std::isnan(value), 0.0F, value));
    states[i] = choose(is_bad, State::bad, state);
  }
}

// Corrects a frame a few rows at a time: a row of chips if common mode is subtracted.
class StageCorrection {
 public:
  StageCorrection(const Corrector::Plan& plan, SimdPath path, const StageFrame& given)
      : plan_(plan),
        shape_(plan.shape),
        path_(path),
        words_(given.words),
        outputs_(given.outputs),
        tile_rows_(plan.common_mode ? kChipSide
                                    : std::max<std::size_t>(1, kTilePixels / shape_.cols)) {
    const auto& [frame, cell, mode, outputs] = given;
    const StageMaps& maps = plan.stage_maps.value();
    const ModeArrays<ViewOf>* const arrays = maps.for_frame(shape_, cell, mode);
    check(arrays != nullptr, "the constants fit the frame");
    thread_local std::vector<float> values;
    thread_local std::vector<State> states;
    values.resize(tile_rows_ * shape_.cols);
    states.resize(values.size());
    values_ = values.data();
    states_ = states.data();

    check(frame.is_whole() || goes_by_parts(plan), "a tile lies in one stretch");
    in_.analog = frame.at(0);
    in_.scale = arrays->scale(shape_.gain_stages, plan.conversion);
    for (unsigned stage = 0; stage < 3; ++stage) {
      in_.pedestal[stage] = arrays->pedestal.at(cell, stage % shape_.stages()).data();
      in_.gain[stage] = arrays->gain.at(cell, stage % shape_.stages()).data();
      const bool is_told = shape_.planes() == 1 || maps.tells_stage(cell, stage);
      if (is_told && maps.fits_exposure(shape_, cell, stage, mode)) continue;
      thread_local std::vector<float> unknown;
      unknown.resize(shape_.frame_pixels(), kNoValue);
      in_.pedestal[stage] = unknown.data();
    }
    if (shape_.planes() == 2) {
      in_.gain_signal = frame.at(2 * shape_.frame_pixels());
      in_.threshold = {maps.threshold.at(cell, 0).data(), maps.threshold.at(cell, 1).data()};
    }
    const bool goes_by_frame = shape_.stages() == 1 && plan.conversion.ceiling_adu == 0;
    in_.ceiling = ceiling_for(plan.conversion.ceiling_adu,
                              goes_by_frame ? highest_in(path, frame.whole()) : 0);
    if (shape_.gain_stages == GainStages::jungfrau) in_.ceiling = jungfrau::ceiling_in(mode);
    pass_ = {in_,
             shape_.gain_stages,
             static_cast<std::uint16_t>(
                 shape_.gain_stages == GainStages::jungfrau ? jungfrau::kAdcBits : in_.ceiling),
             plan.lit_photons,
             static_cast<float>(plan.conversion.adu_per_photon),
             outputs.photons.empty() ? nullptr : outputs.photons.data(),
             outputs.calibrated.empty() ? nullptr : outputs.calibrated.data(),
             path};
  }

  [[nodiscard]] bool has_constants_of(const StageCorrection& other) const {
    return in_.pedestal[0] == other.in_.pedestal[0] && in_.gain[0] == other.in_.gain[0];
  }
  void set_turn(unsigned turn, unsigned turns) {
    pass_.turn = turn;
    pass_.turns = turns;
  }

  [[nodiscard]] bool is_masked(std::size_t pixel) const {
    return in_.is_bad(pixel) ||
           (shape_.gain_stages == GainStages::jungfrau && jungfrau::is_invalid(words_.word(pixel)));
  }

  [[nodiscard]] bool is_finished() const { return top_ >= shape_.rows; }
  [[nodiscard]] const FrameSums& sums() const { return sums_; }

  TRAINLINE_INLINE void do_tile() {
    if (shape_.gain_stages == GainStages::jungfrau) return do_tile_as<GainStages::jungfrau>();
    return shape_.planes() == 2 ? do_tile_as<GainStages::agipd>() : do_tile_as<GainStages::none>();
  }

 private:
  [[nodiscard]] std::size_t first() const { return first_; }
  [[nodiscard]] std::size_t count() const { return count_; }

  template <GainStages kKind>
  TRAINLINE_INLINE void do_tile_as() {
    rows_ = std::min(tile_rows_, shape_.rows - top_);
    first_ = top_ * shape_.cols;
    count_ = rows_ * shape_.cols;
    // The loops count pixels from the frame's start, so they get where that would be.
    pass_.in.analog = in_.analog = words_.at(2 * first_) - 2 * first_;
    if (!take_short_way<kKind>()) {
      calibrate<kKind>();
      if (plan_.common_mode) subtract_common_mode();
      add_regions();
      finish<kKind>();
    }
    top_ += rows_;
  }

  // False if the tile needs more than that gives.
  template <GainStages kKind>
  TRAINLINE_INLINE bool take_short_way() {
    const auto is_in_tile = [&](const Region& it) {
      return it.row < top_ + rows_ && top_ < it.row + it.rows;
    };
    if (path_ == SimdPath::portable || plan_.common_mode || !outputs_.corrected.empty() ||
        std::ranges::any_of(plan_.regions, is_in_tile)) {
      return false;
    }
    std::array<std::uint32_t, kMostLeftOut> left_out;
    const auto result = pass_.run(first_, count_, left_out);
    if (!result) return false;
    sums_.lit += result->sums.lit;
    sums_.clipped += result->sums.clipped;
    sums_.adu += result->sums.adu;
    for (const std::uint32_t pixel : std::span(left_out).first(result->left_out)) {
      calibrate_block<kKind>(in_, pixel, 1, values_, states_);
      first_ = pixel;
      count_ = 1;
      finish<kKind>();
    }
    return true;
  }

  template <GainStages kKind>
  TRAINLINE_INLINE void finish() {
    const std::uint32_t clipped_before = sums_.clipped;
    add_up(0, count(), sums_);
    if (sums_.clipped != clipped_before) find_causes<kKind>();
    fill_outputs<kKind>();
  }

  // The constants come from memory, which sets the speed. So a block that needs those of later
  // stages asks for them, and waits its turn while the blocks after it are done.
  template <GainStages kKind>
  TRAINLINE_INLINE void calibrate() {
    const Input in = in_;
    const std::size_t start = first(), all = count(), whole = all - all % kBlock;
    const std::size_t last_block = shape_.frame_pixels() - std::min(kBlock, shape_.frame_pixels());
    std::array<std::size_t, kMostWaiting> waiting{};
    std::size_t queued = 0, done = 0;
    const auto finish = [&](std::size_t turn) __attribute__((always_inline)) {
      const std::size_t at = waiting[turn % kMostWaiting];
      calibrate_block<kKind>(in, start + at, kBlock, values_ + at, states_ + at);
    };
    for (std::size_t at = 0; at < whole; at += kBlock) {
      in.prefetch_first_stage<kKind>(std::min(start + at + kPrefetchAhead, last_block));
      std::uint16_t excess = 0;
      for (std::size_t i = 0; i < kBlock; ++i) excess |= in.excess<kKind>(start + at + i);
      if (excess == 0) {
        calibrate_plain_block(in, start + at, values_ + at, states_ + at);
        continue;
      }
      if (queued - done == kMostWaiting) finish(done++);
      waiting[queued++ % kMostWaiting] = at;
      for (const float* plane : {in.pedestal[1], in.pedestal[2], in.gain[1], in.gain[2]}) {
        prefetch_block(plane, start + at);
      }
    }
    for (; done < queued; ++done) finish(done);
    calibrate_block<kKind>(in, start + whole, all - whole, values_ + whole, states_ + whole);
  }

  // It is a shift of the first stage's signal, and far less than a photon in the later ones.
  TRAINLINE_INLINE void subtract_common_mode() {
    const std::size_t cols = shape_.cols, all = count();
    thread_local std::vector<std::int16_t> buffer;
    buffer.resize(all);
    std::int16_t* const steps = buffer.data();
    float* const values = values_;
    const State* const states = states_;
    for (std::size_t i = 0; i < all; ++i) {
      const std::int32_t value =
          nearest(between(values[i] * kCommonModeSteps, -kLargest, kLargest));
      steps[i] = static_cast<std::int16_t>(states[i] == State::first_stage ? value : kMaskedPixel);
    }
    for (std::size_t left = 0; left < cols; left += kChipSide) {
      const Chip chip{steps + left, rows_, std::min(kChipSide, cols - left), cols};
      const CommonMode found = common_mode_of(path_, chip, kCommonModeSteps);
      sums_.doubtful_chips += found.is_doubtful ? 1 : 0;
      const float level = static_cast<float>(found.adu) / kCommonModeSteps;
      for (std::size_t row = left; row < all; row += cols) {
        for (std::size_t i = row; i < row + chip.cols; ++i) {
          values[i] -= states[i] == State::first_stage ? level : 0;
        }
      }
    }
  }

  // A pixel whose photons are unknown is lit, since it has nearly always had too many.
  TRAINLINE_INLINE void add_up(std::size_t begin, std::size_t size, FrameSums& sums) const {
    const float* const values = values_;
    const State* const states = states_;
    const float lit_above = plan_.lit_photons;
    const auto adu_per_photon = static_cast<float>(plan_.conversion.adu_per_photon);
    for (std::size_t part = begin; part < begin + size; part += kTilePixels) {
      const std::size_t end = std::min(begin + size, part + kTilePixels);
      std::uint32_t lit = 0, unknown = 0, low = 0, high = 0;
      for (std::size_t i = part; i < end; ++i) {
        const float value = values[i];
        const std::uint32_t is_unknown = states[i] == State::unknown ? 1 : 0;
        lit += (value > lit_above ? 1 : 0) | is_unknown;
        unknown += is_unknown;
        const float rounded = value * adu_per_photon + 0.5F;
        const float fitted = rounded > kMostLitAdu ? kMostLitAdu : rounded;
        const auto adu = static_cast<std::int32_t>(value > lit_above ? fitted : 0);
        low += adu & 0xFFFF;
        high += adu >> 16;
      }
      sums.lit += lit;
      sums.clipped += unknown;
      sums.adu += (std::uint64_t{high} << 16U) + low;
    }
  }

  // Of the tile's unknown pixels, which few tiles have. An invalid word says nothing of light.
  template <GainStages kKind>
  TRAINLINE_INLINE void find_causes() {
    const Input in = in_;
    const State* const states = states_;
    const std::size_t start = first(), all = count();
    std::uint32_t invalid = 0, uncalibrated = 0;
    for (std::size_t i = 0; i < all; ++i) {
      const std::int32_t word = word_at(in.analog, start + i);
      const std::uint32_t is_unknown = states[i] == State::unknown ? 1 : 0;
      const std::uint32_t is_invalid = Input::is_invalid<kKind>(word) ? 1 : 0;
      invalid += is_unknown & is_invalid;
      uncalibrated += is_unknown & ~is_invalid & (in.is_saturated<kKind>(word) ? 0U : 1U);
    }
    sums_.lit -= invalid;
    sums_.invalid += invalid;
    sums_.uncalibrated += uncalibrated;
  }

  TRAINLINE_INLINE void add_regions() {
    for (std::size_t index = 0; index < plan_.regions.size(); ++index) {
      const Region& region = plan_.regions[index];
      const std::size_t end = std::min<std::size_t>(top_ + rows_, region.row + region.rows);
      FrameSums part;
      for (std::size_t row = std::max<std::size_t>(top_, region.row); row < end; ++row) {
        add_up((row - top_) * shape_.cols + region.col, region.cols, part);
      }
      sums_.regions[index] += part.adu;
    }
  }

  // Counts the pixels that are known, but too large for an output.
  template <GainStages kKind>
  TRAINLINE_INLINE void fill_outputs() {
    const float* const values = values_;
    const State* const states = states_;
    const std::size_t all = count();
    constexpr float kMostPhotons = kUnknownCount - 0.5F;
    std::uint32_t too_large = 0;
    if (!outputs_.photons.empty()) {
      std::uint16_t* const out = outputs_.photons.data() + first();
      for (std::size_t i = 0; i < all; ++i) {
        const std::int32_t photons = nearest(between(values[i], 0, kUnknownCount));
        const bool is_unknown = states[i] >= State::bad;
        out[i] = is_unknown ? kUnknownCount : photons;
        too_large += (is_unknown ? 0 : values[i]) > kMostPhotons ? 1 : 0;
      }
    }
    if (!outputs_.corrected.empty()) {
      std::int16_t* const out = outputs_.corrected.data() + first();
      const auto adu_per_photon = static_cast<float>(plan_.conversion.adu_per_photon);
      const std::byte* const words = in_.analog + 2 * first();
      std::uint32_t misfits = 0;  // Those that 16 bits of photons cannot hold are among these.
      for (std::size_t i = 0; i < all; ++i) {
        const float adu = values[i] * adu_per_photon;
        const bool is_unknown = states[i] == State::unknown;
        std::int32_t fitted = nearest(between(adu, -kLargest, kLargest));
        fitted = is_unknown ? INT16_MAX : fitted;
        fitted = states[i] == State::bad ? kMaskedPixel : fitted;
        fitted = Input::is_invalid<kKind>(word_at(words, i)) ? kMaskedPixel : fitted;
        out[i] = static_cast<std::int16_t>(fitted);
        misfits += (std::abs(adu) > kLargest + 0.5F ? 1U : 0U) & (is_unknown ? 0U : 1U);
      }
      sums_.clipped_for_stages += misfits - too_large;
    }
    sums_.clipped += too_large;
    if (outputs_.calibrated.empty()) return;
    float* const out = outputs_.calibrated.data() + first();
    for (std::size_t i = 0; i < all; ++i) {
      const float value = values[i];
      out[i] = states[i] >= State::bad ? kNoValue : value;
    }
  }

  const Corrector::Plan& plan_;
  const Shape& shape_;
  SimdPath path_;
  FrameWords words_;
  StageOutputs outputs_;
  std::size_t tile_rows_;
  Input in_;
  StagePass pass_;
  std::size_t top_ = 0;  // Of the present tile, as is the next.
  std::size_t rows_ = 0;
  std::size_t first_ = 0;  // Of the pixels that the next three describe.
  std::size_t count_ = 0;
  float* values_ = nullptr;  // In photons. 0 for a pixel that is bad, or has no value.
  State* states_ = nullptr;
  FrameSums sums_;
};

TRAINLINE_INLINE void take_turns(std::span<StageCorrection> frames) {
  while (!frames.back().is_finished()) {
    for (StageCorrection& frame : frames) frame.do_tile();
  }
}

void run_portably(std::span<StageCorrection> frames) { take_turns(frames); }
[[TRAINLINE_AVX2]] void run_with_avx2(std::span<StageCorrection> frames) { take_turns(frames); }
[[TRAINLINE_AVX512]] void run_with_avx512(std::span<StageCorrection> frames) { take_turns(frames); }

}  // namespace

bool goes_by_parts(const Corrector::Plan& plan) {
  static_assert(2 * kTilePixels == FrameWords::kPartBytes);
  return plan.shape.gain_stages == GainStages::jungfrau && !plan.common_mode &&
         kTilePixels % plan.shape.cols == 0;
}

std::vector<FrameSums> correct_by_stage(const Corrector::Plan& plan, SimdPath path,
                                        std::span<const StageFrame> frames) {
  constexpr std::array kPaths{run_portably, run_with_avx2, run_with_avx512};
  std::vector<FrameSums> sums;
  std::vector<StageCorrection> alike;
  const auto correct_alike = [&] {
    for (unsigned turn = 0; turn < alike.size(); ++turn) alike[turn].set_turn(turn, alike.size());
    kPaths.at(raw(path))(alike);
    for (const StageCorrection& it : alike) sums.push_back(it.sums());
    alike.clear();
  };
  alike.reserve(std::min(frames.size(), kMostTurns));
  for (const StageFrame& frame : frames) {
    const StageCorrection next(plan, path, frame);
    if (alike.size() == kMostTurns || (!alike.empty() && !next.has_constants_of(alike.back()))) {
      correct_alike();
    }
    alike.push_back(next);
  }
  if (!alike.empty()) correct_alike();
  return sums;
}

void remove_masked_by_stage(const Corrector::Plan& plan, const StageFrame& frame,
                            std::vector<std::size_t>& pixels) {
  const StageCorrection correction(plan, best_simd_path(), frame);
  std::erase_if(pixels, [&](std::size_t pixel) { return correction.is_masked(pixel); });
}

void find_stages(const Shape& shape, const std::optional<StageMaps>& maps,
                 std::span<const std::uint16_t> frame, unsigned cell,
                 std::span<std::uint8_t> stages) {
  check(frame.size() == shape.frame_words() && stages.size() == shape.frame_pixels(),
        "frames are whole");
  if (shape.gain_stages == GainStages::jungfrau) {
    std::ranges::transform(frame, stages.begin(), jungfrau::stage_of);
  } else if (maps && maps->tells_stage(cell, 0)) {
    const Input in{
        {.gain_signal = std::as_bytes(frame.subspan(stages.size())).data(),
         .threshold = {maps->threshold.at(cell, 0).data(), maps->threshold.at(cell, 1).data()}}};
    const std::array is_told{true, maps->tells_stage(cell, 1), maps->tells_stage(cell, 2)};
    for (std::size_t i = 0; i < stages.size(); ++i) {
      const auto stage = static_cast<unsigned>(in.stage<GainStages::agipd>(i));
      const bool is_sound = are_sound(in.threshold[0][i], in.threshold[1][i]) &&
                            (stage == 0 || in.threshold[1][i] != kNoThreshold);
      stages[i] = is_told[stage] && is_sound ? stage : jungfrau::kNoStage;
    }
  } else {
    std::ranges::fill(stages, jungfrau::kNoStage);
  }
}

bool is_saturated(const Shape& shape, const Conversion& conversion, FrameWords frame,
                  std::size_t pixel, GainMode mode) {
  const std::int32_t word = frame.word(pixel);
  return shape.gain_stages == GainStages::jungfrau
             ? jungfrau::is_saturated(word, jungfrau::ceiling_in(mode))
             : word >= ceiling_for(conversion.ceiling_adu, 0);
}

FrameSums count_clipped(const Shape& shape, const Conversion& conversion,
                        std::span<const std::byte> frame, GainMode mode) {
  const std::span analog = frame.first(2 * shape.frame_pixels());
  const std::uint16_t highest = highest_in(best_simd_path(), analog);
  if (shape.gain_stages != GainStages::jungfrau) {
    const std::uint16_t ceiling =
        ceiling_for(conversion.ceiling_adu, shape.stages() == 1 ? highest : 0);
    return {.clipped = highest < ceiling ? 0 : count_at_ceiling(best_simd_path(), analog, ceiling)};
  }
  if (highest < jungfrau::kAdcBits) return {};
  std::uint32_t saturated = 0, invalid = 0;
  for (std::size_t i = 0; i < shape.frame_pixels(); ++i) {
    saturated +=
        jungfrau::is_saturated(word_at(analog.data(), i), jungfrau::ceiling_in(mode)) ? 1 : 0;
    invalid += jungfrau::is_invalid(word_at(analog.data(), i)) ? 1 : 0;
  }
  return {.clipped = saturated + invalid, .invalid = invalid};
}

}  // namespace trainline
