#include "processing/calibration/stage_correction.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "processing/calibration/constants.h"
#include "processing/calibration/stage_renewal.h"

namespace trainline {
namespace {

CellPlanes<std::vector<float>> drawn(const Shape& shape, unsigned planes, float least, float most) {
  std::mt19937 random(planes);
  CellPlanes<std::vector<float>> array{shape.frames, planes, shape.frame_pixels()};
  array.values.resize(shape.frames * shape.frame_pixels() * planes);
  for (float& value : array.values) {
    value = random() % 100 == 0 ? NAN : std::uniform_real_distribution(least, most)(random);
  }
  return array;
}

Bytes imported(const Shape& shape, ImportedArrays arrays, const Bytes& earlier = {}) {
  StageConstants made = decode_constants(shape, earlier, 66);
  renew(shape, std::move(arrays), made);
  return encode_constants(shape, made, 66);
}

TEST(StageCorrection, GivesTheSameOnEveryPath) {
  for (const GainStages kind : {GainStages::none, GainStages::jungfrau, GainStages::agipd}) {
    const Shape shape{1, 2, 70, 131, kind};
    ImportedArrays arrays{drawn(shape, shape.stages(), 0, 16000),
                          drawn(shape, shape.stages(), -9, 90)};
    if (kind == GainStages::agipd) arrays.threshold = drawn(shape, 2, 9000, 16000);
    const Bytes constants = imported(shape, std::move(arrays));
    std::mt19937 random(shape.stages());
    std::vector<std::uint16_t> frame(shape.frame_words());
    for (std::uint16_t& word : frame) word = random() % (random() % 50 == 0 ? 65536 : 9000);

    const auto results = [&](SimdPath path) {
      std::vector<std::int16_t> corrected(shape.frame_pixels());
      std::vector<std::uint16_t> photons(shape.frame_pixels());
      const Corrector corrector(shape, 0, constants, Processing::photons, {},
                                {.regions = {{"some", 0, 60, 3, 9, 100}}}, path);
      const FrameSums sums =
          corrector.correct(std::as_bytes(std::span(frame)), 1, corrected, photons);
      EXPECT_GT(sums.regions[0], 0);
      return std::tuple(sums, corrected, photons);
    };
    for (const SimdPath path : simd_paths()) {
      EXPECT_TRUE(results(path) == results(SimdPath::portable)) << simd_path_name(path);
    }
  }
}

TEST(StageCorrection, TheShortWayGivesWhatThePortablePathDoes) {
  for (const GainStages kind : {GainStages::none, GainStages::jungfrau, GainStages::agipd}) {
    const Shape shape{1, 2, 200, 131, kind};
    ImportedArrays arrays{drawn(shape, shape.stages(), 0, 16000),
                          drawn(shape, shape.stages(), -1, 9)};
    if (kind == GainStages::agipd) arrays.threshold = drawn(shape, 2, 9000, 16000);
    const Bytes constants = imported(shape, std::move(arrays));
    std::mt19937 random(shape.stages());
    std::vector<std::uint16_t> frame(shape.frame_words());
    for (std::size_t i = 0; i < frame.size(); ++i) {
      const unsigned one_in = i / 4000 % 2 == 0 ? 200 : 20;  // Some tiles have too many.
      frame[i] = random() % (random() % one_in == 0 ? 65536 : 9000);
      // In others, a few or most pixels are in later stages, and can be counted.
      if (random() % (i / 7000 % 2 == 0 ? 100 : 2) != 0) continue;
      if (kind == GainStages::jungfrau) frame[i] |= random() % 2 == 0 ? 0x4000 : 0xC000;
      if (kind == GainStages::agipd && i >= shape.frame_pixels()) frame[i] += 9000;
    }
    std::ranges::copy(std::array{0xC000, 0x3FFF, 0x3FFE, 0x4000, 0xFFFF}, frame.begin() + 99);

    const auto results = [&](SimdPath path) {
      const Corrector corrector(shape, 0, constants, Processing::photons,
                                {.common_mode = false, .ceiling_adu = 16383},
                                {.regions = {{"some", 0, 60, 3, 9, 100}}}, path);
      const auto bytes = std::as_bytes(std::span(frame));
      std::vector<std::uint16_t> photons(shape.frame_pixels());
      std::vector<float> rendered(shape.frame_pixels());
      corrector.render(bytes, 1, rendered);
      std::ranges::replace_if(
          rendered, [](float it) { return std::isnan(it); }, INFINITY);
      const FrameSums sums = corrector.correct(bytes, 1, {}, photons);
      return std::tuple(sums, photons, rendered, corrector.correct(bytes, 1));
    };
    for (const SimdPath path : simd_paths()) {
      EXPECT_TRUE(results(path) == results(SimdPath::portable)) << simd_path_name(path);
    }
  }
}

// Nearly all pixels are dim and in the first stage, as in measured frames.
std::vector<std::uint16_t> usual_frame(const Shape& shape, std::mt19937& random) {
  std::vector<std::uint16_t> frame(shape.frame_words());
  for (std::uint16_t& word : frame) word = random() % (random() % 700 == 0 ? 65536 : 4000);
  return frame;
}

TEST(StageCorrection, FramesTogetherGiveWhatEachDoesAloneOnThePortablePath) {
  for (const GainStages kind : {GainStages::none, GainStages::jungfrau, GainStages::agipd}) {
    const Shape shape{1, 2, 200, 131, kind};
    const std::size_t pixels = shape.frame_pixels();
    ImportedArrays arrays{drawn(shape, shape.stages(), 2000, 3000),
                          drawn(shape, shape.stages(), 50, 80)};
    // One gives too many photons for a count. The others' ADU overflow a lane's sum of 32 bits.
    arrays.gain.values[5000] = 0.001;
    for (std::size_t at = 8192; at < 12288; ++at) arrays.gain.values[at] = 0.03;
    if (kind == GainStages::agipd) arrays.threshold = drawn(shape, 2, 9000, 16000);
    const Bytes constants = imported(shape, std::move(arrays));
    const auto corrector = [&](SimdPath path) {
      return Corrector(shape, 0, constants, Processing::photons, {5000, false, 16383},
                       {.regions = {{"some", 0, 160, 3, 9, 100}}}, path);
    };
    std::mt19937 random(shape.stages());
    std::vector<std::vector<std::uint16_t>> words(24), wanted(24), photons(24);
    std::vector<RawFrame> frames;
    std::vector<FrameSums> sums;
    for (unsigned i = 0; i < words.size(); ++i) {
      words[i] = usual_frame(shape, random);
      wanted[i].resize(i % 5 == 0 ? 0 : pixels);
      photons[i].resize(wanted[i].size());
      const unsigned cell = i == 7 ? 9 : i / 20;  // The constants lack cell 9.
      frames.push_back({std::as_bytes(std::span(words[i])), 0, cell, {}, {}, photons[i]});
      sums.push_back(
          corrector(SimdPath::portable).correct(frames[i].words, 0, {}, wanted[i], cell));
    }
    for (const SimdPath path : simd_paths()) {
      for (auto& counts : photons) std::ranges::fill(counts, 12345);
      EXPECT_EQ(corrector(path).correct_together(frames), sums) << simd_path_name(path);
      EXPECT_TRUE(photons == wanted) << simd_path_name(path);
    }
  }
}

TEST(StageMaps, AMaskDestroysNoGain) {
  const Shape shape{1, 2, 4, 4, GainStages::jungfrau};
  FloatPlanes mask{2, 1, 16, std::vector<float>(32)};
  const FloatPlanes gain{1, 3, 16, std::vector<float>(48, 7)};
  const ImportedArrays arrays{drawn(shape, 3, 0, 9), gain, FloatPlanes{}, mask};
  const Bytes before = imported(shape, arrays);
  mask.values[3] = mask.values[19] = mask.values[20] = 1;
  const Bytes masked = imported(shape, {.mask = mask}, before);
  EXPECT_EQ(frame_mask_in(shape, masked, 0, 0)[3], kMaskedByFile);
  EXPECT_EQ(frame_mask_in(shape, masked, 0, 0)[4], 0);
  EXPECT_EQ(frame_mask_in(shape, masked, 1, 1)[4], kBadCell);
  EXPECT_TRUE(
      std::ranges::equal(imported(shape, {.mask = arrays.mask}, masked).span(), before.span()));
}

TEST(StageCorrection, ACellWithoutConstantsHasUnknownCounts) {
  const Shape shape{1, 2, 4, 4, GainStages::jungfrau};
  ImportedArrays arrays{drawn(shape, 3, 0, 9), drawn(shape, 3, 1, 9)};
  std::ranges::fill(arrays.pedestal.at(1, 0), NAN);
  const Bytes constants = imported(shape, std::move(arrays));
  const Corrector corrector(shape, 0, constants, Processing::photons, {}, {});
  const std::vector<std::uint16_t> frame(16);
  for (const unsigned cell : {1, 15}) {
    std::vector<std::uint16_t> photons(16);
    EXPECT_EQ(corrector.correct(std::as_bytes(std::span(frame)), 0, {}, photons, cell).clipped, 16);
    EXPECT_EQ(photons, std::vector(16, kUnknownCount));
  }
}

// Cell 5 of pixel 10 is stuck, and cell 7 of pixel 20 has ten times the noise.
Bytes constants_with_bad_cells(const Shape& shape) {
  std::mt19937 random(shape.frames);
  std::normal_distribution<float> noise(0, 9.5);
  std::vector<Bytes> pieces;
  std::vector<std::uint16_t> frame(shape.frame_pixels());
  while (pieces.size() < kMostDarkTrains) {
    PieceWriter writer(shape, {}, 0);
    for (unsigned position = 0; position < shape.frames; ++position) {
      for (std::uint16_t& word : frame) word = std::lrint(5000 + noise(random));
      if (position == 5) frame[10] = 5000;
      if (position == 7) frame[20] = std::lrint(5000 + 10 * noise(random));
      writer.add_frame(std::as_bytes(std::span(frame)));
    }
    writer.finish();
    pieces.push_back(writer.bytes());
  }
  return compute_constants(shape, pieces);
}

TEST(BadCells, AreMaskedOnlyInTheirOwnFrames) {
  const Shape shape{1, 1500, 8, 8};
  const Bytes constants = constants_with_bad_cells(shape);
  const Corrector corrector(shape, 0, constants, Processing::offset, {.common_mode = false}, {});
  const std::vector<std::uint16_t> frame(64, 5660);
  std::vector<std::uint16_t> photons(64);
  for (unsigned position = 0; position < shape.frames; ++position) {
    std::vector<std::uint32_t> mask(64);
    if (position == 5 || position == 7) mask[position == 5 ? 10 : 20] = kBadCell;
    ASSERT_EQ(frame_mask_in(shape, constants, position, position), mask) << position;
    const auto good = std::ranges::count(mask, 0);
    EXPECT_EQ(corrector.correct(std::as_bytes(std::span(frame)), position).lit, good);
    EXPECT_EQ(corrector.correct(std::as_bytes(std::span(frame)), position, {}, photons).lit, good);
    EXPECT_EQ(std::ranges::count(photons, 10), good);
  }
}

}  // namespace
}  // namespace trainline
