#pragma once

// All that a processing stage needs (docs/plugins.md). It links against nothing.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace trainline::stages {

inline constexpr std::int16_t kMasked = -32768;  // A pixel that is bad in this frame.
inline constexpr std::int16_t kClipped = 32767;  // Saturated, or at least so bright.
inline constexpr std::size_t kMostValues = 512;  // In one train's result.

// The detector, and the other keys of the stage's table in the configuration.
struct Setup {
  unsigned modules = 0;
  unsigned rows = 0;
  unsigned cols = 0;
  std::map<std::string, double> numbers;  // Booleans are 0 and 1.
  std::map<std::string, std::string> texts;

  [[nodiscard]] double number(const std::string& key, double fallback) const {
    const auto found = numbers.find(key);
    return found == numbers.end() ? fallback : found->second;
  }
};

// It is valid, and read-only, during the call that it is given to.
struct Train {
  std::uint64_t id = 0;
  std::uint32_t run = 0;  // 0 between runs, when there are fewer frames.
  unsigned frames = 0;
  double adu_per_photon = 0;
  std::span<const unsigned> modules;    // Those that are present. Others' frames hold nonsense.
  std::span<const std::uint32_t> hits;  // Positions.
  std::size_t frame_pixels = 0;
  const std::int16_t* pixels = nullptr;

  // Corrected ADU, row by row.
  [[nodiscard]] std::span<const std::int16_t> frame(unsigned module, unsigned position) const {
    return {pixels + (std::size_t{module} * frames + position) * frame_pixels, frame_pixels};
  }
};

// Each builder has its own, in a process of its own. It sees only that builder's trains, may see
// one that another has seen, and is made anew after a crash or a missed deadline.
class Stage {
 public:
  virtual ~Stage() = default;
  // What it returns is stored with the train, and shown live. It may throw.
  virtual std::vector<float> process(const Train& train) = 0;
};

}  // namespace trainline::stages

// Names a plugin's Stage, which is constructed from a Setup. The symbol has the SDK's version.
#define TRAINLINE_STAGE_PLUGIN(Class)                                         \
  extern "C" __attribute__((visibility("default"))) trainline::stages::Stage* \
  trainline_stage_plugin_1(const trainline::stages::Setup& setup) {           \
    return new Class(setup);                                                  \
  }
