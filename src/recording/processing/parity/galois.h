#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/simd.h"

namespace trainline {

// Row-major, over ISA-L's GF(256).
using GaloisMatrix = std::vector<std::uint8_t>;

// Fills the first `size` bytes of the outputs with the product of `matrix` and the inputs, which
// count as padded with zeros. The matrix has a row for each output and a column for each input.
void multiply(SimdPath path, const GaloisMatrix& matrix, std::span<const Bytes> inputs,
              std::span<const Bytes> outputs, std::size_t size);

}  // namespace trainline
