// One core's speed at correcting frames and finding hits, in bytes of raw frames a second. A pass
// covers a whole train of four modules, so frames and constants come from memory.

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "base/frame_sum.h"
#include "builder/assembly.h"
#include "processing/calibration/constants.h"
#include "sources/synthetic.h"

namespace trainline {
namespace {

constexpr Shape kShape{.modules = 4};
constexpr unsigned kDarkTrains = 16;

Bytes read_fragment(unsigned module, TrainId train, bool dark) {
  Bytes fragment = Bytes::allocate(kShape.fragment_bytes());
  SyntheticFrames(kShape, 1, module).read(train, dark, 0, fragment.span());
  return fragment;
}

std::span<std::byte> frame_of(const Bytes& fragment, unsigned position) {
  return fragment.span().subspan(position * kShape.frame_bytes(), kShape.frame_bytes());
}

struct Input {
  Input() {
    for (unsigned module = 0; module < kShape.modules; ++module) {
      std::vector<Bytes> darks;
      for (unsigned train = 0; train < kDarkTrains; ++train) {
        const Bytes fragment = read_fragment(module, TrainId{train}, true);
        PieceWriter writer(kShape, {}, 0);
        for (unsigned i = 0; i < kShape.frames; ++i) writer.add_frame(frame_of(fragment, i));
        writer.finish();
        darks.push_back(writer.bytes());
      }
      constants.push_back({{}, compute_constants(kShape, darks)});
      fragments.push_back(read_fragment(module, TrainId{2000}, false));
      for (unsigned i = 0; i < kShape.frames; ++i) {
        sums.push_back(frame_sum(frame_of(fragments.back(), i)));
      }
    }
  }

  std::vector<Piece> constants;
  std::vector<Bytes> fragments;
  std::vector<std::uint32_t> sums;
  Tuning tuning{.regions = {{"beam", 0, 0, 0, 64, 128}}};
};

const Input& input() {
  static const Input made;
  return made;
}

template <class Pass>
void measure(benchmark::State& state, Pass pass) {
  const Input& in = input();
  for ([[maybe_unused]] const auto round : state) pass(in);
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(kShape.train_bytes()));
}

// Offset, gain, mask, common mode, photons, lit pixels and a region, without the encoder.
void correct(benchmark::State& state, SimdPath path) {
  std::vector<std::uint16_t> photons(kShape.frame_pixels());
  measure(state, [&](const Input& in) {
    for (unsigned module = 0; module < kShape.modules; ++module) {
      const Corrector corrector(kShape, module, in.constants[module].bytes, Processing::photons, {},
                                in.tuning, path);
      for (unsigned i = 0; i < kShape.frames; ++i) {
        benchmark::DoNotOptimize(
            corrector.correct(frame_of(in.fragments[module], i), i, {}, photons));
      }
    }
  });
}

// All that a builder does with a frame. Modules take turns, as their messages do.
void assemble(benchmark::State& state, Processing processing) {
  measure(state, [&](const Input& in) {
    Assembly assembly(
        {{}, {.shape = kShape, .processing = processing}, in.tuning, kShape.frames, in.constants});
    for (unsigned i = 0; i < kShape.frames; ++i) {
      for (unsigned module = 0; module < kShape.modules; ++module) {
        const auto frame = frame_of(in.fragments[module], i);
        check(frame_sum(frame) == in.sums[module * kShape.frames + i], "a frame is as it was made");
        assembly.add_frame(module, frame);
      }
    }
    benchmark::DoNotOptimize(assembly.measure(ModuleSet::first(kShape.modules)));
  });
}

// The same for an offset run, without the live work.
void only_encode(benchmark::State& state) {
  measure(state, [&](const Input& in) {
    std::vector<PieceWriter> writers;
    for (const Piece& constants : in.constants) writers.emplace_back(kShape, constants.bytes, 1);
    for (unsigned i = 0; i < kShape.frames; ++i) {
      for (unsigned module = 0; module < kShape.modules; ++module) {
        benchmark::DoNotOptimize(frame_sum(frame_of(in.fragments[module], i)));
        writers[module].add_frame(frame_of(in.fragments[module], i));
      }
    }
  });
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  for (const SimdPath path : simd_paths()) {
    benchmark::RegisterBenchmark(fmt::format("correct/{}", simd_path_name(path)).c_str(), correct,
                                 path);
  }
  benchmark::RegisterBenchmark("assemble/offset_without_live", only_encode);
  benchmark::RegisterBenchmark("assemble/offset", assemble, Processing::offset);
  benchmark::RegisterBenchmark("assemble/photons", assemble, Processing::photons);
  benchmark::SetDefaultTimeUnit(benchmark::kMillisecond);
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
