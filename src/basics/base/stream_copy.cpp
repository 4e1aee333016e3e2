#include "base/stream_copy.h"

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace trainline {
namespace {

constexpr std::size_t kLine = 64;
constexpr int kIntoL2 = 2;

// `next` has as many bytes, and is fetched meanwhile.
void copy_past_cache(std::span<const std::byte> from, std::byte* to, const std::byte* next) {
  std::size_t done = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % kLine);
  std::memcpy(to, from.data(), done);
  for (; done + kLine <= from.size(); done += kLine) {
    __builtin_prefetch(next + done, 0, kIntoL2);
    const auto* in = reinterpret_cast<const __m128i*>(from.data() + done);
    auto* out = reinterpret_cast<__m128i*>(to + done);
    for (std::size_t i = 0; i < kLine / sizeof(__m128i); ++i) {
      _mm_stream_si128(out + i, _mm_loadu_si128(in + i));
    }
  }
  std::memcpy(to + done, from.data() + done, from.size() - done);
}

}  // namespace

void stream_copy(std::span<const std::byte> from, std::byte* to) {
  copy_past_cache(from, to, from.data());
  _mm_sfence();
}

void stream_gather(std::span<const std::byte* const> parts, std::size_t part_bytes,
                   std::span<std::byte> to) {
  for (std::size_t i = 0, at = 0; at < to.size(); ++i, at += part_bytes) {
    copy_past_cache({parts[i], std::min(part_bytes, to.size() - at)}, &to[at],
                    parts[std::min(i + 1, parts.size() - 1)]);
  }
  _mm_sfence();
}

}  // namespace trainline
