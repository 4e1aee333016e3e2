#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"

namespace trainline {

// docs/guide/spots.md says how each enters the search.
struct SpotTuning {
  static constexpr unsigned kMostPixels = 1000;           // That a spot can be asked to have.
  static constexpr unsigned kMostSpots = UINT16_MAX - 1;  // A frame's count stops here.
  static constexpr std::size_t kMostAreas = 64;
  static constexpr double kUsualIceRingWidth = 0.002;  // That of DIALS.

  std::uint32_t min_spots = 16;  // In a hit.
  std::uint32_t min_pixels = 3;  // In a spot.
  double sigma = 3;
  double dispersion = 6;
  // What the search leaves out. These three need a geometry, and 0 stands for no limit.
  double d_min_angstrom = 0;
  double d_max_angstrom = 0;
  double ice_ring_width = 0;  // In 1/d², with d in ångströms.
  std::vector<PixelArea> masked;

  [[nodiscard]] bool needs_geometry() const {
    return d_min_angstrom != 0 || d_max_angstrom != 0 || ice_ring_width != 0;
  }
  // Such as "spacings under 2 Å; ice rings 0.002 wide". Empty if the search takes all pixels.
  [[nodiscard]] std::string left_out() const;
  // Why it cannot be used. Empty if it can.
  [[nodiscard]] std::string flaw() const;
  bool operator==(const SpotTuning&) const = default;
};

struct Spot {
  std::uint16_t position = 0;  // Of its frame in the train.
  std::uint16_t module = 0;
  float row = 0;  // Of its centre of mass. The middle of the first pixel is 0.
  float col = 0;
  float photons = 0;  // Above the background.
  std::uint16_t pixels = 0;
  bool operator==(const Spot&) const = default;
};

// Why a frame was kept, or was not. Stored: add only at the end.
enum class FrameReason : std::uint8_t {
  unknown,
  blank,
  hit,
  audit,
  module_missing,
  no_constants,
  crowded,  // Too little of a module is even for a background to be found.
  tuning_in_doubt,
  bad_readout,  // Much of a module is error words, or zeros below its pedestal.
  shed,         // It was to be kept for a doubt, but the hall had no room for it.
};
constexpr bool is_kept(FrameReason reason) {
  return reason != FrameReason::blank && reason != FrameReason::shed;
}
inline constexpr std::array<std::string_view, 10> kFrameReasons{
    "unknown", "blank",           "hit",         "audit", "module missing", "no constants",
    "crowded", "tuning in doubt", "bad readout", "shed"};
constexpr std::string_view name_of(FrameReason reason) {
  return kFrameReasons[raw(reason) < kFrameReasons.size() ? raw(reason) : 0];
}

inline constexpr std::uint32_t kMillion = 1'000'000;
inline std::uint32_t per_million_of(double percent) {
  return std::lround(percent * (kMillion / 100.0));
}

// Whether a frame is in the share that is kept whatever it holds. The factors are irrational parts
// of 2^64, so any evenly spaced trains or pulses have very nearly that share.
constexpr bool is_audited(TrainId train, std::uint64_t pulse, std::uint32_t per_million) {
  const std::uint64_t turn = raw(train) * 0xC13FA9A902A6328F + pulse * 0x91E10DA5C79E7B1D;
  return ((turn >> 32U) * kMillion >> 32U) < per_million;
}

}  // namespace trainline
