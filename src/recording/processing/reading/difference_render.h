#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/shape.h"
#include "processing/codec/chunk_decoder.h"

namespace trainline {

// An `offset` run stores each difference mod 65536. Those from `lowest` to `highest`, as int16,
// cannot have wrapped or saturated in any pixel that has a gain, so they need no offsets to be
// understood.
struct PlainDifferences {
  int lowest = INT16_MIN;
  int highest = INT16_MAX;
};
// It reads all the offsets. They must be of one gain stage.
PlainDifferences plain_differences(const Shape& shape, const Bytes& constants,
                                   std::uint16_t ceiling_adu);

// Writes what Corrector::render would, but for bad cells, in one pass and past the cache. False if
// the frame needs the corrector after all.
bool render_differences(Planes frame, PlainDifferences plain, std::span<const float> gains,
                        float photons_per_adu, std::span<float> photons);

}  // namespace trainline
