#pragma once

#include <cstdint>

#include "base/gain_mode.h"

// A JUNGFRAU pixel is two bits for its gain stage, and then 14 bits from the ADC.
namespace trainline::jungfrau {

inline constexpr std::uint16_t kAdcBits = 0x3FFF;
inline constexpr std::uint16_t kSaturated = 0xC000;  // ADC 0 in the last stage.
inline constexpr unsigned kNoStage = 3;
inline constexpr unsigned kCells = 16;

// The bits are 00, 01 and 11 for stages 0, 1 and 2. 10 is invalid, and gives kNoStage.
constexpr unsigned stage_of(unsigned word) { return word >> 14U ^ word >> 15U; }

// Besides kSaturated, the word of a pixel that has had too much light. In these modes a pixel can
// reach the end of the ADC without leaving the first stage.
constexpr std::uint16_t ceiling_in(GainMode mode) {
  return mode.high_gain || mode.switching == GainMode::Switching::fixed_0 ? kAdcBits : kSaturated;
}

// These two have no branches, so that loops over them vectorise.
constexpr bool is_saturated(unsigned word, unsigned ceiling) {
  return static_cast<bool>(static_cast<int>(word == kSaturated) |
                           static_cast<int>(word == ceiling));
}
// A word that no working pixel gives.
constexpr bool is_invalid(unsigned word) {
  return static_cast<bool>(static_cast<int>(stage_of(word) == kNoStage) |
                           static_cast<int>(word == 0xFFFF) | static_cast<int>(word == 0x4000));
}

constexpr bool is_unknown(unsigned word, GainMode mode) {
  return is_saturated(word, ceiling_in(mode)) || is_invalid(word);
}

}  // namespace trainline::jungfrau
