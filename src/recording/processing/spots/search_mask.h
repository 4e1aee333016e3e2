#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/shape.h"
#include "base/spots.h"
#include "processing/scattering/placed_module.h"

namespace trainline {

// The values of 1/d² at which hexagonal ice can diffract, up to `most`, rising. d is in ångströms.
std::vector<double> ice_rings(double most);

// The pixels of one module that a tuning leaves out of the search for spots.
class SearchMask {
 public:
  SearchMask() = default;
  // Without a `place`, only the tuning's rectangles count.
  SearchMask(const Shape& shape, unsigned module, const SpotTuning& tuning,
             const std::optional<PlacedModule>& place);

  // Sets them to kUnknownCount.
  void apply(std::span<std::uint16_t> counts) const;

 private:
  static constexpr std::size_t kBlock = 32;  // Pixels.
  struct Block {
    std::uint32_t first = 0;
    std::uint32_t bits = 0;  // The first pixel's is the lowest.
  };

  std::vector<Block> blocks_;        // Those that have any.
  std::vector<std::size_t> beyond_;  // The pixels after the frame's last whole block.
};

}  // namespace trainline
