#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/geometry.h"
#include "base/shape.h"

// Where a detector's pixels lie. A module is read out by several chips. The pixels on both sides of
// a seam between two chips have twice the size, so each seam adds two pixels to the module.
namespace trainline {

Sensor usual_sensor(const Shape& shape, std::string_view detector_name);

// One chip's part of a module's frame.
struct ChipArea {
  std::uint32_t row = 0, col = 0, rows = 0, cols = 0;
  // Of its first pixel from the module's, in pixels of the usual size.
  std::uint32_t rows_away = 0, cols_away = 0;
  bool operator==(const ChipArea&) const = default;
};
// Row by row.
std::vector<ChipArea> chips_of(Sensor sensor, const Shape& shape);
// As indices in a module's frame. Some come twice.
std::vector<std::size_t> double_size_pixels(Sensor sensor, const Shape& shape);

// The default layout: the modules lie edge to edge, with the beam through the middle, and follow
// each other in the direction of their rows.
std::vector<ModulePlace> stack_modules(Sensor sensor, const Shape& shape, bool rows_go_up);

// A chip in its place. The units and axes are those of ChipPlace.
struct Panel {
  using Vector = std::array<double, 3>;
  unsigned module = 0;
  unsigned chip = 0;
  ChipArea area;
  Vector corner{}, col_step{}, row_step{};

  // (0, 0) is the outer corner of its first pixel.
  [[nodiscard]] Vector at(double row, double col) const;
  bool operator==(const Panel&) const = default;
};
// Module by module. Throws std::runtime_error if the geometry is another detector's.
std::vector<Panel> panels_of(const Geometry& geometry, const Shape& shape);

// For each pixel of all modules, whether the geometry's bad areas or shadows have it.
std::vector<bool> pixels_left_out(const Geometry& geometry, const Shape& shape);

bool is_oriented(const Geometry& geometry);
// Whether enough of it is stated to give each pixel's resolution.
inline bool places_rings(const Geometry& geometry) {
  return is_oriented(geometry) && !geometry.is_pixel_unstated;
}
// Fills in what `geometry` leaves open from `stated`, which is oriented and of the same detector.
Geometry oriented_like(Geometry geometry, const Geometry& stated, const Shape& shape);

}  // namespace trainline
