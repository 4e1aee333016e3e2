#include "base/crc.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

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
  for (std::size_t bit = 0; first != 0 && second_bytes != 0; ++bit, second_bytes >>= 1U) {
    if ((second_bytes & 1U) != 0) first = multiply(first, kShifts[bit]);
  }
  return first ^ second;
}

}  // namespace trainline
