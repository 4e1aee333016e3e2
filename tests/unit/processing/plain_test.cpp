#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/pixel_type.h"
#include "processing/module/module_encoder.h"
#include "processing/plain/bitshuffle.h"
#include "processing/plain/plain_codec.h"
#include "processing/plain/plain_values.h"

namespace trainline {
namespace {

Shape counter_shape(PixelType pixel, unsigned rows, unsigned cols, Compression compression = {}) {
  return {1, 1, rows, cols, GainStages::none, pixel, true, compression};
}

std::vector<std::byte> random_bytes(std::size_t size, unsigned below) {
  std::minstd_rand random(size);
  std::vector<std::byte> bytes(size);
  for (std::byte& it : bytes) it = static_cast<std::byte>(random() % below);
  return bytes;
}

TEST(PlainCodec, EveryTypeAndSizeComesBackAndFitsItsRoom) {
  for (std::uint8_t type = 0; type < kPixelNames.size(); ++type) {
    for (const Compression compression : {Compression::deflate, Compression::bslz4}) {
      for (const unsigned cols : {1, 7, 8, 9, 2047, 8192, 8205, 65'535}) {
        for (const unsigned below : {1, 3, 256}) {
          const Shape shape = counter_shape(PixelType{type}, cols > 9 ? 3 : 1, cols, compression);
          const std::vector frame = random_bytes(shape.frame_bytes(), below);
          const Bytes chunk = encode_plain(shape, frame);
          EXPECT_LE(chunk.size(), max_chunk_bytes(shape));
          EXPECT_TRUE(std::ranges::equal(decode_plain(shape, chunk.span()), frame))
              << +type << " " << cols;
          EXPECT_TRUE(decode_plain(shape, chunk.span().first(chunk.size() / 2)).empty());
        }
      }
    }
  }
}

TEST(PlainCodec, TheFramingOfAChunkIsCheckedToItsLastByte) {
  const Shape shape = counter_shape(PixelType::uint16, 3, 4099, Compression::bslz4);
  const Bytes chunk = encode_plain(shape, random_bytes(shape.frame_bytes(), 2));
  EXPECT_TRUE(is_bslz4(chunk.span(), 2, shape.frame_bytes()));
  EXPECT_FALSE(is_bslz4(chunk.span(), 2, shape.frame_bytes() + 2));
  for (std::size_t size = 0; size < chunk.size(); ++size) {
    ASSERT_FALSE(is_bslz4(chunk.span().first(size), 2, shape.frame_bytes())) << size;
  }
}

TEST(PlainValues, ACountersInvalidMaskedAndSaturatedPixelsAreNoPhotons) {
  const std::vector<std::int32_t> frame{0, 1, -1, -2, INT32_MAX, 70'000, 90'000, 5};
  const ImageSeries series{.saturation = 80'000, .masked = {{0, 1, 3, 1, 1}}};
  const PlainValues values(counter_shape(PixelType::int32, 2, 4), 0, series);
  const std::span bytes = std::as_bytes(std::span(frame));

  std::vector<float> photons(frame.size());
  values.render(bytes, photons);
  const auto nan = testing::IsNan();
  EXPECT_THAT(photons, testing::ElementsAre(0, 1, nan, nan, nan, 70'000, nan, nan));

  std::vector<std::uint16_t> counts(frame.size());
  values.narrow(bytes, counts);
  EXPECT_THAT(counts, testing::ElementsAre(0, 1, 65535, 65535, 65535, 65534, 65534, 65535));

  FrameSummary summary;
  values.measure(bytes, {.regions = {{"top", 0, 0, 0, 1, 4}, {"other", 1, 0, 0, 1, 4}}}, summary);
  EXPECT_EQ(summary.lit, 3);
  EXPECT_EQ(summary.adu, 160'001);
  EXPECT_EQ(summary.clipped, 1);
  EXPECT_THAT(summary.regions, testing::ElementsAre(1, 0));
}

TEST(PlainEncoder, AChunkIsStoredAsItCameAndJudgedAlikeByABuilder) {
  const Shape shape = counter_shape(PixelType::uint8, 32, 32, Compression::bslz4);
  const std::vector frame = random_bytes(shape.frame_bytes(), 3);
  const Bytes chunk = encode_plain(shape, frame);
  const ModuleRecipe recipe{.shape = shape, .conversion = {1, false}};
  const std::array frames{ReadFrame{.chunk = chunk}};

  const ModuleEncoder encoder(recipe, {});
  const ModulePiece judged = encoder.encode_piece(TrainId{1}, frames);
  EXPECT_TRUE(judged.bytes.text().starts_with(chunk.text()));
  EXPECT_EQ(judged.summary.frames.at(0).lit, frame.size() - std::ranges::count(frame, std::byte{}));

  const ModulePiece unjudged =
      ModuleEncoder(recipe.unjudged(), {}).encode_piece(TrainId{1}, frames);
  EXPECT_EQ(unjudged.summary.frames.at(0).lit, 0);
  const ModulePiece redone = encoder.redo(unjudged).value();
  EXPECT_EQ(redone.summary.frames, judged.summary.frames);
  EXPECT_EQ(redone.crc, judged.crc);
}

}  // namespace
}  // namespace trainline
