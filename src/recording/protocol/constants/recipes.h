#pragma once

#include <optional>

#include "catalog/run_settings.h"
#include "processing/module/module_encoder.h"

// Front-ends and builders work out a module's recipe in the same way, each from its own catalog.
namespace trainline {

// Whose constants the run's frames are corrected or measured with. 0 if none's are.
RunId dark_run_for(const RunSettings& settings);

Sensor sensor_of(const std::optional<Geometry>& geometry, const Shape& shape,
                 std::string_view detector_name);

// `constants_crc` may be left out if the run does not need constants.
ModuleRecipe recipe_for(const RunSettings& settings, const Tuning& tuning, unsigned module,
                        std::optional<std::uint32_t> constants_crc);

}  // namespace trainline
