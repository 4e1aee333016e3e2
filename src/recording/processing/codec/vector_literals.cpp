#include "processing/codec/vector_literals.h"

#include <algorithm>
#include <cmath>

#include "processing/codec/vector_lanes.h"

namespace trainline {
namespace {

using namespace vector_lanes;
using Tables = VectorLiterals::Tables;

constexpr unsigned kLongest = 15;
constexpr unsigned kZoomBits = 7;
constexpr unsigned kVectors = 3;  // Enough to fill the time that one symbol's look-up takes.
constexpr unsigned kLanes = 16 * kVectors;
constexpr unsigned kRound = 8;         // Literals that a lane takes from one load, as a rule.
constexpr std::size_t kFewest = 4096;  // Fewer literals do not repay the lanes.
constexpr std::size_t kMostAtOnce = 64 << 10;
// The lanes have equal numbers of bits, so those in dim parts of a frame have more literals.
constexpr unsigned kMostRounds = (kMostAtOnce / kLanes * 3 / 2 / kRound + 7) / 8 * 8;

using PerLane = std::array<std::uint32_t, kLanes>;

struct Findings : Trails<kLanes, kMostRounds> {
  alignas(
      64) std::array<PerLane, std::size_t{2} * kMostRounds> indices;  // Of literals, four in each.
};

// The part of a lane's literals that is used, and where the first of all would go.
struct Share {
  std::ptrdiff_t place = 0;
  int begin = 0;
  int end = 0;
};

template <unsigned kZooms>
TRAINLINE_AVX512_INLINE __m512i next_length(const Tables& tables, __m512i bits) {
  constexpr __mmask64 kLowBytes = 0x1111111111111111;
  __m512i length{};
#pragma GCC unroll 3
  for (unsigned i = 0; i < kZooms; ++i) {
    const auto& [lengths, shift] = tables.zooms[i];
    const __m512i step =
        i == 0
            ? _mm512_srli_epi32(bits, 32 - kZoomBits)
            : _mm512_min_epu32(_mm512_srlv_epi32(bits, _mm512_set1_epi32(static_cast<int>(shift))),
                               _mm512_set1_epi32(127));
    const __m512i found = _mm512_maskz_permutex2var_epi8(
        kLowBytes, _mm512_load_si512(lengths.data()), step, _mm512_load_si512(&lengths[64]));
    length = i == 0 ? found : _mm512_max_epu32(length, found);
  }
  return length;
}

// Takes `kCount` literals in each lane from one load. False if some lane's had too few bits.
template <unsigned kZooms, unsigned kCount>
TRAINLINE_AVX512_INLINE bool take(const Tables& tables, std::span<const std::byte> bytes,
                                  const PerLane& from, PerLane& to, PerLane* indices) {
  Window windows[kVectors];
  __m512i used[kVectors]{};
  __m512i found[kVectors]{};
  TRAINLINE_EACH_VECTOR windows[v] = load(bytes, _mm512_load_si512(&from[16 * v]));
#pragma GCC unroll 8
  for (unsigned i = 0; i < kCount; ++i) {
    TRAINLINE_EACH_VECTOR {
      auto& [high, low] = windows[v];
      const __m512i length = next_length<kZooms>(tables, high);
      const __m512i index = _mm512_add_epi32(
          _mm512_shldv_epi32(__m512i{}, high, length),
          _mm512_permutexvar_epi32(length, _mm512_load_si512(tables.bases.data())));
      high = _mm512_shldv_epi32(high, low, length);
      low = _mm512_sllv_epi32(low, length);
      used[v] = _mm512_add_epi32(used[v], length);
      found[v] = _mm512_shrdi_epi32(found[v], index, 8);
      if (i % 4 == 3) _mm512_store_si512(&indices[i / 4][16 * v], found[v]);
    }
  }
  __m512i most{};
  TRAINLINE_EACH_VECTOR {
    most = _mm512_max_epu32(most, used[v]);
    _mm512_store_si512(&to[16 * v], _mm512_add_epi32(_mm512_load_si512(&from[16 * v]), used[v]));
  }
  return _mm512_cmpgt_epu32_mask(most, _mm512_set1_epi32(kLoadedBits)) == 0;
}

template <unsigned kZooms>
[[TRAINLINE_AVX512]] void take_round(const Tables& tables, std::span<const std::byte> bytes,
                                     bool has_short_codes, const PerLane& from, PerLane& to,
                                     PerLane* indices) {
  if (has_short_codes && take<kZooms, kRound>(tables, bytes, from, to, indices)) return;
  alignas(64) PerLane half_way;
  take<kZooms, kRound / 2>(tables, bytes, from, half_way, indices);
  take<kZooms, kRound / 2>(tables, bytes, half_way, to, indices + 1);
}

TRAINLINE_AVX512_INLINE void transpose(__m512i (&rows)[16]) {
  const __m512i first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
  const __m512i second = _mm512_add_epi32(first, _mm512_set1_epi32(8));
#pragma GCC unroll 4
  for (unsigned pass = 0; pass < 4; ++pass) {
    __m512i mixed[16];
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 8; ++i) {
      mixed[2 * i] = _mm512_permutex2var_epi32(rows[i], first, rows[i + 8]);
      mixed[2 * i + 1] = _mm512_permutex2var_epi32(rows[i], second, rows[i + 8]);
    }
#pragma GCC unroll 16
    for (unsigned i = 0; i < 16; ++i) rows[i] = mixed[i];
  }
}

// The bits of a vector's bytes before `end`.
TRAINLINE_AVX512_INLINE __mmask64 before(int end) {
  return _bzhi_u64(~0ULL, std::clamp(end, 0, 64));
}

[[TRAINLINE_AVX512]] void write_shares(const Tables& tables, const Findings& trails,
                                       const std::array<Share, kLanes>& shares, std::uint8_t* out) {
  __m512i literals[4];
  for (std::size_t i = 0; i < 4; ++i) literals[i] = _mm512_load_si512(&tables.literals[64 * i]);
  for (std::size_t lane = 0; lane < kLanes; lane += 16) {
    for (int at = 0; at < static_cast<int>(kRound * trails.rounds); at += 64) {
      __m512i rows[16];
#pragma GCC unroll 16
      for (unsigned i = 0; i < 16; ++i)
        rows[i] = _mm512_load_si512(&trails.indices[at / 4 + i][lane]);
      transpose(rows);
#pragma GCC unroll 16
      for (unsigned i = 0; i < 16; ++i) {
        const __m512i bytes =
            _mm512_mask_blend_epi8(_mm512_movepi8_mask(rows[i]),
                                   _mm512_permutex2var_epi8(literals[0], rows[i], literals[1]),
                                   _mm512_permutex2var_epi8(literals[2], rows[i], literals[3]));
        const auto [place, begin, end] = shares[lane + i];
        _mm512_mask_storeu_epi8(out + (place + at), before(end - at) & ~before(begin - at), bytes);
      }
    }
  }
}

// Decodes about `bits` bits, and returns how many literals they were.
[[TRAINLINE_AVX512]] std::size_t decode_stretch(const Tables& tables, const BlockCode& code,
                                                BitReader& reader, std::size_t bits,
                                                bool has_short_codes, std::span<std::uint8_t> out) {
  thread_local const auto kFindings = std::make_unique<Findings>();
  Findings& found = *kFindings;
  BitReader in = reader;
  const auto round = tables.zooms_needed <= 2 ? take_round<2> : take_round<3>;
  found.explore(in, bits, [&](std::size_t at) {
    round(tables, in.bytes, has_short_codes, found.positions[at], found.positions[at + 1],
          &found.indices[2 * at]);
  });

  std::array<Share, kLanes> shares{};
  std::size_t done = 0;
  const auto step = [&] {
    const BlockCode::Symbol symbol = code.symbol(in.peek());
    if (done == out.size() || symbol.value >= kEndOfBlock) return false;
    out[done++] = symbol.value;
    in.position += symbol.bits;
    return true;
  };
  found.follow(in, step, [&](std::size_t lane, unsigned first) {
    const unsigned end =
        std::min<std::size_t>(found.own_rounds[lane], first + (out.size() - done) / kRound);
    const int begin = static_cast<int>(kRound * first);
    shares[lane] = {static_cast<std::ptrdiff_t>(done) - begin, begin,
                    static_cast<int>(kRound * end)};
    done += std::size_t{kRound} * (end - first);
    in.position = found.positions[end][lane];
    return true;
  });
  write_shares(tables, found, shares, out.data());
  reader = in;
  return done;
}

}  // namespace

VectorLiterals::VectorLiterals(const Huffman::Lengths& lengths) {
  std::array<unsigned, kLongest + 1> codes{};
  std::array<unsigned, kLongest + 1> literals{};
  for (unsigned symbol = 0; symbol < kAlphabet; ++symbol) {
    ++codes[lengths[symbol]];
    if (symbol < kEndOfBlock) ++literals[lengths[symbol]];
  }
  // Codes of this length or more lie below it, counting in those of the longest.
  std::array<unsigned, kLongest + 2> tops{};
  std::array<unsigned, kLongest + 1> indices{};  // After the next literal's of each length.
  unsigned indexed = 0;
  for (unsigned length = kLongest; length > 0; --length) {
    tops[length] = tops[length + 1] + (codes[length] << (kLongest - length));
    indices[length] = indexed += literals[length];
    tables_.bases[length] = indexed - (tops[length] >> (kLongest - length));
    bits_per_literal_ += std::ldexp(codes[length] * length, -static_cast<int>(length));
  }
  for (unsigned byte = 0; byte < kEndOfBlock; ++byte) {
    if (lengths[byte] != 0) tables_.literals[--indices[lengths[byte]]] = byte;
  }

  // Each further table is the finest that reaches the next change of length that the last one
  // blurs.
  unsigned step = kLongest - kZoomBits;
  const auto add_zoom = [&] {
    if (++tables_.zooms_needed > tables_.zooms.size()) return;
    Tables::Zoom& zoom = tables_.zooms[tables_.zooms_needed - 1];
    zoom.shift = 32 - kLongest + step;
    unsigned length = kLongest;
    for (unsigned at = 0; at < (tables_.zooms_needed == 1 ? 128 : 127); ++at) {
      while (tops[length] < (at + 1) << step) --length;
      zoom.lengths[at] = length;
    }
  };
  add_zoom();
  for (unsigned length = 2; length <= kLongest; ++length) {
    if (tops[length] % (1U << step) == 0) continue;
    while (step > 0 && tops[length] <= 127U << (step - 1)) --step;
    add_zoom();
    if (tops[length] % (1U << step) != 0) tables_.zooms_needed += tables_.zooms.size();
  }
  if (codes[kLongest] != 0) tables_.zooms_needed += tables_.zooms.size();  // Four exceed a load.
}

std::size_t VectorLiterals::decode(const BlockCode& code, BitReader& in,
                                   std::span<std::uint8_t> out) {
  if (tables_.zooms_needed > tables_.zooms.size()) return 0;
  std::size_t done = 0;
  while (out.size() - done >= kFewest && in.position + kFewest <= 8 * in.bytes.size()) {
    const std::size_t start = in.position;
    // A little too far costs less than falling short.
    const double guess =
        1.01 * bits_per_literal_ * static_cast<double>(std::min(out.size() - done, kMostAtOnce));
    const std::size_t bits = std::min(static_cast<std::size_t>(guess), 8 * in.bytes.size() - start);
    const std::size_t count =
        decode_stretch(tables_, code, in, bits, bits_per_literal_ < 6, out.subspan(done));
    if (count == 0) break;
    bits_per_literal_ = static_cast<double>(in.position - start) / static_cast<double>(count);
    done += count;
  }
  return done;
}

}  // namespace trainline
