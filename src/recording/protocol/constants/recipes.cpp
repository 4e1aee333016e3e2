#include "protocol/constants/recipes.h"

#include <stdexcept>

#include "base/panels.h"

namespace trainline {
namespace {

// With none, the search takes all pixels, and so keeps more frames and never fewer.
std::optional<PlacedModule> place_in(const RunSettings& settings, unsigned module) try {
  if (!settings.geometry || !places_rings(*settings.geometry)) return std::nullopt;
  return place_module(*settings.geometry, settings.shape, module);
} catch (const std::runtime_error&) {
  return std::nullopt;  // A geometry file is read only as the first run starts.
}

}  // namespace

// Raw frames are stored without constants, but are measured with those that their run began with.
RunId dark_run_for(const RunSettings& settings) {
  if (settings.dark) return {};
  return settings.needs_constants() ? settings.dark_run : settings.measured_with;
}

Sensor sensor_of(const std::optional<Geometry>& geometry, const Shape& shape,
                 std::string_view detector_name) {
  return geometry ? geometry->sensor : usual_sensor(shape, detector_name);
}

ModuleRecipe recipe_for(const RunSettings& settings, const Tuning& tuning, unsigned module,
                        std::optional<std::uint32_t> constants_crc) {
  ModuleRecipe recipe{.shape = settings.shape,
                      .module = module,
                      .pulses = settings.pulses,
                      .form = settings.processing,
                      .constants_crc = constants_crc,
                      .conversion = settings.applied_conversion(),
                      .tuning = tuning,
                      .audited_per_million = settings.audited_per_million};
  recipe.series = settings.series;
  if (settings.keep == Keep::spots) {
    recipe.spots_on = sensor_of(settings.geometry, settings.shape, settings.detector_name);
  }
  if (settings.integration && settings.geometry)
    recipe.integration = {*settings.integration, settings.geometry.value()};
  if (tuning.spots.needs_geometry()) recipe.place = place_in(settings, module);
  return recipe;
}

}  // namespace trainline
