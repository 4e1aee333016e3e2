#include <algorithm>
#include <cstring>

#include "processing/avx512.h"
#include "processing/codec/kernels.h"

namespace trainline {
namespace {

constexpr int kZero = 0x80;  // In the pattern of a shuffle.
constexpr int even_bytes(int i) { return 2 * i; }
constexpr int odd_bytes(int i) { return 2 * i + 1; }
constexpr int counting_down(int i) { return 64 - i; }
constexpr int sign_groups(int i) { return i / 8 * static_cast<int>(kSignGroup) + i % 8; }
constexpr int lane_starts(int i) { return i % 8 * 8; }
constexpr int own_lane_start(int i) { return i & 8; }
constexpr int last_bit_of_byte(int i) { return i % 8 * 8 + 7; }
// Puts bytes kFirst and kSecond of each 64-bit lane alone in that lane's two halves.
template <int kFirst, int kSecond>
constexpr int pick(int i) {
  if (i % 8 == 0) return (i & 8) + kFirst;
  return i % 8 == 4 && kSecond != kZero ? (i & 8) + kSecond : kZero;
}

struct VectorSums {
  __m512i plain{};
  __m512i earlier{};   // `plain` as it was before each vector, summed.
  __m512i weighted{};  // Within each vector.

  [[TRAINLINE_AVX512]] void add(__m512i bytes) {
    earlier = _mm512_add_epi32(earlier, plain);
    plain = _mm512_dpbusd_epi32(plain, bytes, _mm512_set1_epi8(1));
    weighted = _mm512_dpbusd_epi32(weighted, bytes, pattern<counting_down>());
  }
  [[TRAINLINE_AVX512, nodiscard]] ByteSums total() const {
    const __m512i all = _mm512_add_epi32(_mm512_slli_epi32(earlier, 6), weighted);
    return {static_cast<std::uint32_t>(_mm512_reduce_add_epi32(plain)),
            static_cast<std::uint32_t>(_mm512_reduce_add_epi32(all))};
  }
};

[[TRAINLINE_AVX512]] PlaneSums split(const Tile& tile, std::uint8_t* low, std::uint8_t* high) {
  const auto [pixels, offsets, count] = tile;
  VectorSums low_sums;
  VectorSums high_sums;
  std::size_t i = 0;
  for (; i + 64 <= count; i += 64) {
    const __m512i a =
        _mm512_sub_epi16(_mm512_loadu_si512(pixels + 2 * i), _mm512_loadu_si512(offsets + i));
    const __m512i b = _mm512_sub_epi16(_mm512_loadu_si512(pixels + 2 * i + 64),
                                       _mm512_loadu_si512(offsets + i + 32));
    const __m512i lows = _mm512_permutex2var_epi8(a, pattern<even_bytes>(), b);
    const __m512i highs = _mm512_permutex2var_epi8(a, pattern<odd_bytes>(), b);
    _mm512_storeu_si512(low + i, lows);
    _mm512_storeu_si512(high + i, highs);
    low_sums.add(lows);
    high_sums.add(highs);
  }
  return split_rest({low_sums.total(), high_sums.total()}, tile, i, low, high);
}

// Eight runs of bits, one in each 64-bit lane.
struct Lanes {
  __m512i values;
  __m512i counts;

  [[nodiscard]] Bits lane(int index) const {
    return {static_cast<std::uint64_t>(values[index]), static_cast<unsigned>(counts[index])};
  }
};

// A BitWriter that takes Lanes. Each must hold 8 to 56 bits, so that it shares a byte only with
// its neighbours and still fits its lane when shifted to its place in that byte.
class LaneWriter {
 public:
  [[TRAINLINE_AVX512]] explicit LaneWriter(const BitWriter& out)
      : next_(out.next),
        pending_(_mm512_set1_epi64(static_cast<std::int64_t>(out.pending.value))),
        position_(_mm512_set1_epi64(out.pending.count)),
        seven_(_mm512_set1_epi64(7)),
        most_bits_(_mm512_set1_epi64(BitWriter::kMostBits)) {
    // GCC would otherwise make these anew for each vector.
    asm("" : "+v"(seven_), "+v"(most_bits_), "+k"(earlier_lanes_));
  }

  [[TRAINLINE_AVX512, nodiscard]] bool can_take(__m512i counts) const {
    return _mm512_cmpgt_epu64_mask(counts, most_bits_) == 0;
  }

  [[TRAINLINE_AVX512, gnu::always_inline]] void put(const Lanes& lanes) {
    const __m512i before = _mm512_sad_epu8(
        _mm512_maskz_permutexvar_epi8(earlier_lanes_, pattern<lane_starts>(), lanes.counts),
        __m512i{});
    const __m512i shifts = (position_ + before) & seven_;
    position_ += _mm512_permutexvar_epi64(seven_, before + lanes.counts);

    const __m512i ends = shifts + lanes.counts;
    const __m512i placed = _mm512_sllv_epi64(lanes.values, shifts);
    const __m512i leftovers = _mm512_srlv_epi64(placed, _mm512_andnot_si512(seven_, ends));
    const __m512i joined = placed | _mm512_alignr_epi64(leftovers, pending_, 7);
    pending_ = leftovers;
    const __mmask64 whole = _mm512_cmpgt_epu8_mask(
        _mm512_shuffle_epi8(ends, pattern<own_lane_start>()), pattern<last_bit_of_byte>());
    _mm512_storeu_si512(next_, _mm512_mask_compress_epi8(joined, whole, joined));
    next_ += _mm_popcnt_u64(whole);
  }

  // The output is seldom in cache either.
  void prefetch() const { __builtin_prefetch(next_ + 2048, 1); }

  [[TRAINLINE_AVX512, nodiscard]] BitWriter finish() const {
    return {next_,
            {static_cast<std::uint64_t>(pending_[7]), static_cast<unsigned>(position_[0] & 7)}};
  }

 private:
  std::uint8_t* next_;
  __m512i pending_;   // In the last lane.
  __m512i position_;  // In bits, in every lane.
  __m512i seven_;
  __m512i most_bits_;
  __mmask64 earlier_lanes_ = 0x7F3F1F0F07030100;
};

[[TRAINLINE_AVX512, gnu::always_inline]] inline __m512i look_up(
    const std::array<std::uint8_t, 256>& table, __m512i symbols, __mmask64 upper) {
  const auto* quarters = reinterpret_cast<const __m512i*>(table.data());
  return _mm512_mask_blend_epi8(upper, _mm512_permutex2var_epi8(quarters[0], symbols, quarters[1]),
                                _mm512_permutex2var_epi8(quarters[2], symbols, quarters[3]));
}

// Joins the four 16-bit codes in each lane. Shifting the first of two neighbours up by its spare
// bits closes the gap, and shifting both down by as much aligns them.
[[TRAINLINE_AVX512, gnu::always_inline]] inline __m512i join_four(__m512i codes, __m512i spare,
                                                                  __m512i pair_spare) {
  const __m512i pairs = _mm512_srlv_epi32(_mm512_sllv_epi16(codes, spare), spare);
  return _mm512_srlv_epi64(_mm512_sllv_epi32(pairs, pair_spare), pair_spare);
}

// The codes of 64 symbols. Lane k of `front` has symbols 8k to 8k + 3, and that of `back` the rest.
struct Coded {
  Lanes front;
  Lanes back;
};

[[TRAINLINE_AVX512, gnu::always_inline]] inline Coded code(const SymbolTable& table,
                                                           __m512i symbols) {
  const __mmask64 upper = _mm512_movepi8_mask(symbols);
  const __m512i spare = look_up(table.spare_bits, symbols, upper);
  const __m512i first =
      _mm512_shuffle_epi32(look_up(table.first_bits, symbols, upper), _MM_PERM_DBCA);
  const __m512i later =
      _mm512_shuffle_epi32(look_up(table.later_bits, symbols, upper), _MM_PERM_DBCA);
  const __m512i pair_spare = _mm512_maddubs_epi16(spare, _mm512_set1_epi8(1));
  const __m512i counts =
      _mm512_set1_epi32(64) - _mm512_madd_epi16(pair_spare, _mm512_set1_epi16(1));
  const __m512i low_byte = _mm512_set1_epi64(0xFF);
  return {{join_four(_mm512_unpacklo_epi8(first, later),
                     _mm512_shuffle_epi8(spare, pattern<pick<0, 2>>()), pair_spare & low_byte),
           counts & low_byte},
          {join_four(_mm512_unpackhi_epi8(first, later),
                     _mm512_shuffle_epi8(spare, pattern<pick<4, 6>>()),
                     _mm512_shuffle_epi8(pair_spare, pattern<pick<4, kZero>>())),
           _mm512_srli_epi64(counts, 32)}};
}

// For codes that may not fit eight to a lane, and of which four fill a byte.
[[TRAINLINE_AVX512, gnu::always_inline]] inline void put_in_fours(LaneWriter& out,
                                                                  const Coded& coded) {
  for (const __m512i order : {_mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11),
                              _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15)}) {
    out.put({_mm512_permutex2var_epi64(coded.front.values, order, coded.back.values),
             _mm512_permutex2var_epi64(coded.front.counts, order, coded.back.counts)});
  }
}

[[TRAINLINE_AVX512]] void put_coded(BitWriter& writer, const SymbolTable& table,
                                    std::span<const Coded> batch, Tile ahead) {
  const bool long_codes = table.long_codes;
  LaneWriter out(writer);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    const auto& [front, back] = batch[i];
    out.prefetch();
    const __m512i counts = front.counts + back.counts;
    prefetch(ahead, (batch.size() + i) * kLinePixels);
    if (!long_codes && out.can_take(counts)) [[likely]] {
      out.put({front.values | _mm512_sllv_epi64(back.values, front.counts), counts});
    } else if (!table.has_one_bit_code) {
      put_in_fours(out, batch[i]);
    } else {
      BitWriter plain = out.finish();
      for (int lane = 0; lane < 8; ++lane) {
        plain.put(front.lane(lane));
        plain.put(back.lane(lane));
      }
      out = LaneWriter(plain);
    }
  }
  writer = out.finish();
}

// In two passes, because one would be a chain of dependent steps too long for the CPU to overlap.
[[TRAINLINE_AVX512]] void put_symbols(BitWriter& out, const SymbolTable& table,
                                      std::span<const std::uint8_t> symbols, const Tile& ahead) {
  std::array<Coded, 16> batch;
  std::size_t done = 0;
  while (const std::size_t count = std::min(batch.size(), (symbols.size() - done) / 64)) {
    const Tile part = ahead.after(std::min(done, ahead.count));
    for (std::size_t i = 0; i < count; ++i, done += 64) {
      prefetch(part, i * kLinePixels);
      batch[i] = code(table, _mm512_loadu_si512(&symbols[done]));
    }
    put_coded(out, table, std::span(batch).first(count), part);
  }
  put_symbols_singly(out, table, symbols.subspan(done), {});
}

[[TRAINLINE_AVX512]] std::size_t gather_signs(std::span<const std::uint8_t> bytes,
                                              std::uint8_t* groups) {
  const __m512i one = _mm512_set1_epi8(1);
  std::size_t count = 0;
  for (; count * kSignGroup + 64 <= bytes.size(); count += 8) {
    const __m512i eight = _mm512_permutexvar_epi8(pattern<sign_groups>(),
                                                  _mm512_loadu_si512(&bytes[count * kSignGroup]));
    const std::uint64_t signs = _mm512_movepi8_mask(eight);
    std::memcpy(groups + count, &signs, sizeof signs);
    const std::uint64_t others = _mm512_cmpgt_epu8_mask(_mm512_add_epi8(eight, one), one);
    if (others != 0) return count + _tzcnt_u64(others) / 8;
  }
  return count + kPortableKernels.gather_signs(bytes.subspan(count * kSignGroup), groups + count);
}

[[TRAINLINE_AVX512]] std::uint64_t changes_at(const std::uint8_t* bytes) {
  return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(bytes), _mm512_loadu_si512(bytes - 1));
}

[[TRAINLINE_AVX512]] std::size_t list_changes(std::span<const std::uint8_t> bytes,
                                              std::uint16_t* places) {
  return list_changes_by(bytes, places, changes_at);
}

}  // namespace

const Kernels kAvx512Kernels{split, put_symbols, gather_signs, list_changes};

}  // namespace trainline
