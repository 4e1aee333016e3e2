#pragma once

#include <optional>

#include "catalog/catalog.h"
#include "control/runs/admission.h"

namespace trainline {

// Why a detector that takes no constants, or that sends series, cannot do what is asked. Or why
// another cannot be given a first train.
std::optional<Objection> misfit_of_detector(const DetectorConfig& detector,
                                            const StartRequest& request);

// Notes that the run waits from `now` on, and returns the ID of its first image. Unless that is
// given, it follows the clock and every earlier run.
TrainId arm(RunSettings& settings, const Catalog& catalog, std::optional<TrainId> given,
            WallTime now);

}  // namespace trainline
