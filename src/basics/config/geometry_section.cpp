#include "config/geometry_section.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

namespace trainline {
namespace {

constexpr double kFurthestPixels = 1e6;

double required(Section& section, std::string_view key, double least, double most) {
  const std::optional<double> value = section.number(key, least, most);
  if (!value) section.fail(key, "must be given");
  return value.value_or(0);
}

// Rounded, so that right angles give exact zeros and ones.
std::array<double, 2> direction(double degrees) {
  const double angle = degrees * std::numbers::pi / 180;
  const auto tidy = [](double value) { return std::round(value * 1e12) / 1e12 + 0.0; };
  return {tidy(std::cos(angle)), tidy(std::sin(angle))};
}

ModulePlace read_place(Section& section) {
  ModulePlace place;
  place.corner = {required(section, "x", -kFurthestPixels, kFurthestPixels),
                  required(section, "y", -kFurthestPixels, kFurthestPixels)};
  const double turn = section.number("rotation_deg", -360, 360).value_or(0);
  place.col_step = direction(180 + turn);
  place.row_step = direction((section.flag("flip_rows").value_or(false) ? 90 : 270) + turn);
  section.refuse_unread();
  return place;
}

}  // namespace

std::optional<Geometry> read_geometry(Section& section, const Shape& shape) {
  if (section.unread_keys().empty()) return std::nullopt;
  const bool is_jungfrau = shape.gain_stages == GainStages::jungfrau;
  Geometry geometry{
      .pixel_mm = section.number("pixel_mm", 0.001, 100).value_or(is_jungfrau ? 0.075 : 0.2),
      .sensor_mm = section.number("sensor_mm", 0.001, 100).value_or(is_jungfrau ? 0.32 : 0.5)};
  const std::optional<double> distance = section.number("distance_mm", 1, 1e6);
  const std::optional<double> wavelength = section.number("wavelength_angstrom", 0.01, 1000);
  std::vector<Section> places = section.tables("modules");
  section.refuse_unread();
  if (!distance) section.fail("distance_mm", "must be given");
  if (!wavelength) section.fail("wavelength_angstrom", "must be given");
  geometry.distance_mm = distance.value_or(0);
  geometry.wavelength_angstrom = wavelength.value_or(0);

  if (!places.empty() && places.size() != shape.modules) {
    section.fail("modules", fmt::format("there are {} of these tables, but {} modules",
                                        places.size(), shape.modules));
  }
  for (Section& place : places) geometry.modules.push_back(read_place(place));
  // Without them, the modules lie one under the other, with the beam through the middle.
  for (std::size_t module = places.size(); module < shape.modules; ++module) {
    const double above = shape.modules / 2.0 - static_cast<double>(module);
    geometry.modules.push_back({.corner = {shape.cols / 2.0, above * shape.rows}});
  }
  return geometry;
}

}  // namespace trainline
