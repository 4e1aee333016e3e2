#include "processing/codec/run_decoder.h"

#include <emmintrin.h>

namespace trainline {
namespace {

constexpr std::size_t kUsualFill = 32;
constexpr std::size_t kLongestFill = 272;

constexpr auto kLengths = [] {
  std::array<CopyLength, kLongestCopySymbol + 1> lengths{};
  for (unsigned symbol = 0; symbol < kEndOfBlock; ++symbol) lengths[symbol] = {1};
  for (unsigned symbol = kEndOfBlock + 1; symbol < lengths.size(); ++symbol) {
    lengths[symbol] = copy_length_of(symbol);
  }
  return lengths;
}();

template <std::size_t kBytes>
void fill(std::uint8_t* out, __m128i value) {
#pragma GCC unroll 17
  for (std::size_t at = 0; at < kBytes; at += sizeof value) {
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + at), value);
  }
}

}  // namespace

std::size_t decode_runs(const BlockCode& code, BitReader& reader, std::uint8_t last,
                        std::span<std::uint8_t> out) {
  const unsigned distance_bits = code.kind() == BlockCode::Kind::fixed ? 5 : 1;
  BitReader in = reader;  // Stores of bytes could otherwise alias it.
  std::size_t done = 0;
  while (out.size() - done >= kLongestFill) {
    const std::uint64_t bits = in.peek();
    const BlockCode::Symbol symbol = code.symbol(bits);
    if (symbol.value == kEndOfBlock || symbol.value > kLongestCopySymbol) break;
    const bool is_copy = symbol.value > kEndOfBlock;
    const auto [least, extra_bits] = kLengths[symbol.value];
    const unsigned tail_bits = extra_bits + (is_copy ? distance_bits : 0);
    const std::uint64_t tail = (bits >> symbol.bits) & ((1U << tail_bits) - 1);
    if (tail >> extra_bits != 0) break;  // Another distance than 1.
    last = is_copy ? last : symbol.value;
    const std::size_t length = least + tail;
    const __m128i value = _mm_set1_epi8(static_cast<char>(last));
    length <= kUsualFill ? fill<kUsualFill>(&out[done], value)
                         : fill<kLongestFill>(&out[done], value);
    done += length;
    in.position += symbol.bits + tail_bits;
  }
  reader = in;
  return done;
}

}  // namespace trainline
