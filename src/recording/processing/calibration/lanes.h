#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

// Turn a vector of any width into one number.
namespace trainline {

// Of 32-bit lanes.
template <class Vector>
[[gnu::always_inline]] inline std::uint64_t add_lanes(const Vector& vector) {
  std::array<std::uint32_t, sizeof(Vector) / 4> lanes{};
  std::memcpy(lanes.data(), &vector, sizeof vector);
  std::uint32_t sum = 0;
  for (const std::uint32_t lane : lanes) sum += lane;
  return sum;
}

// Of unsigned 16-bit lanes.
template <class Vector>
[[gnu::always_inline]] inline std::uint16_t highest_lane(const Vector& vector) {
  std::array<std::uint16_t, sizeof(Vector) / 2> lanes{};
  std::memcpy(lanes.data(), &vector, sizeof vector);
  std::uint16_t highest = 0;
  for (const std::uint16_t lane : lanes) highest = std::max(highest, lane);
  return highest;
}

}  // namespace trainline
