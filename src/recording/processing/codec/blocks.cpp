#include "processing/codec/blocks.h"

#include <algorithm>
#include <bit>

#include "processing/codec/huffman.h"

namespace trainline {
namespace {

constexpr unsigned kShortestCopy = 3;
constexpr unsigned kLongestCopy = 258;

// The symbol for a copy's length and its extra bits (RFC 1951, 3.2.5).
Bits copy_length(const Huffman& code, unsigned length) {
  if (length == kLongestCopy) return code[kLongestCopySymbol];
  const unsigned excess = length - kShortestCopy;
  const unsigned extra = std::max<int>(std::bit_width(excess), 3) - 3;
  return code[kEndOfBlock + 1 + 4 * extra + (excess >> extra)] +
         Bits{excess % (1U << extra), extra};
}

// A code, with the bits for each number of repeats of the previous byte.
struct RunCode {
  Huffman code;
  std::array<Bits, kLongestCopy + 1> repeats;                     // Empty for too few.
  std::array<std::array<Bits, kShortestCopy + 1>, 256> literals;  // Each byte, so many times.
  Bits four_longest;

  RunCode(const Huffman& given, Bits distance_one) : code(given) {
    for (unsigned length = kShortestCopy; length <= kLongestCopy; ++length) {
      repeats[length] = copy_length(code, length) + distance_one;
    }
    for (unsigned byte = 0; byte < literals.size(); ++byte) {
      for (unsigned times = 1; times <= kShortestCopy; ++times) {
        literals[byte][times] = literals[byte][times - 1] + code[byte];
      }
    }
    for (int i = 0; i < 4; ++i) four_longest = four_longest + repeats[kLongestCopy];
  }

  // Without a branch for the short runs, whose lengths cannot be predicted.
  [[gnu::always_inline]] void put(BitWriter& out, std::uint8_t value, std::size_t length) const {
    std::size_t left = length - 1;
    if (left <= kLongestCopy) [[likely]] {
      return out.put(literals[value][left < kShortestCopy ? length : 1] + repeats[left]);
    }
    out.put(literals[value][1]);
    for (; left >= 4 * kLongestCopy; left -= 4 * kLongestCopy) out.put(four_longest);
    for (; left > kLongestCopy; left -= kLongestCopy) out.put(repeats[kLongestCopy]);
    out.put(literals[value][left < kShortestCopy ? left : 0] + repeats[left]);
  }

  // With the end of the block.
  void put_all(BitWriter& writer, Plane plane, const Kernels& kernels) const {
    BitWriter out = writer;
    constexpr std::size_t kAtOnce = 4096;
    std::array<std::uint16_t, kAtOnce + kChangesAtOnce>
        changes;  // NOLINT(*-member-init): only what is filled is read.
    std::size_t start = 0;
    for (std::size_t first = 0; first + 1 < plane.size(); first += kAtOnce) {
      const Plane part = plane.subspan(first, std::min(kAtOnce + 1, plane.size() - first));
      const std::size_t count = kernels.list_changes(part, changes.data());
      for (const std::size_t at : std::span(changes).first(count)) {
        put(out, plane[start], first + at - start);
        start = first + at;
      }
    }
    put(out, plane[start], plane.size() - start);
    out.put(code[kEndOfBlock]);
    writer = out;
  }
};

// Fitted to sparse photon counts, and to the high bytes of dim frames.
Huffman code_for_runs_of_signs() {
  std::array<std::uint32_t, kLongestCopySymbol + 1> weights{};
  std::fill(weights.begin(), &weights[kEndOfBlock + 1], 1);
  std::fill(&weights[kEndOfBlock + 1], weights.end(), 160);
  std::ranges::copy(std::array{4000, 2000, 300, 100, 50, 50}, weights.begin());
  weights[0xFE] = 50;
  weights[0xFF] = 1000;
  weights[kLongestCopySymbol] = 4000;
  return Huffman(Huffman::lengths_for(weights, SymbolTable::kLongest));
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

void put_runs(BitWriter& out, Plane plane, bool last, const Kernels& kernels) {
  static const RunCode kRuns(Huffman(fixed_code_lengths()), {0, 5});
  constexpr Bits kFixedBlock{1, 2};
  out.put(Bits{last, 1} + kFixedBlock);
  kRuns.put_all(out, plane, kernels);
}

void put_runs_of_signs(BitWriter& out, Plane plane, bool last, const Kernels& kernels) {
  static const RunCode kRuns(code_for_runs_of_signs(), {0, 1});
  static const BlockHeader kHeader(kRuns.code);
  out.put({last, 1});
  kHeader.write(out);
  kRuns.put_all(out, plane, kernels);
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
