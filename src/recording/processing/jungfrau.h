#pragma once

#include <cstdint>

// A JUNGFRAU pixel is two bits for its gain stage, and then 14 bits from the ADC.
namespace trainline::jungfrau {

inline constexpr std::uint16_t kAdcBits = 0x3FFF;
inline constexpr std::uint16_t kSaturated = 0xC000;  // ADC 0 in the last stage.
inline constexpr unsigned kNoStage = 3;

// The bits are 00, 01 and 11 for stages 0, 1 and 2. 10 is invalid, and gives kNoStage.
constexpr unsigned stage_of(unsigned word) { return word >> 14U ^ word >> 15U; }

}  // namespace trainline::jungfrau
