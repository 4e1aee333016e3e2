#include "sources/crystals.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "sources/dice.h"

namespace trainline {
namespace {

// One stretch in twenty is a burst, which makes 5% of all frames hits.
constexpr unsigned kBurstTrains = 30;
constexpr unsigned kStretchesPerBurst = 20;
constexpr unsigned kHitsPerMilleInBurst = 600;
constexpr unsigned kHitsPerMilleOtherwise = 21;

// The background's mean, in twentieths of a photon a pixel.
constexpr unsigned kWeakestPulse = 15;
constexpr unsigned kStrongestPulse = 45;

constexpr unsigned kFewestSpots = 30;
constexpr unsigned kMostSpots = 90;
constexpr unsigned kWeakestSpot = 60;  // Photons. The others have 2, 4 or 8 times as many.

// Apart from those of synthetic.cpp.
enum Stream : std::uint64_t { crystal = 100, strength, background, lattice, spot };

// Turns twelve random bits into a number of photons.
using PoissonTable = std::array<std::uint8_t, 4096>;

PoissonTable poisson_table(unsigned twentieths) {
  std::vector<std::uint64_t> sums;
  for (std::uint64_t weight = 1ULL << 32U, sum = 0; weight != 0;) {
    sums.push_back(sum += weight);
    weight = weight * twentieths / (20 * sums.size());
  }
  PoissonTable table{};
  for (std::size_t i = 0; i < table.size(); ++i) {
    const std::uint64_t middle = sums.back() * (2 * i + 1) / (2 * table.size());
    table[i] = std::ranges::upper_bound(sums, middle) - sums.begin();
  }
  return table;
}

const PoissonTable& background_of(const Shot& shot) {
  static const std::vector<PoissonTable> tables = [] {
    std::vector<PoissonTable> all;
    for (unsigned it = kWeakestPulse; it <= kStrongestPulse; ++it) all.push_back(poisson_table(it));
    return all;
  }();
  return tables[Dice{shot.seed, strength, raw(shot.train), shot.position}.below(tables.size())];
}

// A spot is about two pixels wide.
void add_spots(const Shot& shot, const Shape& shape, unsigned module,
               std::span<std::uint16_t> photons) {
  Dice all{shot.seed, lattice, raw(shot.train), shot.position};
  for (unsigned left = kFewestSpots + all.below(kMostSpots - kFewestSpots + 1); left > 0; --left) {
    if (all.below(shape.modules) != module) continue;
    Dice dice{shot.seed, spot, raw(shot.train), shot.position, left};
    // In 256ths of a pixel.
    const std::uint64_t top = dice.below(shape.rows * 256), side = dice.below(shape.cols * 256);
    for (unsigned count = kWeakestSpot << dice.below(4); count > 0; --count) {
      const std::uint64_t bits = dice.next();
      const auto byte = [bits](unsigned at) { return bits >> (8 * at) & 255U; };
      const std::uint64_t row = (top + byte(0) + byte(1) + byte(2) - 384) / 256;
      const std::uint64_t col = (side + byte(3) + byte(4) + byte(5) - 384) / 256;
      if (row < shape.rows && col < shape.cols) ++photons[row * shape.cols + col];
    }
  }
}

}  // namespace

bool meets_crystal(const Shot& shot) {
  const bool in_burst = (raw(shot.train) / kBurstTrains + shot.seed) % kStretchesPerBurst == 0;
  return Dice{shot.seed, crystal, raw(shot.train), shot.position}.below(1000) <
         (in_burst ? kHitsPerMilleInBurst : kHitsPerMilleOtherwise);
}

void add_crystal_scene(const Shot& shot, const Shape& shape, unsigned module,
                       std::span<const std::uint8_t> gain, unsigned saturation, std::byte* frame) {
  constexpr std::size_t kPixelsPerDraw = 5;
  thread_local std::vector<std::uint16_t> scratch;
  scratch.resize(gain.size() + kPixelsPerDraw);
  const std::span photons(scratch);
  const PoissonTable& table = background_of(shot);
  Dice dice{shot.seed, background, module, raw(shot.train), shot.position};
  for (std::size_t first = 0; first < gain.size(); first += kPixelsPerDraw) {
    const std::uint64_t bits = dice.next();
#pragma GCC unroll 5
    for (std::size_t i = 0; i < kPixelsPerDraw; ++i) {
      photons[first + i] = table[(bits >> (12 * i)) % table.size()];
    }
  }
  if (meets_crystal(shot)) add_spots(shot, shape, module, photons);
  for (std::size_t i = 0; i < gain.size(); ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, frame + 2 * i, 2);
    pixel = std::min(pixel + unsigned{photons[i]} * gain[i], saturation);
    std::memcpy(frame + 2 * i, &pixel, 2);
  }
}

}  // namespace trainline
