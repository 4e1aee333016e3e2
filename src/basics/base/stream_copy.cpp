#include "base/stream_copy.h"

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace trainline {

void stream_copy(std::span<const std::byte> from, std::byte* to) {
  constexpr std::size_t kLine = 64;
  std::size_t done = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % kLine);
  std::memcpy(to, from.data(), done);
  for (; done + kLine <= from.size(); done += kLine) {
    const auto* in = reinterpret_cast<const __m128i*>(from.data() + done);
    auto* out = reinterpret_cast<__m128i*>(to + done);
    for (std::size_t i = 0; i < kLine / sizeof(__m128i); ++i) {
      _mm_stream_si128(out + i, _mm_loadu_si128(in + i));
    }
  }
  std::memcpy(to + done, from.data() + done, from.size() - done);
  _mm_sfence();
}

}  // namespace trainline
