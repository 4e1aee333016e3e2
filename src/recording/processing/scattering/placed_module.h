#pragma once

#include <cmath>
#include <cstddef>
#include <vector>

#include "base/panels.h"

namespace trainline {

// Where one module's pixels lie, as seen from the sample. Lengths are in pixels.
struct PlacedModule {
  double distance = 0;  // To the plane of the detector.
  double wavelength_angstrom = 0;
  std::vector<Panel> panels;

  // Calls `visit(pixel, panel, ray)` with each pixel's index in the frame, and the way from the
  // sample to its middle.
  void for_each_pixel(std::size_t cols, const auto& visit) const {
    for (const Panel& panel : panels) {
      for (std::size_t row = 0; row < panel.area.rows; ++row) {
        for (std::size_t col = 0; col < panel.area.cols; ++col) {
          Panel::Vector ray =
              panel.at(static_cast<double>(row) + 0.5, static_cast<double>(col) + 0.5);
          ray[2] += distance;
          visit((panel.area.row + row) * cols + panel.area.col + col, panel, ray);
        }
      }
    }
  }

  // 1/d², with d in ångströms. That is (2 sin θ / λ)², in a form that is exact at small angles.
  [[nodiscard]] double inverse_square_spacing(const Panel::Vector& ray) const {
    const double across = ray[0] * ray[0] + ray[1] * ray[1];
    const double length = std::sqrt(across + ray[2] * ray[2]);
    return 2 * across / (length * (length + ray[2]) * wavelength_angstrom * wavelength_angstrom);
  }

  bool operator==(const PlacedModule&) const = default;
};

// Throws std::runtime_error if the geometry is another detector's.
inline PlacedModule place_module(const Geometry& geometry, const Shape& shape, unsigned module) {
  PlacedModule placed{geometry.distance_mm / geometry.pixel_mm, geometry.wavelength_angstrom,
                      panels_of(geometry, shape)};
  std::erase_if(placed.panels, [&](const Panel& it) { return it.module != module; });
  return placed;
}

}  // namespace trainline
