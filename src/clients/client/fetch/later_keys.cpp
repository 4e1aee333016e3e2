#include "client/fetch/later_keys.h"

#include <fmt/format.h>

#include "catalog/constants_coverage.h"

namespace trainline {
namespace {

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

}  // namespace

RunSettings with_later_keys(RunSettings run, const Config& config) {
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
  return run;
}

std::optional<std::string> note_on_changed_keys(const RunSettings& run, const Config& config) {
  if (!describes_detector(config, run)) return std::nullopt;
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
  if (keys.empty()) return std::nullopt;
  return fmt::format("The run's photons go by the keys that it began with, not by today's: {}.",
                     fmt::join(keys, ", and "));
}

}  // namespace trainline
