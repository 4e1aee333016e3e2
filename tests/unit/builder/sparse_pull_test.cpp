#include <gmock/gmock.h>

#include <random>

#include "builder/shortlist.h"
#include "frontend/pull_answer.h"
#include "processing/module/module_encoder.h"

namespace trainline {
namespace {

using Progress = IncomingFragment::Progress;
using testing::ElementsAre;

// The frames of the larger shape go in messages of their own.
class SparsePull : public testing::TestWithParam<unsigned> {
 protected:
  SparsePull() {
    std::mt19937 dice(1);
    std::vector<ReadFrame> frames;
    for (unsigned at = 0; at < shape.frames; ++at) {
      std::vector<std::uint16_t>& words = read.emplace_back(shape.frame_words());
      for (std::uint16_t& word : words) word = dice() % (500 * at + 1);
      frames.push_back({Bytes::copy_of(std::as_bytes(std::span(words)))});
    }
    const ModuleEncoder encoder({.shape = shape}, {});
    const ReadFrames all{.frames = frames};
    std::vector<EncodedFrames> parts = encoder.encode({&all, 1});
    sent = EncodedFragment(encoder.gather({}, parts));
    incoming.emplace(
        IncomingFragment::Label{.shape = shape, .frames = shape.frames, .is_sparse = true},
        sent.summary_bytes(), sent.summary_crc(), sent.size());
  }

  Progress pull(std::uint32_t most) {
    const ByteRange granted{incoming->received(),
                            std::min(most, incoming->wanted() - incoming->received())};
    Progress progress = Progress::more;
    moved += answer_pull({{}, granted.offset, granted.size, incoming->sources(granted)}, sent,
                         [&](std::uint32_t offset, const Bytes& bytes) {
                           EXPECT_EQ(offset, incoming->received());
                           progress = incoming->add(bytes);
                         });
    return progress;
  }
  void pull_all() {
    Progress progress = Progress::more;
    while (progress == Progress::more) progress = pull(shape.frame_bytes() * 3 / 2);
    ASSERT_EQ(progress, Progress::whole);
  }

  const Shape shape{.modules = 1, .frames = 12, .rows = GetParam(), .cols = 256};
  std::vector<std::vector<std::uint16_t>> read;
  EncodedFragment sent;
  std::optional<IncomingFragment> incoming;
  std::size_t moved = 0;
};

TEST_P(SparsePull, OnlyTheWantedFramesMoveThoughTheWishChanges) {
  pull_all();
  ModulePiece piece = incoming->take().at(0);
  EXPECT_TRUE(incoming->want(std::array{9U, 10U, 2U, 3U}));
  EXPECT_FALSE(incoming->want(std::array{9U, 10U, 2U, 3U}));
  ASSERT_EQ(pull(piece.summary.frames[9].bytes + 5), Progress::more);
  EXPECT_TRUE(incoming->want(std::array{9U, 4U, 5U, 0U, 11U}));
  pull_all();
  incoming->fill(piece);

  std::vector<unsigned> come;
  std::size_t blanks = 0;
  for (const Chunk& chunk : piece.index.chunks) {
    if (chunk.size == 0) {
      blanks += piece.summary.frames[chunk.position].bytes;
      continue;
    }
    come.push_back(chunk.position);
    std::vector<std::uint16_t> words(shape.frame_words());
    ASSERT_TRUE(decode_chunk(piece.bytes.span().subspan(chunk.offset, chunk.size), words));
    EXPECT_TRUE(words == read[chunk.position]);
  }
  EXPECT_THAT(come, ElementsAre(0, 4, 5, 9, 11));
  EXPECT_EQ(moved, sent.size() - blanks + 5);
}

TEST_P(SparsePull, AnAnswerStaysInsideItsFragmentAndItsGrant) {
  const auto answered = [&](std::uint32_t size, std::vector<ByteRange> sources) {
    return answer_pull({{}, 7, size, std::move(sources)}, sent, [](auto, const auto&) {});
  };
  const auto end = static_cast<std::uint32_t>(sent.size());
  EXPECT_EQ(answered(100, {{0, 10}, {end - 5, 50}, {0, 40}}), 15U);
  EXPECT_EQ(answered(100, {{UINT32_MAX, 100}}), 0U);
  EXPECT_EQ(answered(20, {{0, 15}, {0, UINT32_MAX}}), 20U);
}

INSTANTIATE_TEST_SUITE_P(Rows, SparsePull, testing::Values(2, 256));

TEST(Shortlist, ShedsWhatIsWorthLeastAndNeverAHit) {
  using enum FrameReason;
  const RunSettings settings{.shape = {.modules = 1, .frames = 5}};
  const std::array offsets{0U};
  Shortlist list(1, 5);
  const auto fill = [&] {
    list.clear();
    list.list(0, settings, {}, std::array{blank, module_missing, crowded, hit, blank}, true);
    list.list_for_viewers(0, std::array{0U, 3U});
  };
  fill();
  EXPECT_THAT(list.frames_of(offsets).all, ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(list.frames_of(offsets).sure, 1U);
  list.shed();
  list.shed();
  fill();
  EXPECT_THAT(list.positions(0), ElementsAre(2, 3));
  list.shed();
  EXPECT_THAT(list.positions(0), ElementsAre(3));
  EXPECT_FALSE(list.can_shed());
}

}  // namespace
}  // namespace trainline
