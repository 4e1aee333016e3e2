#pragma once

#include "base/bytes.h"
#include "base/shape.h"
#include "base/tuning.h"

namespace trainline {

// Of the first stage in normal gain, for a program that takes one gain for a whole module.
double median_adu_per_photon(const Shape& shape, const Conversion& conversion,
                             const Bytes& constants);

}  // namespace trainline
