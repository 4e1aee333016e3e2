#pragma once

#include <cstdint>
#include <span>

#include "base/ids.h"
#include "base/shape.h"

// The synthetic detector's scene of serial crystallography (docs/configuration.md).
namespace trainline {

struct Shot {
  std::uint64_t seed = 0;
  TrainId train{};
  unsigned position = 0;
};

bool meets_crystal(const Shot& shot);

// Adds the shot's light to a module's dark frame. `gain` is each pixel's ADU for a photon.
void add_crystal_scene(const Shot& shot, const Shape& shape, unsigned module,
                       std::span<const std::uint8_t> gain, unsigned saturation, std::byte* frame);

}  // namespace trainline
