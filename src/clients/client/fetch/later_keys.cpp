#include "client/fetch/later_keys.h"

namespace trainline {

RunSettings with_later_keys(RunSettings run, const Config& config) {
  Unstated& then = run.unstated;
  // With gain stages, the nominal gains are those of the detector's own kind.
  if (run.shape.stages() > 1) then.gain = false;
  if (config.detector.source == DetectorConfig::Source::synthetic ||
      config.detector.shape != run.shape) {
    return run;
  }
  const Unstated& now = config.processing.unstated;
  if (then.gain && !now.gain) {
    run.conversion.adu_per_photon = config.processing.conversion.adu_per_photon;
    run.gains_misfit = false;
  }
  if (then.ceiling) run.conversion.ceiling_adu = config.processing.conversion.ceiling_adu;
  then = {then.gain_stages && now.gain_stages, then.gain && now.gain, then.ceiling && now.ceiling};
  return run;
}

}  // namespace trainline
