#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

namespace trainline::v4 {

// How a detector says that its gain stages were set for a frame. The default also stands for a
// detector that does not say.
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

  // Stored: four bits, of which the lowest is high gain.
  [[nodiscard]] constexpr std::uint8_t code() const {
    return static_cast<unsigned>(switching) << 1U | (high_gain ? 1U : 0U);
  }
  static constexpr GainMode from_code(unsigned code) {
    const bool is_known = code >> 1U < kSwitchingNames.size();
    return {is_known ? static_cast<Switching>(code >> 1U) : Switching::unknown, (code & 1U) != 0};
  }
  [[nodiscard]] std::string name() const {
    return std::string(kSwitchingNames.at(code() >> 1U)) + (high_gain ? ", high gain" : "");
  }
  auto operator<=>(const GainMode&) const = default;
};

}  // namespace trainline::v4
