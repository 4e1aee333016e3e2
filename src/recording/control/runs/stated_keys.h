#pragma once

#include <optional>

#include "control/runs/admission.h"

// No default decides for a real detector what cannot be undone.
namespace trainline {

// What neither the configuration nor these constants say. `dark` may be null.
Unstated unstated_with(const Config& config, const Run* dark);

// Names all that must yet be stated before this run may count photons or discard frames.
std::optional<Objection> lack_of_statements(const Config& config, const Catalog& catalog,
                                            const HallView& view, const RunSettings& settings);

}  // namespace trainline
