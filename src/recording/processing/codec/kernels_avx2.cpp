#include <immintrin.h>

#include <algorithm>
#include <cstring>

#include "processing/codec/kernels.h"

namespace trainline {
namespace {

[[TRAINLINE_AVX2]] __m256i load(const void* from) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(from));
}

[[TRAINLINE_AVX2]] void store(void* to, __m256i vector) {
  _mm256_storeu_si256(static_cast<__m256i*>(to), vector);
}

[[TRAINLINE_AVX2]] std::uint64_t sum_of_words(__m256i words) {
  __m128i sum = _mm_add_epi32(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1));
  sum = _mm_hadd_epi32(sum, sum);
  return static_cast<std::uint32_t>(_mm_cvtsi128_si32(_mm_hadd_epi32(sum, sum)));
}

struct VectorSums {
  __m256i plain{};
  __m256i earlier{};   // `plain` as it was before each vector, summed.
  __m256i weighted{};  // Within each vector.

  [[TRAINLINE_AVX2]] void add(__m256i bytes) {
    const __m256i weights =
        _mm256_set_epi8(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                        22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32);
    earlier = _mm256_add_epi32(earlier, plain);
    plain = _mm256_add_epi32(plain, _mm256_sad_epu8(bytes, __m256i{}));
    weighted = _mm256_add_epi32(
        weighted, _mm256_madd_epi16(_mm256_maddubs_epi16(bytes, weights), _mm256_set1_epi16(1)));
  }
  [[TRAINLINE_AVX2, nodiscard]] ByteSums total() const {
    return {sum_of_words(plain), 32 * sum_of_words(earlier) + sum_of_words(weighted)};
  }
};

// Of 16 pixels, each 128-bit half has eight low bytes and then their high bytes.
[[TRAINLINE_AVX2]] __m256i subtract_and_sort(const std::byte* pixels,
                                             const std::uint16_t* offsets) {
  const __m256i even_then_odd = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15));
  return _mm256_shuffle_epi8(_mm256_sub_epi16(load(pixels), load(offsets)), even_then_odd);
}

[[TRAINLINE_AVX2]] PlaneSums split(const Tile& tile, std::uint8_t* low, std::uint8_t* high) {
  const auto [pixels, offsets, count] = tile;
  constexpr int kInOrder = _MM_SHUFFLE(3, 1, 2, 0);
  VectorSums low_sums;
  VectorSums high_sums;
  std::size_t i = 0;
  for (; i + 32 <= count; i += 32) {
    const __m256i a = subtract_and_sort(pixels + 2 * i, offsets + i);
    const __m256i b = subtract_and_sort(pixels + 2 * i + 32, offsets + i + 16);
    const __m256i lows = _mm256_permute4x64_epi64(_mm256_unpacklo_epi64(a, b), kInOrder);
    const __m256i highs = _mm256_permute4x64_epi64(_mm256_unpackhi_epi64(a, b), kInOrder);
    store(low + i, lows);
    store(high + i, highs);
    low_sums.add(lows);
    high_sums.add(highs);
  }
  return split_rest({low_sums.total(), high_sums.total()}, tile, i, low, high);
}

[[TRAINLINE_AVX2]] __m256i both_halves(const void* from) {
  return _mm256_broadcastsi128_si256(_mm_loadu_si128(static_cast<const __m128i*>(from)));
}

// A shuffle gives zero for a negative index, so only the rows up to an entry's own count.
[[TRAINLINE_AVX2, gnu::always_inline]] inline __m256i look_up(
    const std::array<std::uint8_t, SmallTable::kEntries>& table, __m256i entries) {
  __m256i found{};
  for (int row = 0; row < 64; row += 16) {
    found ^=
        _mm256_shuffle_epi8(both_halves(&table[row]),
                            _mm256_sub_epi8(entries, _mm256_set1_epi8(static_cast<char>(row))));
  }
  return found;
}

// Four runs of bits, each inverted and at the top of its 64-bit lane.
struct Lanes {
  __m256i tops;
  __m256i counts;

  [[TRAINLINE_AVX2]] Lanes operator+(const Lanes& next) const {
    return {_mm256_srlv_epi64(tops, next.counts) | next.tops, counts + next.counts};
  }
};

// The codes of 32 symbols. Lane k of `front` has symbols 8k to 8k + 3, and that of `back` the rest.
struct Coded {
  Lanes front;
  Lanes back;
};

// Moves byte kFrom of each group of kGroup bytes to kTo, and clears the others.
template <int kGroup, int kFrom, int kTo>
[[TRAINLINE_AVX2, gnu::always_inline]] inline __m256i only(__m256i bytes) {
  static constexpr auto kPattern = [] {
    std::array<std::int8_t, 32> pattern{};
    for (int i = 0; i < 32; ++i) {
      pattern[i] = static_cast<std::int8_t>(i % kGroup == kTo ? i % 16 - kTo + kFrom : -1);
    }
    return pattern;
  }();
  return _mm256_shuffle_epi8(bytes, load(&kPattern));
}

// The codes of 32 symbols, a byte each: as in SmallTable.
struct Codes {
  __m256i last_bits;
  __m256i lengths;
};

[[TRAINLINE_AVX2, gnu::always_inline]] inline Coded join(const Codes& codes) {
  const auto [last_bits, lengths] = codes;
  const __m256i top_half = _mm256_set1_epi64x(~0xFFFFFFFFLL);
  // Each 32-bit lane has four codes. `early` joins its first two, and `late` the others.
  const __m256i early =
      _mm256_srlv_epi32(_mm256_slli_epi32(last_bits, 24), only<4, 1, 0>(lengths)) |
      only<4, 1, 3>(last_bits);
  const __m256i late = _mm256_srlv_epi32(only<4, 2, 3>(last_bits), _mm256_srli_epi32(lengths, 24)) |
                       (last_bits & _mm256_set1_epi32(~0xFFFFFF));
  const __m256i pairs = _mm256_maddubs_epi16(lengths, _mm256_set1_epi8(1));
  const __m256i fours = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
  return {{_mm256_srlv_epi64(_mm256_slli_epi64(early, 32), only<8, 2, 0>(pairs)) |
               _mm256_slli_epi64(late, 32),
           _mm256_andnot_si256(top_half, fours)},
          {_mm256_srlv_epi64(early & top_half, _mm256_srli_epi64(pairs, 48)) | (late & top_half),
           _mm256_srli_epi64(fours, 32)}};
}

// A BitWriter that takes Lanes. Each must hold 8 to 56 bits, so that it shares a byte only with its
// neighbours and still fits its lane together with the start of that byte.
class LaneWriter {
 public:
  [[TRAINLINE_AVX2]] explicit LaneWriter(const BitWriter& out)
      : first_(out.next),
        last_(_mm256_set1_epi64x(
            static_cast<std::int64_t>(~out.pending.value << 1U << (63 - out.pending.count)))),
        position_(_mm256_set1_epi64x(out.pending.count)) {}

  [[TRAINLINE_AVX2, gnu::always_inline]] void put(const Lanes& lanes) {
    constexpr int kFirstLane = 0x03;
    const __m256i pairs = lanes.counts + _mm256_slli_si256(lanes.counts, 8);
    const __m256i ends =
        pairs + _mm256_blend_epi32(_mm256_permute4x64_epi64(pairs, 0x55), __m256i{}, 0x0F);
    const __m256i starts = position_ + ends - lanes.counts;
    position_ += _mm256_permute4x64_epi64(ends, 0xFF);

    const __m256i rotated = _mm256_permute4x64_epi64(lanes.tops, _MM_SHUFFLE(2, 1, 0, 3));
    const Lanes shared{_mm256_blend_epi32(rotated, last_, kFirstLane),
                       starts & _mm256_set1_epi64x(7)};
    last_ = rotated;
    const Lanes whole = shared + lanes;
    alignas(32) std::array<std::uint64_t, 4> words;   // NOLINT(*-member-init)
    alignas(32) std::array<std::uint64_t, 4> places;  // NOLINT(*-member-init)
    store(words.data(), _mm256_srlv_epi64(~whole.tops, _mm256_set1_epi64x(64) - whole.counts));
    store(places.data(), _mm256_srli_epi64(starts, 3));
    // Loading the lanes back is cheaper than the extractions that GCC would make of it.
    asm("" : "+m"(words), "+m"(places));
    for (std::size_t i = 0; i < words.size(); ++i) std::memcpy(first_ + places[i], &words[i], 8);
  }

  [[TRAINLINE_AVX2, nodiscard]] BitWriter finish() const {
    const auto position = static_cast<std::uint64_t>(position_[0]);
    const unsigned count = position % 8;
    return {first_ + position / 8,
            {~static_cast<std::uint64_t>(last_[0]) >> 1U >> (63 - count), count}};
  }

 private:
  std::uint8_t* first_;
  __m256i last_;      // The last run, in the first lane.
  __m256i position_;  // In bits from `first_`, in every lane.
};

// A byte that the table lacks gets a length that no lane can hold.
template <bool kByQuads>
[[TRAINLINE_AVX2, gnu::always_inline]] inline Codes code(const SmallTable& table, __m256i bytes) {
  if constexpr (kByQuads) {
    const __m256i entries = _mm256_srli_epi16(bytes, 2) & _mm256_set1_epi8(63);
    // A code ends in its byte's two lowest bits, the lowest last.
    const __m256i endings =
        _mm256_shuffle_epi8(_mm256_set1_epi32(0x008040C0), bytes & _mm256_set1_epi8(kQuad - 1));
    return {look_up(table.last_bits, entries) | endings, look_up(table.lengths, entries)};
  }
  const __m256i entries =
      _mm256_sub_epi8(bytes, _mm256_set1_epi8(static_cast<char>(table.first_byte)));
  const __m256i lacking = _mm256_min_epu8(entries & _mm256_set1_epi8(~63), _mm256_set1_epi8(64));
  return {look_up(table.last_bits, entries), look_up(table.lengths, entries) | lacking};
}

// Only for codes by quads, of which four always fill a byte and fit a lane.
[[TRAINLINE_AVX2, gnu::always_inline]] inline std::array<Lanes, 2> in_fours(const Coded& coded) {
  const Lanes even{_mm256_unpacklo_epi64(coded.front.tops, coded.back.tops),
                   _mm256_unpacklo_epi64(coded.front.counts, coded.back.counts)};
  const Lanes odd{_mm256_unpackhi_epi64(coded.front.tops, coded.back.tops),
                  _mm256_unpackhi_epi64(coded.front.counts, coded.back.counts)};
  return {Lanes{_mm256_permute2x128_si256(even.tops, odd.tops, 0x20),
                _mm256_permute2x128_si256(even.counts, odd.counts, 0x20)},
          Lanes{_mm256_permute2x128_si256(even.tops, odd.tops, 0x31),
                _mm256_permute2x128_si256(even.counts, odd.counts, 0x31)}};
}

// Takes whole vectors. In three passes, as one would be a chain too long for the CPU to overlap,
// and could not keep its tables in registers.
template <bool kByQuads, bool kLongCodes>
[[TRAINLINE_AVX2]] void put_vectors(BitWriter& writer, const SymbolTable& table,
                                    std::span<const std::uint8_t> symbols, Tile ahead) {
  constexpr std::size_t kBatch = 32;
  const SmallTable small = *table.small;  // Stores of bytes could otherwise alias it.
  std::array<Codes, kBatch> codes;
  std::array<std::array<Lanes, kLongCodes ? 2 : 1>, kBatch> joined;
  LaneWriter out(writer);
  for (std::size_t done = 0; done < symbols.size(); done += 32 * kBatch) {
    const std::size_t count = std::min(kBatch, (symbols.size() - done) / 32);
    const std::uint8_t* next = out.finish().next;
#pragma GCC unroll 2
    for (std::size_t i = 0; i < count; ++i) {
      __builtin_prefetch(next + 1024 + 32 * i, 1);
      codes[i] = code<kByQuads>(small, load(&symbols[done + 32 * i]));
    }
#pragma GCC unroll 2
    for (std::size_t i = 0; i < count; ++i) {
      const Coded coded = join(codes[i]);
      if constexpr (kLongCodes) {
        joined[i] = in_fours(coded);
      } else {
        joined[i][0] = {(coded.front + coded.back).tops,
                        _mm256_sad_epu8(codes[i].lengths, __m256i{})};
      }
    }
    for (std::size_t i = 0; i < count; ++i) {
      prefetch(ahead, done + 32 * i);
      const __m256i most = _mm256_set1_epi64x(BitWriter::kMostBits);
      if (kLongCodes || _mm256_movemask_epi8(_mm256_cmpgt_epi32(joined[i][0].counts, most)) == 0)
          [[likely]] {
        for (const Lanes& lanes : joined[i]) out.put(lanes);
      } else if (kByQuads) {
        for (const Lanes& lanes : in_fours(join(codes[i]))) out.put(lanes);
      } else {
        BitWriter plain = out.finish();
        put_symbols_singly(plain, table, symbols.subspan(done + 32 * i, 32), {});
        out = LaneWriter(plain);
      }
    }
  }
  writer = out.finish();
}

[[TRAINLINE_AVX2]] void put_symbols(BitWriter& out, const SymbolTable& table,
                                    std::span<const std::uint8_t> symbols, const Tile& ahead) {
  if (!table.small) return put_symbols_singly(out, table, symbols, ahead);
  const std::size_t whole = symbols.size() / 32 * 32;
  const auto by_quads = table.long_codes ? put_vectors<true, true> : put_vectors<true, false>;
  const auto put = table.small->by_quads ? by_quads : put_vectors<false, false>;
  put(out, table, symbols.first(whole), ahead);
  put_symbols_singly(out, table, symbols.subspan(whole), {});
}

[[TRAINLINE_AVX2]] std::size_t gather_signs(std::span<const std::uint8_t> bytes,
                                            std::uint8_t* groups) {
  const __m256i spread = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 7, 8, 9, 10, 11, 12, 13, 14));
  std::size_t count = 0;
  for (; (count + 2) * kSignGroup + 16 <= bytes.size(); count += 4) {
    const std::uint8_t* from = &bytes[count * kSignGroup];
    const __m256i four = _mm256_shuffle_epi8(
        _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(from + 2 * kSignGroup),
                            reinterpret_cast<const __m128i*>(from)),
        spread);
    const __m256i others = four ^ _mm256_cmpgt_epi8(__m256i{}, four);
    if (_mm256_testz_si256(others, others) == 0) break;
    const int signs = _mm256_movemask_epi8(four);
    std::memcpy(groups + count, &signs, sizeof signs);
  }
  return count + kPortableKernels.gather_signs(bytes.subspan(count * kSignGroup), groups + count);
}

[[TRAINLINE_AVX2]] std::uint64_t changes_at(const std::uint8_t* bytes) {
  const std::uint32_t lower = _mm256_movemask_epi8(_mm256_cmpeq_epi8(load(bytes), load(bytes - 1)));
  const std::uint32_t upper =
      _mm256_movemask_epi8(_mm256_cmpeq_epi8(load(bytes + 32), load(bytes + 31)));
  return ~(std::uint64_t{upper} << 32U | lower);
}

[[TRAINLINE_AVX2]] std::size_t list_changes(std::span<const std::uint8_t> bytes,
                                            std::uint16_t* places) {
  return list_changes_by(bytes, places, changes_at);
}

}  // namespace

const Kernels kAvx2Kernels{split, put_symbols, gather_signs, list_changes};

}  // namespace trainline
