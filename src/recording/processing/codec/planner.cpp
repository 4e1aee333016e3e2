#include "processing/codec/planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace trainline {
namespace {

constexpr unsigned kSmallestSample = 64;  // A smaller plane cannot repay a block's header.
constexpr std::size_t kFewestForRunsOfSigns = 16 << 10;  // Nor can fewer bytes repay this one.
// Past these shares of a sample, in thousandths, the method would be slow or large.
constexpr unsigned kMostChangesForRuns = 30;
constexpr unsigned kMostChangesForRunsOfSigns = 60;
constexpr unsigned kMostOthersForRunsOfSigns = 100;
constexpr unsigned kMostOthersForSigns = 4;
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

}  // namespace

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

Plan Planner::plan(const Sample& quick, std::size_t segment_bytes, unsigned most_millibits,
                   const std::function<Sample()>& take_full_sample) {
  const unsigned size = quick.size();
  const auto at_most = [size](unsigned amount, unsigned thousandths) {
    return amount * 1000 <= size * thousandths;
  };
  if (size < kSmallestSample) return {Plan::Method::stored};
  const unsigned positive = quick.count(0x00);
  const unsigned negative = quick.count(0xFF);
  const unsigned others = size - positive - negative;
  const unsigned changes = quick.changes();
  if (segment_bytes >= kFewestForRunsOfSigns && at_most(changes, kMostChangesForRunsOfSigns) &&
      at_most(others, kMostOthersForRunsOfSigns)) {
    return {Plan::Method::runs_of_signs};
  }
  if (at_most(changes, kMostChangesForRuns)) return {Plan::Method::runs};
  if (at_most(others, kMostOthersForSigns)) {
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
  if (!fits) misfit_bits_ += excess * segment_bytes / size;
  const bool is_new = best == nullptr || misfit_bits_ >= kMisfitBitsForNewCode;
  if (is_new) best = &add_code(take_full_sample());
  if (is_new || (fits && best->learn(counts, size))) {
    ++edition_;
    best_bits = coded_bits(best->literals.code, counts);
    best->usual_waste = best_bits - entropy;
  }
  best->last_used = ++plans_;
  if (!at_most(best_bits, most_millibits)) return {Plan::Method::stored};
  return {.method = Plan::Method::literals, .literals = &best->literals, .edition = edition_};
}

}  // namespace trainline
