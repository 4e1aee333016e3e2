#include "processing/codec/literal_code.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace trainline {
namespace {

// From one spike to flat, and with falls so steep that the longest codes must be cut.
Sample::Counts random_counts(std::mt19937& random) {
  constexpr std::array kFalls{0.0, 0.3, 0.5, 0.62, 0.8, 0.95, 0.99, 1.0};
  const double fall = kFalls[random() % kFalls.size()];
  const unsigned step = random() % 2 == 0 ? 1 : random() % 256 | 1U;
  const unsigned shared = random() % 2 == 0 ? 1 : kQuad;
  const unsigned first = random() % 256 / shared * shared;
  const double peak = (64 + random() % 32000) * std::max(1 - fall, 1.0 / 256) / shared;
  Sample::Counts counts{};
  for (unsigned i = 0; i < counts.size(); ++i) {
    const unsigned rank = i / shared;
    counts[(first + i * step) % 256] = std::lround(peak * std::pow(fall, rank));
  }
  ++counts[first];
  return counts;
}

std::vector<std::uint8_t> written(SimdPath path, const SymbolTable& table, Bits before,
                                  std::span<const std::uint8_t> symbols) {
  std::vector<std::uint8_t> bytes(2 * symbols.size() + 2 + BitWriter::kOverrunBytes);
  BitWriter out{bytes.data(), before};
  kernels_for(path).put_symbols(out, table, symbols, {});
  out.put({1, 1});
  out.pad_to_byte();
  bytes.resize(out.next - bytes.data());
  return bytes;
}

TEST(LiteralCode, AnyCountsGiveAFullCodeThatEveryPathWritesAlike) {
  std::mt19937 random(1);
  std::array<unsigned, 3> kinds{};
  for (unsigned round = 0; round < 3000; ++round) {
    const Sample::Counts counts = random_counts(random);
    const LiteralCode literals(counts);
    ++kinds[literals.by_quads ? 0 : literals.table.small ? 1 : 2];
    unsigned space = 0;
    for (const unsigned length : literals.code.lengths()) {
      ASSERT_LE(length, SymbolTable::kLongest);
      if (length != 0) space += 1U << (SymbolTable::kLongest - length);
    }
    ASSERT_EQ(space, 1U << SymbolTable::kLongest);

    std::discrete_distribution<unsigned> likely(counts.begin(), counts.end());
    const unsigned strays = 1U << random() % 10;
    std::vector<std::uint8_t> symbols(random() % 1200);
    for (auto& symbol : symbols) symbol = random() % strays == 0 ? random() : likely(random);
    const unsigned begun = random() % 8;
    const Bits before{random() % (1U << begun), begun};

    std::vector<std::uint8_t> expected(2 * symbols.size() + 16);
    BitWriter out{expected.data(), before};
    for (const unsigned symbol : symbols) out.put(literals.code[symbol]);
    out.put({1, 1});
    out.pad_to_byte();
    expected.resize(out.next - expected.data());
    for (const SimdPath path : simd_paths()) {
      ASSERT_TRUE(written(path, literals.table, before, symbols) == expected)
          << simd_path_name(path) << ", round " << round;
    }
  }
  for (const unsigned kind : kinds) EXPECT_GT(kind, 100U);
}

}  // namespace
}  // namespace trainline
