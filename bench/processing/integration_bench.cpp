// The CPU time that I(q) takes for one frame of photon counts, in which 65535 is masked.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "processing/scattering/integrator.h"

int main(int count, char** words) try {
  using namespace trainline;
  if (count != 9 && count != 10) {
    throw std::invalid_argument(
        "usage: bench_integration FILE_OF_UINT16 COLUMNS BEAM_ROW BEAM_COLUMN DISTANCE_IN_PIXELS "
        "ANGSTROM Q_MAX BINS [POLARISATION]");
  }
  const auto number = [&](int index) { return std::stod(words[index]); };
  const auto cols = static_cast<std::uint32_t>(number(2));
  const auto rows = static_cast<std::uint32_t>(std::filesystem::file_size(words[1]) / 2 / cols);
  const Shape shape{.modules = 1, .frames = 1, .rows = rows, .cols = cols};
  std::vector<std::uint16_t> frame(shape.frame_pixels());
  std::ifstream(words[1], std::ios::binary)
      .read(reinterpret_cast<char*>(frame.data()), static_cast<std::streamsize>(2 * frame.size()));
  std::vector<std::size_t> masked;
  for (std::size_t pixel = 0; pixel < frame.size(); ++pixel) {
    if (frame[pixel] == kUnknownCount) masked.push_back(pixel);
  }
  const Geometry geometry{.distance_mm = number(5),
                          .wavelength_angstrom = number(6),
                          .pixel_mm = 1,
                          .modules = {{.corner = {number(4), number(3)}}}};
  Binning binning{.q_max = number(7), .bins = static_cast<std::uint32_t>(number(8))};
  if (count == 10) binning.polarisation = number(9);
  const Integrator integrator(shape, place_module(geometry, shape, 0), binning, masked);

  const RadialSums sums = integrator.integrate(frame, SimdPath::portable);
  for (const SimdPath path : simd_paths()) {
    std::vector<double> speeds;
    for (int round = 0; round < 21; ++round) {
      const std::clock_t began = std::clock();
      double bytes = 0;
      for (; std::clock() - began < CLOCKS_PER_SEC / 100; bytes += 2.0 * frame.size()) {
        if (integrator.integrate(frame, path) != sums) throw std::logic_error("the sums changed");
      }
      speeds.push_back(bytes * CLOCKS_PER_SEC / static_cast<double>(std::clock() - began) / 1e9);
    }
    std::ranges::sort(speeds);
    fmt::print("{:8} {:.2f} GB/s, from {:.2f} to {:.2f}\n", simd_path_name(path),
               speeds[speeds.size() / 2], speeds.front(), speeds.back());
  }
  fmt::print("I(q): {}\n", fmt::join(sums.intensity(), " "));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
