#include <gmock/gmock.h>

#include "base/crc.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/corrector.h"
#include "processing/module/module_encoder.h"
#include "samples.h"

namespace trainline {
namespace {

using Progress = IncomingFragment::Progress;

constexpr Shape kShape{.modules = 2, .frames = 20, .rows = 128, .cols = 256};
constexpr TrainId kTrain{77};

class Module : public testing::Test {
 protected:
  Module() {
    std::vector<Bytes> darks;
    const std::size_t pixels = kShape.frame_pixels();
    for (unsigned seed = 0; seed < 3; ++seed) {
      darks.push_back(piece_of(kShape, gaussian_pixels(kShape.frames * pixels, 5000, 9, seed)));
    }
    constants = compute_constants(kShape, darks);
    for (unsigned at = 0; at < kShape.frames; ++at) {
      read.push_back(gaussian_pixels(pixels, 5030, 40, 100 + at));
      frames.push_back({bytes_of(read.back()), at + 3});
    }
  }

  static ModuleRecipe recipe(Processing form) {
    return {.shape = kShape,
            .module = 1,
            .form = form,
            .constants_crc = 55,
            .tuning = {.regions = {{"beam", 1, 2, 3, 40, 50}}},
            .audited_per_million = kMillion / 4};
  }
  // As three jobs would make it.
  [[nodiscard]] EncodedTrain encode(const ModuleRecipe& how, TrainId train = kTrain) const {
    const ModuleEncoder encoder(how, constants);
    std::vector<EncodedFrames> parts;
    for (const auto& [first, count] : {std::pair(0U, 1U), {1, 17}, {18, 2}}) {
      const ReadFrames some{train, first, std::span(frames).subspan(first, count)};
      parts.push_back(encoder.encode({&some, 1}).at(0));
    }
    return encoder.gather(train, parts);
  }
  static std::string all_of(const EncodedFragment& fragment) {
    std::string all;
    while (all.size() < fragment.size()) all += fragment.slice(all.size(), 100'000).text();
    return all;
  }
  static IncomingFragment incoming(const EncodedFragment& fragment,
                                   const IncomingFragment::Label& label = {kTrain, 1, kShape,
                                                                           kShape.frames}) {
    return {label, fragment.summary_bytes(), fragment.summary_crc(),
            static_cast<std::uint32_t>(fragment.size())};
  }
  static std::vector<Pixels> pixels_in(const ModulePiece& piece) {
    std::vector<Pixels> all;
    const PieceIndex index = read_piece_index(piece.bytes.span(), piece.bytes.size()).value();
    for (const Chunk& chunk : index.chunks) {
      EXPECT_EQ(chunk.named_cell, chunk.position + 3);
      EXPECT_TRUE(decode_chunk(piece.bytes.span().subspan(chunk.offset, chunk.size),
                               all.emplace_back(kShape.frame_pixels())));
    }
    EXPECT_EQ(piece.crc, crc32c(piece.bytes.span()));
    return all;
  }
  // Codes depend on which frames shared a job.
  static std::vector<FrameSummary> numbers_in(const ModulePiece& piece) {
    std::vector<FrameSummary> all = piece.summary.frames;
    for (FrameSummary& frame : all) frame.bytes = frame.crc = 0;
    return all;
  }

  Bytes constants;
  std::vector<Pixels> read;
  std::vector<ReadFrame> frames;
};

TEST_F(Module, EachFormHoldsItsPixelsAndTheSummariesHaveTheCorrectorsSums) {
  for (const Processing form : {Processing::raw, Processing::offset, Processing::photons}) {
    const ModuleRecipe how = recipe(form);
    const Corrector corrector(kShape, 1, constants, form, how.conversion, how.tuning);
    const ModulePiece piece = piece_of(encode(how), kShape);
    EXPECT_EQ(piece.index.constants_crc, form == Processing::raw ? 0U : 55U);
    const std::vector<Pixels> stored = pixels_in(piece);
    for (unsigned at = 0; at < kShape.frames; ++at) {
      Pixels expected(kShape.frame_pixels());
      const FrameSums sums = corrector.correct(frames[at].words.span(), at, {}, expected);
      const auto offsets = offsets_in(kShape, constants).subspan(at * expected.size());
      for (std::size_t i = 0; form != Processing::photons && i < expected.size(); ++i) {
        expected[i] = read[at][i] - (form == Processing::offset ? offsets[i] : 0);
      }
      EXPECT_TRUE(stored.at(at) == expected) << at;
      const FrameSummary& summary = piece.summary.frames.at(at);
      EXPECT_GT(summary.lit, 0U);
      EXPECT_EQ(std::tie(summary.lit, summary.adu), std::tie(sums.lit, sums.adu));
      EXPECT_THAT(summary.regions, testing::ElementsAre(sums.regions[0]));
      const bool has_original = form == Processing::photons && is_audited(kTrain, at, kMillion / 4);
      EXPECT_EQ(decode_chunk(std::as_bytes(std::span(summary.original)), expected) &&
                    expected == read[at],
                has_original);
    }
  }
}

TEST_F(Module, UnjudgedFramesAreFinishedAsTheFrontEndWouldHave) {
  for (const Processing form : {Processing::raw, Processing::offset, Processing::photons}) {
    const ModuleEncoder builder(recipe(form), constants);
    std::vector<std::int16_t> expected(kShape.frames * kShape.frame_pixels());
    const ModulePiece direct = builder.encode_piece(kTrain, frames, expected);
    for (const bool has_constants : {false, true}) {
      ModuleRecipe hasty = recipe(form);
      if (!has_constants) hasty.constants_crc.reset();
      const ModulePiece unjudged = piece_of(encode(hasty.unjudged()), kShape);
      EXPECT_NE(unjudged.summary.form, Processing::photons);
      EXPECT_FALSE(unjudged.summary.basis);
      std::vector<std::int16_t> corrected(expected.size());
      const ModulePiece finished = builder.redo(unjudged, corrected).value();
      EXPECT_EQ(finished.summary.form, form);
      EXPECT_EQ(finished.summary.basis, builder.basis());
      EXPECT_EQ(finished.index.constants_crc, direct.index.constants_crc);
      EXPECT_TRUE(pixels_in(finished) == pixels_in(direct));
      EXPECT_TRUE(numbers_in(finished) == numbers_in(direct));
      EXPECT_TRUE(corrected == expected);
    }
  }
}

TEST_F(Module, ALosslessFragmentGivesItsFramesBack) {
  const ModuleEncoder encoder(recipe(Processing::offset), constants);
  const auto back = encoder.restore(encode(encoder.recipe()));
  EXPECT_TRUE(std::ranges::equal(back, frames, [](const ReadFrame& one, const ReadFrame& other) {
    return one.words.text() == other.words.text() && one.cell == other.cell;
  }));
}

TEST_F(Module, CountsAndFramesOfOtherOffsetsAreNotTakenForRawOnes) {
  const ModuleEncoder builder(recipe(Processing::offset), constants);
  EXPECT_FALSE(builder.redo(piece_of(encode(recipe(Processing::photons)), kShape)));
  ModuleRecipe other = recipe(Processing::offset);
  other.constants_crc = 56;
  EXPECT_FALSE(builder.redo(piece_of(encode(other), kShape)));
}

TEST_F(Module, TheBasisChangesWithWhateverChangesASummary) {
  ModuleRecipe base = recipe(Processing::offset);
  base.spots_on = Sensor::flat;
  const auto changes = [&](void (*change)(ModuleRecipe&)) {
    ModuleRecipe other = base;
    change(other);
    return other.basis() != base.basis();
  };
  EXPECT_TRUE(changes([](ModuleRecipe& it) { it.tuning.lit_photons = 2; }));
  EXPECT_TRUE(changes([](ModuleRecipe& it) { ++it.tuning.regions[0].row; }));
  EXPECT_TRUE(changes([](ModuleRecipe& it) { ++it.tuning.spots.sigma; }));
  EXPECT_TRUE(changes([](ModuleRecipe& it) { it.constants_crc = 56; }));
  EXPECT_TRUE(changes([](ModuleRecipe& it) { ++it.conversion.adu_per_photon; }));
  EXPECT_TRUE(changes([](ModuleRecipe& it) { it.form = Processing::raw; }));
  EXPECT_FALSE(changes([](ModuleRecipe& it) { ++it.tuning.hit_percent; }));
  EXPECT_FALSE(changes([](ModuleRecipe& it) { ++it.tuning.spots.min_spots; }));
}

TEST_F(Module, AFragmentMayBeCutAnywhereAndLandsInPlace) {
  const EncodedFragment sent(encode(recipe(Processing::raw)));
  const std::string all = all_of(sent);
  for (const std::size_t step : {7, 4097, 1 << 30}) {
    IncomingFragment fragment = incoming(sent);
    Progress progress = Progress::more;
    unsigned without_landing = 0;
    while (progress == Progress::more) {
      const std::string_view next = std::string_view(all).substr(fragment.received(), step);
      Bytes place = fragment.landing(next.size());
      if (place.empty()) ++without_landing, place = Bytes::allocate(next.size());
      std::ranges::copy(std::as_bytes(std::span(next)), place.data());
      progress = fragment.add(place);
    }
    ASSERT_EQ(progress, Progress::whole);
    EXPECT_LE(without_landing, 1U);
    EXPECT_TRUE(pixels_in(fragment.take().at(0)) == read);
  }
}

TEST_F(Module, AChangedBitIsFoundAndNoByteFromItsFrameOnIsHandedOn) {
  const EncodedFragment sent(encode(recipe(Processing::raw)));
  const std::string all = all_of(sent);
  for (const std::size_t at : {std::size_t{0}, std::size_t{sent.summary_bytes()} - 1,
                               std::size_t{sent.summary_bytes()}, all.size() / 2, all.size() - 1}) {
    std::string spoilt = all;
    spoilt[at] ^= 4;
    IncomingFragment fragment = incoming(sent);
    ASSERT_EQ(fragment.add(Bytes::copy_of(spoilt)), Progress::damaged) << at;
    EXPECT_LE(fragment.received(), at);
    EXPECT_LT(at - fragment.received(), kShape.frame_bytes());
    EXPECT_TRUE(all.substr(sent.summary_bytes()).starts_with(fragment.checked_bytes().text()));
    ASSERT_EQ(fragment.add(Bytes::copy_of(all.substr(fragment.received()))), Progress::whole);
    EXPECT_TRUE(pixels_in(fragment.take().at(0)) == read);
  }
}

TEST_F(Module, AFragmentOfAnotherTrainModuleOrLengthIsRefused) {
  const EncodedFragment sent(encode(recipe(Processing::raw)));
  for (const IncomingFragment::Label& label : {IncomingFragment::Label{kTrain + 1, 1, kShape, 20},
                                               {kTrain, 0, kShape, 20},
                                               {kTrain, 1, kShape, 19}}) {
    EXPECT_EQ(incoming(sent, label).add(Bytes::copy_of(all_of(sent))), Progress::unfit);
  }
}

TEST_F(Module, ACutPieceKeepsTheChecksumsOfItsEncoding) {
  ModulePiece piece = piece_of(encode(recipe(Processing::raw)), kShape);
  ModulePiece spoilt = piece;
  const std::vector<std::uint32_t> kept{2, 3, 19};
  piece.keep_only(kept);
  repack({&piece, 1}, "notes");
  EXPECT_TRUE(pixels_in(piece) == (std::vector{read[2], read[3], read[19]}));
  const PieceIndex index = read_piece_index(piece.bytes.span(), piece.bytes.size()).value();
  EXPECT_EQ(index.annex_in(piece.bytes).text(), "notes");

  spoilt.bytes.data()[spoilt.index.chunks[3].offset + 9] ^= std::byte{1};
  spoilt.keep_only(kept);
  repack({&spoilt, 1}, "notes");
  EXPECT_NE(spoilt.crc, crc32c(spoilt.bytes.span()));
}

TEST_F(Module, ABlockOfTrainsInSeveralFormsBecomesOnePiece) {
  const ModuleEncoder builder(recipe(Processing::offset), constants);
  const EncodedTrain raw = encode(recipe(Processing::raw).unjudged(), kTrain + 3);
  std::ranges::reverse(read);
  for (unsigned at = 0; at < kShape.frames; ++at) frames[at].words = bytes_of(read[at]);
  const EncodedTrain judged = encode(builder.recipe(), kTrain + 9);
  const EncodedFragment sent(kTrain, 3, std::array{&raw, &judged});

  IncomingFragment fragment = incoming(sent, {kTrain, 1, kShape, kShape.frames, {1, 3}, 3});
  ASSERT_EQ(fragment.add(Bytes::copy_of(all_of(sent))), Progress::whole);
  std::vector<ModulePiece> trains = fragment.take();
  ASSERT_EQ(trains.size(), 2U);
  EXPECT_EQ(trains[0].summary.form, Processing::raw);
  EXPECT_EQ(trains[1].summary.basis, builder.basis());
  trains[0] = builder.redo(trains[0]).value();
  repack(trains);

  const Bytes& piece = trains[0].bytes;
  const PieceIndex index = read_piece_index(piece.span(), piece.size()).value();
  EXPECT_EQ(index.constants_crc, 55U);
  ASSERT_EQ(index.chunks.size(), 2 * kShape.frames);
  EXPECT_EQ(index.chunks[kShape.frames - 1].train, 1U);
  EXPECT_EQ(index.chunks[kShape.frames].train, 3U);
  const std::vector<Pixels> stored = pixels_in(trains[1]);
  EXPECT_TRUE(std::ranges::equal(std::span(stored).last(kShape.frames),
                                 pixels_in(piece_of(judged, kShape))));
  EXPECT_TRUE(std::ranges::equal(std::span(stored).first(kShape.frames),
                                 pixels_in(builder.redo(piece_of(raw, kShape)).value())));
}

TEST_F(Module, ABlockOfOtherTrainsThanWereOfferedIsRefused) {
  const EncodedTrain one = encode(recipe(Processing::raw), kTrain);
  const EncodedTrain other = encode(recipe(Processing::raw), kTrain + 2);
  const EncodedFragment sent(kTrain, 1, std::array{&one, &other});
  for (const std::vector<std::uint32_t>& offsets : {std::vector{0U, 1U}, {1, 2}, {0, 1, 2}, {0}}) {
    IncomingFragment fragment = incoming(sent, {kTrain, 1, kShape, kShape.frames, offsets});
    EXPECT_EQ(fragment.add(Bytes::copy_of(all_of(sent))), Progress::unfit);
  }
}

TEST(Fragments, SmallTrainsAreSentTogetherFromAnyByteOn) {
  constexpr Shape kSmall{.modules = 1, .frames = 1, .rows = 32, .cols = 64};
  const ModuleEncoder encoder({.shape = kSmall}, {});
  std::vector<EncodedTrain> trains;
  for (unsigned at = 0; at < 64; ++at) {
    const ReadFrame frame{bytes_of(gaussian_pixels(kSmall.frame_pixels(), 5000, 40, at))};
    const ReadFrames all{kTrain + at, 0, {&frame, 1}};
    std::vector<EncodedFrames> parts = encoder.encode({&all, 1});
    trains.push_back(encoder.gather(all.train, parts));
  }
  std::vector<const EncodedTrain*> block;
  for (const EncodedTrain& train : trains) block.push_back(&train);
  const EncodedFragment sent(kTrain, 1, block);
  const Bytes piece = sent.slice(sent.summary_bytes(), sent.size());
  ASSERT_EQ(sent.summary_bytes() + piece.size(), sent.size());
  EXPECT_EQ(read_piece_index(piece.span(), piece.size()).value().chunks.back().train, 63U);
  EXPECT_EQ(sent.slice(sent.summary_bytes() + 777, 9001).text(), piece.text().substr(777, 9001));
}

}  // namespace
}  // namespace trainline
