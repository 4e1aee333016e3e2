#include "sources/dark_signal.h"

#include <cstring>

namespace trainline {
namespace {

[[gnu::always_inline]] inline std::int16_t multiply_high(std::int16_t a, std::int16_t b) {
  return static_cast<std::int16_t>((a * b) >> 16);
}

// A standard deviation of 4,199. The sum of four random bytes has too little in its tails, which a
// cubic term (Cornish-Fisher) makes good; values reach 3.8 standard deviations.
[[gnu::always_inline]] inline std::int16_t nearly_normal(std::uint32_t bits) {
  const std::uint32_t pairs = (bits & 0x00FF00FFU) + ((bits >> 8U) & 0x00FF00FFU);
  const auto sum = static_cast<std::uint16_t>(pairs + (pairs >> 16U));
  const auto x = static_cast<std::int16_t>((sum - 510) * 64);
  const auto stretch = static_cast<std::int16_t>(28000 + multiply_high(multiply_high(x, x), 17459));
  return multiply_high(x, stretch);
}

// Written for the compiler to vectorise, once for each path.
[[gnu::always_inline]] inline void write(const DarkSignal signal, std::byte* __restrict out) {
  constexpr std::uint32_t kStep = 0x9E3779B9;
  auto counter = static_cast<std::uint32_t>(signal.key) + signal.first_pixel * kStep;
  // It enters between the rounds, so that no frame's noise is another's, shifted.
  const auto second_key = static_cast<std::uint32_t>(signal.key >> 32U);
  for (std::size_t i = 0; i < signal.pixels; ++i, counter += kStep) {
    std::uint32_t bits = (counter ^ (counter >> 16U)) * 0x7FEB352DU + second_key;
    bits = (bits ^ (bits >> 15U)) * 0x846CA68BU;
    bits ^= bits >> 16U;
    const auto fine =
        static_cast<std::int16_t>(multiply_high(nearly_normal(bits), signal.noise[i]) +
                                  signal.fine_cell_offset[i] + signal.fine_common_mode[i]);
    const auto pixel = static_cast<std::uint16_t>(signal.pedestal[i] + (fine >> 4));
    std::memcpy(out + 2 * i, &pixel, 2);
  }
}
static_assert(kSubAdu == 1 << 4);

[[TRAINLINE_AVX2]] void write_avx2(const DarkSignal& signal, std::byte* __restrict out) {
  write(signal, out);
}

[[TRAINLINE_AVX512]] void write_avx512(const DarkSignal& signal, std::byte* __restrict out) {
  write(signal, out);
}

}  // namespace

void write_dark_signal(SimdPath path, const DarkSignal& signal, std::byte* out) {
  switch (path) {
    case SimdPath::portable:
      return write(signal, out);
    case SimdPath::avx2:
      return write_avx2(signal, out);
    case SimdPath::avx512:
      return write_avx512(signal, out);
  }
}

}  // namespace trainline
