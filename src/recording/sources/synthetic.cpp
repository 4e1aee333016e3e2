#include "sources/synthetic.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "sources/crystals.h"
#include "sources/dark_signal.h"
#include "sources/dice.h"

namespace trainline {
namespace {

// In ADU.
constexpr int kPedestal = 5200;
constexpr int kPedestalSigma = 250;
constexpr int kCellSigma = 40;
constexpr int kCommonModeSigma = 3;
constexpr int kGain = 66;
constexpr int kHotPixelExcess = 3000;
constexpr int kSaturation = 16383;

constexpr int kNoise = kNoisePerAdu * 19 / 2;  // 9.5 ADU.
constexpr unsigned kChipSide = 64;
constexpr unsigned kRowsAtOnce = 8;
constexpr unsigned kCellStride = 32;  // Between the windows of neighbouring cells.

// Photons for each million pixels of an inner module.
constexpr std::uint64_t kBackground = 8'000;
constexpr std::uint64_t kWeakestHit = 50'000;

constexpr unsigned kBurstTrains = 8;
constexpr unsigned kBurstPercent = 20;  // Of the time.
constexpr unsigned kHitPercentInBurst = 20;
constexpr unsigned kHitPercentOtherwise = 2;
constexpr unsigned kHitPercentOnSample = 80;

// In the bright scene, four stretches in five get up to this much light, and the fifth lies in
// shadow. These figures make frames shrink as little as measured ones do (journal/packing.md).
constexpr unsigned kGlareAdu = 7900;
constexpr std::size_t kStretchPixels = 128;
constexpr std::size_t kStretchesPerShadow = 5;

// Keeps the random streams apart.
enum Stream : std::uint64_t { pixels, cells, burst, hit, brightness, darkness, photons, glare };

// A number of photons whose mean is `per_million` of `pixels`, give or take a half for the pulse.
std::uint64_t draw_photon_count(Dice& dice, std::uint64_t per_million, std::uint64_t pixels) {
  const std::uint64_t millionths = per_million * pixels * (500 + dice.below(1001)) / 1000;
  return (millionths + dice.below(1'000'000)) / 1'000'000;
}

unsigned hit_percent_of(std::uint64_t seed, TrainId train) {
  const bool in_burst = Dice{seed, burst, raw(train) / kBurstTrains}.below(100) < kBurstPercent;
  return in_burst ? kHitPercentInBurst : kHitPercentOtherwise;
}

bool is_hit(std::uint64_t seed, TrainId train, unsigned position, unsigned percent) {
  return Dice{seed, hit, raw(train), position}.below(100) < percent;
}

}  // namespace

bool is_synthetic_hit(std::uint64_t seed, TrainId train, unsigned position) {
  return is_hit(seed, train, position, hit_percent_of(seed, train));
}

SyntheticFrames::SyntheticFrames(const Shape& shape, std::uint64_t seed, unsigned module,
                                 SimdPath path)
    : shape_(shape),
      seed_(seed),
      module_(module),
      path_(path),
      pedestal_(shape.frame_pixels()),
      noise_(shape.frame_pixels()),
      gain_(shape.frame_pixels()),
      fine_cell_offsets_(shape.frame_pixels() + std::size_t{shape.frames} * kCellStride),
      fine_common_mode_(std::size_t{std::min(kRowsAtOnce, shape.rows)} * shape.cols) {
  Dice dice{seed, pixels, module};
  for (std::size_t i = 0; i < shape.frame_pixels(); ++i) {
    int pedestal = kPedestal + dice.normal(kPedestalSigma);
    int noise = kNoise + dice.normal(kNoise * 6 / 100);
    int gain = (kGain * 20 + dice.normal(kGain) + 10) / 20;  // A spread of 5%.
    const unsigned flaw = dice.below(300);                   // 1% are dead, noisy or hot.
    if (flaw == 0) noise = gain = 0;
    if (flaw == 1) noise *= 4;
    if (flaw == 2) pedestal += kHotPixelExcess;
    pedestal_[i] = static_cast<std::int16_t>(pedestal);
    noise_[i] = static_cast<std::int16_t>(noise);
    gain_[i] = static_cast<std::uint8_t>(gain);
  }
  Dice cell_dice{seed, cells, module};
  for (std::int16_t& offset : fine_cell_offsets_) {
    offset = static_cast<std::int16_t>(cell_dice.normal(kCellSigma * kSubAdu));
  }
}

Readout SyntheticFrames::read(TrainId train, bool shutter_closed, unsigned first_frame,
                              std::span<std::byte> frames) {
  const unsigned count = frames_to_read(shape_, first_frame, frames);
  if (!overlap_) {
    hit_percent_ = hit_percent_of(seed_, train);
  } else if (first_frame == 0) {
    hit_percent_ = static_cast<unsigned>(overlap_() * kHitPercentOnSample);
  }
  for (unsigned i = 0; i < count; ++i) {
    std::byte* frame = frames.data() + i * shape_.frame_bytes();
    write_dark(train, first_frame + i, frame);
    if (!shutter_closed) expose(train, first_frame + i, frame);
    if (shape_.planes() == 2) {
      // The gain signal of pixels that stay in their first stage.
      std::memcpy(frame + shape_.frame_bytes() / 2, pedestal_.data(), shape_.frame_bytes() / 2);
    }
  }
  return {train, count};
}

void SyntheticFrames::write_dark(TrainId train, unsigned position, std::byte* frame) {
  Dice dice{seed_, darkness, module_, raw(train), position};
  const std::uint64_t key = dice.next();
  const std::size_t cols = shape_.cols;
  for (unsigned row = 0; row < shape_.rows; row += kRowsAtOnce) {
    if (row % kChipSide == 0) {
      std::int16_t* modes = fine_common_mode_.data();
      for (std::size_t col = 0; col < cols; col += kChipSide) {
        std::fill_n(modes + col, std::min<std::size_t>(kChipSide, cols - col),
                    static_cast<std::int16_t>(dice.normal(kCommonModeSigma * kSubAdu)));
      }
      for (std::size_t at = cols; at < fine_common_mode_.size(); at += cols) {
        std::copy_n(modes, cols, modes + at);
      }
    }
    const std::size_t first = row * cols;
    const DarkSignal signal{
        .pedestal = &pedestal_[first],
        .fine_cell_offset = &fine_cell_offsets_[first + std::size_t{position} * kCellStride],
        .fine_common_mode = fine_common_mode_.data(),
        .noise = &noise_[first],
        .key = key,
        .first_pixel = static_cast<std::uint32_t>(first),
        .pixels = static_cast<std::uint32_t>(std::min(kRowsAtOnce, shape_.rows - row) * cols)};
    write_dark_signal(path_, signal, frame + 2 * first);
  }
}

void SyntheticFrames::expose(TrainId train, unsigned position, std::byte* frame) const {
  using Scene = DetectorConfig::Scene;
  const std::size_t size = shape_.frame_pixels();
  const std::uint64_t key = Dice{seed_, glare, module_, raw(train), position}.next();
  if (scene_ == Scene::noise) return add_uniform_signal(path_, {key, 0, size, 65536, 65535}, frame);
  if (scene_ == Scene::crystals) {
    return add_crystal_scene({seed_, train, position}, shape_, module_, gain_, kSaturation, frame);
  }
  add_photons(train, position, frame);
  if (scene_ != Scene::bright) return;
  for (std::size_t first = 0; first < size; first += kStretchesPerShadow * kStretchPixels) {
    const std::size_t lit = std::min(size - first, (kStretchesPerShadow - 1) * kStretchPixels);
    add_uniform_signal(path_, {key, first, lit, kGlareAdu, kSaturation}, frame + 2 * first);
  }
}

void SyntheticFrames::add_photons(TrainId train, unsigned position, std::byte* frame) const {
  Dice dice{seed_, photons, module_, raw(train), position};
  const std::uint64_t size = shape_.frame_pixels();
  const unsigned dimming = module_ % 4;
  // `place` is the photon's way through the frame, in 32 binary places.
  const auto land = [&](std::uint64_t place) {
    const std::size_t at = (place * size) >> 32U;
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, frame + 2 * at, 2);
    pixel = std::min(pixel + gain_[at], kSaturation);
    std::memcpy(frame + 2 * at, &pixel, 2);
  };

  for (auto left = draw_photon_count(dice, kBackground >> dimming, size); left > 0; --left) {
    land(dice.next() >> 32U);
  }
  if ((pumped_ && position % 2 != 0) || !is_hit(seed_, train, position, hit_percent_)) return;
  const std::uint64_t strength = kWeakestHit
                                 << Dice{seed_, brightness, raw(train), position}.below(4);
  for (auto left = draw_photon_count(dice, strength >> dimming, size); left > 0; --left) {
    const std::uint64_t uniform = dice.next() >> 32U;
    land((uniform * uniform) >> 32U);  // Scattered light crowds towards the beam, at row 0.
  }
}

}  // namespace trainline
