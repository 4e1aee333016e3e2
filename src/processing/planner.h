#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>

#include "processing/huffman.h"
#include "processing/kernels.h"

namespace trainline {

// Some of a plane's bytes, taken in short stretches from all over it.
struct Sample {
  static constexpr unsigned kQuickSize = 512;  // At most, for the choice that each frame needs.

  std::array<std::uint16_t, 256> counts{};
  unsigned size = 0;
  unsigned changes = 0;  // How many bytes differ from the one before, in the same stretch.
};

// A code of literals only, fitted to a sample. Every byte has a code, seen or not.
struct LiteralCode {
  explicit LiteralCode(const Sample& sample);

  Huffman code;
  BlockHeader header;
  SymbolTable table;
};

struct Plan {
  enum class Method : std::uint8_t { stored, runs, signs, literals };
  Method method = Method::stored;
  std::uint8_t commoner_sign = 0;
  const LiteralCode* literals = nullptr;  // Valid until the next plan.
};

// Chooses how to write one plane of successive frames. Making a code takes as long as using it on
// a frame, so the last few are kept, and a new one is made only when none of them fits.
class Planner {
 public:
  // `take_sample` is asked for a larger sample, of at most the given size, to make a code from.
  Plan plan(const Sample& quick, const std::function<Sample(unsigned)>& take_sample);

 private:
  struct Known {
    std::shared_ptr<const LiteralCode> code;
    // The bits by which it missed a quick sample's entropy when it was new. Small samples and
    // whole-bit codes make that more than zero.
    int usual_waste = 0;
  };

  std::array<Known, 8> known_;
  unsigned made_ = 0;
};

}  // namespace trainline
