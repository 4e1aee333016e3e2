#include "config/geometry_section.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

#include "base/panels.h"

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

ModulePlace read_place(Section& section, std::optional<bool> usual_flip) {
  ModulePlace place;
  place.corner = {required(section, "x", -kFurthestPixels, kFurthestPixels),
                  required(section, "y", -kFurthestPixels, kFurthestPixels)};
  const double turn = section.number("rotation_deg", -360, 360).value_or(0);
  const std::optional<bool> flip = section.flag("flip_rows");
  place.col_step = direction(180 + turn);
  place.row_step = direction((flip.value_or(usual_flip.value_or(false)) ? 90 : 270) + turn);
  place.is_oriented = flip || usual_flip;
  section.refuse_unread();
  return place;
}

}  // namespace

std::optional<Geometry> read_geometry(Section& section, const std::filesystem::path& folder,
                                      const DetectorConfig& detector) {
  if (section.unread_keys().empty()) return std::nullopt;
  const Shape& shape = detector.shape;
  const std::optional<std::size_t> chips = section.choice("chips", {"none", "jungfrau", "agipd"});
  const Sensor sensor = chips ? static_cast<Sensor>(*chips) : usual_sensor(shape, detector.name);
  const bool is_jungfrau = sensor == Sensor::jungfrau || shape.gain_stages == GainStages::jungfrau;
  const bool is_real = detector.source != DetectorConfig::Source::synthetic;
  const std::optional<double> pixel = section.number("pixel_mm", 0.001, 100);
  Geometry geometry{
      .pixel_mm = pixel.value_or(is_jungfrau ? 0.075 : 0.2),
      .sensor_mm = section.number("sensor_mm", 0.001, 100).value_or(is_jungfrau ? 0.32 : 0.5),
      .sensor = sensor};
  const std::optional<double> distance = section.number("distance_mm", 1, 1e6);
  const std::optional<double> wavelength = section.number("wavelength_angstrom", 0.01, 1000);
  geometry.polarisation = section.number("polarisation", -1, 1);
  const std::optional<std::size_t> orientation = section.choice("orientation", {"euxfel", "psi"});
  const std::optional<std::filesystem::path> file = section.path("file");
  std::vector<Section> places = section.tables("modules");
  section.refuse_unread();
  if (!distance && !file) section.fail("distance_mm", "must be given");
  if (!wavelength) section.fail("wavelength_angstrom", "must be given");
  geometry.distance_mm = distance.value_or(0);
  geometry.wavelength_angstrom = wavelength.value_or(0);

  if (file) {
    if (orientation || !places.empty()) {
      section.fail(orientation ? "orientation" : "modules",
                   "cannot be given with geometry.file, which places every pixel");
    }
    geometry.file = (folder / *file).lexically_normal();
    geometry.modules.resize(shape.modules);
    return geometry;
  }

  // A name that has AGIPD in it may be only the default one.
  const bool is_agipd =
      shape.gain_stages == GainStages::agipd || (chips && sensor == Sensor::agipd);
  geometry.is_pixel_unstated = is_real && !pixel && !is_jungfrau && !is_agipd;
  std::optional<bool> flip;
  if (orientation || (!is_real && !is_jungfrau)) flip = orientation == 1;
  if (!places.empty() && places.size() != shape.modules) {
    section.fail("modules", fmt::format("there are {} of these tables, but {} modules",
                                        places.size(), shape.modules));
  }
  for (Section& place : places) geometry.modules.push_back(read_place(place, flip));
  geometry.is_stacked = places.empty();
  if (geometry.is_stacked) {
    geometry.modules = stack_modules(sensor, shape, flip.value_or(false));
    for (ModulePlace& place : geometry.modules) place.is_oriented = flip.has_value();
  }
  return geometry;
}

}  // namespace trainline
