#include "base/simd.h"

#include <array>

namespace trainline {

const std::vector<SimdPath>& simd_paths() {
  static const std::vector<SimdPath> paths = [] {
    __builtin_cpu_init();
    std::vector found{SimdPath::portable};
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return found;
    found.push_back(SimdPath::avx2);
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
        __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
        __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vnni") &&
        __builtin_cpu_supports("gfni")) {
      found.push_back(SimdPath::avx512);
    }
    return found;
  }();
  return paths;
}

std::string_view simd_path_name(SimdPath path) {
  constexpr std::array kNames{"portable", "avx2", "avx512"};
  return kNames.at(static_cast<std::size_t>(path));
}

}  // namespace trainline
