#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace trainline {

// What one module adds to a frame's I(q), in the bins that it reaches.
struct ModuleCurve {
  std::uint32_t first_bin = 0;
  std::vector<float> photons;
  std::vector<float> weights;  // As in RadialSums, but exactly 0 in a bin that has no pixels.

  [[nodiscard]] std::size_t bytes() const { return 2 * sizeof(float) * photons.size(); }
  bool operator==(const ModuleCurve&) const = default;
};

// A frame's I(q), from the curves of its modules. It is NaN in a bin that has no pixels.
void join_curves(std::span<const ModuleCurve* const> modules, std::span<float> intensity);

}  // namespace trainline
