#include "processing/planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace trainline {
namespace {

constexpr unsigned kSmallestSample = 64;  // A smaller plane cannot repay a block's header.
// Past these shares of a sample, in thousandths, the method would be slow or large.
constexpr unsigned kMostChangesForRuns = 30;
constexpr unsigned kMostOthersForSigns = 4;
constexpr unsigned kMostBitsForLiterals = 7800;
// About three standard deviations of the waste of a code that fits.
constexpr int kToleratedWasteBits = 50;
// The first few codes usually serve a whole train. If more are needed, the frames are too unlike
// each other for a large sample to repay its time.
constexpr unsigned kLastingCodes = 3;
constexpr unsigned kLastingSample = 16384;
constexpr unsigned kPassingSample = 2048;

int coded_bits(const Huffman& code, const Sample& sample) {
  std::uint16_t bits = 0;  // Narrow, for the sake of the vectoriser.
  for (unsigned byte = 0; byte < sample.counts.size(); ++byte) {
    bits += sample.counts[byte] * code.lengths()[byte];
  }
  return bits;
}
static_assert(Sample::kQuickSize * SymbolTable::kLongest <= UINT16_MAX);

int entropy_bits(const Sample& quick) {
  constexpr int kScale = 256;
  static const auto kTerms = [] {
    std::array<int, Sample::kQuickSize + 1> terms{};
    for (unsigned n = 1; n < terms.size(); ++n) terms[n] = std::lround(kScale * n * std::log2(n));
    return terms;
  }();
  int sum = kTerms[quick.size];
  for (const unsigned count : quick.counts) sum -= kTerms[count];
  return sum / kScale;
}

Huffman fit_code(const Sample& sample) {
  constexpr unsigned kTotalWeight = 2U << SymbolTable::kLongest;
  std::array<std::uint32_t, kEndOfBlock + 1> weights{};
  weights.back() = 1;
  const unsigned scale = kTotalWeight / sample.size;
  for (unsigned byte = 0; byte < kEndOfBlock; ++byte)
    weights[byte] = sample.counts[byte] * scale + 1;
  return Huffman::for_weights(weights, SymbolTable::kLongest);
}

SymbolTable make_table(const Huffman& code, const Sample& sample) {
  std::array<Bits, 256> codes;
  std::size_t bits = 0;
  for (unsigned byte = 0; byte < codes.size(); ++byte) {
    codes[byte] = code[byte];
    bits += std::size_t{sample.counts[byte]} * codes[byte].count;
  }
  return {codes, bits > std::size_t{6} * sample.size};
}

}  // namespace

LiteralCode::LiteralCode(const Sample& sample)
    : code(fit_code(sample)), header(code), table(make_table(code, sample)) {}

Plan Planner::plan(const Sample& quick, const std::function<Sample(unsigned)>& take_sample) {
  const auto at_most = [&quick](unsigned amount, unsigned thousandths) {
    return amount * 1000 <= quick.size * thousandths;
  };
  if (quick.size < kSmallestSample) return {Plan::Method::stored};
  if (at_most(quick.changes, kMostChangesForRuns)) return {Plan::Method::runs};
  const unsigned positive = quick.counts[0x00];
  const unsigned negative = quick.counts[0xFF];
  if (at_most(quick.size - positive - negative, kMostOthersForSigns)) {
    return {Plan::Method::signs, static_cast<std::uint8_t>(negative > positive ? 0xFF : 0x00)};
  }

  const int entropy = entropy_bits(quick);
  const Known* best = nullptr;
  int best_bits = std::numeric_limits<int>::max();
  for (const Known& known : known_) {
    if (!known.code) break;
    const int bits = coded_bits(known.code->code, quick);
    if (bits < best_bits) std::tie(best, best_bits) = std::pair(&known, bits);
  }
  if (best == nullptr || best_bits - entropy > best->usual_waste + kToleratedWasteBits) {
    auto code = std::make_shared<const LiteralCode>(
        take_sample(made_ < kLastingCodes ? kLastingSample : kPassingSample));
    best_bits = coded_bits(code->code, quick);
    best = &(known_[made_++ % known_.size()] = {std::move(code), best_bits - entropy});
  }
  if (!at_most(best_bits, kMostBitsForLiterals)) return {Plan::Method::stored};
  return {.method = Plan::Method::literals, .literals = best->code.get()};
}

}  // namespace trainline
