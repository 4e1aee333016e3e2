#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/shape.h"

namespace trainline {

// Pulse IDs and cells are below this. EXtra-data selects no higher pulse.
inline constexpr unsigned kMostPulses = 2700;
// The cells that a detector names are below this. Frames carry them in ten bits.
inline constexpr unsigned kMostNamedCells = 1023;

// What the frame at one position of a run's trains is.
struct Pulse {
  std::uint16_t id = 0;    // The facility's.
  std::uint16_t cell = 0;  // The detector's memory cell, unless the frame itself names one.
  std::uint16_t row = 0;   // Of the offsets: the position that this cell had in the dark run.
  bool operator==(const Pulse&) const = default;
};

// By position. Empty stands for a full train, in which all three numbers are the position.
using Pulses = std::vector<Pulse>;

inline Pulse pulse_at(std::span<const Pulse> pulses, unsigned position) {
  const auto same = static_cast<std::uint16_t>(position);
  return position < pulses.size() ? pulses[position] : Pulse{same, same, same};
}

// How many frames each train has, which may be fewer than the detector can take.
inline unsigned frames_of(const Shape& shape, std::span<const Pulse> pulses) {
  return pulses.empty() ? shape.frames : pulses.size();
}

// The frames that a detector has sent for one train.
struct FramePattern {
  std::uint32_t frames = 0;          // 0 if that is not known.
  std::vector<std::uint16_t> cells;  // By position. Empty unless it named every one.
  bool operator==(const FramePattern&) const = default;
};

// What a user says of a run's pulses. Either list may be left empty.
struct PulseRequest {
  std::vector<std::uint16_t> ids;
  std::vector<std::uint16_t> cells;

  [[nodiscard]] std::size_t size() const { return ids.empty() ? cells.size() : ids.size(); }
  // Why no detector with so many frames a train can have them. Empty if one can.
  [[nodiscard]] std::string flaw(unsigned frames_per_train) const;
};

// Reads a list such as "0,5,10-19,100-200/4", whose numbers are below kMostPulses.
// Throws std::invalid_argument, with a message that begins with `what`.
std::vector<std::uint16_t> parse_pulse_list(std::string_view what, std::string_view text);
// The reverse.
std::string pulse_list_text(std::span<const std::uint16_t> numbers);

}  // namespace trainline
