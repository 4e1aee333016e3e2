// One core's speed at each per-pixel job, in bytes of raw frames a second. A pass covers a whole
// train of four modules, one at each distance from the beam, so data and offsets come from memory.

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <random>

#include "base/crc.h"
#include "library_encoder.h"
#include "processing/calibration/constants.h"
#include "processing/parity/galois.h"
#include "processing/piece.h"
#include "processing/reading/calibrator.h"
#include "sources/synthetic.h"

namespace trainline {
namespace {

constexpr Shape kShape{.modules = 4};
constexpr std::uint64_t kSeed = 1;
constexpr TrainId kDarkRun{1000};
// Of these five trains one is in a burst of hits, which is the source's long-run share.
constexpr std::array kTrains{TrainId{2000}, TrainId{2008}, TrainId{2016}, TrainId{2024},
                             TrainId{2032}};

std::span<std::uint16_t> pixels_of(const Bytes& bytes) {
  return {reinterpret_cast<std::uint16_t*>(bytes.data()), bytes.size() / 2};
}

Bytes read_fragment(unsigned module, TrainId train, bool dark) {
  Bytes fragment = Bytes::allocate(kShape.fragment_bytes());
  SyntheticFrames(kShape, kSeed, module).read(train, dark, 0, fragment.span());
  return fragment;
}

std::span<std::byte> frame_of(const Bytes& fragment, unsigned position) {
  return fragment.span().subspan(position * kShape.frame_bytes(), kShape.frame_bytes());
}

Bytes make_piece(const Bytes& fragment, const Bytes& constants) {
  PieceWriter writer(kShape, constants, 1);
  for (unsigned i = 0; i < kShape.frames; ++i) writer.add_frame(frame_of(fragment, i));
  writer.finish();
  return writer.bytes();
}

std::vector<Bytes> dark_pieces(unsigned module, unsigned trains) {
  std::vector<Bytes> pieces;
  for (unsigned i = 0; i < trains; ++i) {
    pieces.push_back(make_piece(read_fragment(module, kDarkRun + i, true), {}));
  }
  return pieces;
}

const Bytes& constants_of(unsigned module, unsigned dark_trains = kMostDarkTrains) {
  static std::map<std::pair<unsigned, unsigned>, Bytes> made;
  Bytes& constants = made[{module, dark_trains}];
  if (constants.empty()) constants = compute_constants(kShape, dark_pieces(module, dark_trains));
  return constants;
}

struct Scene {
  const char* name;
  unsigned dark_trains;  // Zero for raw mode.
  // Changes a pixel, given random bits and its frame's position.
  std::function<int(int pixel, std::uint32_t random, unsigned position)> alter;
  // The same pixels can be cut up as a smaller detector's, or as shorter trains.
  std::size_t chunk_pixels = kShape.frame_pixels();
  std::size_t piece_chunks = kShape.frames;
};

int photons(std::uint32_t random, unsigned tries) {
  return std::popcount(random & ((1ULL << tries) - 1));
}

const std::array kScenes{
    Scene{"offset", kMostDarkTrains, {}},
    Scene{"offset_10_darks", 10, {}},
    Scene{"small_frames", kMostDarkTrains, {}, std::size_t{64} * 64},
    Scene{"one_frame_trains", kMostDarkTrains, {}, kShape.frame_pixels(), 1},
    Scene{"raw", 0, {}},
    Scene{"drift_20", kMostDarkTrains, [](int p, auto, auto) { return p + 20; }},
    Scene{"drift_250", kMostDarkTrains, [](int p, auto, auto) { return p - 250; }},
    Scene{"bright", kMostDarkTrains, [](int p, auto r, auto) { return p + 66 * photons(r, 8); }},
    Scene{"flicker", kMostDarkTrains,
          [](int p, auto r, auto) { return r % 200 == 0 ? p + 3000 : p; }},
    Scene{"restless", kMostDarkTrains, [](int p, auto, unsigned at) { return p + at * 37 % 500; }},
    Scene{"noise", kMostDarkTrains, [](int, auto r, auto) { return r & 0xFFFFU; }},
};

std::vector<Bytes> fragments_of(const Scene& scene) {
  std::vector<Bytes> fragments;
  std::minstd_rand random(1);
  for (const TrainId train : kTrains) {
    for (unsigned module = 0; module < kShape.modules; ++module) {
      fragments.push_back(read_fragment(module, train, false));
      if (!scene.alter) continue;
      std::size_t i = 0;
      for (std::uint16_t& pixel : pixels_of(fragments.back())) {
        pixel = scene.alter(pixel, random() >> 8U, i++ / kShape.frame_pixels());
      }
    }
  }
  return fragments;
}

// Subtracts, compresses and checksums, with a new encoder for each piece as in a builder.
template <class MakeEncoder>
void encode(benchmark::State& state, const Scene& scene, MakeEncoder make_encoder) {
  static std::pair<const Scene*, std::vector<Bytes>> last;
  if (last.first != &scene) last = {&scene, fragments_of(scene)};
  const std::vector<Bytes>& fragments = last.second;
  std::vector<Bytes> constants(kShape.modules);
  std::vector<Bytes> pieces(kShape.modules);
  for (unsigned module = 0; module < kShape.modules; ++module) {
    if (scene.dark_trains != 0) constants[module] = constants_of(module, scene.dark_trains);
    pieces[module] = Bytes::allocate(max_piece_bytes(kShape) * 101 / 100);
    std::ranges::fill(pieces[module].span(), std::byte{});
  }
  std::size_t stored = 0;
  std::vector<double> fastest_s(fragments.size(), HUGE_VAL);
  for (auto _ : state) {
    stored = 0;
    for (std::size_t i = 0; i < fragments.size(); ++i) {
      const Bytes& offsets = constants[i % kShape.modules];
      auto out = pieces[i % kShape.modules].span();
      decltype(make_encoder()) encoder;
      std::uint32_t crc = 0;
      const auto start = std::chrono::steady_clock::now();
      const std::size_t pixels = scene.chunk_pixels;
      const std::size_t count = offsets.empty() ? 0 : pixels;
      for (std::size_t at = 0; at < pixels_of(fragments[i]).size() / pixels; ++at) {
        if (at % scene.piece_chunks == 0) encoder = make_encoder();
        const std::size_t size =
            encoder->encode(std::as_bytes(pixels_of(fragments[i]).subspan(at * pixels, pixels)),
                            pixels_of(offsets).subspan(at * count, count), out);
        crc = crc32c(out.first(size), crc);
        out = out.subspan(size);
        stored += size;
      }
      benchmark::DoNotOptimize(crc);
      const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
      fastest_s[i] = std::min(fastest_s[i], taken.count());
    }
  }
  const double raw = static_cast<double>(fragments.size() * kShape.fragment_bytes());
  // From each fragment's fastest pass, which other work on the machine disturbed least.
  state.counters["undisturbed"] = raw / std::reduce(fastest_s.begin(), fastest_s.end());
  state.counters["ratio"] = raw / static_cast<double>(stored);
  state.counters["raw_bytes"] = {raw, benchmark::Counter::kIsIterationInvariantRate};
}

void count_fragments(benchmark::State& state, std::size_t fragments) {
  state.counters["raw_bytes"] = {static_cast<double>(fragments * kShape.fragment_bytes()),
                                 benchmark::Counter::kIsIterationInvariantRate};
}

// With no path, it is ISA-L's.
void decode(benchmark::State& state, bool raw, std::optional<SimdPath> path) {
  const Bytes piece =
      make_piece(read_fragment(0, kTrains[0], false), raw ? Bytes{} : constants_of(0));
  const PieceIndex index = *read_piece_index(piece.span(), piece.size());
  std::vector<std::uint16_t> frame(kShape.frame_pixels());
  const auto chunks = chunks_in(piece, index.chunks);
  const auto take = [&](std::size_t /*at*/, Planes planes) { planes.join(frame); };
  const auto by_library = [&](auto chunk) { return decode_chunk(chunk, frame); };
  for (auto _ : state) {
    check(path ? ChunkDecoder(*path).decode(chunks, frame.size(), take)
               : std::ranges::all_of(chunks, by_library),
          "it decodes");
  }
  count_fragments(state, 1);
}

// If `cached`, the same 32 KiB of each piece serve for all of it. Other paths than AVX-512 are
// ISA-L.
void parity_16_plus_3(benchmark::State& state, SimdPath path, bool cached) {
  static const auto pieces = [] {
    std::vector<Bytes> made;
    for (unsigned i = 0; i < 16; ++i) {
      const unsigned module = i % kShape.modules;
      made.push_back(
          make_piece(read_fragment(module, kTrains[0] + i, false), constants_of(module)));
    }
    return made;
  }();
  const std::size_t longest = std::ranges::max(pieces, {}, &Bytes::size).size();
  const std::vector rows{Bytes::allocate(longest), Bytes::allocate(longest),
                         Bytes::allocate(longest)};
  GaloisMatrix matrix(rows.size() * pieces.size());
  std::iota(matrix.begin(), matrix.end(), 2);
  const std::size_t step = cached ? 32 << 10 : longest;
  for (auto _ : state) {
    for (std::size_t at = 0; at < longest; at += step) multiply(path, matrix, pieces, rows, step);
  }
  count_fragments(state, pieces.size());
}

void dark_median(benchmark::State& state) {
  const auto pieces = dark_pieces(0, state.range());
  for (auto _ : state) benchmark::DoNotOptimize(compute_constants(kShape, pieces));
  count_fragments(state, pieces.size());
}

void synthetic_source(benchmark::State& state, SimdPath path) {
  std::vector<Bytes> slots;
  for (unsigned i = 0; i < kShape.modules; ++i) slots.push_back(read_fragment(i, kDarkRun, true));
  for (auto _ : state) {
    for (unsigned module = 0; module < kShape.modules; ++module) {
      SyntheticFrames source(kShape, kSeed, module, path);
      for (std::size_t i = 0; i < kTrains.size(); ++i) {
        source.read(kTrains[i], false, 0, slots[i % slots.size()].span());
      }
    }
  }
  count_fragments(state, kTrains.size() * kShape.modules);
}

template <class... Arguments>
auto* add(const std::string& name, Arguments... arguments) {
  return benchmark::RegisterBenchmark(name.c_str(), arguments...)->Unit(benchmark::kMillisecond);
}

void add_benchmarks() {
  for (const Scene& scene : kScenes) {
    add(fmt::format("encode/{}/library", scene.name), [&scene](benchmark::State& state) {
      encode(state, scene, [] { return std::make_unique<LibraryEncoder>(); });
    });
    for (const SimdPath path : simd_paths()) {
      add(fmt::format("encode/{}/{}", scene.name, simd_path_name(path)),
          [&scene, path](benchmark::State& state) {
            encode(state, scene, [path] { return std::make_unique<ChunkEncoder>(path); });
          });
    }
  }
  for (const bool raw : {false, true}) {
    const std::string name = raw ? "decode/raw/" : "decode/offset/";
    add(name + "library", decode, raw, std::nullopt);
    for (const SimdPath path : simd_paths()) {
      add(name + std::string(simd_path_name(path)), decode, raw, path);
    }
  }
  for (const SimdPath path : simd_paths()) {
    const auto name = path == SimdPath::portable ? "library" : simd_path_name(path);
    add(fmt::format("parity_16_plus_3/cold/{}", name), parity_16_plus_3, path, false);
    add(fmt::format("parity_16_plus_3/cached/{}", name), parity_16_plus_3, path, true);
  }
  add("dark_median", dark_median)->Arg(10)->Arg(kMostDarkTrains);
  for (const SimdPath path : simd_paths()) {
    add(fmt::format("synthetic_source/{}", simd_path_name(path)), synthetic_source, path);
  }
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 2;
  trainline::add_benchmarks();
  benchmark::RunSpecifiedBenchmarks();
}
