#include "processing/spots/spot_search.h"

#include <algorithm>
#include <cstring>

#include "base/panels.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/stage_correction.h"

namespace trainline {
namespace {

constexpr std::size_t kPixelsPerUnread = 16;  // With more that are unread, a frame is not judged.
constexpr std::size_t kBlock = 256;           // Pixels.

std::uint16_t word_at(std::span<const std::byte> words, std::size_t index) {
  std::uint16_t word = 0;
  std::memcpy(&word, words.data() + 2 * index, 2);
  return word;
}

// Of at most a block of words, so that narrow lanes can count them.
unsigned count_in_block(std::span<const std::byte> words, std::uint16_t value) {
  std::uint16_t count = 0;
  for (std::size_t i = 0; i < words.size() / 2; ++i) count += word_at(words, i) == value ? 1 : 0;
  return count;
}

// Words in which no bit is set, as a readout without a signal gives.
std::size_t count_zeros(FrameWords words, std::size_t bytes) {
  static_assert(FrameWords::kPartBytes % (2 * kBlock) == 0);
  std::size_t zeros = 0;
  for (std::size_t at = 0; at < bytes; at += 2 * kBlock) {
    zeros += count_in_block({words.at(at), std::min(2 * kBlock, bytes - at)}, 0);
  }
  return zeros;
}

std::vector<std::size_t> unknown_among(std::span<const std::uint16_t> counts) {
  std::vector<std::size_t> pixels;
  for (std::size_t at = 0; at < counts.size(); at += kBlock) {
    const std::span block = counts.subspan(at, std::min(kBlock, counts.size() - at));
    if (count_in_block(std::as_bytes(block), kUnknownCount) == 0) continue;
    for (std::size_t i = 0; i < block.size(); ++i) {
      if (block[i] == kUnknownCount) pixels.push_back(at + i);
    }
  }
  return pixels;
}

// Of zeros, those that lie over a photon below their pedestals. Few frames need this.
std::size_t count_low_zeros(const Corrector& corrector, FrameWords frame, Pulse pulse,
                            GainMode mode) {
  thread_local std::vector<std::int16_t> adu;
  adu.resize(corrector.plan().shape.frame_pixels());
  std::ignore = corrector.correct(frame, pulse.row, adu, {}, pulse.cell, mode);
  const int lowest = -static_cast<int>(corrector.plan().conversion.adu_per_photon);
  std::size_t zeros = 0;
  for (std::size_t i = 0; i < adu.size(); ++i) {
    zeros += adu[i] != kMaskedPixel && adu[i] < lowest && frame.word(i) == 0 ? 1 : 0;
  }
  return zeros;
}

}  // namespace

SpotSearch::SpotSearch(Corrector corrector, Sensor sensor, const SpotTuning& tuning,
                       SearchMask left_out)
    : corrector_(std::move(corrector)),
      tuning_(tuning),
      masked_(double_size_pixels(sensor, corrector_.plan().shape)),
      left_out_(std::move(left_out)) {
  const std::span mask = pixel_maps_in(corrector_.plan().shape, corrector_.plan().constants).mask;
  for (std::size_t pixel = 0; pixel < mask.size(); ++pixel) {
    if (mask[pixel] != 0) masked_.push_back(pixel);
  }
}

FoundSpots SpotSearch::find(FrameWords frame, Pulse pulse, GainMode mode, const FrameSums& sums,
                            std::span<std::uint16_t> counts) const {
  const std::size_t most_unread = counts.size() / kPixelsPerUnread;
  std::size_t unread = sums.invalid;
  if (count_zeros(frame, counts.size_bytes()) > most_unread) {
    unread += count_low_zeros(corrector_, frame, pulse, mode);
  }
  // Saturated pixels are the brightest of all, and those in a later stage that has no constants are
  // taken to be.
  std::vector<std::size_t> uncounted;
  if (sums.clipped > sums.invalid) {
    for (const std::size_t pixel : masked_) counts[pixel] = 0;  // They need no look.
    std::vector<std::size_t> bright = unknown_among(counts);
    corrector_.remove_masked(bright, frame, pulse.row, pulse.cell, mode);
    const Corrector::Plan& plan = corrector_.plan();
    for (const std::size_t pixel : bright) {
      counts[pixel] = kUnknownCount - 1;
      if (sums.uncalibrated != 0 &&
          !is_saturated(plan.shape, plan.conversion, frame, pixel, mode)) {
        uncounted.push_back(pixel);
      }
    }
  }
  for (const std::size_t pixel : masked_) counts[pixel] = kUnknownCount;
  left_out_.apply(counts);
  FoundSpots found =
      find_spots(counts, corrector_.plan().shape.cols, tuning_, best_simd_path(), uncounted);
  if (!found.doubt && unread > most_unread) found.doubt = FrameReason::bad_readout;
  return found;
}

}  // namespace trainline
