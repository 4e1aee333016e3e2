#include "client/fetch/later_keys.h"

#include <fmt/format.h>

#include "base/common_mode_limit.h"
#include "base/panels.h"
#include "catalog/constants_coverage.h"

namespace trainline {
namespace {

constexpr double kDefaultPixelMm = 0.2;  // Of 0.5.0 and earlier, for any detector but a JUNGFRAU.

bool describes_detector(const Config& config, const RunSettings& run) {
  return config.detector.source != DetectorConfig::Source::synthetic &&
         config.detector.shape == run.shape;
}

// A gain in ADU a photon is of one wavelength.
bool states_gain(const Config& config, const RunSettings& run) {
  return !config.processing.unstated.gain &&
         (!config.geometry || !run.geometry ||
          is_same_wavelength(config.geometry->wavelength_angstrom,
                             run.geometry->wavelength_angstrom));
}

// A module that has the default orientation, while today's has the other, is taken as unoriented.
void doubt_defaults(Geometry& then, const Geometry& now) {
  if (then.sensor == Sensor::jungfrau) return;  // It had neither default.
  if (!then.file.empty() || !now.file.empty() || then.modules.size() != now.modules.size()) return;
  if (then.pixel_mm == kDefaultPixelMm && now.pixel_mm != kDefaultPixelMm) {
    then.is_pixel_unstated = true;
  }
  const auto is_flipped = [](const ModulePlace& it) {
    return it.col_step[0] * it.row_step[1] < it.col_step[1] * it.row_step[0];
  };
  for (std::size_t module = 0; module < then.modules.size(); ++module) {
    if (is_oriented(now) && is_flipped(now.modules[module]) && !is_flipped(then.modules[module])) {
      then.modules[module].is_oriented = false;
    }
  }
}

}  // namespace

RunSettings without_old_defaults(RunSettings run, const Config& config) {
  if (run.notes_unstated || run.dark || !describes_detector(config, run) ||
      run.detector_name != config.detector.name ||
      (run.identified_by == IdentifiedBy::clock && config.detector.gives_train_ids())) {
    return run;
  }
  if (run.geometry && config.geometry) doubt_defaults(*run.geometry, *config.geometry);
  if (run.shape.stages() > 1 || run.processing == Processing::photons) return run;
  const Conversion& now = config.processing.conversion;
  if (run.conversion.adu_per_photon == Conversion{}.adu_per_photon && states_gain(config, run)) {
    run.conversion.adu_per_photon = now.adu_per_photon;
  }
  if (run.conversion.ceiling_adu == 0) run.conversion.ceiling_adu = now.ceiling_adu;
  return run;
}

RunSettings with_later_keys(RunSettings run, const Config& config) {
  run = without_old_defaults(std::move(run), config);
  Unstated& then = run.unstated;
  // With gain stages, the nominal gains are those of the detector's own kind.
  if (run.shape.stages() > 1) then.gain = false;
  if (!describes_detector(config, run)) return run;
  const Unstated& now = config.processing.unstated;
  if (then.gain && states_gain(config, run)) {
    run.conversion.adu_per_photon = config.processing.conversion.adu_per_photon;
    run.gains_misfit = then.gain = false;
  }
  if (then.ceiling) run.conversion.ceiling_adu = config.processing.conversion.ceiling_adu;
  then.gain_stages = then.gain_stages && now.gain_stages;
  then.ceiling = then.ceiling && now.ceiling;
  if (run.processing != Processing::photons)
    run.conversion = with_feasible_common_mode(run.conversion);
  return run;
}

std::vector<std::string> notes_on_keys(const RunSettings& stored, const Config& config) {
  if (!describes_detector(config, stored)) return {};
  std::vector<std::string> notes;
  const RunSettings renewed = without_old_defaults(stored, config);
  if (renewed.conversion != stored.conversion || renewed.geometry != stored.geometry) {
    notes.emplace_back(
        "The run is of release 0.5.0 or earlier, so today's adu_per_photon, ceiling_adu, pixel_mm "
        "and orientation replace any defaults that it began with.");
  }
  const RunSettings run = with_later_keys(stored, config);
  std::vector<std::string> keys;
  const Conversion& now = config.processing.conversion;
  if (run.shape.stages() == 1 && run.needs_constants()) {
    if (states_gain(config, run) && now.adu_per_photon != run.conversion.adu_per_photon) {
      keys.push_back(
          fmt::format("processing.adu_per_photon was {:g}", run.conversion.adu_per_photon));
    }
    if (!config.processing.unstated.ceiling && now.ceiling_adu != run.conversion.ceiling_adu) {
      keys.emplace_back("processing.ceiling_adu was another");
    }
  }
  if (keys.empty()) return notes;
  notes.push_back(
      fmt::format("The run's photons go by the keys that it began with, not by today's: {}.",
                  fmt::join(keys, ", and ")));
  return notes;
}

}  // namespace trainline
