#include "processing/codec/kernels.h"

#include <emmintrin.h>

#include <cstring>

#include "base/check.h"

namespace trainline {
namespace {

PlaneSums split(const Tile& tile, std::uint8_t* __restrict low, std::uint8_t* __restrict high) {
  const auto [pixels, offsets, count] = tile;
  for (std::size_t i = 0; i < count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, pixels + 2 * i, 2);
    pixel -= offsets[i];
    low[i] = pixel & 0xFFU;
    high[i] = pixel >> 8U;
  }
  const auto sum = [count = static_cast<int>(tile.count)](const std::uint8_t* bytes) {
    int plain = 0;
    int weighted = 0;
    auto weight = static_cast<std::int16_t>(count);
    for (int i = 0; i < count; ++i, --weight) {
      plain += bytes[i];
      weighted += weight * static_cast<std::int16_t>(bytes[i]);
    }
    return ByteSums{static_cast<std::uint64_t>(plain), static_cast<std::uint64_t>(weighted)};
  };
  static_assert(255 * Tile::kMostPixels * (Tile::kMostPixels + 1) / 2 < INT32_MAX);
  return {sum(low), sum(high)};
}

void put_symbols(BitWriter& out, const SymbolTable& table, std::span<const std::uint8_t> symbols,
                 const Tile& ahead) {
  put_symbols_singly(out, table, symbols, ahead);
}

std::size_t gather_signs(std::span<const std::uint8_t> bytes, std::uint8_t* groups) {
  std::size_t count = 0;
  for (std::size_t at = 0; at + kSignGroup < bytes.size(); at += kSignGroup) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[at], sizeof word);
    const std::uint64_t signs = word & 0x0101010101010101;
    if (signs * 0xFF != word) break;
    groups[count++] = (signs * 0x0102040810204080) >> 56U;
  }
  return count;
}

// Every x86-64 CPU has SSE2.
std::uint64_t changes_at(const std::uint8_t* bytes) {
  const auto sixteen = [](const std::uint8_t* at) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i*>(at));
  };
  std::uint64_t same = 0;
  for (int i = 0; i < 64; i += 16) {
    const __m128i equal = _mm_cmpeq_epi8(sixteen(bytes + i), sixteen(bytes + i - 1));
    same |= static_cast<std::uint64_t>(_mm_movemask_epi8(equal)) << i;
  }
  return ~same;
}

std::size_t list_changes(std::span<const std::uint8_t> bytes, std::uint16_t* places) {
  return list_changes_by(bytes, places, changes_at);
}

}  // namespace

SmallTable::SmallTable(const std::array<Bits, 256>& codes, bool by_quads, std::uint8_t first_byte)
    : by_quads(by_quads), first_byte(first_byte) {
  for (unsigned entry = 0; entry < kEntries; ++entry) {
    // The last code of a quad ends in two ones, which leave room for those of the others.
    const auto [value, count] =
        codes[by_quads ? entry * kQuad + kQuad - 1 : (first_byte + entry) % codes.size()];
    const std::uint64_t inverted = ~value << (64 - count);
    check(inverted << 8U == 0, "a canonical code of bytes starts with ones");
    last_bits[entry] = inverted >> 56U;
    lengths[entry] = count;
  }
  for (unsigned entry = kEntries - 1; entry >= 16; --entry) {
    last_bits[entry] ^= last_bits[entry - 16];
    lengths[entry] ^= lengths[entry - 16];
  }
}

SymbolTable::SymbolTable(const std::array<Bits, 256>& codes, bool long_codes)
    : long_codes(long_codes) {
  for (unsigned symbol = 0; symbol < codes.size(); ++symbol) {
    const auto [value, count] = codes[symbol];
    check(count >= 1 && count <= kLongest, "four codes fit one write");
    first_bits[symbol] = value & 0xFFU;
    later_bits[symbol] = value >> 8U;
    spare_bits[symbol] = 16 - count;
    packed[symbol] = value << (64 - count) | count;
    has_one_bit_code |= count == 1;
  }
}

PlaneSums split_rest(PlaneSums sums, const Tile& tile, std::size_t done, std::uint8_t* low,
                     std::uint8_t* high) {
  if (done == tile.count) return sums;
  const PlaneSums rest = split(tile.after(done), low + done, high + done);
  sums.low.append(rest.low, tile.count - done);
  sums.high.append(rest.high, tile.count - done);
  return sums;
}

const Kernels kPortableKernels{split, put_symbols, gather_signs, list_changes};

const Kernels& kernels_for(SimdPath path) {
  if (path == SimdPath::avx512) return kAvx512Kernels;
  return path == SimdPath::avx2 ? kAvx2Kernels : kPortableKernels;
}

}  // namespace trainline
