#include "processing/scattering/module_integration.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/panels.h"

namespace trainline {

Integrator integrator_for(const Integration& integration, const Shape& shape, unsigned module,
                          std::span<const std::uint32_t> mask) {
  const Geometry& geometry = integration.geometry;
  std::vector<std::size_t> masked = double_size_pixels(geometry.sensor, shape);
  const bool has_bad_regions = !geometry.bad_areas.empty() || !geometry.shadows.empty();
  const std::vector<bool> bad =
      has_bad_regions ? pixels_left_out(geometry, shape) : std::vector<bool>{};
  for (std::size_t pixel = 0; pixel < shape.frame_pixels(); ++pixel) {
    if ((!mask.empty() && mask[pixel] != 0) ||
        (has_bad_regions && bad[module * shape.frame_pixels() + pixel])) {
      masked.push_back(pixel);
    }
  }
  return {shape, place_module(geometry, shape, module), integration.binning, masked};
}

std::pair<double, double> q_range_of(const Geometry& geometry, const Shape& shape) {
  const PlacedModule all{geometry.distance_mm / geometry.pixel_mm, geometry.wavelength_angstrom,
                         panels_of(geometry, shape)};
  double least = INFINITY;
  double most = 0;
  all.for_each_pixel(shape.cols, [&](std::size_t, const Panel&, const Panel::Vector& ray) {
    const double at = all.inverse_square_spacing(ray);
    least = std::min(least, at);
    most = std::max(most, at);
  });
  return {2 * std::numbers::pi * std::sqrt(least), 2 * std::numbers::pi * std::sqrt(most)};
}

}  // namespace trainline
