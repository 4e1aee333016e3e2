#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/shape.h"
#include "base/spots.h"
#include "processing/scattering/module_curve.h"

namespace trainline {

// All that a builder needs to know of one module's frame, so that it need not decode it.
struct FrameSummary {
  std::uint32_t bytes = 0;  // Of its chunk, as is the checksum.
  std::uint32_t crc = 0;

  // These are as in FrameSums, but `regions` has only as many as the tuning.
  std::uint32_t lit = 0;
  std::uint64_t adu = 0;
  std::vector<std::uint64_t> regions;
  std::uint32_t clipped = 0;
  std::uint32_t uncalibrated = 0;
  std::uint32_t invalid = 0;
  std::uint32_t clipped_for_stages = 0;
  std::uint32_t doubtful_chips = 0;
  bool is_unmeasured = false;  // No constants fit it.

  std::uint32_t spot_count = 0;
  std::vector<Spot> spots;           // The strongest of those.
  std::optional<FrameReason> doubt;  // Why it may have more.

  // A chunk of the frame as it was read out, if it is audited and its own chunk has lost bits.
  std::string original;
  std::optional<ModuleCurve> curve;  // If the run integrates.

  bool operator==(const FrameSummary&) const = default;
};

// The same of one module's train. The trains of a block may differ in all but the module.
struct TrainSummary {
  TrainId train{};
  std::uint32_t module = 0;
  Processing form{};  // What its pixels are. Only the run's own form may be stored.
  // ModuleRecipe::basis of what measured the frames. None if they are unjudged.
  std::optional<std::uint32_t> basis;
  bool is_calibrated = false;       // The dark run had frames of this module.
  std::uint32_t constants_crc = 0;  // As in PieceIndex.
  std::vector<FrameSummary> frames;

  [[nodiscard]] std::size_t chunk_bytes() const {
    std::size_t all = 0;
    for (const FrameSummary& frame : frames) all += frame.bytes;
    return all;
  }
};

// It travels ahead of its piece, and is never stored.
struct FragmentSummary {
  std::vector<TrainSummary> trains;
  std::uint32_t index_bytes = 0;  // Of the index that ends the piece, as is the checksum.
  std::uint32_t index_crc = 0;

  [[nodiscard]] std::size_t piece_bytes() const {
    std::size_t all = index_bytes;
    for (const TrainSummary& train : trains) all += train.chunk_bytes();
    return all;
  }
};

}  // namespace trainline
