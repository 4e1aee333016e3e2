#include "protocol/constants/recipes.h"

#include "base/panels.h"

namespace trainline {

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
  if (settings.keep == Keep::spots) {
    recipe.spots_on = sensor_of(settings.geometry, settings.shape, settings.detector_name);
  }
  return recipe;
}

}  // namespace trainline
