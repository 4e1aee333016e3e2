#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "processing/codec/literal_code.h"
#include "processing/codec/sample.h"

namespace trainline {

struct Plan {
  enum class Method : std::uint8_t { stored, runs, runs_of_signs, signs, literals };
  Method method = Method::stored;
  std::uint8_t commoner_sign = 0;
  const LiteralCode* literals = nullptr;  // Valid until the next plan.
  std::uint64_t edition = 0;              // Changes whenever some code does.

  bool operator==(const Plan&) const = default;
};

// Chooses how to write the successive segments of one plane, frame after frame. It keeps the last
// few codes, and makes a new one only when none of them fits. A code starts rough, and improves
// with the segments that it serves.
class Planner {
 public:
  // Bytes whose codes would take more than `most_millibits` each are stored.
  // `take_full_sample` is called when a new code is needed.
  Plan plan(const Sample& quick, std::size_t segment_bytes, unsigned most_millibits,
            const std::function<Sample()>& take_full_sample);

 private:
  struct Known {
    explicit Known(const Sample& sample)
        : counts(sample.counts()), counted(sample.size()), fitted_to(counted), literals(counts) {}

    // True if that gave a better code.
    bool learn(const Sample::Counts& more, unsigned size);

    Sample::Counts counts;  // Of the samples that it has served.
    unsigned counted;
    unsigned fitted_to;
    LiteralCode literals;
    // The bits by which it missed a quick sample's entropy when it was made. Small samples and
    // whole-bit codes make that more than zero.
    int usual_waste = 0;
    std::uint64_t last_used = 0;
  };

  Known& add_code(const Sample& full);

  std::vector<Known> known_;
  std::uint64_t plans_ = 0;
  std::uint64_t edition_ = 0;
  std::size_t misfit_bits_ = 0;  // What codes that did not fit have cost since the last new one.
};

}  // namespace trainline
