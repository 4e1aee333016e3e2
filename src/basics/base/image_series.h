#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/geometry.h"

namespace trainline {

// The images that a detector takes between being armed and being disarmed. It numbers them from 0.
struct ImageSeries {
  static constexpr std::size_t kMostMaskedAreas = 8192;

  std::string id;                     // No other series has it.
  std::uint64_t images = 0;           // As announced, as are the rest. 0 if that was missed.
  std::vector<std::string> channels;  // Of an image, which are its train's frames.
  std::uint32_t saturation = 0;       // The highest count that is valid.
  std::vector<PixelArea> masked;      // In any channel.
  std::string sensor_material;

  bool operator==(const ImageSeries&) const = default;
};

}  // namespace trainline
