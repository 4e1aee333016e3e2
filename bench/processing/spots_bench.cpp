// The CPU time that the spot finder takes for one frame of photon counts.

#include <fmt/core.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "processing/spots/spot_finder.h"

int main(int count, char** words) try {
  using namespace trainline;
  if (count != 3) throw std::invalid_argument("usage: bench_spots FILE_OF_UINT16 COLUMNS");
  const std::size_t bytes = std::filesystem::file_size(words[1]) / 2 * 2;
  const std::size_t cols = std::stoul(words[2]);
  std::vector<std::uint16_t> frame(bytes / 2);
  std::ifstream(words[1], std::ios::binary)
      .read(reinterpret_cast<char*>(frame.data()), static_cast<std::streamsize>(bytes));
  for (const SimdPath path : simd_paths()) {
    const auto spots = find_spots(frame, cols, {}, path);
    const std::clock_t began = std::clock();
    double times = 0;
    for (; std::clock() - began < CLOCKS_PER_SEC / 2; ++times) {
      if (find_spots(frame, cols, {}, path) != spots) throw std::logic_error("the spots changed");
    }
    const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / times;
    fmt::print("{:8} {} spots, {:.3f} ms, {:.2f} GB/s\n", simd_path_name(path), spots.spots.size(),
               seconds * 1e3, static_cast<double>(bytes) / seconds / 1e9);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
