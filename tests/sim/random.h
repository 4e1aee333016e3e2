#pragma once

#include <cstdint>
#include <initializer_list>
#include <utility>
#include <vector>

#include "base/time.h"

namespace trainline::sim {

// SplitMix64's finaliser.
constexpr std::uint64_t mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9ULL;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebULL;
  return bits ^ (bits >> 31U);
}

// The standard distributions differ between libraries, and a seed must mean the same everywhere.
// For the same reason, never draw twice among the arguments of one call.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix(seed)) {}

  std::uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15ULL); }
  unsigned below(std::size_t bound) { return static_cast<unsigned>(next() % bound); }
  unsigned between(unsigned least, unsigned most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration{next() % static_cast<std::uint64_t>((most - least).count() + 1)};
  }
  bool percent(unsigned chance) { return below(100) < chance; }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class T>
  T pick(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }
  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace trainline::sim
