#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace trainline {

// What says which train a frame belongs to. Stored: add only at the end.
enum class IdentifiedBy : std::uint8_t {
  clock,         // The synthetic and replay sources count periods since 1970.
  facility_id,   // The ID in its header.
  frame_number,  // The module's own counter.
  inference,     // Releases up to 0.4.0 went by headers and arrival times together.
  image_number,  // Its place in the series for which the run was armed.
};

// What could show that a module's frames are of another trigger than the others'. Likewise stored.
enum class CheckedBy : std::uint8_t { nothing, arrival, timestamps };

// Where a train's trigger time comes from. Likewise stored.
enum class TimeQuality : std::uint8_t {
  scheduled,  // The run's beat.
  measured,
  doubtful,   // Measured, but by clocks that disagreed or had just stepped.
  estimated,  // From the trains around it.
};

namespace trigger_detail {

template <std::size_t kSize>
std::string_view name_in(const std::array<const char*, kSize>& names, auto value) {
  const auto index = static_cast<std::size_t>(value);
  return index < kSize ? names.at(index) : "unknown";
}

}  // namespace trigger_detail

inline std::string_view name_of(IdentifiedBy it) {
  return trigger_detail::name_in(
      std::array{"clock", "facility_id", "frame_number", "inference", "image_number"}, it);
}
inline std::string_view name_of(CheckedBy it) {
  return trigger_detail::name_in(std::array{"nothing", "arrival", "timestamps"}, it);
}
inline std::string_view name_of(TimeQuality it) {
  return trigger_detail::name_in(std::array{"scheduled", "measured", "doubtful", "estimated"}, it);
}

// A train's first frame, as its module counts and times it.
struct FrameHeader {
  std::uint64_t number = 0;       // 0 if the module has no counter.
  std::optional<Duration> stamp;  // By a clock that begins anywhere, and runs at its own rate.

  auto operator<=>(const FrameHeader&) const = default;
};
using FrameHeaders = std::map<std::uint32_t, FrameHeader>;  // By module.

}  // namespace trainline
