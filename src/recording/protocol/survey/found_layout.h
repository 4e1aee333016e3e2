#pragma once

#include "catalog/layout.h"

namespace trainline {

// Chooses one copy of each piece, so that the fullest domain of this kind has as few as can be.
// There must be a copy of each module that is present. Parity ends before the first missing row.
Layout found_layout(const RunSettings& rule, Domain kind, const Verdict& verdict,
                    const Copies& copies);

}  // namespace trainline
