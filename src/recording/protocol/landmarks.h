#pragma once

#include <span>
#include <vector>

#include "base/beat.h"

// A module's landmarks are its first since it began anew, which shows how long it has kept to its
// IDs, and the latest.
namespace trainline {

inline constexpr std::size_t kMostLandmarks = 9;

inline std::span<const Anchor> latest_of(const std::vector<Anchor>& landmarks) {
  return std::span(landmarks).subspan(landmarks.size() < kMostLandmarks ? 0 : 1);
}

}  // namespace trainline
