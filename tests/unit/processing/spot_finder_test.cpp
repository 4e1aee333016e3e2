#include "processing/spots/spot_finder.h"

#include <gmock/gmock.h>

#include <random>

#include "processing/spots/candidates.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

struct Image {
  Image(std::size_t rows, std::size_t width, double background) : cols(width), counts(rows * cols) {
    std::mt19937 random(rows + cols);
    std::poisson_distribution<std::uint16_t> photons(background);
    for (std::uint16_t& count : counts) count = photons(random);
  }
  std::uint16_t& at(std::size_t row, std::size_t col) { return counts.at(row * cols + col); }
  void add_square(std::size_t row, std::size_t col, unsigned photons) {
    for (const unsigned i : {0, 1, 2, 3}) at(row + i / 2, col + i % 2) += photons;
  }
  [[nodiscard]] FoundSpots search() const {
    auto found = find_spots(counts, cols, {}, SimdPath::portable);
    for (const SimdPath path : simd_paths()) EXPECT_EQ(find_spots(counts, cols, {}, path), found);
    return found;
  }
  [[nodiscard]] std::vector<Spot> spots() const {
    FoundSpots found = search();
    EXPECT_FALSE(found.doubt);
    return found.spots;
  }

  std::size_t cols;
  std::vector<std::uint16_t> counts;
};

TEST(SpotFinder, FindsNothingInShotNoiseOfAnyStrength) {
  for (const double background : {0.01, 1.5, 40.0, 2000.0}) {
    EXPECT_EQ(Image(300, 500, background).spots().size(), 0U) << background;
  }
}

TEST(SpotFinder, FindsSpotsInTheCornersOfFramesOfAnySize) {
  for (const auto& [rows, cols] :
       {std::pair(20, 27), {21, 28}, {131, 32}, {17, 2463}, {512, 128}}) {
    Image image(rows, cols, 1.5);
    for (const int row : {0, rows - 2}) {
      for (const int col : {0, cols - 2}) image.add_square(row, col, 200);
    }
    const std::vector<Spot> spots = image.spots();
    ASSERT_EQ(spots.size(), 4U) << cols;
    EXPECT_NEAR(spots.back().row, rows - 1.5, 0.05);
    EXPECT_NEAR(spots.back().col, cols - 1.5, 0.05);
    EXPECT_NEAR(spots.back().photons, 800, 20);
  }
  EXPECT_EQ(Image(1, 1, 1.5).spots().size(), 0U);
}

TEST(SpotFinder, FindsASpotOnceInWhicheverRowOfALargeFrameItIs) {
  Image image(400, 2100, 1.5);
  for (unsigned row = 0; row < 399; ++row) image.add_square(row, row * 47 % 2098, 100);
  const std::vector<Spot> spots = image.spots();
  ASSERT_EQ(spots.size(), 399U);
  for (const Spot& spot : spots) EXPECT_NEAR(spot.photons, 400, 30);
}

TEST(SpotFinder, TakesAHotPixelForNoSpotAndSeesOneBesideAMask) {
  Image image(64, 64, 1.5);
  image.at(10, 10) = 60000;
  image.at(10, 11) = 9;
  image.add_square(40, 40, 50);
  for (unsigned row = 0; row < 64; ++row) image.at(row, 42) = kUnknownCount;
  const std::vector<Spot> spots = image.spots();
  ASSERT_EQ(spots.size(), 1U);
  EXPECT_NEAR(spots[0].row, 40.5, 0.2);
}

TEST(SpotFinder, DoesNotJudgeAFrameWithoutABackground) {
  Image wrong_gain(64, 64, 1.5);
  for (std::uint16_t& count : wrong_gain.counts) count *= 10;
  const FoundSpots crowded{.doubt = FrameReason::crowded};
  EXPECT_EQ(wrong_gain.search(), crowded);
  EXPECT_EQ(Image(64, 64, 30000).search(), crowded);
}

TEST(SpotFinder, TellsCloseSpotsApartAndDoubtsItsCountWhereTheyLeaveNoBackground) {
  for (const unsigned apart : {4, 5, 6, 7, 8, 9, 10, 12}) {
    for (const unsigned corner : {0, 100}) {
      Image image(256, 256, 3);
      for (unsigned i = 0; i < 49; ++i) {
        image.add_square(corner + i / 7 * apart, corner + i % 7 * apart, 50);
      }
      const auto [spots, doubt] = image.search();
      EXPECT_EQ(spots.size(), 49U) << apart;
      for (const Spot& spot : spots) EXPECT_NEAR(spot.photons, 200, 30) << apart;
      EXPECT_EQ(doubt == FrameReason::crowded, apart <= 8) << apart;
    }
  }
}

TEST(SpotFinder, DoubtsAFrameWithRowsThatHaveNoBackgroundAtAll) {
  Image image(256, 64, 3);
  for (unsigned i = 0; i < 45; ++i) image.add_square(100 + i / 9 * 7, 3 + i % 9 * 7, 50);
  EXPECT_EQ(image.search().doubt, FrameReason::crowded);
}

// As docs/guide/spots.md has it, pixel by pixel.
class PlainSearch {
 public:
  PlainSearch(const Image& image, double dispersion)
      : image_(image),
        cols_(static_cast<int>(image.cols)),
        rows_(static_cast<int>(image.counts.size()) / cols_),
        is_even_(image.counts.size()) {
    for (int at = 0; at < rows_ * cols_; ++at) {
      double n = 0, total = 0, squares = 0;
      for (const int near : good_around(at, 3)) {
        const double count = std::min<int>(image.counts[near], 6000);
        n += 1, total += count, squares += count * count;
      }
      const double excess = n * squares - total * (total + n - 1);
      const double limit = 2 * dispersion * dispersion * (n - 1) * total * total;
      is_even_[at] = (excess <= 0 || excess * excess <= limit) && total < 3000 * n;
    }
  }

  [[nodiscard]] bool is_candidate(int at) const {
    return image_.counts[at] != kUnknownCount &&
           std::ranges::none_of(good_around(at, 2), [this](int near) { return is_even_[near]; });
  }

 private:
  [[nodiscard]] std::vector<int> good_around(int at, int reach) const {
    std::vector<int> good;
    for (int row = std::max(0, at / cols_ - reach); row <= std::min(rows_ - 1, at / cols_ + reach);
         ++row) {
      for (int col = std::max(0, at % cols_ - reach);
           col <= std::min(cols_ - 1, at % cols_ + reach); ++col) {
        if (image_.counts[row * cols_ + col] != kUnknownCount) good.push_back(row * cols_ + col);
      }
    }
    return good;
  }

  const Image& image_;
  int cols_, rows_;
  std::vector<bool> is_even_;
};

TEST(SpotFinder, ItsQuickPassLosesNoCandidateWhateverTheSizeMaskOrBackground) {
  std::mt19937 random(1);
  std::size_t compared = 0;
  for (int round = 0; round < 150; ++round) {
    const std::size_t rows = 1 + random() % 50, cols = 1 + random() % 140;
    Image image(rows, cols, std::array{0.02, 1.5, 40.0, 2900.0}[round % 4]);
    const unsigned one_masked_in = std::array{1000, 30, 2}[round % 3];
    const std::size_t gap_row = random() % (2 * rows), gap_col = random() % (2 * cols);
    for (std::size_t at = 0; at < image.counts.size(); ++at) {
      if (random() % 400 == 0) image.counts[at] += random() % (2U << random() % 15);
      if (random() % one_masked_in == 0 || at / cols - gap_row < 6 || at % cols - gap_col < 7) {
        image.counts[at] = kUnknownCount;
      }
    }
    const double dispersion = std::array{0.5, 1.0, 2.0, 6.0, 20.0}[round % 5];
    const PlainSearch plain(image, dispersion);
    std::vector<bool> wanted;
    while (wanted.size() < rows * cols)
      wanted.push_back(plain.is_candidate(static_cast<int>(wanted.size())));
    const auto candidates = std::ranges::count(wanted, true);
    const auto good = std::ssize(wanted) - std::ranges::count(image.counts, kUnknownCount);
    for (const SimdPath path : simd_paths()) {
      using spot_finding::Index;
      const spot_finding::CountImage view{image.counts, static_cast<Index>(rows),
                                          static_cast<Index>(cols)};
      spot_finding::PixelSet found;
      ASSERT_EQ(find_candidates(view, dispersion, path, found), 2 * candidates <= good);
      for (Index at = 0; 2 * candidates <= good && at < std::ssize(wanted); ++at) {
        ASSERT_EQ(found.from(at / view.cols, at % view.cols) % 2 == 1, wanted[at]) << round;
        compared += wanted[at] ? 1 : 0;
      }
    }
  }
  EXPECT_GT(compared, 5000U);
}

TEST(FrameNotes, TravelInAPieceThatHasNoFrames) {
  const Shape shape{1, 2, 4, 8};
  PieceWriter writer(shape, {}, 0);
  for (const unsigned value : {1, 2}) {
    writer.add_frame(std::vector(shape.frame_bytes(), static_cast<std::byte>(value)));
  }
  writer.finish();
  const Bytes originals = writer.bytes();
  const FrameNotes notes{
      7, {FrameReason::blank, FrameReason::blank}, {0, 1}, {{1, 0, 2, 3, 40, 5}}};
  writer.keep_only({}, make_annex(notes, originals));
  const Bytes piece = writer.bytes();
  const Annex annex =
      read_annex(piece, read_piece_index(piece.span(), piece.size()).value()).value();
  EXPECT_EQ(annex.notes.spots, notes.spots);
  EXPECT_EQ(annex.notes.reasons, notes.reasons);
  std::vector<std::uint16_t> frame(shape.frame_words());
  const Chunk& last = annex.originals.at(1);
  ASSERT_TRUE(decode_chunk(piece.span().subspan(last.offset, last.size), frame));
  EXPECT_THAT(frame, testing::Each(0x0202));
}

TEST(Audit, HasItsShareOfEachPulseAndOfTrainsAtAnyStep) {
  for (const unsigned step : {1, 4, 100}) {
    for (const unsigned pulse : {0, 1, 351}) {
      unsigned audited = 0;
      for (unsigned i = 0; i < 100'000; ++i) {
        audited +=
            is_audited(TrainId{17'000'000'000 + std::uint64_t{i} * step}, pulse, 10'000) ? 1 : 0;
      }
      EXPECT_NEAR(audited, 1000, 10);
    }
  }
}

}  // namespace
}  // namespace trainline
