#pragma once

#include <cstdint>
#include <initializer_list>

namespace trainline {

// Random numbers in integer arithmetic (SplitMix64), so that every machine draws the same ones.
class Dice {
 public:
  // Each distinct key starts an independent stream.
  Dice(std::initializer_list<std::uint64_t> key) {
    for (const std::uint64_t part : key) state_ = next() ^ part;
  }

  std::uint64_t next() {
    std::uint64_t x = state_ += 0x9E3779B97F4A7C15;
    x = (x ^ (x >> 30U)) * 0xBF58476D1CE4E5B9;
    x = (x ^ (x >> 27U)) * 0x94D049BB133111EB;
    return x ^ (x >> 31U);
  }

  std::uint32_t below(std::uint32_t limit) { return ((next() >> 32U) * limit) >> 32U; }

  // Mean 0, from the sum of twelve uniform numbers.
  std::int32_t normal(std::int32_t sigma) {
    constexpr std::int64_t kOne = 1 << 16;
    std::int64_t sum = -6 * (kOne - 1);
    for (int draw = 0; draw < 3; ++draw) {
      const std::uint64_t bits = next();
      for (unsigned shift = 0; shift < 64; shift += 16) sum += std::uint16_t(bits >> shift);
    }
    return static_cast<std::int32_t>((sum * sigma + kOne / 2) >> 16);
  }

 private:
  std::uint64_t state_ = 0;
};

}  // namespace trainline
