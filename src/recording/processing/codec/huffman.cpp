#include "processing/codec/huffman.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <numeric>

#include "base/check.h"

namespace trainline {
namespace {

constexpr unsigned kLongestCode = 15;
using LengthCounts = std::array<unsigned, kLongestCode + 1>;
template <class T>
using SmallVector = boost::container::static_vector<T, 2 * kAlphabet>;

std::uint16_t reversed(unsigned code, unsigned length) {
  code = (code & 0x5555U) << 1U | (code >> 1U & 0x5555U);
  code = (code & 0x3333U) << 2U | (code >> 2U & 0x3333U);
  code = (code & 0x0F0FU) << 4U | (code >> 4U & 0x0F0FU);
  return __builtin_bswap16(code) >> (16 - length);
}

// How many leaves of a Huffman tree lie at each depth; deeper ones count as at `limit`.
// `nodes` are the leaves' weights in rising order. Inner nodes then arise in rising order too.
LengthCounts count_depths(SmallVector<std::uint32_t> nodes, unsigned limit) {
  const std::size_t leaves = nodes.size();
  std::array<std::uint16_t, 2 * kAlphabet> parent{};
  std::size_t leaf = 0;
  std::size_t inner = leaves;
  const auto take_lightest = [&] {
    const bool is_leaf = leaf < leaves && (inner == nodes.size() || nodes[leaf] <= nodes[inner]);
    const std::size_t node = is_leaf ? leaf++ : inner++;
    parent[node] = nodes.size();
    return nodes[node];
  };
  while (nodes.size() < 2 * leaves - 1) nodes.push_back(take_lightest() + take_lightest());

  std::array<std::uint16_t, 2 * kAlphabet> depth{};
  for (std::size_t node = nodes.size() - 1; node-- > 0;) depth[node] = depth[parent[node]] + 1;
  LengthCounts counts{};
  for (std::size_t node = 0; node < leaves; ++node)
    ++counts[std::min<unsigned>(depth[node], limit)];
  return counts;
}

// Cutting codes to `limit` leaves too many. Each step pairs one of them with the deepest leaf that
// can still go one level down.
void make_room(LengthCounts& counts, unsigned limit) {
  unsigned used = 0;
  for (unsigned length = 1; length <= limit; ++length) used += counts[length] << (limit - length);
  for (; used > 1U << limit; --used) {
    unsigned length = limit - 1;
    while (counts[length] == 0) --length;
    --counts[length];
    --counts[limit];
    counts[length + 1] += 2;
  }
}

// A symbol of the alphabet in which code lengths are sent.
struct LengthSymbol {
  unsigned symbol;
  Bits extra;
};

SmallVector<LengthSymbol> abbreviate(std::span<const std::uint8_t> lengths) {
  constexpr unsigned kRepeat = 16;  // The previous length, 3 to 6 times.
  SmallVector<LengthSymbol> symbols;
  for (std::size_t at = 0; at < lengths.size();) {
    unsigned repeats = 0;
    while (at > 0 && repeats < 6 && at + repeats < lengths.size() &&
           lengths[at + repeats] == lengths[at - 1]) {
      ++repeats;
    }
    if (repeats >= 3) {
      symbols.push_back({kRepeat, {repeats - 3, 2}});
      at += repeats;
    } else {
      symbols.push_back({lengths[at++], {}});
    }
  }
  return symbols;
}

}  // namespace

Huffman::Huffman(const Lengths& lengths) : lengths_(lengths) {
  LengthCounts counts{};
  for (const unsigned length : lengths) ++counts[length];
  LengthCounts next{};
  for (unsigned length = 2; length <= kLongestCode; ++length) {
    next[length] = (next[length - 1] + counts[length - 1]) * 2;
  }
  for (unsigned symbol = 0; symbol < kAlphabet; ++symbol) {
    const unsigned length = lengths[symbol];
    if (length != 0) codes_[symbol] = reversed(next[length]++, length);
  }
}

Huffman::Lengths Huffman::lengths_for(std::span<const std::uint32_t> weights, unsigned limit) {
  const std::uint64_t total = std::reduce(weights.begin(), weights.end(), std::uint64_t{0});
  check(total < UINT32_MAX / kAlphabet, "a weight leaves room for its symbol");
  // Rare symbols get about the weight of the longest code, so the tree foresees what they will
  // cost. They are also most of the symbols, and then need no sorting.
  const std::uint32_t least = (total * 7 / 8 >> limit) + 1;
  SmallVector<std::uint32_t> ranked;  // The weight, then the symbol.
  for (unsigned symbol = 0; symbol < weights.size(); ++symbol) {
    if (weights[symbol] != 0 && weights[symbol] <= least)
      ranked.push_back(least * kAlphabet + symbol);
  }
  const auto rare = static_cast<std::ptrdiff_t>(ranked.size());
  for (unsigned symbol = 0; symbol < weights.size(); ++symbol) {
    if (weights[symbol] > least) ranked.push_back(weights[symbol] * kAlphabet + symbol);
  }
  check(ranked.size() >= 2 && limit <= kLongestCode, "the code can exist");
  std::sort(ranked.begin() + rare, ranked.end());
  SmallVector<std::uint32_t> leaves;
  for (const std::uint32_t rank : ranked) leaves.push_back(rank / kAlphabet);
  LengthCounts counts = count_depths(leaves, limit);
  make_room(counts, limit);

  Lengths lengths{};
  unsigned length = limit;
  for (const std::uint32_t rank : ranked) {
    while (counts[length] == 0) --length;
    --counts[length];
    lengths[rank % kAlphabet] = length;
  }
  return lengths;
}

Huffman::Lengths fixed_code_lengths() {
  Huffman::Lengths lengths;
  lengths.fill(8);
  std::fill(&lengths[144], &lengths[256], 9);
  std::fill(&lengths[256], &lengths[280], 7);
  return lengths;
}

BlockHeader::BlockHeader(const Huffman& code) {
  constexpr Bits kDynamicBlock{2, 2};
  constexpr Bits kTwoDistances{1, 5};

  SmallVector<std::uint8_t> lengths(code.lengths().begin(), code.lengths().end());
  while (lengths.back() == 0) lengths.pop_back();
  const Bits copy_symbols{lengths.size() - (kEndOfBlock + 1), 5};
  lengths.insert(lengths.end(), {1, 1});
  const auto symbols = abbreviate({lengths.data(), lengths.size()});
  std::array<std::uint32_t, kLengthOrder.size()> weights{};
  for (const LengthSymbol& symbol : symbols) ++weights[symbol.symbol];
  const Huffman length_code(Huffman::lengths_for(weights, 7));

  BitWriter out{bytes_.data()};
  out.put(kDynamicBlock + copy_symbols + kTwoDistances + Bits{kLengthOrder.size() - 4, 4});
  for (const unsigned symbol : kLengthOrder) out.put({length_code[symbol].count, 3});
  for (const auto& [symbol, extra] : symbols) out.put(length_code[symbol] + extra);
  bit_count_ = (out.next - bytes_.data()) * 8 + out.pending.count;
}

void BlockHeader::write(BitWriter& writer) const {
  BitWriter out = writer;
  for (unsigned done = 0; done < bit_count_; done += BitWriter::kMostBits) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes_[done / 8], sizeof word);
    out.put({word & ((1ULL << BitWriter::kMostBits) - 1),
             std::min(BitWriter::kMostBits, bit_count_ - done)});
  }
  writer = out;
}

}  // namespace trainline
