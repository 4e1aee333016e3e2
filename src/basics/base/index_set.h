#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <vector>

namespace trainline {

// A set of modules, or of storage nodes.
struct IndexSet {
  static constexpr unsigned kCapacity = 128;
  std::uint64_t low = 0;   // A bit for each of 0 to 63.
  std::uint64_t high = 0;  // And for the rest.

  static constexpr IndexSet first(unsigned count) {
    const auto ones = [](unsigned bits) { return bits >= 64 ? ~0ULL : (1ULL << bits) - 1; };
    return {ones(count), count > 64 ? ones(count - 64) : 0};
  }
  // Empty if the index is beyond the capacity.
  static constexpr IndexSet only(unsigned index) {
    const std::uint64_t bit = 1ULL << index % 64;
    return {index / 64 == 0 ? bit : 0, index / 64 == 1 ? bit : 0};
  }
  [[nodiscard]] constexpr bool contains(unsigned index) const {
    return !(*this & only(index)).empty();
  }
  [[nodiscard]] constexpr unsigned size() const { return std::popcount(low) + std::popcount(high); }
  [[nodiscard]] constexpr bool empty() const { return (low | high) == 0; }
  // kCapacity if it is empty.
  [[nodiscard]] constexpr unsigned lowest() const {
    return low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high);
  }
  // One more than the highest member, or 0.
  [[nodiscard]] constexpr unsigned width() const {
    return high != 0 ? 64 + std::bit_width(high) : std::bit_width(low);
  }
  constexpr void insert(unsigned index) { *this = *this | only(index); }
  constexpr void erase(unsigned index) { *this = *this - only(index); }
  [[nodiscard]] std::vector<unsigned> members() const;

  constexpr IndexSet operator-(IndexSet other) const {
    return {low & ~other.low, high & ~other.high};
  }
  constexpr IndexSet operator&(IndexSet other) const {
    return {low & other.low, high & other.high};
  }
  constexpr IndexSet operator|(IndexSet other) const {
    return {low | other.low, high | other.high};
  }
  auto operator<=>(const IndexSet&) const = default;
};
using ModuleSet = IndexSet;
using StorageSet = IndexSet;

}  // namespace trainline
