// One core's speed at correcting a JUNGFRAU module's frames, which are given as flat files.
// With 18 modules in turn, no cache keeps the constants. The frames always come from memory.

#include <fmt/core.h>

#include <ctime>

#include "../flat_file.h"
#include "processing/calibration/corrector.h"
#include "processing/calibration/stage_renewal.h"

namespace trainline {
namespace {

constexpr Shape kShape{1, 1, 512, 1024, GainStages::jungfrau};
constexpr std::size_t kPixels = std::size_t{kShape.rows} * kShape.cols;
constexpr std::size_t kFrames = 288;
constexpr double kAduPerPhoton = 508;

Bytes constants_from(const char* pedestal, const char* gain) {
  StageConstants made = decode_constants(kShape, {}, kAduPerPhoton);
  renew(kShape,
        ImportedArrays{{1, 3, kPixels, read_flat_file<float>(pedestal, 3 * kPixels)},
                       {1, 3, kPixels, read_flat_file<float>(gain, 3 * kPixels)}},
        made);
  return encode_constants(kShape, made, kAduPerPhoton);
}

// In GB/s: the best of five passes.
double speed(std::span<const Corrector> modules, const Bytes& frames, std::size_t together,
             bool counts_photons) {
  std::vector<std::uint16_t> photons(together * kPixels);
  std::vector<RawFrame> job(together);
  std::clock_t fastest = std::numeric_limits<std::clock_t>::max();
  for (int pass = 0; pass < 5; ++pass) {
    const std::clock_t began = std::clock();
    for (std::size_t first = 0; first < kFrames; first += together) {
      for (std::size_t i = 0; i < together; ++i) {
        job[i].words = frames.span().subspan((first + i) * 2 * kPixels, 2 * kPixels);
        if (counts_photons) job[i].photons = std::span(photons).subspan(i * kPixels, kPixels);
      }
      std::ignore = modules[first / together % modules.size()].correct_together(job);
    }
    fastest = std::min(fastest, std::clock() - began);
  }
  return static_cast<double>(frames.size()) * CLOCKS_PER_SEC / static_cast<double>(fastest) / 1e9;
}

}  // namespace
}  // namespace trainline

int main(int count, char** words) try {
  using namespace trainline;
  if (count != 4)
    throw std::invalid_argument("usage: bench_measured RAW.u16 PEDESTAL.f32 GAIN.f32");
  const Bytes frames =
      repeated(read_flat_file<std::uint16_t>(words[1], kPixels), kFrames * kPixels);
  const Bytes constants = constants_from(words[2], words[3]);
  fmt::print("GB/s, for frames together:           1     4     8    16\n");
  for (const SimdPath path : std::span(simd_paths()).subspan(simd_paths().size() > 1 ? 1 : 0)) {
    for (const std::size_t modules : {1, 18}) {
      std::vector<Corrector> correctors;
      while (correctors.size() < modules) {
        correctors.emplace_back(kShape, 0, Bytes::copy_of(constants.span()), Processing::photons,
                                Conversion{kAduPerPhoton, false}, Tuning{}, path);
      }
      for (const bool photons : {false, true}) {
        fmt::print("{:8} {:2} modules, {:12}", simd_path_name(path), modules,
                   photons ? "photons" : "lit pixels");
        for (const std::size_t together : {1, 4, 8, 16}) {
          fmt::print("{:6.2f}", speed(correctors, frames, together, photons));
        }
        fmt::print("\n");
      }
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
