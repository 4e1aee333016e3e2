#include "processing/codec/sign_filter.h"

#include <immintrin.h>

#include "base/simd.h"

namespace trainline {
namespace {

// A word has some bits before those of its step, and some after, to tell what those belong to.
constexpr unsigned kBefore = 4;
constexpr unsigned kStep = 48;
constexpr std::uint64_t kOwn = ((1ULL << kStep) - 1) << kBefore;
constexpr std::size_t kLoadedBytes = 8;
constexpr std::size_t kStoredBytes = 64;

// Writes each kept bit as a byte: `rarer` for a one, and its opposite for a zero.
[[TRAINLINE_AVX2, gnu::always_inline]] inline std::uint8_t* put_signs(std::uint64_t signs,
                                                                      std::uint64_t kept,
                                                                      __m256i rarer,
                                                                      std::uint8_t* out) {
  constexpr std::int64_t kEach = 0x0101010101010101;
  const __m256i own_bit = _mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201));
  const __m256i bits = _mm256_set1_epi64x(static_cast<std::int64_t>(_pext_u64(signs, kept)));
  for (const std::int64_t first : {0, 4}) {
    const __m256i bytes =
        _mm256_shuffle_epi8(bits, _mm256_setr_epi64x(first * kEach, (first + 1) * kEach,
                                                     (first + 2) * kEach, (first + 3) * kEach));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out + 8 * first),
                        _mm256_cmpeq_epi8(bytes & own_bit, own_bit & rarer));
  }
  return out + _mm_popcnt_u64(kept);
}

// Goes on up to a symbol that is no sign or usual copy, or that is near the end of either side.
// There is room for one step, and `in` is at a symbol.
[[TRAINLINE_AVX2]] std::uint8_t* filter(BitReader& in, std::uint8_t* out,
                                        const std::uint8_t* out_end, std::uint8_t rarer_sign) {
  const __m256i rarer = _mm256_set1_epi8(static_cast<char>(rarer_sign));
  const std::byte* const first = in.bytes.data();
  const std::byte* next = first + (in.position - kBefore) / 8;
  const unsigned skipped = (in.position - kBefore) % 8;
  const std::byte* const last = first + in.bytes.size() - kLoadedBytes - kStep / 8;
  const std::uint8_t* const last_out = out_end - kStoredBytes - kStep;
  std::uint64_t word = 0;
  std::memcpy(&word, next, sizeof word);
  for (word = word >> skipped >> kBefore << kBefore;; word >>= skipped) {
    // Every run of ones begins a symbol.
    const std::uint64_t twos = word & word << 1U;  // These two mark the last of so many ones.
    const std::uint64_t threes = twos & word << 2U;
    const std::uint64_t within = word | twos << 1U;  // All but the last bit of each symbol.
    const std::uint64_t signs = within | threes << 2U;
    const std::uint64_t starts = ~(within << 1U);
    const std::uint64_t kept = (signs | starts) & kOwn;
    // A copy ends in two zeros, and follows a rarer sign or another copy.
    const std::uint64_t others =
        twos >> 1U & starts & kOwn & (word >> 3U | (word >> 2U & word >> 4U) | ~(within << 2U));
    if (others != 0 || next > last || out > last_out) [[unlikely]] {
      const unsigned stop = _tzcnt_u64(next > last || out > last_out ? starts & kOwn : others);
      in.position = (next - first) * 8 + skipped + stop;
      return put_signs(signs, _bzhi_u64(kept, stop), rarer, out);
    }
    out = put_signs(signs, kept, rarer, out);
    next += kStep / 8;
    __builtin_prefetch(next + 1024);
    std::memcpy(&word, next, sizeof word);
  }
}

}  // namespace

bool has_quick_pext() { return !__builtin_cpu_is("amdfam15h") && !__builtin_cpu_is("amdfam17h"); }

std::size_t filter_signs(const BlockCode& code, BitReader& in, std::span<std::uint8_t> out) {
  const std::uint8_t rarer = code.lengths()[0x00] == 1 ? 0xFF : 0x00;
  std::uint8_t* next = out.data();
  const std::uint8_t* const end = next + out.size();
  const auto has_room = [&] {
    return in.position / 8 + kLoadedBytes <= in.bytes.size() &&
           end - next >= std::ptrdiff_t{kStoredBytes + 1};
  };
  while (has_room()) {
    next = filter(in, next, end, rarer);
    const BlockCode::Symbol symbol = code.symbol(in.peek());
    if (symbol.value >= kEndOfBlock) break;
    *next++ = symbol.value;
    in.position += symbol.bits;
  }
  return next - out.data();
}

}  // namespace trainline
