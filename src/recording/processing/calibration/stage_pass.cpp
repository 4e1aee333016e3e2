#include "processing/calibration/stage_pass.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "processing/calibration/jungfrau.h"

#define TRAINLINE_AVX2_INLINE [[TRAINLINE_AVX2, gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr std::size_t kStep = 16;
constexpr std::size_t kPrefetchAhead = 1024;  // In pixels.
constexpr std::size_t kTilePixels = 2048;
constexpr std::size_t kWordsAhead =
    kTilePixels + 256;  // A tile begins with a look at all its words.
// With more of a tile's pixels in later stages, it is faster to read every stage's constants.
constexpr std::size_t kCrowd = 64;
constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();

TRAINLINE_AVX2_INLINE __m256i load(const void* words, std::size_t at) {
  return _mm256_loadu_si256(
      reinterpret_cast<const __m256i*>(static_cast<const std::byte*>(words) + 2 * at));
}

// The address may be past the end, which a prefetch ignores.
TRAINLINE_AVX2_INLINE void prefetch(const void* values, std::size_t bytes) {
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(values) + bytes;
  __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
}

TRAINLINE_AVX2_INLINE std::uint64_t total(__m256i lanes) {
  std::uint64_t sum = 0;
  for (const std::uint32_t lane : std::bit_cast<std::array<std::uint32_t, 8>>(lanes)) sum += lane;
  return sum;
}

// Of 16 pixels. Each of the last three is all ones where it holds.
struct Words {
  __m256i adc;
  __m256i is_later;  // Than the first stage.
  __m256i is_last;
  __m256i is_odd;  // It may be saturated or invalid.
};

TRAINLINE_AVX2_INLINE __m256i is_zero(__m256i words) {
  return _mm256_cmpeq_epi16(words, _mm256_setzero_si256());
}

TRAINLINE_AVX2_INLINE __m256i reaches_limit(const StagePass& pass, __m256i words) {
  return is_zero(
      _mm256_subs_epu16(_mm256_set1_epi16(static_cast<std::int16_t>(pass.limit)), words));
}

template <GainStages kKind>
TRAINLINE_AVX2_INLINE void prefetch_words(const StageInput& in, std::size_t at) {
  prefetch(in.analog, 2 * (at + kWordsAhead));
  if constexpr (kKind == GainStages::agipd) {
    prefetch(in.gain_signal, 2 * (at + kWordsAhead));
    prefetch(in.threshold[0], 2 * (at + kWordsAhead));
    prefetch(in.threshold[1], 2 * (at + kWordsAhead));
  }
}

template <GainStages kKind>
TRAINLINE_AVX2_INLINE Words read_words(const StagePass& pass, std::size_t at) {
  const StageInput& in = pass.in;
  Words words{load(in.analog, at)};
  if constexpr (kKind == GainStages::jungfrau) {
    const __m256i lower_bit = _mm256_srai_epi16(_mm256_slli_epi16(words.adc, 1), 15);
    words.is_last = _mm256_srai_epi16(words.adc, 15);
    words.is_later = lower_bit | words.is_last;
    words.adc &= _mm256_set1_epi16(jungfrau::kAdcBits);
    words.is_odd = (words.is_last & ~lower_bit) | (words.is_later & is_zero(words.adc));
  } else if constexpr (kKind == GainStages::agipd) {
    const __m256i signal = load(in.gain_signal, at);
    const __m256i under_0 = is_zero(_mm256_subs_epu16(signal, load(in.threshold[0], at)));
    const __m256i under_1 = is_zero(_mm256_subs_epu16(signal, load(in.threshold[1], at)));
    words.is_later = ~(under_0 & under_1);
    words.is_last = ~(under_0 | under_1);
  }
  words.is_odd |= reaches_limit(pass, words.adc);
  return words;
}

// Quicker than read_words. A JUNGFRAU's stage bits put its word over the limit.
template <GainStages kKind>
TRAINLINE_AVX2_INLINE __m256i is_later_or_odd(const StagePass& pass, std::size_t at) {
  const __m256i is_odd = reaches_limit(pass, load(pass.in.analog, at));
  if constexpr (kKind == GainStages::agipd) return is_odd | read_words<kKind>(pass, at).is_later;
  return is_odd;
}

template <int kHalf>
TRAINLINE_AVX2_INLINE __m256 widen(__m256i mask) {
  return _mm256_castsi256_ps(_mm256_cvtepi16_epi32(_mm256_extracti128_si256(mask, kHalf)));
}

template <int kHalf>
TRAINLINE_AVX2_INLINE __m256 as_floats(__m256i words) {
  return _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(_mm256_extracti128_si256(words, kHalf)));
}

// A bit for each of 16 pixels.
TRAINLINE_AVX2_INLINE std::uint16_t bits_of(__m256i mask) {
  return _mm_movemask_epi8(
      _mm_packs_epi16(_mm256_castsi256_si128(mask), _mm256_extracti128_si256(mask, 1)));
}

TRAINLINE_AVX2_INLINE std::uint32_t bit_of(__m256i mask, std::size_t lane) {
  return static_cast<std::uint32_t>(_mm256_movemask_epi8(mask)) >> (2 * lane) & 1U;
}

TRAINLINE_AVX2_INLINE __m256 either(__m256 value, __m256 mask) { return _mm256_or_ps(value, mask); }

TRAINLINE_AVX2_INLINE __m256 calibrate(const StageInput& in, __m256 adc, __m256 pedestal,
                                       __m256 gain) {
  return (adc - pedestal) / gain * _mm256_set1_ps(in.scale);
}

// Of 8 pixels. NaN for one that is masked or `skipped`.
template <int kHalf>
TRAINLINE_AVX2_INLINE __m256 in_first_stage(const StageInput& in, std::size_t at, __m256i adc,
                                            __m256i skipped) {
  at += kHalf * kStep / 2;
  return either(calibrate(in, as_floats<kHalf>(adc), _mm256_loadu_ps(in.pedestal[0] + at),
                          _mm256_loadu_ps(in.gain[0] + at)),
                widen<kHalf>(skipped));
}

TRAINLINE_AVX2_INLINE __m256 of_stage(const std::array<const float*, 3>& planes, std::size_t at,
                                      __m256 is_later, __m256 is_last) {
  return _mm256_blendv_ps(
      _mm256_blendv_ps(_mm256_loadu_ps(planes[0] + at), _mm256_loadu_ps(planes[1] + at), is_later),
      _mm256_loadu_ps(planes[2] + at), is_last);
}

// Of 8 pixels. NaN for one that is masked, or else gets its bit in `left_out`.
template <int kHalf>
TRAINLINE_AVX2_INLINE __m256 in_any_stage(const StageInput& in, std::size_t at, const Words& words,
                                          unsigned& left_out) {
  at += kHalf * kStep / 2;
  const __m256 is_later = widen<kHalf>(words.is_later);
  const __m256 is_last = widen<kHalf>(words.is_last);
  const __m256 value = either(
      calibrate(in, as_floats<kHalf>(words.adc), of_stage(in.pedestal, at, is_later, is_last),
                of_stage(in.gain, at, is_later, is_last)),
      widen<kHalf>(words.is_odd));
  const __m256 is_masked = _mm256_cmp_ps(_mm256_loadu_ps(in.pedestal[0] + at),
                                         _mm256_loadu_ps(in.gain[0] + at), _CMP_UNORD_Q);
  const __m256 is_unknown = _mm256_andnot_ps(is_masked, _mm256_cmp_ps(value, value, _CMP_UNORD_Q));
  left_out |= static_cast<unsigned>(_mm256_movemask_ps(is_unknown)) << (kHalf * kStep / 2);
  return either(value, is_masked);
}

struct Lanes {
  __m256i lit, low, high, too_large;
};

TRAINLINE_AVX2_INLINE void add_up(const StagePass& pass, __m256 value, Lanes& lanes) {
  const __m256i is_lit =
      _mm256_castps_si256(_mm256_cmp_ps(value, _mm256_set1_ps(pass.lit_above), _CMP_GT_OQ));
  const __m256 rounded = value * _mm256_set1_ps(pass.adu_per_photon) + _mm256_set1_ps(0.5F);
  const __m256i adu =
      _mm256_cvttps_epi32(_mm256_min_ps(rounded, _mm256_set1_ps(kMostLitAdu))) & is_lit;
  lanes.lit = _mm256_sub_epi32(lanes.lit, is_lit);
  lanes.low = _mm256_add_epi32(lanes.low, adu & _mm256_set1_epi32(0xFFFF));
  lanes.high = _mm256_add_epi32(lanes.high, _mm256_srli_epi32(adu, 16));
}

// The minimum with NaN is the second argument, so that gives kUnknownCount too.
TRAINLINE_AVX2_INLINE __m256i count(__m256 value, Lanes& lanes) {
  const __m256 is_too_large =
      _mm256_cmp_ps(value, _mm256_set1_ps(kUnknownCount - 0.5F), _CMP_GT_OQ);
  lanes.too_large = _mm256_sub_epi32(lanes.too_large, _mm256_castps_si256(is_too_large));
  return _mm256_cvtps_epi32(_mm256_min_ps(value, _mm256_set1_ps(kUnknownCount)));
}

// Adds up 16 pixels, and writes them to those outputs that are not null.
TRAINLINE_AVX2_INLINE void take(const StagePass& pass, __m256 lower, __m256 upper, Lanes& lanes,
                                std::uint16_t* photons, float* calibrated, std::size_t at) {
  add_up(pass, lower, lanes);
  add_up(pass, upper, lanes);
  if (photons != nullptr) {
    const __m256i packed = _mm256_packus_epi32(count(lower, lanes), count(upper, lanes));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(photons + at),
                        _mm256_permute4x64_epi64(packed, 0b11011000));
  }
  if (calibrated != nullptr) {
    _mm256_storeu_ps(calibrated + at, lower);
    _mm256_storeu_ps(calibrated + at + kStep / 2, upper);
  }
}

// It goes on counting when it is full.
struct PixelList {
  std::span<std::uint32_t> room;
  std::size_t size = 0;

  void add(std::size_t pixel) {
    if (size < room.size()) room[size] = pixel;
    ++size;
  }
};

// These two do whole steps of one tile, and return how many pixels were in later stages.
template <GainStages kKind>
TRAINLINE_AVX2_INLINE std::size_t do_crowded(const StagePass& pass, std::size_t first,
                                             std::size_t end, Lanes& lanes, PixelList& left_out) {
  const StageInput& in = pass.in;
  std::size_t later = 0;
  for (std::size_t at = first; at < end; at += kStep) {
    for (unsigned stage = 0; stage < 3; ++stage) {
      prefetch(in.pedestal[stage], 4 * (at + kPrefetchAhead / 2));
      prefetch(in.gain[stage], 4 * (at + kPrefetchAhead / 2));
    }
    prefetch_words<kKind>(in, at);
    const Words words = read_words<kKind>(pass, at);
    later += std::popcount(static_cast<unsigned>(_mm256_movemask_epi8(words.is_later))) / 2;
    unsigned unknown = 0;
    const __m256 lower = in_any_stage<0>(in, at, words, unknown);
    const __m256 upper = in_any_stage<1>(in, at, words, unknown);
    take(pass, lower, upper, lanes, pass.photons, pass.calibrated, at);
    for (; unknown != 0; unknown &= unknown - 1) left_out.add(at + std::countr_zero(unknown));
  }
  return later;
}

template <GainStages kKind>
TRAINLINE_AVX2_INLINE std::size_t do_sparse(const StagePass& pass, std::size_t first,
                                            std::size_t end, Lanes& lanes, PixelList& left_out) {
  const StageInput& in = pass.in;
  // Bits, since a branch on each step would be mispredicted for each pixel in a later stage.
  std::array<std::uint16_t, kTilePixels / kStep> skipped{};
  for (std::size_t at = first, step = 0; at < end; at += kStep, ++step) {
    skipped[step] = bits_of(is_later_or_odd<kKind>(pass, at));
  }

  struct Later {
    std::uint32_t pixel;
    std::uint32_t stage;
  };
  std::array<Later, kTilePixels> later;  // NOLINT(*-member-init): only what is filled is read.
  std::size_t count = 0;
  for (std::size_t word = 0; word < kTilePixels / 64; ++word) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, &skipped[word * 64 / kStep], sizeof bits);
    for (; bits != 0; bits &= bits - 1) {
      const std::size_t at = word * 64 + std::countr_zero(bits);
      const std::size_t lane = at % kStep;
      const Words words = read_words<kKind>(pass, first + at - lane);
      if (bit_of(words.is_odd, lane) != 0) {
        left_out.add(first + at);
        continue;
      }
      const auto [pixel, stage] = later[count++] = {static_cast<std::uint32_t>(first + at),
                                                    1 + bit_of(words.is_last, lane)};
      prefetch(in.pedestal[stage], 4UL * pixel);
      prefetch(in.gain[stage], 4UL * pixel);
    }
  }

  // Meanwhile their constants come from memory.
  for (std::size_t at = first; at < end; at += kStep) {
    prefetch(in.pedestal[0], 4 * (at + kPrefetchAhead));
    prefetch(in.gain[0], 4 * (at + kPrefetchAhead));
    prefetch_words<kKind>(in, at);
    const __m256i words = load(in.analog, at);
    const __m256i others = is_later_or_odd<kKind>(pass, at);
    take(pass, in_first_stage<0>(in, at, words, others), in_first_stage<1>(in, at, words, others),
         lanes, pass.photons, pass.calibrated, at);
  }

  for (std::size_t done = 0; done < count; done += kStep) {
    const std::span batch = std::span(later).subspan(done, std::min(kStep, count - done));
    std::array<float, kStep> values{};
    values.fill(kNoValue);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const auto [pixel, stage] = batch[i];
      if (std::isunordered(in.pedestal[0][pixel], in.gain[0][pixel])) continue;
      std::uint16_t adc = 0;
      std::memcpy(&adc, in.analog + 2UL * pixel, sizeof adc);
      if constexpr (kKind == GainStages::jungfrau) adc &= jungfrau::kAdcBits;
      values[i] =
          (static_cast<float>(adc) - in.pedestal[stage][pixel]) / in.gain[stage][pixel] * in.scale;
      if (std::isnan(values[i])) left_out.add(pixel);
    }
    std::array<std::uint16_t, kStep> photons{};
    take(pass, _mm256_loadu_ps(values.data()), _mm256_loadu_ps(&values[kStep / 2]), lanes,
         pass.photons == nullptr ? nullptr : photons.data(), nullptr, 0);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      if (pass.photons != nullptr) pass.photons[batch[i].pixel] = photons[i];
      if (pass.calibrated != nullptr) pass.calibrated[batch[i].pixel] = values[i];
    }
  }
  return count;
}

template <GainStages kKind>
[[TRAINLINE_AVX2]] std::optional<StagePass::Result> run_pass(StagePass& given, std::size_t first,
                                                             std::size_t count,
                                                             std::span<std::uint32_t> room) {
  const StagePass pass = given;  // No store aliases the copy.
  Lanes lanes{};
  PixelList left_out{room};
  const std::size_t whole = first + count - count % kStep;
  for (std::size_t at = first; at < whole; at += kTilePixels) {
    const std::size_t end = std::min(whole, at + kTilePixels);
    const std::size_t later = given.is_crowded ? do_crowded<kKind>(pass, at, end, lanes, left_out)
                                               : do_sparse<kKind>(pass, at, end, lanes, left_out);
    // A change costs the prefetches of a tile, so it takes a clear difference.
    given.is_crowded = later * kTilePixels > (given.is_crowded ? kCrowd / 2 : kCrowd) * (end - at);
  }
  for (std::size_t at = whole; at < first + count; ++at) left_out.add(at);
  if (left_out.size > room.size()) return std::nullopt;
  return StagePass::Result{{.lit = static_cast<std::uint32_t>(total(lanes.lit)),
                            .clipped = static_cast<std::uint32_t>(total(lanes.too_large)),
                            .adu = (total(lanes.high) << 16U) + total(lanes.low)},
                           left_out.size};
}

}  // namespace

std::optional<StagePass::Result> StagePass::run(std::size_t first, std::size_t count,
                                                std::span<std::uint32_t> left_out) {
  using Kind = GainStages;
  if (kind == Kind::jungfrau) return run_pass<Kind::jungfrau>(*this, first, count, left_out);
  return kind == Kind::agipd ? run_pass<Kind::agipd>(*this, first, count, left_out)
                             : run_pass<Kind::none>(*this, first, count, left_out);
}

}  // namespace trainline
