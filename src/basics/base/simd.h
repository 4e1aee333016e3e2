#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

// Function attributes that compile one function for a path. Call it only if the CPU has that path.
#define TRAINLINE_AVX2 gnu::target("avx2,bmi,bmi2,lzcnt,popcnt")
#define TRAINLINE_AVX512                                                                      \
  gnu::target(                                                                                \
      "avx2,bmi,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2," \
      "avx512vnni,gfni")

namespace trainline {

// The variants of the per-pixel loops. All of them give the same bytes.
enum class SimdPath : std::uint8_t { portable, avx2, avx512 };

// Those that this CPU can run, slowest first.
const std::vector<SimdPath>& simd_paths();
inline SimdPath best_simd_path() { return simd_paths().back(); }
std::string_view simd_path_name(SimdPath path);

}  // namespace trainline
