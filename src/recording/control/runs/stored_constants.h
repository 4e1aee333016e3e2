#pragma once

#include <optional>

#include "control/runs/admission.h"

namespace trainline {

// Builders keep constants in memory, so they could go on applying some that storage has lost. Such
// a run could never be turned back into raw values.
std::optional<Objection> loss_of_constants(const Catalog& catalog, const HallView& view,
                                           const RunSettings& settings);

}  // namespace trainline
