#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

namespace trainline {

// In steps of 100 ns, or 0 if it is not stated.
using ExposureTime = std::uint32_t;
inline constexpr double kExposureStepsPerUs = 10;

// Dark current adds to the pedestals for as long as an exposure lasts, so they fit only frames of
// their own exposure time. A detector measures that time, so it may be off by 2 steps or 1%.
constexpr bool exposures_fit(ExposureTime one, ExposureTime other) {
  const ExposureTime shorter = std::min(one, other);
  return shorter == 0 || std::max(one, other) - shorter <= std::max(2U, shorter / 100);
}

// How a detector says that it was set for a frame, as far as that decides which constants fit. The
// default also stands for a detector that does not say.
struct GainMode {
  // Stored. A forced pixel switches to its stage as the exposure begins. A fixed one never
  // switches.
  enum class Switching : std::uint8_t {
    dynamic,
    forced_1,
    forced_2,
    fixed_0,
    fixed_1,
    fixed_2,
    unknown,
  };
  // As slsDetectorPackage calls them.
  static constexpr std::array<std::string_view, 7> kSwitchingNames{
      "dynamic", "forceswitchg1", "forceswitchg2", "fixg0", "fixg1", "fixg2", "unknown"};

  Switching switching = Switching::dynamic;
  bool high_gain = false;  // Of the first stage.
  ExposureTime exposure = 0;

  // Stored: four bits, of which the lowest is high gain. It leaves out the exposure time.
  [[nodiscard]] constexpr std::uint8_t code() const {
    return static_cast<unsigned>(switching) << 1U | (high_gain ? 1U : 0U);
  }
  static constexpr GainMode from_code(unsigned code, ExposureTime exposure) {
    const bool is_known = code >> 1U < kSwitchingNames.size();
    return {is_known ? static_cast<Switching>(code >> 1U) : Switching::unknown, (code & 1U) != 0,
            exposure};
  }
  [[nodiscard]] std::string name() const {
    return std::string(kSwitchingNames.at(code() >> 1U)) + (high_gain ? ", high gain" : "");
  }
  auto operator<=>(const GainMode&) const = default;
};

}  // namespace trainline
