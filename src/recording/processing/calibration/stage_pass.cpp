#include "processing/calibration/stage_pass.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <tuple>

#include "processing/calibration/jungfrau.h"
#include "processing/calibration/plain_pixels.h"

#define TRAINLINE_AVX2_INLINE [[TRAINLINE_AVX2, gnu::always_inline]] inline

namespace trainline {
namespace {

constexpr std::size_t kStep = 16;
constexpr std::size_t kPrefetchAhead = 1024;  // In pixels.
// With more than one of so many pixels in later stages, it is faster to read every stage's
// constants.
constexpr std::size_t kPixelsPerLater = 32;
constexpr int kIntoL1 = 3, kIntoL2 = 2;
constexpr float kNoValue = std::numeric_limits<float>::quiet_NaN();

TRAINLINE_AVX2_INLINE __m256i load(const void* words, std::size_t at) {
  return _mm256_loadu_si256(
      reinterpret_cast<const __m256i*>(static_cast<const std::byte*>(words) + 2 * at));
}

// The address may be past the end, which a prefetch ignores.
template <int kInto = kIntoL1>
TRAINLINE_AVX2_INLINE void prefetch(const void* values, std::size_t bytes) {
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(values) + bytes;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  __builtin_prefetch(reinterpret_cast<const void*>(address), 0, kInto);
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

template <GainStages kKind, int kInto = kIntoL1>
TRAINLINE_AVX2_INLINE void prefetch_words(const StageInput& in, std::size_t at) {
  const std::size_t bytes = 2 * (at + StagePass::kTilePixels);
  prefetch<kInto>(in.analog, bytes);
  if constexpr (kKind == GainStages::agipd) {
    prefetch<kInto>(in.gain_signal, bytes);
    prefetch<kInto>(in.threshold[0], bytes);
    prefetch<kInto>(in.threshold[1], bytes);
  }
}

// Asks for what comes next. Frames that take turns each ask for a share of the next tile's
// constants, which then wait in L2 cache.
class Fetcher {
 public:
  Fetcher(const StagePass& pass, std::size_t first, std::size_t count)
      : next_(4 * (pass.turns == 1 ? first + kPrefetchAhead
                                   : first + count + count * pass.turn / pass.turns)),
        step_((2 * kPlainPixels + pass.turns - 1) / pass.turns) {}

  template <GainStages kKind>
  TRAINLINE_AVX2_INLINE void advance(const StagePass& pass, std::size_t at) {
    pass.turns == 1 ? fetch<kKind, kIntoL1>(pass.in, at) : fetch<kKind, kIntoL2>(pass.in, at);
  }

 private:
  template <GainStages kKind, int kInto>
  TRAINLINE_AVX2_INLINE void fetch(const StageInput& in, std::size_t at) {
    prefetch_words<kKind, kInto>(in, at);
    for (int half = 0; half < 2; ++half, next_ += step_) {
      prefetch<kInto>(in.pedestal[0], next_);
      prefetch<kInto>(in.gain[0], next_);
    }
  }

  std::size_t next_, step_;  // In bytes.
};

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

// Whether none of two steps' pixels is later or odd. A JUNGFRAU's stage bits put its word over the
// limit.
template <GainStages kKind>
TRAINLINE_AVX2_INLINE bool are_plain(const StagePass& pass, std::size_t at) {
  static_assert(kPlainPixels == 2 * kStep);
  const std::byte* const words = pass.in.analog;
  __m256i others = reaches_limit(pass, _mm256_max_epu16(load(words, at), load(words, at + kStep)));
  if constexpr (kKind == GainStages::agipd) {
    others |= read_words<kKind>(pass, at).is_later | read_words<kKind>(pass, at + kStep).is_later;
  }
  return _mm256_movemask_epi8(others) == 0;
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

TRAINLINE_AVX2_INLINE void add_adu(__m256i adu, Lanes& lanes) {
  lanes.low = _mm256_add_epi32(lanes.low, adu & _mm256_set1_epi32(0xFFFF));
  lanes.high = _mm256_add_epi32(lanes.high, _mm256_srli_epi32(adu, 16));
}

TRAINLINE_AVX2_INLINE void add_up(const StagePass& pass, __m256 value, Lanes& lanes) {
  const __m256i is_lit =
      _mm256_castps_si256(_mm256_cmp_ps(value, _mm256_set1_ps(pass.lit_above), _CMP_GT_OQ));
  const __m256 rounded = value * _mm256_set1_ps(pass.adu_per_photon) + _mm256_set1_ps(0.5F);
  const __m256i adu =
      _mm256_cvttps_epi32(_mm256_min_ps(rounded, _mm256_set1_ps(kMostLitAdu))) & is_lit;
  lanes.lit = _mm256_sub_epi32(lanes.lit, is_lit);
  add_adu(adu, lanes);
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

// This and do_sparse do whole steps of one tile, and return how many pixels were in later stages.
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

struct Later {
  std::uint32_t pixel;
  std::uint32_t stage;
};

// Does the first stage of one step, lists its other pixels, and asks for their constants.
template <GainStages kKind>
TRAINLINE_AVX2_INLINE void do_mixed_step(const StagePass& pass, std::size_t at, Lanes& lanes,
                                         Later*& later, PixelList& left_out) {
  const StageInput& in = pass.in;
  const Words words = read_words<kKind>(pass, at);
  const __m256i others = words.is_later | words.is_odd;
  take(pass, in_first_stage<0>(in, at, words.adc, others),
       in_first_stage<1>(in, at, words.adc, others), lanes, pass.photons, pass.calibrated, at);
  const unsigned odd = bits_of(words.is_odd), last = bits_of(words.is_last);
  for (unsigned bits = odd; bits != 0; bits &= bits - 1) left_out.add(at + std::countr_zero(bits));
  for (unsigned bits = bits_of(words.is_later) & ~odd; bits != 0; bits &= bits - 1) {
    const unsigned lane = std::countr_zero(bits);
    const auto [pixel, stage] =
        *later++ = {static_cast<std::uint32_t>(at + lane), 1 + (last >> lane & 1U)};
    prefetch(in.pedestal[stage], 4UL * pixel);
    prefetch(in.gain[stage], 4UL * pixel);
  }
}

template <GainStages kKind>
TRAINLINE_AVX2_INLINE void do_later(const StagePass& pass, std::span<const Later> later,
                                    Lanes& lanes, PixelList& left_out) {
  const StageInput& in = pass.in;
  const std::size_t count = later.size();
  for (std::size_t done = 0; done < count; done += kStep) {
    const std::span batch = later.subspan(done, std::min(kStep, count - done));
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
}

// Nothing if a pixel of the first stage is too bright for `Plain`.
template <GainStages kKind, class Plain>
TRAINLINE_AVX2_INLINE std::optional<std::size_t> do_sparse(const StagePass& pass, std::size_t first,
                                                           std::size_t end, Fetcher& fetcher,
                                                           Lanes& lanes, PixelList& left_out) {
  std::array<Later, StagePass::kTilePixels>
      later;  // NOLINT(*-member-init): only what is filled is read.
  Later* next = later.data();
  Plain plain(pass);
  std::size_t at = first;
  while (at < end) {
    for (; at + kPlainPixels <= end; at += kPlainPixels) {
      fetcher.advance<kKind>(pass, at);
      if (!are_plain<kKind>(pass, at)) [[unlikely]]
        break;
      plain.take(at);
    }
    for (const std::size_t stop = std::min(end, at + kPlainPixels); at < stop; at += kStep) {
      do_mixed_step<kKind>(pass, at, lanes, next, left_out);
    }
  }
  const PlainSums sums = plain.sums();
  if (!sums.are_exact(pass)) return std::nullopt;
  lanes.lit = _mm256_add_epi32(lanes.lit, sums.lit);
  add_adu(sums.adu, lanes);
  do_later<kKind>(pass, {later.data(), next}, lanes, left_out);
  return next - later.data();
}

template <GainStages kKind, class Plain>
TRAINLINE_AVX2_INLINE std::optional<StagePass::Result> run_pass(StagePass& given, std::size_t first,
                                                                std::size_t count,
                                                                std::span<std::uint32_t> room) {
  const StagePass pass = given;  // No store aliases the copy.
  Lanes lanes{};
  PixelList left_out{room};
  Fetcher fetcher(pass, first, count);
  const std::size_t whole = first + count - count % kStep;
  for (std::size_t at = first; at < whole; at += StagePass::kTilePixels) {
    const std::size_t end = std::min(whole, at + StagePass::kTilePixels);
    const auto before = std::pair(lanes, left_out);
    std::optional<std::size_t> later;
    if (!given.is_crowded) later = do_sparse<kKind, Plain>(pass, at, end, fetcher, lanes, left_out);
    if (!later) {
      std::tie(lanes, left_out) = before;
      later = do_crowded<kKind>(pass, at, end, lanes, left_out);
    }
    // A change costs the prefetches of a tile, so it takes a clear difference.
    given.is_crowded = *later * kPixelsPerLater * (given.is_crowded ? 2 : 1) > end - at;
  }
  for (std::size_t at = whole; at < first + count; ++at) left_out.add(at);
  if (left_out.size > room.size()) return std::nullopt;
  return StagePass::Result{{.lit = static_cast<std::uint32_t>(total(lanes.lit)),
                            .clipped = static_cast<std::uint32_t>(total(lanes.too_large)),
                            .adu = (total(lanes.high) << 16U) + total(lanes.low)},
                           left_out.size};
}

template <GainStages kKind>
[[TRAINLINE_AVX2, gnu::flatten]] auto run_with_avx2(StagePass& pass, std::size_t first,
                                                    std::size_t count,
                                                    std::span<std::uint32_t> room) {
  return run_pass<kKind, PlainAvx2>(pass, first, count, room);
}

template <GainStages kKind>
[[TRAINLINE_AVX512, gnu::flatten]] auto run_with_avx512(StagePass& pass, std::size_t first,
                                                        std::size_t count,
                                                        std::span<std::uint32_t> room) {
  return run_pass<kKind, PlainAvx512>(pass, first, count, room);
}

}  // namespace

std::optional<StagePass::Result> StagePass::run(std::size_t first, std::size_t count,
                                                std::span<std::uint32_t> left_out) {
  const auto run_as = [&]<GainStages kKind>() {
    return path == SimdPath::avx512 ? run_with_avx512<kKind>(*this, first, count, left_out)
                                    : run_with_avx2<kKind>(*this, first, count, left_out);
  };
  if (kind == GainStages::jungfrau) return run_as.operator()<GainStages::jungfrau>();
  return kind == GainStages::agipd ? run_as.operator()<GainStages::agipd>()
                                   : run_as.operator()<GainStages::none>();
}

}  // namespace trainline
