// One core's speed at correcting frames and finding hits, in bytes of raw frames a second. A pass
// covers a whole train of four modules, so frames and constants come from memory.

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "processing/calibration/constants.h"
#include "processing/calibration/corrector.h"
#include "processing/module/module_encoder.h"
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
      constants.push_back(compute_constants(kShape, darks));
      fragments.push_back(read_fragment(module, TrainId{2000}, false));
    }
  }

  std::vector<Bytes> constants;
  std::vector<Bytes> fragments;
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
      const Corrector corrector(kShape, module, in.constants[module], Processing::photons, {},
                                in.tuning, path);
      for (unsigned i = 0; i < kShape.frames; ++i) {
        benchmark::DoNotOptimize(
            corrector.correct(frame_of(in.fragments[module], i), i, {}, photons));
      }
    }
  });
}

// All that a front-end does with a frame, in jobs of the size that it makes.
void encode(benchmark::State& state, Processing form, bool judges) {
  constexpr unsigned kFramesInJob = 64;
  std::size_t encoded = 0;
  measure(state, [&](const Input& in) {
    encoded = 0;
    for (unsigned module = 0; module < kShape.modules; ++module) {
      const ModuleEncoder encoder({.shape = kShape,
                                   .module = module,
                                   .form = form,
                                   .constants_crc = 1,
                                   .conversion = {.common_mode = form == Processing::photons},
                                   .tuning = in.tuning,
                                   .judges = judges},
                                  in.constants[module]);
      std::vector<EncodedFrames> parts;
      for (unsigned first = 0; first < kShape.frames; first += kFramesInJob) {
        std::vector<ReadFrame> frames;
        for (unsigned i = first; i < std::min(first + kFramesInJob, kShape.frames); ++i) {
          frames.push_back(
              {in.fragments[module].slice(i * kShape.frame_bytes(), kShape.frame_bytes())});
        }
        const ReadFrames job{{}, first, frames};
        parts.push_back(std::move(encoder.encode({&job, 1}).front()));
      }
      encoded += encoder.gather({}, parts).size();
    }
  });
  state.counters["ratio"] =
      static_cast<double>(kShape.train_bytes()) / static_cast<double>(encoded);
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  for (const SimdPath path : simd_paths()) {
    benchmark::RegisterBenchmark(fmt::format("correct/{}", simd_path_name(path)).c_str(), correct,
                                 path);
  }
  benchmark::RegisterBenchmark("encode/raw", encode, Processing::raw, true);
  benchmark::RegisterBenchmark("encode/offset_unjudged", encode, Processing::offset, false);
  benchmark::RegisterBenchmark("encode/offset", encode, Processing::offset, true);
  benchmark::RegisterBenchmark("encode/photons", encode, Processing::photons, true);
  benchmark::SetDefaultTimeUnit(benchmark::kMillisecond);
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
