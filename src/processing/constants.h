#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/shape.h"

namespace trainline {

// The most trains of a dark run that go into one module's constants.
inline constexpr unsigned kMostDarkTrains = 32;

// Constants start with the offsets. Whatever else a calibration needs follows them.
std::size_t constants_bytes(const Shape& shape);

// One module's calibration constants, from its raw pieces of a dark run. The same pieces give the
// same bytes on every machine. With no pieces, the offsets are zero. Throws on a malformed piece.
Bytes compute_constants(const Shape& shape, std::span<const Bytes> dark_pieces);

// (frames, rows, cols): the dark median of each pixel at each frame position. A median that
// falls between two integers is rounded to the even one.
std::span<const std::uint16_t> offsets_in(const Shape& shape, const Bytes& constants);

}  // namespace trainline
