// Correction with three gain stages and hit finding, on one core.

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <random>

#include "processing/calibration/corrector.h"
#include "processing/calibration/stage_renewal.h"

namespace trainline {
namespace {

constexpr Shape kJungfrau{1, 16, 512, 1024, GainStages::jungfrau};
constexpr Shape kAgipd{1, 352, 512, 128, GainStages::agipd};

CellPlanes<std::vector<float>> filled(const Shape& shape, unsigned cells,
                                      std::initializer_list<float> planes) {
  CellPlanes<std::vector<float>> array{cells, static_cast<unsigned>(planes.size()),
                                       shape.frame_pixels()};
  for (unsigned cell = 0; cell < cells; ++cell) {
    for (const float value : planes) array.values.insert(array.values.end(), array.pixels, value);
  }
  return array;
}

// The pixels in later stages are scattered evenly, which is the slowest way for them to lie.
std::vector<std::uint16_t> train_with(const Shape& shape, double later_share) {
  std::mt19937 random(shape.frames);
  std::bernoulli_distribution is_later(later_share);
  std::vector<std::uint16_t> words(shape.frames * shape.frame_words());
  for (std::size_t frame = 0; frame < words.size(); frame += shape.frame_words()) {
    for (std::size_t i = frame; i < frame + shape.frame_pixels(); ++i) {
      const unsigned stage = is_later(random) ? 1 + random() % 2 : 0;
      words[i] = 3000 + random() % 600;
      if (shape.planes() == 1) words[i] |= (stage | stage >> 1U) << 14U;
      if (shape.planes() == 2) words[i + shape.frame_pixels()] = 5000 + 2000 * stage;
    }
  }
  return words;
}

// Each cell has pedestals of its own, so they are too large for any cache. With the argument 1, so
// are the gains. A JUNGFRAU's gain file has one set for all cells.
void correct(benchmark::State& state, Shape shape, SimdPath path, Processing processing,
             double later_share) {
  ImportedArrays arrays{filled(shape, shape.frames, {3000, 14500, 15000}),
                        filled(shape, state.range(0) == 0 ? 1 : shape.frames, {508, -18, -1.4F})};
  if (shape.planes() == 2) arrays.threshold = filled(shape, shape.frames, {6000, 8000});
  StageConstants made = decode_constants(shape, {}, 508);
  renew(shape, std::move(arrays), made);
  const Bytes constants = encode_constants(shape, made, 508);
  const Corrector corrector(shape, 0, constants, processing, {508, shape.planes() == 2}, {}, path);
  const std::vector<std::uint16_t> train = train_with(shape, later_share);
  std::vector<std::uint16_t> photons(processing == Processing::photons ? shape.frame_pixels() : 0);
  for ([[maybe_unused]] const auto round : state) {
    for (unsigned i = 0; i < shape.frames; ++i) {
      const auto frame = std::span(train).subspan(i * shape.frame_words(), shape.frame_words());
      benchmark::DoNotOptimize(corrector.correct(std::as_bytes(frame), i, {}, photons));
    }
  }
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(shape.fragment_bytes()));
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  for (const Shape& shape : {kJungfrau, kAgipd}) {
    for (const SimdPath path : simd_paths()) {
      for (const Processing processing : {Processing::offset, Processing::photons}) {
        for (const double later_share : {0.001, 0.01, 0.05, 0.5}) {
          const std::string name = fmt::format(
              "{}/{}/{}/later:{}", shape.planes() == 1 ? "jungfrau" : "agipd", simd_path_name(path),
              processing == Processing::offset ? "hits" : "photons", later_share);
          benchmark::RegisterBenchmark(name.c_str(), correct, shape, path, processing, later_share)
              ->ArgName("cell_gains")
              ->Arg(0)
              ->Arg(1);
        }
      }
    }
  }
  benchmark::SetDefaultTimeUnit(benchmark::kMillisecond);
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
