#pragma once

#include "control/runs/admission.h"

namespace trainline {

// The pulses of a run that starts now. Empty if the request has a flaw. If it has no pulses, they
// are empty too, unless the detector's cells would then get the offsets of others.
Pulses pulses_for(const Catalog& catalog, const HallView& view, const RunSettings& settings,
                  const PulseRequest& request);

// Why the run's frames would not be those of its pulses, or would get another cell's constants.
std::optional<Objection> misfit_of_pulses(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const PulseRequest& request);

}  // namespace trainline
