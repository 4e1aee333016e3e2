#include "processing/codec/blocks.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>

#include "processing/codec/huffman.h"

namespace trainline {
namespace {

constexpr std::size_t kLargestStoredBlock = 65535;
constexpr std::size_t kStoredBlockHeader = 5;
constexpr unsigned kShortestCopy = 3;
constexpr unsigned kLongestCopy = 258;

// The symbol for a copy's length and its extra bits (RFC 1951, 3.2.5).
Bits copy_length(const Huffman& code, unsigned length) {
  if (length == kLongestCopy) return code[285];
  const unsigned excess = length - kShortestCopy;
  const unsigned extra = std::max<int>(std::bit_width(excess), 3) - 3;
  return code[kEndOfBlock + 1 + 4 * extra + (excess >> extra)] +
         Bits{excess % (1U << extra), extra};
}

// Deflate's fixed code, with the bits for each number of repeats of the previous byte.
struct RunCode {
  Huffman code{fixed_code_lengths()};
  std::array<Bits, kLongestCopy + 1> repeats;

  RunCode() {
    constexpr Bits kDistanceOne{0, 5};
    for (unsigned length = kShortestCopy; length <= kLongestCopy; ++length) {
      repeats[length] = copy_length(code, length) + kDistanceOne;
    }
  }

  [[gnu::always_inline]] void put(BitWriter& out, std::uint8_t value, std::size_t length) const {
    out.put(code[value]);
    std::size_t left = length - 1;
    while (left >= kShortestCopy) {
      const std::size_t copied = std::min<std::size_t>(left, kLongestCopy);
      out.put(repeats[copied]);
      left -= copied;
    }
    for (; left > 0; --left) out.put(code[value]);
  }
};

// Bit i says that byte `first + i` differs from the one before it.
std::uint64_t changes_from(Plane plane, std::size_t first) {
  std::uint64_t changes = 0;
  if (first + 64 > plane.size()) {
    for (std::size_t at = first; at < plane.size(); ++at) {
      changes |= static_cast<std::uint64_t>(plane[at] != plane[at - 1]) << (at - first);
    }
    return changes;
  }
  const auto sixteen = [plane](std::size_t at) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i*>(&plane[at]));
  };
  for (std::size_t i = 0; i < 64; i += 16) {
    const int same = _mm_movemask_epi8(_mm_cmpeq_epi8(sixteen(first + i), sixteen(first + i - 1)));
    changes |= static_cast<std::uint64_t>(same) << i;
  }
  return ~changes;
}

// One code in which the commoner sign takes 1 bit and the other 2. Literals alone would leave a
// quarter of the code unused, so that goes to short copies. Only those are written that
// sign_filter.h can decode.
class SignCode {
 public:
  explicit SignCode(std::uint8_t commoner)
      : code(make_code(commoner)), header(code), groups(spell_all(commoner), true) {}

  const Huffman code;
  const BlockHeader header;
  const SymbolTable groups;

 private:
  static constexpr std::array kCopies{3U, 4U, 5U, 7U};

  static Huffman make_code(std::uint8_t commoner) {
    constexpr std::array kCopyBits{3, 6, 4, 5};  // The best of all choices for noise.
    Huffman::Lengths lengths{};
    std::fill_n(lengths.begin(), kEndOfBlock + 1, 15);
    lengths[commoner] = 1;
    lengths[commoner ^ 0xFFU] = 2;
    for (unsigned i = 0; i < kCopies.size(); ++i) {
      lengths[kEndOfBlock + 1 + kCopies[i] - kShortestCopy] = kCopyBits[i];
    }
    // The values nearest zero fill the code exactly, as readers demand.
    lengths[0xFE] = 10;
    std::ranges::copy(std::array{8, 9, 10, 14, 14, 14, 14, 14}, &lengths[1]);
    return Huffman(lengths);
  }

  // The shortest bits for a group, which are worked out from its end backwards.
  [[nodiscard]] Bits spell(unsigned signs, std::uint8_t commoner) const {
    constexpr Bits kDistanceOne{0, 1};
    const unsigned rarer = (signs ^ commoner) % 256;
    std::array<Bits, kSignGroup + 2> from{};
    for (unsigned at = kSignGroup; at > 0; --at) {
      from[at] = code[(signs >> at & 1U) * 0xFF] + from[at + 1];
      for (const int length : {3, 5}) {
        if (std::countr_one(rarer >> (at - 1)) <= length) continue;
        const Bits bits = copy_length(code, length) + kDistanceOne + from[at + length];
        if (bits.count < from[at].count) from[at] = bits;
      }
    }
    return from[1];
  }

  [[nodiscard]] std::array<Bits, 256> spell_all(std::uint8_t commoner) const {
    std::array<Bits, 256> all;
    for (unsigned signs = 0; signs < all.size(); ++signs) all[signs] = spell(signs, commoner);
    return all;
  }
};

}  // namespace

std::size_t stored_bytes(std::size_t plane_bytes) {
  return plane_bytes + (plane_bytes / kLargestStoredBlock + 1) * kStoredBlockHeader + 1;
}

void put_stored(BitWriter& out, Plane plane, bool last) {
  while (!plane.empty()) {
    const std::size_t size = std::min(plane.size(), kLargestStoredBlock);
    out.put({last && size == plane.size(), 3});
    out.pad_to_byte();
    out.put(Bits{size, 16} + Bits{size ^ 0xFFFFU, 16});
    out.next = std::copy_n(plane.data(), size, out.next);
    plane = plane.subspan(size);
  }
}

void put_runs(BitWriter& writer, Plane plane, bool last) {
  static const RunCode kRuns;
  constexpr Bits kFixedBlock{1, 2};
  BitWriter out = writer;
  out.put(Bits{last, 1} + kFixedBlock);
  std::size_t start = 0;
  for (std::size_t first = 1; first < plane.size(); first += 64) {
    for (auto changes = changes_from(plane, first); changes != 0; changes &= changes - 1) {
      const std::size_t end = first + std::countr_zero(changes);
      kRuns.put(out, plane[start], end - start);
      start = end;
    }
  }
  kRuns.put(out, plane[start], plane.size() - start);
  out.put(kRuns.code[kEndOfBlock]);
  writer = out;
}

void put_signs(BitWriter& out, Plane plane, bool last, std::uint8_t commoner,
               const Kernels& kernels) {
  static const std::array kCodes{SignCode(0x00), SignCode(0xFF)};
  const auto& [code, header, table] = kCodes[commoner & 1U];
  out.put({last, 1});
  header.write(out);
  out.put(code[plane[0]]);
  // From here on, `plane` starts with the last byte that was written.
  std::array<std::uint8_t, 1024> groups;
  while (plane.size() > 1) {
    const std::size_t count = kernels.gather_signs(
        plane.first(std::min(plane.size(), groups.size() * kSignGroup + 1)), groups.data());
    kernels.put_symbols(out, table, {groups.data(), count}, {});
    plane = plane.subspan(count * kSignGroup);
    if (count == groups.size()) continue;
    const std::size_t literals = std::min(kSignGroup, plane.size() - 1);
    for (std::size_t i = 1; i <= literals; ++i) out.put(code[plane[i]]);
    plane = plane.subspan(literals);
  }
  out.put(code[kEndOfBlock]);
}

}  // namespace trainline
