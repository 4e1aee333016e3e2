#include "processing/planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

namespace trainline {
namespace {

constexpr unsigned kSmallestSample = 64;  // A smaller plane cannot repay a block's header.
// Past these shares of a sample, in thousandths, the method would be slow or large.
constexpr unsigned kMostChangesForRuns = 30;
constexpr unsigned kMostOthersForSigns = 4;
constexpr unsigned kMostBitsForLiterals = 7800;
// About three standard deviations of the waste of a code that fits.
constexpr int kToleratedWasteBits = 50;
// A new code must be worth its time, which for small frames takes several that no code fits.
constexpr std::size_t kMisfitBitsForNewCode = 6000;
constexpr std::size_t kMostCodes = 8;
// A code is fitted again whenever its counts have grown by this factor, until they are enough.
constexpr unsigned kGrowthToRefit = 4;
constexpr unsigned kEnoughCounted = 32768;

int coded_bits(const Huffman& code, const Sample::Counts& counts) {
  std::uint16_t bits = 0;  // Narrow, for the sake of the vectoriser.
  for (unsigned byte = 0; byte < counts.size(); ++byte) {
    bits += counts[byte] * code.lengths()[byte];
  }
  return bits;
}
static_assert(Sample::kQuickSize * SymbolTable::kLongest <= UINT16_MAX);

int entropy_bits(const Sample::Counts& counts, unsigned size) {
  constexpr int kScale = 256;
  static const auto kTerms = [] {
    std::array<int, Sample::kQuickSize + 1> terms{};
    for (unsigned n = 1; n < terms.size(); ++n) terms[n] = std::lround(kScale * n * std::log2(n));
    return terms;
  }();
  int sum = kTerms[size];
  for (const unsigned count : counts) sum -= kTerms[count];
  return sum / kScale;
}

// Whether giving the bytes of each quad one length would cost next to nothing, by a chi-squared
// test.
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
  // The end of the block fills its quad with copies that are never used.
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
  for (unsigned i = 0; i < SmallTable::kEntries; ++i)
    outside -= counts[(first + i) % counts.size()];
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
  if (const auto first = by_quads ? 0 : small_range(counts))
    table.small.emplace(codes, by_quads, *first);
  return table;
}

}  // namespace

LiteralCode::LiteralCode(const Sample::Counts& counts)
    : by_quads(is_smooth(counts)),
      code(fit_code(counts, by_quads)),
      header(code),
      table(make_table(code, counts, by_quads)) {}

bool Planner::Known::learn(const Sample::Counts& more, unsigned size) {
  static_assert(kEnoughCounted + Sample::kQuickSize <= UINT16_MAX);
  if (counted >= kEnoughCounted) return false;
  for (unsigned byte = 0; byte < counts.size(); ++byte) counts[byte] += more[byte];
  counted += size;
  if (counted < std::min(fitted_to * kGrowthToRefit, kEnoughCounted)) return false;
  fitted_to = counted;
  literals = LiteralCode(counts);
  return true;
}

Planner::Known& Planner::add_code(const Sample& full) {
  misfit_bits_ = 0;
  if (known_.size() < kMostCodes) return known_.emplace_back(full);
  return *std::ranges::min_element(known_, {}, &Known::last_used) = Known(full);
}

Plan Planner::plan(const Sample& quick, std::size_t plane_bytes,
                   const std::function<Sample()>& take_full_sample) {
  const unsigned size = quick.size();
  const auto at_most = [size](unsigned amount, unsigned thousandths) {
    return amount * 1000 <= size * thousandths;
  };
  if (size < kSmallestSample) return {Plan::Method::stored};
  if (at_most(quick.changes(), kMostChangesForRuns)) return {Plan::Method::runs};
  const unsigned positive = quick.count(0x00);
  const unsigned negative = quick.count(0xFF);
  if (at_most(size - positive - negative, kMostOthersForSigns)) {
    return {Plan::Method::signs, static_cast<std::uint8_t>(negative > positive ? 0xFF : 0x00)};
  }

  const Sample::Counts counts = quick.counts();
  const int entropy = entropy_bits(counts, size);
  Known* best = nullptr;
  int best_bits = std::numeric_limits<int>::max();
  for (Known& known : known_) {
    const int bits = coded_bits(known.literals.code, counts);
    if (bits < best_bits) std::tie(best, best_bits) = std::pair(&known, bits);
  }
  const int excess = best == nullptr ? 0 : best_bits - entropy - best->usual_waste;
  const bool fits = excess <= kToleratedWasteBits;
  if (!fits) misfit_bits_ += excess * plane_bytes / size;
  const bool is_new = best == nullptr || misfit_bits_ >= kMisfitBitsForNewCode;
  if (is_new) best = &add_code(take_full_sample());
  if (is_new || (fits && best->learn(counts, size))) {
    best_bits = coded_bits(best->literals.code, counts);
    best->usual_waste = best_bits - entropy;
  }
  best->last_used = ++plans_;
  if (!at_most(best_bits, kMostBitsForLiterals)) return {Plan::Method::stored};
  return {.method = Plan::Method::literals, .literals = &best->literals};
}

}  // namespace trainline
