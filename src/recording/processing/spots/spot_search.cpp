#include "processing/spots/spot_search.h"

#include <algorithm>
#include <cstring>

#include "base/panels.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/stage_correction.h"

namespace trainline {
namespace {

constexpr std::size_t kPixelsPerUnread = 16;  // With more that are unread, a frame is not judged.

// Words in which no bit is set, as a readout without a signal gives.
std::size_t count_zeros(std::span<const std::byte> words) {
  std::uint32_t zeros = 0;
  for (std::size_t i = 0; i < words.size() / 2; ++i) {
    std::uint16_t word = 0;
    std::memcpy(&word, words.data() + 2 * i, 2);
    zeros += word == 0 ? 1 : 0;
  }
  return zeros;
}

}  // namespace

SpotSearch::SpotSearch(Corrector corrector, Sensor sensor, const SpotTuning& tuning)
    : corrector_(std::move(corrector)),
      tuning_(tuning),
      masked_(double_size_pixels(sensor, corrector_.plan().shape)) {
  const std::span mask = pixel_maps_in(corrector_.plan().shape, corrector_.plan().constants).mask;
  for (std::size_t pixel = 0; pixel < mask.size(); ++pixel) {
    if (mask[pixel] != 0) masked_.push_back(pixel);
  }
}

FoundSpots SpotSearch::find(std::span<const std::byte> frame, Pulse pulse, GainMode mode,
                            const FrameSums& sums, std::span<std::uint16_t> counts) const {
  const std::size_t most_unread = counts.size() / kPixelsPerUnread;
  std::size_t unread = sums.invalid;
  const bool has_zeros = count_zeros(frame.first(counts.size_bytes())) > most_unread;
  std::vector<std::size_t> uncounted;
  // Saturated pixels are the brightest of all, and those in a later stage that has no constants are
  // taken to be. Only the ADU tell them from bad ones.
  if (sums.clipped > sums.invalid || has_zeros) {
    thread_local std::vector<std::int16_t> scratch;
    scratch.resize(counts.size());
    const std::span adu(scratch);
    std::ignore = corrector_.correct(frame, pulse.row, adu, {}, pulse.cell, mode);
    for (std::size_t i = 0; sums.uncalibrated != 0 && i < counts.size(); ++i) {
      if (counts[i] != kUnknownCount || adu[i] == kMaskedPixel) continue;
      const Corrector::Plan& plan = corrector_.plan();
      if (!is_saturated(plan.shape, plan.conversion, frame, i, mode)) uncounted.push_back(i);
    }
    for (std::size_t i = 0; i < counts.size(); ++i) {
      counts[i] -= (counts[i] == kUnknownCount ? 1 : 0) & (adu[i] != kMaskedPixel ? 1 : 0);
    }
    const int lowest = -static_cast<int>(corrector_.plan().conversion.adu_per_photon);
    for (std::size_t i = 0; has_zeros && i < counts.size(); ++i) {
      if (adu[i] != kMaskedPixel && adu[i] < lowest) unread += count_zeros(frame.subspan(2 * i, 2));
    }
  }
  for (const std::size_t pixel : masked_) counts[pixel] = kUnknownCount;
  FoundSpots found =
      find_spots(counts, corrector_.plan().shape.cols, tuning_, best_simd_path(), uncounted);
  if (!found.doubt && unread > most_unread) found.doubt = FrameReason::bad_readout;
  return found;
}

}  // namespace trainline
