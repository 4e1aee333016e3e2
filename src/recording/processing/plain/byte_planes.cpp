#include "processing/plain/byte_planes.h"

#include "base/check.h"

// The loops are plain C++ that the compiler vectorises.
namespace trainline {
namespace {

template <bool kJoins, std::size_t kBytes>
void reorder(const std::byte* __restrict from, std::size_t count, std::byte* __restrict to) {
  for (std::size_t i = 0; i < count; ++i) {
#pragma GCC unroll 8
    for (std::size_t plane = 0; plane < kBytes; ++plane) {
      if constexpr (kJoins) {
        to[i * kBytes + plane] = from[plane * count + i];
      } else {
        to[plane * count + i] = from[i * kBytes + plane];
      }
    }
  }
}

template <bool kJoins>
void reorder(std::span<const std::byte> from, std::size_t element_bytes, std::span<std::byte> to) {
  check(from.size() == to.size() && from.size() % element_bytes == 0, "elements are whole");
  const std::size_t count = from.size() / element_bytes;
  if (element_bytes == 1) return reorder<kJoins, 1>(from.data(), count, to.data());
  if (element_bytes == 2) return reorder<kJoins, 2>(from.data(), count, to.data());
  if (element_bytes == 4) return reorder<kJoins, 4>(from.data(), count, to.data());
  check(element_bytes == 8, "an element has 1, 2, 4 or 8 bytes");
  reorder<kJoins, 8>(from.data(), count, to.data());
}

}  // namespace

void split_into_planes(std::span<const std::byte> elements, std::size_t element_bytes,
                       std::span<std::byte> planes) {
  reorder<false>(elements, element_bytes, planes);
}

void join_planes(std::span<const std::byte> planes, std::size_t element_bytes,
                 std::span<std::byte> elements) {
  reorder<true>(planes, element_bytes, elements);
}

}  // namespace trainline
