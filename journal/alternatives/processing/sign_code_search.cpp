// The best deflate code for the signs of noise, for journal/encoder.md.
// g++ -std=c++20 -O2 sign_code_search.cpp -o search && ./search GROUP HISTORY
//
// The commoner sign takes 1 bit and the other 2. A 64th of the code is kept for other bytes, and
// every way to share the rest among copies of 3 to 8 bytes from 1 to 4 back is tried.

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

using Lengths = std::array<int, 9>;  // Bits by a copy's length or distance; 0 for no code.

// All choices from `bits` for the places `first` to `last` that fill `room` 64ths of a code.
void choose(Lengths lengths, int first, int last, const std::vector<int>& bits, int room,
            std::vector<Lengths>& found) {
  if (first > last) {
    if (room == 0) found.push_back(lengths);
    return;
  }
  for (const int choice : bits) {
    lengths[first] = choice;
    choose(lengths, first + 1, last, bits, room - (choice == 0 ? 0 : 64 >> choice), found);
  }
}

int shortest(unsigned signs, int history, int end, const Lengths& copy, const Lengths& distance) {
  std::array<int, 32> from{};
  for (int at = end - 1; at >= history; --at) {
    from[at] = from[at + 1] + 1 + static_cast<int>(signs >> at & 1U);
    for (int back = 1; back <= std::min(at, 4); ++back) {
      if (distance[back] == 0) continue;
      const int most = std::min({8, end - at, std::countr_zero((signs ^ signs << back) >> at)});
      for (int n = 3; n <= most; ++n) {
        if (copy[n] != 0) from[at] = std::min(from[at], from[at + n] + copy[n] + distance[back]);
      }
    }
  }
  return from[history];
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int group = std::atoi(argv[1]);
  const int history = std::atoi(argv[2]);
  const int end = group + history;
  std::vector<double> chance(1U << end);
  for (unsigned signs = 0; signs < chance.size(); ++signs) {
    const int negatives = std::popcount(signs);
    for (const double p : {0.37, 0.59}) {  // The common mode moves each chip's share of negatives.
      chance[signs] += std::pow(p, negatives) * std::pow(1 - p, end - negatives) / 2;
    }
  }
  std::vector<Lengths> copies;
  std::vector<Lengths> distances;
  choose({}, 3, 8, {0, 3, 4, 5, 6}, 15, copies);
  choose({}, 1, 4, {0, 1, 2, 3}, 64, distances);

  double best = 2;
  for (const Lengths& copy : copies) {
    for (const Lengths& distance : distances) {
      double bits = 0;
      for (unsigned signs = 0; signs < chance.size(); ++signs) {
        bits += chance[signs] * shortest(signs, history, end, copy, distance) / group;
      }
      if (bits >= best) continue;
      best = bits;
      std::printf("%.4f bits; copies of 3 to 8:", bits);
      for (int n = 3; n <= 8; ++n) std::printf(" %d", copy[n]);
      std::printf("; from 1 to 4 back: %d %d %d %d\n", distance[1], distance[2], distance[3],
                  distance[4]);
    }
  }
}
