#include "processing/spots/search_mask.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

namespace trainline {
namespace {

TEST(SearchMask, HasTheRingsOfHexagonalIceAndNoneThatItsSymmetryForbids) {
  std::vector<double> spacings;
  for (const double ring : ice_rings(1 / (2.2 * 2.2))) spacings.push_back(1 / std::sqrt(ring));
  EXPECT_THAT(spacings,
              testing::Pointwise(testing::DoubleNear(0.001), {3.895, 3.669, 3.441, 2.671, 2.249}));
}

TEST(SearchMask, LeavesOutEachPixelByItsOwnModulesPlace) {
  const Shape shape{.modules = 2, .frames = 1, .rows = 61, .cols = 83};
  const Geometry geometry{.distance_mm = 30,
                          .wavelength_angstrom = 1.3,
                          .pixel_mm = 0.2,
                          .modules = {{}, {.corner = {70, 9}}}};
  const SpotTuning tuning{.d_min_angstrom = 2.9,
                          .d_max_angstrom = 20,
                          .ice_ring_width = 0.004,
                          .masked = {{0, 0, 0, 61, 83}, {1, 58, 70, 9, 99}}};
  std::vector<std::uint16_t> counts(shape.frame_pixels(), 7);
  SearchMask(shape, 1, tuning, place_module(geometry, shape, 1)).apply(counts);
  for (unsigned row = 0; row < shape.rows; ++row) {
    for (unsigned col = 0; col < shape.cols; ++col) {
      const double angle = std::atan(std::hypot(69.5 - col, 8.5 - row) * 0.2 / 30);
      const double d = 1.3 / (2 * std::sin(angle / 2));
      const bool is_ice = std::ranges::any_of(
          ice_rings(0.1), [&](double ring) { return std::abs(1 / (d * d) - ring) < 0.002; });
      const bool is_out = d < 2.9 || d > 20 || is_ice || (row >= 58 && col >= 70);
      ASSERT_EQ(counts[row * shape.cols + col], is_out ? kUnknownCount : 7) << row << " " << col;
    }
  }
}

}  // namespace
}  // namespace trainline
