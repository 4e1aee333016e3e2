// One core's speed at encoding and decoding frames that are given as flat files, and their size.

#include <fmt/core.h>

#include <ctime>

#include "../flat_file.h"
#include "processing/codec/chunk.h"
#include "processing/codec/chunk_decoder.h"

namespace trainline {
namespace {

constexpr std::size_t kPixelsInAll = 64 << 20;

// In GB/s of frames: the best of three passes.
template <class Pass>
double speed_of(const Bytes& frames, Pass pass) {
  std::clock_t fastest = std::numeric_limits<std::clock_t>::max();
  for (int round = 0; round < 3; ++round) {
    const std::clock_t began = std::clock();
    pass();
    fastest = std::min(fastest, std::clock() - began);
  }
  return static_cast<double>(frames.size()) * CLOCKS_PER_SEC / static_cast<double>(fastest) / 1e9;
}

void measure(const Bytes& frames, std::size_t pixels, std::size_t frames_per_encoder,
             SimdPath path) {
  const std::size_t count = frames.size() / 2 / pixels;
  const Bytes room =
      Bytes::allocate(count * max_chunk_bytes(pixels) + ChunkEncoder::slack_bytes(pixels));
  const auto frame = [&](std::size_t i) {
    return frames.span().subspan(2 * i * pixels, 2 * pixels);
  };
  std::vector<std::span<const std::byte>> chunks(count);
  std::size_t stored = 0;
  const double encoding = speed_of(frames, [&] {
    stored = 0;
    ChunkEncoder encoder(path);
    for (std::size_t i = 0; i < count; stored += chunks[i++].size()) {
      if (i % frames_per_encoder == 0) encoder = ChunkEncoder(path);
      const std::span out = room.span().subspan(stored);
      chunks[i] = out.first(encoder.encode(frame(i), {}, out));
    }
  });
  std::vector<std::uint16_t> decoded(pixels);
  const auto decode = [&](bool compares) {
    ChunkDecoder decoder(path);
    const auto take = [&](std::size_t i, Planes planes) {
      planes.join(decoded);
      check(!compares || std::memcmp(decoded.data(), frame(i).data(), 2 * pixels) == 0,
            "the pixels come back");
    };
    check(decoder.decode(chunks, pixels, take) && decoder.foreign_chunks() == 0, "it decodes");
  };
  decode(true);
  fmt::print("  {} {:6.3f} {:5.2f} {:5.2f}", simd_path_name(path),
             static_cast<double>(frames.size()) / static_cast<double>(stored), encoding,
             speed_of(frames, [&] { decode(false); }));
}

}  // namespace
}  // namespace trainline

int main(int count, char** words) try {
  using namespace trainline;
  if (count < 4) {
    throw std::invalid_argument("usage: bench_chunks PIXELS FRAMES_PER_ENCODER FILE_OF_UINT16...");
  }
  const std::size_t pixels = std::stoul(words[1]);
  const std::size_t frames_per_encoder = std::max(1UL, std::stoul(words[2]));
  fmt::print("For each path: the ratio, and GB/s of encoding and of decoding.\n");
  for (const std::filesystem::path file : std::span(words, count).subspan(3)) {
    const std::vector values = read_flat_file<std::uint16_t>(file, pixels);
    const Bytes frames = repeated(values, (kPixelsInAll / values.size() + 1) * values.size());
    fmt::print("{:14}", file.stem().string());
    for (const SimdPath path : simd_paths()) {
      if (path != SimdPath::portable) measure(frames, pixels, frames_per_encoder, path);
    }
    fmt::print("\n");
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
