#include "base/crc.h"

#include <immintrin.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <array>

#include "base/simd.h"

namespace trainline {
namespace {

// Polynomials modulo the CRC's own. The highest bit is the coefficient of x^0.
constexpr std::uint32_t multiply(std::uint32_t one, std::uint32_t other) {
  constexpr std::uint32_t kPolynomial = 0x82F63B78;
  std::uint32_t product = 0;
  for (; one != 0; one <<= 1U) {
    product ^= other * (one >> 31U);
    other = other >> 1U ^ kPolynomial * (other & 1U);
  }
  return product;
}

// What a CRC is multiplied by when 1, 2, 4 ... bytes follow.
constexpr auto kShifts = [] {
  std::array<std::uint32_t, 64> shifts{1U << (31U - 8)};
  for (std::size_t i = 1; i < shifts.size(); ++i)
    shifts[i] = multiply(shifts[i - 1], shifts[i - 1]);
  return shifts;
}();

// The CRC instruction reduces the upper half of the product.
[[gnu::target("sse4.2,pclmul")]] std::uint32_t multiply_fast(std::uint32_t one,
                                                             std::uint32_t other) {
  const std::uint64_t product =
      _mm_cvtsi128_si64(_mm_clmulepi64_si128(_mm_cvtsi64_si128(one), _mm_cvtsi64_si128(other), 0))
      << 1U;
  return _mm_crc32_u32(0, product) ^ product >> 32U;
}

}  // namespace

std::uint32_t crc32c(std::span<const std::byte> bytes, std::uint32_t before) {
  constexpr std::size_t kLargestCall = 1U << 30U;  // ISA-L takes an int.
  std::uint32_t state = ~before;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kLargestCall);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

std::uint32_t join_crc32c(std::uint32_t first, std::uint32_t second, std::size_t second_bytes) {
  // Every CPU that has AVX2 has those two instructions.
  const auto times = best_simd_path() == SimdPath::portable ? multiply : multiply_fast;
  for (std::size_t bit = 0; first != 0 && second_bytes != 0; ++bit, second_bytes >>= 1U) {
    if ((second_bytes & 1U) != 0) first = times(first, kShifts[bit]);
  }
  return first ^ second;
}

}  // namespace trainline
