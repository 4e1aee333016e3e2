#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/gain_mode.h"
#include "base/tuning.h"

namespace trainline {

// The live path. Nothing here is repeated or acknowledged: what is missed is soon out of date.

// ---- Viewer to builder

// Which frames of a train a viewer wants.
struct FrameChoice {
  enum class Kind : std::uint8_t {
    brightest,  // Those with the most lit pixels, or spots if the run keeps those.
    hits,       // The brightest hits. A train with none is passed over.
    positions,  // Those listed, or if none is listed the first ones.
  };
  Kind kind = Kind::brightest;
  std::uint32_t most = 1;  // No more than most_live_frames() come.
  std::vector<std::uint32_t> positions;
  bool operator==(const FrameChoice&) const = default;
};

// Asks for a LiveTrain of each train. It lapses unless it is renewed, so that little piles up for a
// viewer that has frozen.
struct Watch {
  bool frames = false;  // The viewer may ask for frames, so keep the newest train for a moment.
  bool align = false;   // Sample the detector while no run is open.
  // A hash of the name of its group, if it is a stream's worker. Keep what is stored for it.
  std::optional<std::uint32_t> group;
  FrameChoice choice;  // What it will ask for. Blanks would otherwise stay in the front-ends.
};

struct FramesRequest {
  std::uint64_t token = 0;
  TrainId train{};
  std::vector<std::uint32_t> positions;
};

// ---- Builder to viewer

// A train that has been assembled. It need not have been saved yet.
struct LiveTrain {
  RunId run{};  // None between runs, when only a train's first frames are read out.
  TrainId train{};
  ModuleSet modules;         // Those that are present.
  std::uint32_t frames = 0;  // How many can be asked for.
  Tuning tuning;
  double adu_per_photon = 0;
  // The rest is empty in a dark run, and until there has been one: the frames are then raw.
  std::optional<TrainResult> result;
  std::vector<std::uint32_t> lit;   // Lit pixels of each frame.
  std::vector<std::uint32_t> hits;  // Positions.
  WallTime triggered{};
  Pulses pulses;          // With the cells that the detector named, if it did.
  Keep keep = Keep::all;  // With `spots`, those decide what is a hit.
  // If the builder has only some of the frames: their rising positions.
  std::optional<std::vector<std::uint32_t>> at_hand;
};

// The payload is float32 (positions, modules, rows, cols): photons, or raw ADU if the train has no
// result, and NaN for a bad pixel or an absent module. It is empty if the builder no longer has the
// train.
struct FramesReply {  // + payload
  std::uint64_t token = 0;
  std::vector<Spot> spots;  // Of those frames.
};

// What one position takes in a FramesReply.
inline std::size_t live_frame_bytes(const Shape& shape) {
  return shape.modules * shape.frame_pixels() * sizeof(float);
}

// How many positions one FramesReply may carry.
inline std::size_t most_live_frames(const Shape& shape) {
  return std::max<std::size_t>(1, (256 << 20) / live_frame_bytes(shape));
}

// ---- Between a builder and the front-ends, while no run is open

struct Peek {
  TrainId train{};
  std::uint32_t frames = 0;
};

struct PeekData {  // + payload: the frames, as they were read out
  TrainId train{};
  FramePattern pattern;                             // Empty if the detector sends full trains.
  std::vector<std::optional<std::uint16_t>> cells;  // By frame, as is the next.
  std::vector<GainMode> modes;
  std::uint32_t crc = 0;  // Of the payload.
};

}  // namespace trainline
