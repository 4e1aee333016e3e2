#include "processing/codec/literal_code.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace trainline {
namespace {

// A chi-squared test of whether one length for each quad would cost next to nothing.
bool is_smooth(const Sample::Counts& counts) {
  constexpr float kMostCost = 0.04F;  // About 0.03 bits for each byte.
  float cost = 0;
  float total = 0;
  for (unsigned first = 0; first < counts.size(); first += kQuad) {
    float sum = 0;
    float squares = 0;
    for (const float count : std::span(counts).subspan(first, kQuad)) {
      sum += count;
      squares += count * count;
    }
    if (sum > 0) cost += kQuad * squares / sum - sum - (kQuad - 1);  // Less what chance gives.
    total += sum;
  }
  return cost <= kMostCost * total;
}

// A code by quads needs a smaller sample, is quicker to make, and fits a SmallTable.
Huffman fit_code(const Sample::Counts& counts, bool by_quads) {
  constexpr unsigned kSeenOnce = 8;  // The weight, where that of an unseen byte is 1.
  const unsigned shared_bits = by_quads ? std::countr_zero(kQuad) : 0;
  const unsigned end = kEndOfBlock >> shared_bits;
  std::array<std::uint32_t, kEndOfBlock + 1> weights{};
  for (unsigned byte = 0; byte < kEndOfBlock; ++byte) {
    weights[byte >> shared_bits] += counts[byte] * kSeenOnce + 1;
  }
  weights[end] = 1;
  const auto fitted =
      Huffman::lengths_for(std::span(weights).first(end + 1), SymbolTable::kLongest - shared_bits);
  // The end of the block fills its quad with symbols that are never used.
  Huffman::Lengths lengths{};
  for (unsigned symbol = 0; symbol >> shared_bits <= end; ++symbol) {
    lengths[symbol] = fitted[symbol >> shared_bits] + shared_bits;
  }
  return Huffman(lengths);
}

// Where a SmallTable of single bytes should start, if it would hold nearly all that were counted.
std::optional<std::uint8_t> small_range(const Sample::Counts& counts) {
  constexpr unsigned kMostOutside = 10;  // In thousandths. Each sends a vector the slow way.
  const std::uint8_t first =
      std::ranges::max_element(counts) - counts.begin() - SmallTable::kEntries / 2;
  const unsigned total = std::reduce(counts.begin(), counts.end(), 0U);
  unsigned outside = total;
  for (unsigned i = 0; i < SmallTable::kEntries; ++i) {
    outside -= counts[(first + i) % counts.size()];
  }
  if (outside * 1000 > total * kMostOutside) return std::nullopt;
  return first;
}

SymbolTable make_table(const Huffman& code, const Sample::Counts& counts, bool by_quads) {
  std::array<Bits, 256> codes;
  int bits_over_six = 0;
  for (unsigned byte = 0; byte < codes.size(); ++byte) {
    codes[byte] = code[byte];
    bits_over_six += counts[byte] * (code.lengths()[byte] - 6);
  }
  SymbolTable table(codes, bits_over_six > 0);
  if (const auto first = by_quads ? 0 : small_range(counts)) {
    table.small.emplace(codes, by_quads, *first);
  }
  return table;
}

}  // namespace

LiteralCode::LiteralCode(const Sample::Counts& counts)
    : by_quads(is_smooth(counts)),
      code(fit_code(counts, by_quads)),
      header(code),
      table(make_table(code, counts, by_quads)) {}

}  // namespace trainline
