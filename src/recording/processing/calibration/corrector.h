#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/frame_words.h"
#include "base/simd.h"
#include "base/tuning.h"
#include "processing/calibration/stage_maps.h"

namespace trainline {

struct Light;

struct FrameSums {
  std::uint32_t lit = 0;
  std::uint32_t clipped =
      0;                  // Pixels that are not masked, but whose count is unknown or too large.
  std::uint64_t adu = 0;  // In lit pixels.
  std::array<std::uint64_t, Tuning::kMostRegions> regions{};  // The same.
  std::uint32_t uncalibrated = 0;        // Of those clipped, the pixels that lack constants.
  std::uint32_t invalid = 0;             // Of those clipped, the words that no working pixel gives.
  std::uint32_t clipped_for_stages = 0;  // Other pixels, that do not fit the `corrected` output.
  std::uint32_t doubtful_chips = 0;      // See CommonMode.

  bool operator==(const FrameSums&) const = default;
};

// A frame to correct, and where its values go. Corrector::correct explains each part.
struct RawFrame {
  FrameWords words;
  unsigned position = 0;
  std::optional<unsigned> cell;
  GainMode mode;
  std::span<std::int16_t> corrected;
  std::span<std::uint16_t> photons;
  const Light* light =
      nullptr;  // Of all its tiles, if the caller has that. See Corrector::light_in.
};

// Of thresholds that an earlier release measured. Its own runs take them as they are.
enum class OldThresholds : std::uint8_t { checked, as_they_are };

// Corrects and measures one module's frames (docs/guide/processing.md has the arithmetic). It works
// on one row of chips at a time, which stays in L1 cache. Every path gives the same results.
// Making one takes a pass over the constants. Any number of threads may then use it at once.
class Corrector {
 public:
  // `stored` decides which values are too large.
  Corrector(const Shape& shape, unsigned module, Bytes constants, Processing stored,
            const Conversion& conversion, const Tuning& tuning, SimdPath path = best_simd_path(),
            OldThresholds old_thresholds = OldThresholds::checked);

  // The frame may have any alignment. `corrected` (ADU, or kMaskedPixel) and `photons` (counts, or
  // kUnknownCount) are each filled, unless they are empty. `position` is the frame's in a full
  // train, which is its row of the offsets. `cell` is its memory cell, if that is another number.
  [[nodiscard]] FrameSums correct(FrameWords frame, unsigned position,
                                  std::span<std::int16_t> corrected = {},
                                  std::span<std::uint16_t> photons = {},
                                  std::optional<unsigned> cell = {}, GainMode mode = {}) const;
  // The same for each frame. Frames that need the same constants take each tile in turn, so that
  // the constants come from memory only once. Eight frames get nearly all of that gain.
  [[nodiscard]] std::vector<FrameSums> correct_together(std::span<const RawFrame> frames) const;
  // Whether frames may be in parts. Otherwise they must be whole.
  [[nodiscard]] bool takes_parts() const;
  // Whether frames at this position need no more than their light, unless they have outputs. A
  // caller that passes over the pixels anyway can then add that up, and spare them a second pass.
  [[nodiscard]] bool goes_by_light(unsigned position) const;
  // `first` is a multiple of kWordPixels.
  [[nodiscard]] Light light_in(std::span<const std::byte> frame, unsigned position,
                               std::size_t first, std::size_t count) const;
  // The raw frame in photons, neither rounded nor freed of common mode. NaN marks a pixel that is
  // bad or saturated.
  void render(std::span<const std::byte> frame, unsigned position, std::span<float> out,
              std::optional<unsigned> cell = {}, GainMode mode = {}) const;

  // Leaves of the pixels those to which `correct` would not give kMaskedPixel.
  void remove_masked(std::vector<std::size_t>& pixels, FrameWords frame, unsigned position,
                     std::optional<unsigned> cell = {}, GainMode mode = {}) const;

  // What a frame gives that the constants do not fit.
  [[nodiscard]] FrameSums unmeasured() const;
  [[nodiscard]] bool fits(unsigned cell, GainMode mode) const;

  struct Plan {
    Shape shape;
    Bytes constants;
    Processing stored{};
    Conversion conversion;
    bool common_mode = false;
    std::int32_t lit_above = 0;
    float photons_per_adu = 0;
    std::vector<Region> regions;
    std::vector<std::uint32_t> unit_gains;  // See light_sums.h. It may be empty.
    std::optional<StageMaps> stage_maps;    // They lie in `constants`.
    float lit_photons = 0;
    ExposureTime exposure = 0;  // Of constants without stage maps.
  };
  [[nodiscard]] const Plan& plan() const { return plan_; }

 private:
  [[nodiscard]] bool needs_only_light() const;
  [[nodiscard]] FrameSums correct_with_bad_cells(const RawFrame& frame) const;
  [[nodiscard]] FrameSums correct_one_stage(const RawFrame& frame) const;

  Plan plan_;
  std::vector<std::uint32_t> bad_pixels_;  // Of constants without stage maps.
  SimdPath path_;
  CellPlanes<std::vector<std::uint8_t>> unsound_cells_;  // Whose old thresholds give no counts.
};

}  // namespace trainline
