#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/beat.h"
#include "base/ids.h"
#include "base/shape.h"
#include "base/spots.h"

namespace trainline {

// Names of regions and stages become names of datasets and properties.
inline constexpr std::string_view kPlainNameRule =
    "must start with a letter, and have at most 32 letters, digits and underscores";
bool is_plain_name(std::string_view name);

// A rectangle on one module, whose photons are summed for each train.
struct Region {
  std::string name;
  std::uint32_t module = 0;
  std::uint32_t row = 0;
  std::uint32_t col = 0;
  std::uint32_t rows = 0;
  std::uint32_t cols = 0;

  [[nodiscard]] bool fits(const Shape& shape) const;
  bool operator==(const Region&) const = default;
};

// What scientists may change at any time. It holds from one train until the next revision.
struct Tuning {
  static constexpr std::size_t kMostRegions = 8;

  std::uint32_t revision = 0;
  TrainId from{};
  double lit_photons = 0.7;  // A pixel above this is lit.
  double hit_percent = 1.3;  // A frame is a hit if more of its pixels than this are lit.
  std::vector<Region> regions;
  SpotTuning spots;
  // The thresholds that somebody has given for a real detector.
  struct Stated {
    bool lit_photons = false;
    bool hit_percent = false;
    bool min_spots = false;
    bool operator==(const Stated&) const = default;
  };
  Stated stated;

  [[nodiscard]] bool is_hit(std::uint32_t lit, std::size_t pixels) const {
    return 100.0 * lit > hit_percent * static_cast<double>(pixels);
  }
  // Whether it is a hit, or could be one if `unseen` more pixels were looked at.
  [[nodiscard]] bool might_be_hit(std::uint32_t lit, std::size_t pixels, std::size_t unseen) const {
    return 100.0 * static_cast<double>(lit + unseen) >
           hit_percent * static_cast<double>(pixels + unseen);
  }
  // Why it cannot be used. Empty if it can.
  [[nodiscard]] std::string flaw() const;
  bool operator==(const Tuning&) const = default;
};

// `tunings` are oldest first. Before them, the defaults hold.
const Tuning& tuning_at(std::span<const Tuning> tunings, TrainId train);

// A tuning can be set for a train that is at most this far ahead.
inline constexpr Duration kFurthestTuning = 1h;
// So a tuning from a later train than this was made while train IDs were higher, as they are at a
// higher train rate. It is in force already.
inline TrainId tuning_horizon(const Beat& beat, TrainId now) {
  return now + ((kFurthestTuning + 1min) / beat.period + 1) * beat.step;
}
inline constexpr TrainId kNoHorizon{UINT64_MAX};

// An attempt's ID names the tuning that it works with, so that every stored piece does too.
inline AttemptId attempt_with(const Tuning& tuning, std::uint64_t random) {
  return AttemptId{std::uint64_t{tuning.revision} << 48U | random >> 16U};
}
inline bool was_made_with(AttemptId attempt, const Tuning& tuning) {
  return raw(attempt) >> 48U == (tuning.revision & 0xFFFFU);
}

// How ADU become photons. A run keeps the one that it started with.
struct Conversion {
  double adu_per_photon = 66;
  bool common_mode = true;        // See RunSettings::applied_conversion.
  std::uint16_t ceiling_adu = 0;  // The detector's highest raw value, or 0 to go by the frames.
  // The configured value, for modules with nominal gains, if the other modules' gains have made
  // `adu_per_photon` follow the wavelength. Otherwise 0.
  double nominal_adu_per_photon = 0;
  bool operator==(const Conversion&) const = default;
};

// What nobody has said of a real detector, so that a default stands in for it.
struct Unstated {
  bool gain_stages = false;
  bool gain = false;
  bool ceiling = false;

  // Such as "detector.gain_stages, processing.ceiling_adu". Empty if all is stated.
  [[nodiscard]] std::string keys() const;
  bool operator==(const Unstated&) const = default;
};

// What a user's processing stage made of one train.
struct StageResult {
  // Stored: add only at the end.
  enum class State : std::uint8_t { done, threw, timed_out, crashed, skipped };
  static constexpr std::size_t kMostValues = 512;

  std::string name;
  State state = State::skipped;
  std::vector<float> values;  // Empty unless it is done.
  bool operator==(const StageResult&) const = default;
};

std::string_view stage_state_name(StageResult::State state);

// Where a train's clipped values can be: in these modules, at these frame positions.
struct ClippedFrames {
  ModuleSet modules;
  std::vector<std::uint8_t> positions;  // A bit for each. Empty stands for all.

  void insert(unsigned module, unsigned position) {
    modules.insert(module);
    if (positions.size() <= position / 8) positions.resize(position / 8 + 1);
    positions[position / 8] |= 1U << position % 8;
  }
  [[nodiscard]] bool contains(unsigned module, unsigned position) const {
    if (!modules.contains(module)) return false;
    return positions.empty() ||
           (position / 8 < positions.size() && (positions[position / 8] >> position % 8 & 1U) != 0);
  }
  bool operator==(const ClippedFrames&) const = default;
};

// What a builder measured on each frame of a train, by position.
struct FrameResults {
  // What they add to a verdict, at most.
  static constexpr std::size_t kMostBytesPerFrame = 13 + 4 * Tuning::kMostRegions;

  std::vector<std::uint32_t> lit;
  std::vector<float> intensity;             // NaN if a module has no constants that fit the frame.
  std::vector<std::vector<float>> regions;  // Likewise. Empty for one that was not measured.
  // Chips that did not show their common mode for certain. Empty if no frame has any.
  std::vector<std::uint16_t> doubtful_chips;
  std::vector<std::uint16_t> spots;  // Empty unless they were sought.
  std::vector<FrameReason> reasons;  // Empty if the run keeps all frames.

  [[nodiscard]] bool is_measured(unsigned position) const {
    return position < intensity.size() && !std::isnan(intensity[position]);
  }
  [[nodiscard]] bool is_judged(unsigned position) const {
    return is_measured(position) &&
           (position >= reasons.size() || (reasons[position] != FrameReason::crowded &&
                                           reasons[position] != FrameReason::bad_readout &&
                                           reasons[position] != FrameReason::shed));
  }
  bool operator==(const FrameResults&) const = default;
};

// What a builder measured on one train.
struct TrainResult {
  RunId dark_run{};          // Whose constants were used.
  std::uint32_t frames = 0;  // Those that were measured, in all modules that are not missing.
  std::uint32_t hits = 0;
  double intensity = 0;         // Photons in lit pixels, as a mean over frames.
  std::vector<double> regions;  // The same, for each of the tuning's regions.
  std::uint64_t clipped = 0;    // Values at the detector's ceiling, or too large to store.
  std::vector<StageResult> stages;
  ModuleSet missing;               // Not measured: the train lacks them, or they have no constants.
  ClippedFrames clipped_frames;    // Empty in the formats before TLCAT004, whatever `clipped` is.
  std::uint64_t uncalibrated = 0;  // Of those clipped, the values that lack constants.
  std::uint64_t invalid = 0;       // Of those clipped, the words that the detector marks as errors.
  FrameResults by_frame;           // Empty in the formats before TLCAT004.
  std::uint64_t clipped_for_stages = 0;  // Known values that did not fit the int16 that stages get.

  // Without constants no frame is measured, and only `clipped` is known.
  [[nodiscard]] bool is_measured() const { return frames != 0; }
  [[nodiscard]] double hit_rate() const {
    return is_measured() ? 1.0 * hits / frames : std::numeric_limits<double>::quiet_NaN();
  }
  bool operator==(const TrainResult&) const = default;
};

}  // namespace trainline
