#pragma once

#include <optional>

#include "control/runs/admission.h"

namespace trainline {

// Why an `offset` run would subtract the pedestals of another exposure time, gain mode or cell
// than a module is sending. Empty if it would not.
std::string why_offsets_misfit(const Catalog& catalog, const HallView& view,
                               const RunSettings& settings);

// Whether the dark run's gains would give this run other values than photons.
bool gains_misfit(const Config& config, const Run& dark, const RunSettings& settings);

// Why the constants do not allow this run: they are missing, lack something without which counts
// would be lost, or are about to be replaced by those of a dark run that has just been taken.
std::optional<Objection> lack_of_constants(const Config& config, const Catalog& catalog,
                                           const HallView& view, const RunSettings& settings,
                                           const StartRequest& request);

}  // namespace trainline
