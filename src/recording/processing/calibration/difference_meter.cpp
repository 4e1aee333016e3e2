#include "processing/calibration/difference_meter.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "processing/calibration/ceiling.h"

namespace trainline {
namespace {

constexpr std::size_t kWordPixels = 32;
constexpr std::size_t kWordBytes = 2 * kWordPixels;
constexpr std::size_t kWordsAtOnce = 1024;  // So many cannot overflow a sum.

using Words = std::span<const std::uint32_t>;

struct Sums {
  std::uint64_t lit = 0;
  std::uint64_t adu = 0;
};

template <class Vector>
[[gnu::always_inline]] inline std::int64_t add_lanes(const Vector& vector) {
  std::array<std::int32_t, sizeof(Vector) / 4> lanes{};
  std::memcpy(lanes.data(), &vector, sizeof vector);
  return std::accumulate(lanes.begin(), lanes.end(), std::int64_t{0});
}

Sums sum_portably(const std::byte* values, Words words, std::int16_t above) {
  Sums sums;
  for (std::size_t i = 0; i < words.size() * kWordPixels; ++i) {
    std::int16_t value = 0;
    std::memcpy(&value, values + 2 * i, 2);
    if (value <= above || (words[i / kWordPixels] >> i % kWordPixels) % 2 == 0) continue;
    ++sums.lit;
    sums.adu += value;
  }
  return sums;
}

// Each pixel gets its own bit of the mask, as a positive number.
[[TRAINLINE_AVX2]] Sums sum_with_avx2(const std::byte* values, Words words, std::int16_t above) {
  constexpr std::int64_t kEach = 0x0101010101010101;
  const __m256i own_bit = _mm256_broadcastsi128_si256(_mm_setr_epi16(1, 2, 4, 8, 16, 32, 64, 128));
  __m256i lit{};
  __m256i negated_adu{};
#pragma GCC unroll 2
  for (std::size_t i = 0; i < words.size(); ++i) {
    const __m256i word = _mm256_set1_epi32(static_cast<int>(words[i]));
#pragma GCC unroll 2
    for (const std::int64_t half : {0, 1}) {
      const std::int64_t first = 2 * half * kEach;
      const __m256i counts =
          _mm256_shuffle_epi8(word,
                              _mm256_setr_epi64x(first, first, first + kEach, first + kEach)) &
          own_bit;
      const __m256i value =
          _mm256_loadu_si256(reinterpret_cast<const __m256i*>(values + i * kWordBytes) + half);
      const __m256i is_lit =
          _mm256_sign_epi16(_mm256_cmpgt_epi16(value, _mm256_set1_epi16(above)), counts);
      lit = _mm256_sub_epi16(lit, is_lit);
      negated_adu = _mm256_add_epi32(negated_adu, _mm256_madd_epi16(value, is_lit));
    }
  }
  return {static_cast<std::uint64_t>(add_lanes(_mm256_madd_epi16(lit, _mm256_set1_epi16(1)))),
          static_cast<std::uint64_t>(-add_lanes(negated_adu))};
}

[[TRAINLINE_AVX512]] Sums sum_with_avx512(const std::byte* values, Words words,
                                          std::int16_t above) {
  std::uint64_t lit = 0;
  __m512i adu{};
  for (std::size_t i = 0; i < words.size(); ++i) {
    const __m512i value = _mm512_loadu_si512(values + i * kWordBytes);
    const __mmask32 is_lit =
        _mm512_mask_cmpgt_epi16_mask(words[i], value, _mm512_set1_epi16(above));
    lit += _mm_popcnt_u32(is_lit);
    adu = _mm512_add_epi32(
        adu, _mm512_madd_epi16(_mm512_maskz_mov_epi16(is_lit, value), _mm512_set1_epi16(1)));
  }
  return {lit, static_cast<std::uint64_t>(add_lanes(adu))};
}

Sums sum_lit(SimdPath path, const std::byte* values, Words words, std::int16_t above) {
  auto* const sum =
      std::array{sum_portably, sum_with_avx2, sum_with_avx512}[static_cast<std::size_t>(path)];
  Sums all;
  for (std::size_t first = 0; first < words.size(); first += kWordsAtOnce) {
    const Words some = words.subspan(first, std::min(kWordsAtOnce, words.size() - first));
    const Sums part = sum(values + first * kWordBytes, some, above);
    all = {all.lit + part.lit, all.adu + part.adu};
  }
  return all;
}

}  // namespace

std::optional<DifferenceMeter> DifferenceMeter::for_plan(const Corrector::Plan& plan,
                                                         SimdPath path) {
  const bool covers_frame = plan.unit_gains.size() * kWordPixels == plan.shape.frame_pixels();
  if (plan.stored != Processing::offset || !covers_frame) return std::nullopt;
  return DifferenceMeter(plan, path);
}

// Below the limit no pixel is at the ceiling, and no difference has wrapped.
DifferenceMeter::DifferenceMeter(const Corrector::Plan& plan, SimdPath path)
    : path_(path),
      limit_(std::min<std::uint16_t>(ceiling_for(plan.conversion.ceiling_adu, 0), 32768)),
      lit_above_(static_cast<std::int16_t>(std::min(plan.lit_above, INT16_MAX))),
      good_{0, plan.unit_gains} {
  const std::size_t cols = plan.shape.cols;
  for (const Region& region : plan.regions) {
    Mask& mask = regions_.emplace_back(Mask{region.row * cols / kWordPixels});
    for (std::size_t row = region.row; row < region.row + region.rows; ++row) {
      const std::size_t end = row * cols + region.col + region.cols;
      mask.words.resize((end + kWordPixels - 1) / kWordPixels - mask.first_word);
      for (std::size_t pixel = end - region.cols; pixel < end; ++pixel) {
        const std::size_t word = pixel / kWordPixels;
        mask.words[word - mask.first_word] |= good_.words[word] & 1U << pixel % kWordPixels;
      }
    }
  }
}

FrameSums DifferenceMeter::measure(std::span<const std::byte> differences,
                                   std::span<const std::uint32_t> bad_cells) const {
  check(differences.size() == good_.words.size() * kWordBytes, "a frame is whole");
  const auto sum = [&](const Mask& mask) {
    Sums sums =
        sum_lit(path_, differences.data() + mask.first_word * kWordBytes, mask.words, lit_above_);
    for (const std::uint32_t at : bad_cells) {
      const std::size_t pixel = at % (differences.size() / 2);
      const std::size_t word = pixel / kWordPixels - mask.first_word;
      std::int16_t value = 0;
      std::memcpy(&value, differences.data() + 2 * pixel, 2);
      if (value > lit_above_ && word < mask.words.size() &&
          (mask.words[word] >> pixel % kWordPixels & 1U) != 0) {
        sums = {sums.lit - 1, sums.adu - value};
      }
    }
    return sums;
  };
  const Sums whole = sum(good_);
  FrameSums sums{.lit = static_cast<std::uint32_t>(whole.lit), .adu = whole.adu};
  for (std::size_t i = 0; i < regions_.size(); ++i) sums.regions[i] = sum(regions_[i]).adu;
  return sums;
}

}  // namespace trainline
