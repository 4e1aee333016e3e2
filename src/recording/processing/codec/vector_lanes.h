#pragma once

#include <algorithm>
#include <span>

#include "processing/avx512.h"
#include "processing/codec/block_code.h"

#define TRAINLINE_AVX512_INLINE [[TRAINLINE_AVX512, gnu::always_inline]] inline
#define TRAINLINE_EACH_VECTOR _Pragma("GCC unroll 4") for (std::size_t v = 0; v < kVectors; ++v)

// Decoding one deflate block in many lanes of AVX-512 at once (journal/reading.md). The lanes begin
// at evenly spaced bits. One that begins inside a symbol soon falls into step with the true
// sequence. Each leaves a trail of the positions that it passed, and its output is used only from a
// position that the true sequence is seen to pass too. Lanes go in rounds, of one load each.
namespace trainline::vector_lanes {

inline constexpr unsigned kLoadedBits = 57;     // At the least.
inline constexpr unsigned kRoundsToSettle = 4;  // By then nearly every lane is in step.

template <int kFirst>
constexpr int half_reversed(int i) {
  return i / 4 * 8 + kFirst + 3 - i % 4;
}

// The next bits of 16 lanes, inverted and with the first one highest.
struct Window {
  __m512i high, low;
};

TRAINLINE_AVX512_INLINE Window load(std::span<const std::byte> bytes, __m512i positions) {
  const __m512i at = _mm512_min_epu32(_mm512_srli_epi32(positions, 3),
                                      _mm512_set1_epi32(static_cast<int>(bytes.size() - 8)));
  alignas(64) std::array<std::uint32_t, 16> offsets;
  _mm512_store_si512(offsets.data(), at);
  asm("" : "+m"(offsets));  // Loads beat both a gather and taking the vector apart.
  __m512i halves[2]{};
#pragma GCC unroll 16
  for (unsigned lane = 0; lane < 16; ++lane) {
    const __m128i word = _mm_loadu_si64(bytes.data() + offsets[lane]);
    halves[lane / 8] = lane % 8 == 0 ? _mm512_zextsi128_si512(word)
                                     : _mm512_mask_set1_epi64(halves[lane / 8], 1U << lane % 8,
                                                              _mm_cvtsi128_si64(word));
  }
  const auto [first, second] = halves;
  const __m512i mirror = _mm512_set1_epi64(static_cast<std::int64_t>(0x8040201008040201));
  const __m512i high = _mm512_gf2p8affine_epi64_epi8(
      _mm512_permutex2var_epi8(first, pattern<half_reversed<0>>(), second), mirror, 0xFF);
  const __m512i low = _mm512_gf2p8affine_epi64_epi8(
      _mm512_permutex2var_epi8(first, pattern<half_reversed<4>>(), second), mirror, 0xFF);
  const __m512i skipped = _mm512_and_si512(positions, _mm512_set1_epi32(7));
  return {_mm512_shldv_epi32(high, low, skipped), _mm512_sllv_epi32(low, skipped)};
}

template <std::size_t kLanes, unsigned kMostRounds>
struct Trails {
  using PerLane = std::array<std::uint32_t, kLanes>;

  // Runs the lanes over about `bits` bits. `round(at)` takes them from positions[at] to the next.
  template <class Round>
  TRAINLINE_AVX512_INLINE void explore(const BitReader& in, std::size_t bits, Round round) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      positions[0][lane] = in.position + bits * lane / kLanes;
    }
    for (unsigned i = 0; i < kRoundsToSettle; ++i) {
      round(0);
      positions[0] = positions[1];
    }
    alignas(64) PerLane ends;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const std::size_t next = lane + 1 < kLanes ? positions[0][lane + 1] : in.position + bits;
      ends[lane] = std::min(next, 8 * (in.bytes.size() - 8));  // Beyond that, loads were amiss.
    }
    // So many streams defeat the processor's own prefetching.
    const std::byte* ahead = in.bytes.data() + (in.position + bits) / 8;
    own_rounds = {};
    rounds = 0;
    for (unsigned busy = 1; busy != 0 && rounds < kMostRounds;) {
      round(rounds++);
      for (std::size_t line = 0; line < kLanes / 8; ++line, ahead += 64)
        __builtin_prefetch(ahead, 0, 2);
      busy = 0;
      for (std::size_t lane = 0; lane < kLanes; lane += 16) {
        const __mmask16 within = _mm512_cmple_epu32_mask(
            _mm512_load_si512(&positions[rounds][lane]), _mm512_load_si512(&ends[lane]));
        _mm512_mask_store_epi32(&own_rounds[lane], within,
                                _mm512_set1_epi32(static_cast<int>(rounds)));
        busy |= within;
      }
    }
  }

  // Follows the true sequence. Between trails, `step` decodes one symbol, or returns false to end.
  // `take(lane, round)` takes a trail over from there, and returns false if it may not.
  template <class Step, class Take>
  TRAINLINE_AVX512_INLINE void follow(const BitReader& in, Step step, Take take) const {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      for (unsigned round = 0; round < own_rounds[lane]; ++round) {
        while (in.position < positions[round][lane]) {
          if (!step()) return;
        }
        if (in.position == positions[round][lane] && take(lane, round)) break;
      }
    }
  }

  alignas(64) std::array<PerLane, kMostRounds + 1> positions;  // Before each round.
  alignas(64) PerLane own_rounds;  // Those that end before the next lane's trail begins.
  unsigned rounds;
};

}  // namespace trainline::vector_lanes
