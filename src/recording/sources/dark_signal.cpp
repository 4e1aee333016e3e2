#include "sources/dark_signal.h"

#include <immintrin.h>

#include <array>
#include <cstring>

namespace trainline {
namespace {

// Each pair of pixels hashes its number into two words, and each pixel sums two bytes of each word.
// The key's second half enters between the rounds, so that no frame's noise is another's, shifted.
constexpr std::uint32_t kStep = 0x9E3779B9;
constexpr std::uint32_t kMix1 = 0x7FEB352D;
constexpr std::uint32_t kMix2 = 0x846CA68B;
constexpr std::uint32_t kMix3 = 0x2C1B3C6D;
constexpr std::int8_t kByteWeight = 64;
constexpr std::int16_t kMeanSum = 510 * kByteWeight;
// A sum of four bytes has too little in its tails, which a cubic term (Cornish-Fisher) makes good.
// The result has a standard deviation of 4,199 and reaches 3.8 times that.
constexpr std::int16_t kLinear = 28000;
constexpr std::int16_t kCubic = 17459;
constexpr int kSubAduBits = 4;
static_assert(kSubAdu == 1 << kSubAduBits);
constexpr std::size_t kAheadBytes = 2048;  // The output is never in cache.

using Words8 = std::uint32_t __attribute__((vector_size(32)));
using Words16 = std::uint32_t __attribute__((vector_size(64)));

// `Words` is one word or a vector of them.
template <class Words>
[[gnu::always_inline]] inline void hash(const Words& counter, std::uint64_t key, Words& a,
                                        Words& b) {
  a = (counter ^ (counter >> 16U)) * kMix1 + static_cast<std::uint32_t>(key >> 32U);
  a = (a ^ (a >> 15U)) * kMix2;
  a ^= a >> 16U;
  b = a * kMix3;
  b ^= b >> 16U;
}

std::uint32_t counter_at(const DarkSignal& signal, std::size_t i) {
  return signal.key + (signal.first_pixel + i) / 2 * kStep;
}

void write_portable(const DarkSignal& signal, std::size_t from, std::byte* out) {
  const auto multiply_high = [](int a, int b) { return (a * b) >> 16; };
  for (std::size_t i = from; i < signal.pixels; ++i) {
    std::uint32_t a = 0;
    std::uint32_t b = 0;
    hash(counter_at(signal, i), signal.key, a, b);
    int x = -kMeanSum;
    for (const std::uint32_t word : {a, b}) {
      const std::uint16_t half = word >> (i % 2 * 16);
      x += kByteWeight * (half % 256 + half / 256);
    }
    x = multiply_high(x, kLinear + multiply_high(multiply_high(x, x), kCubic));
    x = multiply_high(x, signal.noise[i]) + signal.fine_cell_offset[i] + signal.fine_common_mode[i];
    const std::uint16_t pixel = signal.pedestal[i] + (x >> kSubAduBits);
    std::memcpy(out + 2 * i, &pixel, 2);
  }
}

// The vector paths return how many pixels they wrote.

[[TRAINLINE_AVX2]] std::size_t write_avx2(const DarkSignal& given, std::byte* out) {
  const DarkSignal signal = given;  // Stores of bytes could otherwise alias it.
  const __m256i weight = _mm256_set1_epi8(kByteWeight);
  Words8 counter = counter_at(signal, 0) + Words8{0, 1, 2, 3, 4, 5, 6, 7} * kStep;
  std::size_t i = 0;
  for (; i + 16 <= signal.pixels; i += 16, counter += 8 * kStep) {
    const auto at = [i](const std::int16_t* p) { return reinterpret_cast<const __m256i*>(p + i); };
    Words8 a;
    Words8 b;
    hash(counter, signal.key, a, b);
    __m256i x = _mm256_add_epi16(_mm256_maddubs_epi16(__m256i(a), weight),
                                 _mm256_maddubs_epi16(__m256i(b), weight));
    x = _mm256_sub_epi16(x, _mm256_set1_epi16(kMeanSum));
    const __m256i cubic = _mm256_mulhi_epi16(_mm256_mulhi_epi16(x, x), _mm256_set1_epi16(kCubic));
    x = _mm256_mulhi_epi16(x, _mm256_add_epi16(cubic, _mm256_set1_epi16(kLinear)));
    x = _mm256_mulhi_epi16(x, _mm256_loadu_si256(at(signal.noise)));
    x = _mm256_add_epi16(x, _mm256_loadu_si256(at(signal.fine_cell_offset)));
    x = _mm256_add_epi16(x, _mm256_loadu_si256(at(signal.fine_common_mode)));
    x = _mm256_add_epi16(_mm256_srai_epi16(x, kSubAduBits),
                         _mm256_loadu_si256(at(signal.pedestal)));
    __builtin_prefetch(out + 2 * i + kAheadBytes, 1);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + 2 * i), x);
  }
  return i;
}

[[TRAINLINE_AVX512]] std::size_t write_avx512(const DarkSignal& given, std::byte* out) {
  const DarkSignal signal = given;  // Stores of bytes could otherwise alias it.
  const __m512i weight = _mm512_set1_epi8(kByteWeight);
  Words16 counter =
      counter_at(signal, 0) + Words16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} * kStep;
  std::size_t i = 0;
  for (; i + 32 <= signal.pixels; i += 32, counter += 16 * kStep) {
    Words16 a;
    Words16 b;
    hash(counter, signal.key, a, b);
    __m512i x = _mm512_add_epi16(_mm512_maddubs_epi16(__m512i(a), weight),
                                 _mm512_maddubs_epi16(__m512i(b), weight));
    x = _mm512_sub_epi16(x, _mm512_set1_epi16(kMeanSum));
    const __m512i cubic = _mm512_mulhi_epi16(_mm512_mulhi_epi16(x, x), _mm512_set1_epi16(kCubic));
    x = _mm512_mulhi_epi16(x, _mm512_add_epi16(cubic, _mm512_set1_epi16(kLinear)));
    x = _mm512_mulhi_epi16(x, _mm512_loadu_si512(signal.noise + i));
    x = _mm512_add_epi16(x, _mm512_loadu_si512(signal.fine_cell_offset + i));
    x = _mm512_add_epi16(x, _mm512_loadu_si512(signal.fine_common_mode + i));
    x = _mm512_add_epi16(_mm512_srai_epi16(x, kSubAduBits),
                         _mm512_loadu_si512(signal.pedestal + i));
    __builtin_prefetch(out + 2 * i + kAheadBytes, 1);
    _mm512_storeu_si512(out + 2 * i, x);
  }
  return i;
}

// Each word holds two pixels. Returns the number of the first pixel that it has left.
template <class Words>
[[gnu::always_inline]] inline std::size_t add_uniform(const UniformSignal& given, std::size_t from,
                                                      std::byte* pixels) {
  constexpr std::size_t kLanes = sizeof(Words) / 4;
  const UniformSignal signal = given;  // Stores of bytes could otherwise alias it.
  std::array<std::uint32_t, kLanes> counters{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    counters[lane] = signal.key + ((signal.first_pixel + from) / 2 + lane) * kStep;
  }
  Words counter{};
  std::memcpy(&counter, counters.data(), sizeof counter);
  const Words most = Words{} + signal.most;
  std::size_t i = from;
  for (; i + 2 * kLanes <= signal.pixels; i += 2 * kLanes) {
    Words random{};
    Words unused{};
    hash(counter, signal.key, random, unused);
    counter += static_cast<std::uint32_t>(kLanes * kStep);
    Words pair{};
    std::memcpy(&pair, pixels + 2 * i, sizeof pair);
    const Words low = (pair + ((random & 0xFFFFU) * signal.range >> 16U)) & 0xFFFFU;
    const Words high = ((pair >> 16U) + ((random >> 16U) * signal.range >> 16U)) & 0xFFFFU;
    pair = (low < most ? low : most) | (high < most ? high : most) << 16U;
    std::memcpy(pixels + 2 * i, &pair, sizeof pair);
  }
  return i;
}

[[TRAINLINE_AVX2]] std::size_t add_uniform_avx2(const UniformSignal& signal, std::byte* pixels) {
  return add_uniform<Words8>(signal, 0, pixels);
}
[[TRAINLINE_AVX512]] std::size_t add_uniform_avx512(const UniformSignal& signal,
                                                    std::byte* pixels) {
  return add_uniform<Words16>(signal, 0, pixels);
}

}  // namespace

void add_uniform_signal(SimdPath path, const UniformSignal& signal, std::byte* pixels) {
  std::size_t done = 0;
  if (path == SimdPath::avx512) done = add_uniform_avx512(signal, pixels);
  if (path == SimdPath::avx2) done = add_uniform_avx2(signal, pixels);
  done = add_uniform<std::uint32_t>(signal, done, pixels);
  if (done == signal.pixels) return;
  std::array<std::byte, 4> pair{pixels[2 * done], pixels[2 * done + 1]};
  add_uniform<std::uint32_t>({signal.key, signal.first_pixel + done, 2, signal.range, signal.most},
                             0, pair.data());
  std::memcpy(pixels + 2 * done, pair.data(), 2);
}

void write_dark_signal(SimdPath path, const DarkSignal& signal, std::byte* out) {
  std::size_t written = 0;
  if (path == SimdPath::avx512) written = write_avx512(signal, out);
  if (path == SimdPath::avx2) written = write_avx2(signal, out);
  write_portable(signal, written, out);
}

}  // namespace trainline
