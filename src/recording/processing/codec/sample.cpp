#include "processing/codec/sample.h"

#include <emmintrin.h>

namespace trainline {
namespace {

// How many bytes equal those that `other` gives for their stretch. Every x86-64 CPU has SSE2.
template <class Other>
unsigned count_equal(std::span<const std::uint8_t> bytes, Other other) {
  static_assert(sizeof(__m128i) == Sample::kStretch && Sample::kFullSize / Sample::kStretch < 256);
  __m128i counts{};
  for (std::size_t at = 0; at < bytes.size(); at += Sample::kStretch) {
    const __m128i stretch = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[at]));
    counts = _mm_sub_epi8(counts, _mm_cmpeq_epi8(stretch, other(stretch)));
  }
  const __m128i halves = _mm_sad_epu8(counts, __m128i{});
  return halves[0] + halves[1];
}

}  // namespace

unsigned Sample::changes() const {
  return size() - count_equal(bytes_, [](__m128i stretch) {
           return _mm_slli_si128(stretch, 1) | (stretch & _mm_cvtsi32_si128(0xFF));
         });
}

unsigned Sample::count(std::uint8_t value) const {
  return count_equal(bytes_, [value](__m128i) { return _mm_set1_epi8(static_cast<char>(value)); });
}

Sample::Counts Sample::counts() const {
  // In two halves, because a count that has just been stored takes a while to load.
  Counts counts{};
  Counts odd{};
  for (std::size_t i = 0; i < bytes_.size(); i += 2) {
    ++counts[bytes_[i]];
    ++odd[bytes_[i + 1]];
  }
  for (unsigned byte = 0; byte < counts.size(); ++byte) counts[byte] += odd[byte];
  return counts;
}

}  // namespace trainline
