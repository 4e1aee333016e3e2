// The input as a chunk to decode, and as a frame to encode.

#include <cstring>
#include <random>

#include "harness.h"
#include "processing/codec/blocks.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/piece.h"

namespace trainline::fuzz {

namespace {

constexpr std::size_t kTwoSegments = kSegmentBytes + 5000;

// One pixel in each so many is not zero.
std::string chunk_of_two_segments(unsigned first_apart, unsigned second_apart, std::int16_t value) {
  std::minstd_rand random(1);
  std::vector<std::int16_t> frame(kTwoSegments);
  for (std::size_t i = 0; i < frame.size(); ++i) {
    if (random() % (i < kSegmentBytes ? first_apart : second_apart) == 0) frame[i] = value;
  }
  std::string chunk(max_chunk_bytes(kTwoSegments) + ChunkEncoder::slack_bytes(kTwoSegments), 0);
  chunk.resize(ChunkEncoder().encode(std::as_bytes(std::span(frame)), {},
                                     std::as_writable_bytes(std::span(chunk))));
  return chunk;
}

}  // namespace

std::vector<std::string> seeds() {
  const Bytes piece = sample_piece();
  const PieceIndex index = read_piece_index(piece.span(), piece.size()).value();
  std::vector<std::string> chunks;
  for (const Chunk& chunk : index.chunks) {
    chunks.emplace_back(piece.text().substr(chunk.offset, chunk.size));
  }
  chunks.emplace_back(8192, '\0');
  // As frames, narrow and wide noise.
  std::minstd_rand random(1);
  for (const int width : {3, 40}) {
    std::vector<std::int16_t> noise(1500);
    for (auto& pixel : noise) pixel = static_cast<std::int16_t>(random() % width - width / 2);
    chunks.emplace_back(reinterpret_cast<const char*>(noise.data()), 2 * noise.size());
  }
  chunks.push_back(chunk_of_two_segments(500, 3, -1));
  chunks.push_back(chunk_of_two_segments(3, 500, 1));
  return chunks;
}

void run(std::string_view input) {
  const auto bytes = std::as_bytes(std::span(input));
  std::vector<std::uint16_t> pixels(32);
  decode_chunk(bytes, pixels);
  ChunkDecoder decoder(simd_paths()[input.size() % simd_paths().size()]);
  for (const std::size_t count : {std::size_t{32}, std::size_t{1500}, kTwoSegments}) {
    if (count == kTwoSegments && !input.starts_with("\x78\x01")) break;  // Its room takes time.
    decoder.decode({&bytes, 1}, count, [](std::size_t /*index*/, Planes /*planes*/) {});
  }

  pixels.resize(input.size() / 2);
  if (pixels.empty()) return;
  const auto frame = bytes.last(pixels.size() * 2);
  for (const std::size_t offset_count : {std::size_t{0}, pixels.size()}) {
    const std::vector<std::uint16_t> offsets(offset_count, 3);
    const auto encode = [&](SimdPath path) {
      std::vector<std::byte> chunk(max_chunk_bytes(pixels.size()) +
                                   ChunkEncoder::slack_bytes(pixels.size()));
      chunk.resize(ChunkEncoder(path).encode(frame, offsets, chunk));
      return chunk;
    };
    const std::vector<std::byte> chunk = encode(SimdPath::portable);
    for (const SimdPath path : std::span(simd_paths()).subspan(1)) {
      check(encode(path) == chunk, "every path writes the same bytes");
    }
    check(decode_chunk(chunk, pixels), "a chunk decodes");
    for (std::size_t i = 0; i < offsets.size(); ++i) pixels[i] += offsets[i];
    check(std::memcmp(pixels.data(), frame.data(), frame.size()) == 0, "coding loses nothing");
  }
}

}  // namespace trainline::fuzz
