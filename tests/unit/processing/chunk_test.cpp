#include "processing/codec/chunk.h"

#include <gtest/gtest.h>
#include <zlib.h>

#include <algorithm>

#include "processing/codec/blocks.h"
#include "processing/codec/chunk_decoder.h"
#include "samples.h"

namespace trainline {
namespace {

// By zlib itself, which is what HDF5 uses, and which is stricter than ISA-L.
Pixels read_as_hdf5_does(const std::vector<std::byte>& chunk, std::size_t count) {
  std::vector<Bytef> planes(2 * count);
  uLongf size = planes.size();
  uLong consumed = chunk.size();
  EXPECT_EQ(
      uncompress2(planes.data(), &size, reinterpret_cast<const Bytef*>(chunk.data()), &consumed),
      Z_OK);
  EXPECT_EQ(size, planes.size());
  EXPECT_EQ(consumed, chunk.size());
  Pixels pixels(count);
  for (std::size_t i = 0; i < count; ++i) pixels[i] = planes[i] | planes[count + i] << 8U;
  return pixels;
}

Pixels sprinkled(Pixels pixels, double share, unsigned seed) {
  std::mt19937 random(seed);
  for (auto left = std::lround(share * pixels.size()); left > 0; --left) {
    pixels[random() % pixels.size()] = random();
  }
  return pixels;
}

// One kind of frame for each method, and for the edges between them.
Pixels random_frame(std::size_t count, std::mt19937& random) {
  constexpr std::array kMeans{0.0, 0.0, 0.0, -4.0, 25.0, -25.0, 128.0, 5200.0};
  constexpr std::array kSigmas{0.01, 0.2, 0.5, 2.0, 10.0, 10.0, 18.0, 40.0, 90.0, 250.0, 1e5};
  constexpr std::array kShares{0.0, 0.0, 0.001, 0.008, 0.05, 0.4};
  const auto any = [&](const auto& choices) { return choices[random() % choices.size()]; };
  const double mean = any(kMeans);
  const double sigma = any(kSigmas);
  const double share = any(kShares);
  Pixels pixels = sprinkled(gaussian_pixels(count, mean, sigma, random()), share, count);
  if (random() % 4 == 0) {
    const std::size_t first = random() % count;
    std::generate_n(&pixels[first], (count - first) / (1 + random() % 30), std::ref(random));
  }
  return pixels;
}

// The first pixel of each stretch of 16 that the quick sample of an encoder's second frame sees.
std::vector<std::size_t> sampled_stretches(std::size_t count) {
  std::vector<std::size_t> firsts;
  const Sample::Places places(count, Sample::kQuickSize, 1);
  while (firsts.size() < Sample::kQuickSize / Sample::kStretch)
    firsts.push_back(places[firsts.size()]);
  return firsts;
}

class Chunks : public testing::TestWithParam<SimdPath> {
 protected:
  // Also checks that the chunk decodes, and that nothing is written past the stated room.
  static std::vector<std::byte> encode(ChunkEncoder& encoder, const Pixels& values,
                                       const Pixels& offsets = {}) {
    Pixels raw = values;
    for (std::size_t i = 0; i < offsets.size(); ++i) raw[i] += offsets[i];
    std::vector<std::byte> misaligned(1 + 2 * raw.size());
    std::ranges::copy(std::as_bytes(std::span(raw)), misaligned.begin() + 1);
    const std::size_t room = max_chunk_bytes(raw.size()) + ChunkEncoder::slack_bytes(raw.size());
    constexpr std::size_t kFence = 128;
    std::vector chunk(room + kFence, std::byte{0xA5});
    const std::size_t size =
        encoder.encode(std::span(misaligned).subspan(1), offsets, std::span(chunk).first(room));
    EXPECT_EQ(std::ranges::count(std::span(chunk).last(kFence), std::byte{0xA5}), kFence);
    EXPECT_LE(size, max_chunk_bytes(raw.size()));
    chunk.resize(size);
    EXPECT_TRUE(read_as_hdf5_does(chunk, raw.size()) == values);
    Pixels decoded(raw.size());
    EXPECT_TRUE(decode_chunk(chunk, decoded));
    EXPECT_TRUE(decoded == values);
    return chunk;
  }

  double ratio(const Pixels& values) {
    return 2.0 * values.size() / encode(encoder_, values).size();
  }

  static constexpr std::size_t kFrame = 65536;
  ChunkEncoder encoder_{GetParam()};
};

TEST_P(Chunks, AnyFramesComeBackAndEveryPathWritesTheSameBytes) {
  std::mt19937 random(1);
  std::vector<std::size_t> sizes{2047, 2048, 2049, 7168, 7169, 7170, 65535, 65536, 131071};
  for (std::size_t size = 1; size < 400; ++size) sizes.push_back(size);
  for (int i = 0; i < 40; ++i) sizes.push_back(1 + random() % 20000);
  for (const std::size_t size : sizes) {
    ChunkEncoder encoder(GetParam());
    ChunkEncoder portable(SimdPath::portable);
    const Pixels offsets = uniform_pixels(random() % 2 * size, 1);
    for (int frame = 0; frame < 24; ++frame) {
      const Pixels values = random_frame(size, random);
      ASSERT_TRUE(encode(encoder, values, offsets) == encode(portable, values, offsets));
      ASSERT_FALSE(HasFailure()) << "frame " << frame << " of " << size << " pixels";
    }
  }
}

TEST_P(Chunks, AFrameThatMisleadsTheSampleStaysWithinBounds) {
  const auto sampled = sampled_stretches(kFrame);
  ASSERT_EQ(sampled.size(), Sample::kQuickSize / 16);
  for (const double sigma : {0.01, 0.5, 2.0, 10.0}) {
    const Pixels quiet = gaussian_pixels(kFrame, 0, sigma, 1);
    Pixels frame = uniform_pixels(kFrame, 2);
    for (const std::size_t first : sampled) {
      std::copy_n(&quiet[first], 16, &frame[first]);
    }
    encoder_ = ChunkEncoder(GetParam());
    ratio(quiet);
    EXPECT_NEAR(ratio(frame), 1, 0.001);
  }
}

TEST_P(Chunks, CompressionFollowsTheFramesAsTheyChange) {
  for (unsigned round = 0; round < 2; ++round) {
    EXPECT_GT(ratio(uniform_pixels(kFrame, round)), 0.999);
    EXPECT_GT(ratio(gaussian_pixels(kFrame, 0, 10, round)), 2.33);
    EXPECT_GT(ratio(gaussian_pixels(kFrame, 5200, 253, round)), 1.55);
    EXPECT_GT(ratio(gaussian_pixels(kFrame, -3, 10, round)), 2.33);
    EXPECT_GT(ratio(gaussian_pixels(kFrame, 50, 10, round)), 2.85);
    EXPECT_GT(ratio(sprinkled(gaussian_pixels(kFrame, 0, 10, round), 0.002, round)), 2.3);
    EXPECT_GT(ratio(sprinkled(Pixels(kFrame), 0.001, round)), 80);
    EXPECT_GT(ratio(Pixels(kFrame, 1234)), 140);
  }
}

TEST_P(Chunks, SmallFramesSoonGetACodeThatFits) {
  constexpr std::size_t kSmall = 4096;
  const auto last_ratio = [this](double mean, unsigned frames) {
    for (unsigned i = 1; i < frames; ++i) ratio(gaussian_pixels(kSmall, mean, 10, i));
    return ratio(gaussian_pixels(kSmall, mean, 10, 0));
  };
  const double settled = last_ratio(60, 400);
  EXPECT_GT(settled, 2.85);
  EXPECT_GT(last_ratio(70, 10), 0.99 * settled);
}

// Nothing if the decoder refuses them.
std::optional<std::vector<Pixels>> decode_all(ChunkDecoder& decoder,
                                              const std::vector<std::vector<std::byte>>& chunks,
                                              std::size_t pixels) {
  const std::vector<std::span<const std::byte>> spans(chunks.begin(), chunks.end());
  std::vector frames(chunks.size(), Pixels(pixels));
  const auto take = [&](std::size_t index, Planes planes) { planes.join(frames[index]); };
  return decoder.decode(spans, pixels, take) ? std::optional(frames) : std::nullopt;
}

TEST_P(Chunks, TheFastDecoderNeedsNoLibraryForAnyOfThem) {
  std::mt19937 random(2);
  ChunkDecoder decoder(GetParam());
  for (const std::size_t size : {1, 19, 20, 21, 64, 333, 2048, 7169, 20000, 65536}) {
    std::vector<Pixels> frames;
    std::vector<std::vector<std::byte>> chunks;
    for (int frame = 0; frame < 60; ++frame) {
      chunks.push_back(encode(encoder_, frames.emplace_back(random_frame(size, random))));
    }
    EXPECT_TRUE(decode_all(decoder, chunks, size) == frames) << size << " pixels";
  }
  EXPECT_EQ(decoder.foreign_chunks(), 0);
}

// Mostly zeros, as the photon counts of a weak pulse are.
Pixels sparse_counts(std::size_t count, double mean, std::mt19937& random) {
  std::poisson_distribution<std::uint16_t> photons(mean);
  Pixels pixels(count);
  for (std::uint16_t& pixel : pixels) pixel = photons(random);
  return pixels;
}

TEST_P(Chunks, SegmentsOfAnyKindsFollowEachOtherAndNeedNoLibrary) {
  std::mt19937 random(4);
  std::vector<Pixels> parts;
  for (int i = 0; i < 24; ++i) parts.push_back(random_frame(kSegmentBytes, random));
  for (const double mean : {1e-5, 0.003, 0.02, 2.0})
    parts.push_back(sparse_counts(kSegmentBytes, mean, random));
  parts.emplace_back(kSegmentBytes, UINT16_MAX);
  ChunkEncoder portable(SimdPath::portable);
  ChunkDecoder decoder(GetParam());
  for (const std::size_t rest : {0, 1, 17, 5000, 20000}) {
    for (int round = 0; round < 8; ++round) {
      Pixels frame = uniform_pixels(round / 4 * kSegmentBytes, 2);  // The planes then take turns.
      for (std::size_t part = random(); frame.size() <= 5 * kSegmentBytes;
           part += random() % 3 * random()) {
        const Pixels& next = parts[part % parts.size()];
        frame.insert(frame.end(), next.begin(), next.end());
      }
      frame.resize(5 * kSegmentBytes + rest);
      const Pixels offsets = uniform_pixels(round % 2 * frame.size(), 1);
      const std::vector<std::byte> chunk = encode(encoder_, frame, offsets);
      ASSERT_TRUE(chunk == encode(portable, frame, offsets));
      ASSERT_TRUE(decode_all(decoder, {chunk}, frame.size()) == std::vector(1, frame));
    }
  }
  EXPECT_EQ(decoder.foreign_chunks(), 0);
}

TEST_P(Chunks, AFrameIsAboutAsSmallAsItsSegmentsAreAlone) {
  std::mt19937 random(5);
  Pixels frame;
  std::size_t alone = 0;
  for (const double mean : {0.01, 1.0, 1.0, 30.0, 100.0, 1.0}) {
    const Pixels part = sparse_counts(kSegmentBytes, mean, random);
    ChunkEncoder fresh(GetParam());
    alone += encode(fresh, part).size();
    frame.insert(frame.end(), part.begin(), part.end());
  }
  EXPECT_LT(encode(encoder_, frame).size(), 1.01 * alone);
  EXPECT_GT(ratio(sparse_counts(4 * kSegmentBytes, 0.01, random)), 80);
  EXPECT_GT(ratio(Pixels(8 * kSegmentBytes)), 500);
}

TEST_P(Chunks, TheFastDecoderTakesZlibsChunksAndRefusesDamage) {
  const Pixels frame = gaussian_pixels(3000, 0, 10, 1);
  std::vector<Bytef> planes;
  for (const unsigned shift : {0, 8}) {
    for (const std::uint16_t pixel : frame) planes.push_back(pixel >> shift);
  }
  std::vector<std::byte> foreign(compressBound(planes.size()));
  uLongf size = foreign.size();
  ASSERT_EQ(compress(reinterpret_cast<Bytef*>(foreign.data()), &size, planes.data(), planes.size()),
            Z_OK);
  foreign.resize(size);
  const std::vector<std::byte> own = encode(encoder_, frame);
  ChunkDecoder decoder(GetParam());
  EXPECT_TRUE(decode_all(decoder, {own, foreign, own}, frame.size()) == std::vector(3, frame));
  EXPECT_EQ(decoder.foreign_chunks(), 1);

  EXPECT_FALSE(decode_all(decoder, {own}, frame.size() - 1));
  EXPECT_FALSE(decode_all(decoder, {own}, frame.size() + 1));
  for (std::size_t at = 0; at < own.size(); at += 3) {
    std::vector<std::byte> damaged = own;
    damaged[at] ^= std::byte{1} << at % 8;
    const auto decoded = decode_all(decoder, {damaged}, frame.size());
    EXPECT_TRUE(!decoded || decoded->front() == frame) << at;  // Some bits are padding.
    damaged.resize(at);
    EXPECT_FALSE(decode_all(decoder, {damaged}, frame.size())) << at;
  }
}

TEST_P(Chunks, TheFastDecoderGivesLargeUnevenFramesExactlyOrRefusesThem) {
  std::mt19937 random(3);
  ChunkDecoder decoder(GetParam());
  for (const double noise : {0.4, 3.0, 10.0, 30.0, 300.0}) {
    Pixels frame = gaussian_pixels(150'001, 0, noise, 1);
    std::fill_n(&frame[20'000], 9'000, 0);
    for (std::size_t at = 40'000; at < 45'000; ++at) frame[at] = at % 2 == 0 ? 3 : -3;
    for (int peak = 0; peak < 200; ++peak) frame[random() % frame.size()] = random();
    const std::vector<std::byte> own = encode(encoder_, frame);
    const std::size_t foreign = decoder.foreign_chunks();
    EXPECT_TRUE(decode_all(decoder, {own, own}, frame.size()) == std::vector(2, frame)) << noise;
    EXPECT_EQ(decoder.foreign_chunks(), foreign) << noise;
    for (int trial = 0; trial < 10; ++trial) {
      std::vector<std::byte> damaged = own;
      damaged[random() % own.size()] ^= std::byte{1} << trial % 8;
      const auto decoded = decode_all(decoder, {damaged}, frame.size());
      EXPECT_TRUE(!decoded || decoded->front() == frame);
      EXPECT_FALSE(
          decode_all(decoder, {{own.begin(), own.begin() + random() % own.size()}}, frame.size()));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, Chunks, testing::ValuesIn(simd_paths()),
                         [](const auto& info) { return std::string(simd_path_name(info.param)); });

TEST(DecodeChunk, RefusesDamageAndWrongSizes) {
  const Bytes piece = piece_of({1, 1, 32, 32}, gaussian_pixels(1024, 0, 10, 1));
  const auto chunk =
      piece.span().first(read_piece_index(piece.span(), piece.size())->chunks[0].size);
  Pixels pixels(1025);
  EXPECT_FALSE(decode_chunk(chunk, pixels));
  EXPECT_FALSE(decode_chunk(chunk, std::span(pixels).first(1023)));
  pixels.resize(1024);
  for (std::size_t size = 0; size < chunk.size(); ++size) {
    EXPECT_FALSE(decode_chunk(chunk.first(size), pixels)) << size;
  }
  EXPECT_TRUE(decode_chunk(chunk, pixels));
  chunk[chunk.size() / 2] ^= std::byte{1};
  EXPECT_FALSE(decode_chunk(chunk, pixels));
}

}  // namespace
}  // namespace trainline
