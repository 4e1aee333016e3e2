#include "processing/parity/parity.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <numeric>

#include "processing/parity/galois.h"
#include "samples.h"

namespace trainline {
namespace {

Bytes random_piece(std::size_t size, unsigned seed) {
  return bytes_of(uniform_pixels(size / 2 + 1, seed)).slice(0, size);
}

TEST(Parity, AnyRowsRebuildAsManyPiecesOfUnevenSize) {
  std::mt19937 random(1);
  for (unsigned round = 0; round < 200; ++round) {
    const unsigned count = round < 4 ? 128 : 1 + random() % 20;
    std::vector<Bytes> pieces;
    std::vector<std::uint32_t> sizes;
    for (unsigned i = 0; i < count; ++i) {
      sizes.push_back(random() % 8 == 0 ? 0 : random() % (round % 4 == 0 ? 90'000 : 200));
      pieces.push_back(random_piece(sizes.back(), random()));
    }
    std::vector<unsigned> rows(128);
    std::iota(rows.begin(), rows.end(), 0);
    std::ranges::shuffle(rows, random);
    rows.resize(round == 0 ? 128 : 1 + random() % count);
    const auto made = make_parity(pieces, rows, false);
    std::map<unsigned, Bytes> parity;
    for (std::size_t i = 0; i < rows.size(); ++i) parity[rows[i]] = made[i];

    std::vector<Bytes> left = pieces;
    const unsigned first = random();
    for (std::size_t i = 0; i < rows.size(); ++i) left[(first + i) % count] = {};
    ASSERT_TRUE(rebuild_pieces(left, sizes, parity, false));
    for (unsigned i = 0; i < count; ++i) ASSERT_TRUE(left[i].text() == pieces[i].text());
  }
}

TEST(Parity, TheCoefficientsThatReleasesHaveStoredStay) {
  std::vector<unsigned> rows(64);
  std::iota(rows.begin(), rows.end(), 0);
  for (unsigned piece = 0; piece < 64; ++piece) {
    std::vector<Bytes> pieces(64);
    pieces[piece] = Bytes::copy_of(std::string("\1"));
    const std::vector<Bytes> made = make_parity(pieces, rows, false);
    for (const unsigned row : rows) {
      ASSERT_EQ(made[row].span()[0], std::byte{gf_inv((64 + row) ^ piece)});
    }
  }
}

TEST(Parity, ASinglePieceIsRebuiltFromACopyAndFromTheProductThatReleasesHaveStored) {
  const std::vector pieces{Bytes::copy_of(std::string("\1\0\1", 3))};
  const std::vector<std::uint32_t> sizes{3};
  const auto factor = static_cast<char>(gf_inv(65));
  for (const bool is_copy : {false, true}) {
    const char one = is_copy ? '\1' : factor;
    const Bytes row = Bytes::copy_of(std::string{one, 0, one});
    EXPECT_EQ(make_parity(pieces, std::vector{1U}, is_copy)[0].text(), row.text());
    std::vector<Bytes> left(1);
    ASSERT_TRUE(rebuild_pieces(left, sizes, {{1, row}}, is_copy));
    EXPECT_EQ(left[0].text(), pieces[0].text());
  }
}

TEST(Parity, ARowDoesNotDependOnTheOthers) {
  const std::vector pieces{random_piece(1000, 1), random_piece(777, 2)};
  EXPECT_EQ(make_parity(pieces, std::vector{0U, 1U, 2U}, false)[2].text(),
            make_parity(pieces, std::vector{2U}, false)[0].text());
}

// The portable path is ISA-L, with which all stored parity must agree.
TEST(Parity, EveryPathMultipliesAlikeAndOnlyWithinItsRange) {
  std::mt19937 random(2);
  for (unsigned round = 0; round < 300; ++round) {
    const std::size_t length = 1 + random() % (round % 10 == 0 ? 100'000 : 1500);
    const std::size_t size = random() % (length + 1);
    std::vector<Bytes> inputs(1 + random() % 20);
    for (Bytes& input : inputs) input = random_piece(random() % (2 * length), random());
    const std::size_t height = 1 + random() % 10;
    GaloisMatrix matrix(height * inputs.size());
    std::ranges::generate(matrix, std::ref(random));

    const Bytes before = random_piece(length, 3);
    std::vector<std::string> first;
    for (const SimdPath path : simd_paths()) {
      std::vector<Bytes> outputs(height);
      for (Bytes& output : outputs) output = Bytes::copy_of(before.span());
      multiply(path, matrix, inputs, outputs, size);
      std::vector<std::string> texts;
      for (const Bytes& output : outputs) {
        texts.emplace_back(output.text());
        ASSERT_TRUE(output.text().ends_with(before.text().substr(size)));
      }
      if (first.empty()) first = texts;
      ASSERT_TRUE(texts == first) << simd_path_name(path);
    }
  }
}

TEST(Parity, TooFewRowsOrWrongLengthsAreRefused) {
  const std::vector pieces{random_piece(100, 1), random_piece(80, 2)};
  const std::vector<std::uint32_t> sizes{100, 80};
  const Bytes row = make_parity(pieces, std::vector{0U}, false)[0];
  std::vector<Bytes> none(2);
  EXPECT_FALSE(rebuild_pieces(none, sizes, {{0, row}}, false));
  std::vector<Bytes> one{pieces[0], {}};
  EXPECT_FALSE(rebuild_pieces(one, sizes, {{0, row.slice(0, 99)}}, false));
  std::vector<Bytes> cut{pieces[0].slice(0, 99), {}};
  EXPECT_FALSE(rebuild_pieces(cut, sizes, {{0, row}}, false));
}

}  // namespace
}  // namespace trainline
