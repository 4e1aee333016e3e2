#include <gtest/gtest.h>

#include "processing/calibration/constants.h"
#include "processing/calibration/stage_renewal.h"
#include "processing/module/module_encoder.h"
#include "samples.h"

namespace trainline {
namespace {

constexpr std::size_t kPart = FrameWords::kPartBytes;

// A frame in parts that lie in reverse order, at odd addresses, with other bytes between them.
struct Scattered {
  explicit Scattered(const Bytes& frame) : size(frame.size()) {
    const std::size_t count = (size + kPart - 1) / kPart;
    memory.assign(count * (kPart + 49) + 1, std::byte{0xBB});
    for (std::size_t i = 0; i < count; ++i) {
      std::byte* const place = &memory[(count - 1 - i) * (kPart + 49) + 1];
      std::copy_n(frame.data() + i * kPart, std::min(kPart, size - i * kPart), place);
      parts.push_back(place);
    }
  }
  [[nodiscard]] std::shared_ptr<LentFrame> lend() const {
    return std::make_shared<LentFrame>(parts, size, [this] { return is_there; });
  }
  void overwrite() {
    std::ranges::fill(memory, std::byte{7});
    is_there = false;
  }

  std::size_t size;
  std::vector<std::byte> memory;
  std::vector<const std::byte*> parts;
  bool is_there = true;
};

Bytes constants_for(const Shape& shape) {
  const auto plain = [&](float value) {
    CellPlanes<std::vector<float>> array{shape.frames, shape.stages(), shape.frame_pixels()};
    array.values.assign(shape.frames * shape.frame_pixels() * shape.stages(), value);
    for (std::size_t at = 0; at < array.values.size(); at += 1001) array.values[at] = NAN;
    return array;
  };
  StageConstants made = decode_constants(shape, {}, 66);
  renew(shape, {plain(3000), plain(40)}, made);
  return encode_constants(shape, made, 66);
}

// It has spots, and some words that are in later stages, saturated or invalid.
Bytes frame_for(const Shape& shape, unsigned seed) {
  Pixels pixels = gaussian_pixels(shape.frame_pixels(), 3000, 12, seed);
  const Pixels odd = uniform_pixels(pixels.size() / 900, seed);
  for (std::size_t i = 0; i < odd.size(); ++i) {
    pixels[i * 900 + 450] = i % 7 == 0 ? 0xC000 : odd[i];
    pixels[i * 900 + 451] = 5000;
  }
  return bytes_of(pixels);
}

EncodedFrames encoded(const ModuleEncoder& encoder, std::span<const ReadFrame> frames) {
  const ReadFrames all{TrainId{5}, 0, frames};
  return encoder.encode({&all, 1}).at(0);
}

TEST(LentFrames, GiveTheChunksAndSummariesOfWholeOnes) {
  for (const Shape& shape : {Shape{1, 2, 130, 1024, GainStages::jungfrau},
                             Shape{1, 2, 70, 131, GainStages::jungfrau}, Shape{1, 2, 64, 256}}) {
    const std::array whole{ReadFrame{frame_for(shape, 1)}, ReadFrame{frame_for(shape, 2)}};
    const std::array scattered{Scattered(whole[0].words), Scattered(whole[1].words)};
    const std::array lent{ReadFrame{.loan = scattered[0].lend()},
                          ReadFrame{.loan = scattered[1].lend()}};
    const ModuleRecipe usual{.shape = shape,
                             .form = Processing::offset,
                             .constants_crc = 66,
                             .conversion = {.common_mode = false},
                             .tuning = {.regions = {{"some", 0, 20, 3, 9, 100}}}};
    std::vector recipes(5, usual);
    recipes[1].form = recipes[2].form = Processing::photons;
    recipes[1].spots_on = Sensor{};
    recipes[1].audited_per_million = kMillion;
    recipes[2].conversion.common_mode = true;
    recipes[3] = {.shape = shape};
    recipes[4] = usual.unjudged();
    for (const ModuleRecipe& recipe : recipes) {
      const ModuleEncoder encoder(recipe, constants_for(shape));
      const EncodedFrames found = encoded(encoder, lent);
      EXPECT_FALSE(found.is_spoiled);
      EXPECT_TRUE(found.summaries == encoded(encoder, whole).summaries)
          << shape.cols << " columns, recipe " << &recipe - recipes.data();
    }
  }
}

TEST(LentFrames, OneThatIsOverwrittenSpoilsItsTrainUnlessItWasRescued) {
  const Shape shape{1, 1, 16, 1024, GainStages::jungfrau};
  for (const bool judges : {false, true}) {  // It reads the parts, or gathers them first.
    const ModuleEncoder encoder({.shape = shape, .judges = judges}, {});
    const std::array whole{ReadFrame{frame_for(shape, 1)}};
    Scattered scattered(whole[0].words);
    const std::shared_ptr<LentFrame> early = scattered.lend(), late = scattered.lend();
    early->rescue();
    scattered.overwrite();
    late->rescue();

    EXPECT_TRUE(encoded(encoder, std::array{ReadFrame{.loan = late}}).is_spoiled);
    EXPECT_TRUE(late->gather().empty());
    const EncodedFrames found = encoded(encoder, std::array{ReadFrame{.loan = early}});
    EXPECT_FALSE(found.is_spoiled);
    EXPECT_TRUE(found.summaries == encoded(encoder, whole).summaries);
  }
}

}  // namespace
}  // namespace trainline
